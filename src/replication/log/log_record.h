// The records of the shared log. See docs/formats/replication.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/ids.h"
#include "proto/replica_storage.pb.h"

namespace nyala::replication {

// Covers every record type, and the checkpoints in copies.
inline constexpr uint32_t kFormatVersion = 2;
// The same records, from kFencingFeatureLevel on. It stops the releases that know no feature
// levels.
inline constexpr uint32_t kFinalizedFormatVersion = 3;

// The first byte of a record.
enum class RecordType : uint8_t {
  kServer = 1,      // proto::HostRecord
  kCheckpoint = 2,  // proto::Checkpoint
  kHardState = 3,   // Tablet ID, term, has_voted; optionally the last term and the last index.
  kEntry = 4,       // EntryRecord
  kDeletion = 5,    // Tablet ID.
};

inline std::string EncodeRecordType(RecordType type) { return {static_cast<char>(type)}; }

inline proto::HostRecord MakeTermStartRecord(TabletId tablet_id, LogIndex index, Term term,
                                             Term previous_term) {
  proto::HostRecord record;
  proto::TermStart& start = *record.mutable_term_start();
  start.set_tablet_id(tablet_id.value());
  start.set_index(index);
  start.set_term(term.value());
  start.set_previous_term(previous_term.value());
  return record;
}

struct EntryRecord {
  static constexpr size_t kMaxPrefixBytes = 1 + sizeof(Timestamp) + 5 * kMaxVarintBytes;

  TabletId tablet_id;
  LogIndex index = 0;
  LogIndex commit_index = 0;  // As known when the record was written.
  Term term;
  Timestamp timestamp = 0;
  uint64_t kind = 0;  // See EncodeEntryKind().
  std::string_view payload;

  // Encodes all that precedes the payload, the record type included, into `buffer`.
  std::string_view EncodePrefix(char (&buffer)[kMaxPrefixBytes]) const {
    char* end = buffer;
    *end++ = static_cast<char>(RecordType::kEntry);
    StoreFixed(end, timestamp);
    end += sizeof(timestamp);
    for (const uint64_t field : {tablet_id.value(), index, commit_index, term.value(), kind}) {
      end = StoreVarint(end, field);
    }
    return {buffer, static_cast<size_t>(end - buffer)};
  }

  // `reader` is positioned after the record type.
  static EntryRecord Decode(ByteReader& reader) {
    EntryRecord record;
    record.timestamp = reader.ReadFixed<Timestamp>();
    record.tablet_id = TabletId(reader.ReadVarint());
    record.index = reader.ReadVarint();
    record.commit_index = reader.ReadVarint();
    record.term = Term(reader.ReadVarint());
    record.kind = reader.ReadVarint();
    record.payload = reader.remaining();
    return record;
  }
};

}  // namespace nyala::replication
