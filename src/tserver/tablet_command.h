// The commands in a tablet's log. See docs/formats/tablet.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/shared_buffer.h"
#include "base/task_attempt.h"
#include "schema/schema.h"

namespace nyala::tserver {

// The same in every attempt of a write, except that the watermark can rise.
struct WriteIdentity {
  WriterId writer_id;
  uint64_t sequence_number = 0;
  uint64_t watermark = 0;  // At most `sequence_number` in a logged write.
  Timestamp issue_timestamp = 0;
};

// A view of a log entry's payload.
struct TabletCommand {
  // Only the logs of earlier releases have kAlterSchema. kPatchTable needs
  // kRangeOptionsFeatureLevel.
  enum class Kind : uint8_t {
    kWrite = 1,
    kAlterSchema = 2,
    kSeal = 3,
    kPatchSchema = 4,
    kPatchTable = 5,
    kRecordDrop = 7,  // Needs kFencingFeatureLevel.
    kFlush = 8,       // These need kRelease06FeatureLevel.
    kSplit = 9,
    kReleaseRows = 10,
    kRecordAddition = 11
  };

  SharedBuffer Encode() const;
  static absl::StatusOr<TabletCommand> Decode(std::string_view payload);
  // Whether this program supports the format version and the kind of `payload`.
  static bool IsKnown(std::string_view payload);
  // Validates nothing. Zero unless `payload` begins like a write.
  static WriterId PeekWriterId(std::string_view payload);
  bool HasPatch() const { return kind == Kind::kPatchSchema || kind == Kind::kPatchTable; }

  Kind kind = Kind::kWrite;
  WriteIdentity identity;                    // kWrite only.
  schema::SchemaVersion schema_version = 0;  // kWrite only.
  std::string_view row_errors;               // kWrite only. From rpc::RowErrorEncoder.
  // For kWrite, a write batch of full upserts and deletes. For kAlterSchema, the new schema.
  // For kPatchSchema and kPatchTable, the result of EncodeSchemaPatch(). For kSplit, a
  // proto::TabletSplit.
  std::string_view body;
  uint64_t history_retention_ms = 0;  // kPatchTable only. 0 keeps the tablet's.
  // kWrite only. The tablet records it. Needs kFencingFeatureLevel.
  std::optional<TaskAttempt> task_attempt;
  TabletId dropped_tablet_id;     // kRecordDrop only. Another tablet of the table.
  uint64_t extended_version = 0;  // kRecordAddition only.
};

}  // namespace nyala::tserver
