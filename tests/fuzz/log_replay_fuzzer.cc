// Replays the records of the shared log, behind its checksums. Each piece of the input is either a
// raw record or the fields of a well-formed one. The replay may refuse them. If it does not, every
// replica's entries must continue its checkpoint, and be the last that were logged at their
// indexes.
#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "base/check.h"
#include "replication/entry_coding.h"
#include "replication/log/log_record.h"
#include "replication/log/log_replay.h"
#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

std::string EncodeRecord(RecordType type, const google::protobuf::MessageLite& message) {
  return static_cast<char>(type) + message.SerializeAsString();
}

std::string BuildRecord(ByteReader& input) {
  switch (input.ReadFixed<uint8_t>() % 3) {
    case 0: {
      proto::Checkpoint checkpoint;
      checkpoint.set_tablet_id(input.ReadVarint());
      checkpoint.set_index(input.ReadVarint());
      checkpoint.set_last_index(input.ReadVarint());
      checkpoint.mutable_configuration()->add_members()->set_server_id(1);
      return EncodeRecord(RecordType::kCheckpoint, checkpoint);
    }
    case 1: {
      const EntryRecord record{.tablet_id = TabletId(input.ReadVarint()),
                               .index = input.ReadVarint(),
                               .term = Term(input.ReadVarint())};
      char buffer[EntryRecord::kMaxPrefixBytes];
      return std::string(record.EncodePrefix(buffer));
    }
    default:
      return std::string(input.ReadLengthPrefixed());
  }
}

void FuzzReplay(ByteReader input) {
  LogReplay replay;
  proto::HostRecord first_record;
  first_record.mutable_identity()->set_format_version(kFormatVersion);
  NYALA_CHECK(replay.AddRecord({}, EncodeRecord(RecordType::kServer, first_record)).ok());

  std::map<std::pair<TabletId, LogIndex>, Term> logged_terms;
  for (wal::LogOffset offset = 1; !input.empty(); ++offset) {
    const std::string record = BuildRecord(input);
    if (!replay.AddRecord({offset, static_cast<uint32_t>(record.size())}, record).ok()) return;
    if (ByteReader reader(record); reader.ReadFixed<RecordType>() == RecordType::kEntry) {
      const EntryRecord entry = EntryRecord::Decode(reader);
      logged_terms[{entry.tablet_id, entry.index}] = entry.term;
    }
  }
  if (!replay.CheckComplete().ok()) return;

  for (const auto& [tablet_id, replica] : replay.replicas()) {
    const absl::StatusOr<raft::SnapshotPosition> position =
        GetSnapshotPosition(*replica.checkpoint);
    if (!position.ok()) continue;
    LogIndex index = position->index;
    for (const raft::Entry& entry : replica.entries) {
      ++index;
      NYALA_CHECK(IsValidEntry(index, entry));
      NYALA_CHECK(logged_terms.at({tablet_id, index}) == entry.term);
    }
  }
}

}  // namespace
}  // namespace nyala::replication

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nyala::replication::FuzzReplay(nyala::ByteReader({reinterpret_cast<const char*>(data), size}));
  return 0;
}
