#include "replication/entry_coding.h"

#include "base/coding.h"
#include "raft/configuration.h"

namespace nyala::replication {

bool IsValidEntry(LogIndex index, const raft::Entry& entry) {
  if (entry.is_compressed) return entry.type == raft::EntryType::kCommand;
  if (entry.type != raft::EntryType::kConfiguration) {
    return entry.type < raft::EntryType::kConfiguration;
  }
  ByteReader reader(entry.payload.view());
  return raft::DecodeConfiguration(reader).index == index && reader.ok();
}

}  // namespace nyala::replication
