#include "replication/entry_coding.h"

#include "absl/strings/str_cat.h"
#include "base/coding.h"
#include "raft/configuration.h"
#include "replication/command_compression.h"

namespace nyala::replication {

bool IsValidEntry(LogIndex index, const raft::Entry& entry) {
  if (entry.is_compressed) return entry.type == raft::EntryType::kCommand;
  if (entry.type != raft::EntryType::kConfiguration) {
    return entry.type < raft::EntryType::kConfiguration;
  }
  ByteReader reader(entry.payload.view());
  return raft::DecodeConfiguration(reader).index == index && reader.ok();
}

absl::StatusOr<std::vector<CommittedCommand>> DecodeCommands(LogIndex first_index,
                                                             std::span<const raft::Entry> entries) {
  std::vector<CommittedCommand> commands;
  for (const raft::Entry& entry : entries) {
    const LogIndex index = first_index + (&entry - entries.data());
    if (entry.type != raft::EntryType::kCommand) continue;
    std::optional<SharedBuffer> payload =
        entry.is_compressed ? DecompressCommand(entry.payload.view()) : entry.payload;
    if (!payload) return absl::DataLossError(absl::StrCat("cannot decompress entry ", index));
    commands.push_back({index, entry.term, entry.timestamp, *std::move(payload)});
  }
  return commands;
}

}  // namespace nyala::replication
