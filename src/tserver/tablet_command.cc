#include "tserver/tablet_command.h"

#include <array>

#include "base/coding.h"
#include "base/release.h"
#include "tserver/write/attempt_records.h"

namespace nyala::tserver {
namespace {

constexpr uint8_t kFormatVersion = 1;
// The stored kind of a kWrite that has a task attempt.
constexpr auto kAttemptWriteKind = static_cast<TabletCommand::Kind>(6);
constexpr size_t kMaxHeaderBytes = 2 + 2 * sizeof(uint64_t) + 9 * kMaxVarintBytes;

}  // namespace

SharedBuffer TabletCommand::Encode() const {
  std::array<char, kMaxHeaderBytes> header{
      kFormatVersion, static_cast<char>(task_attempt ? kAttemptWriteKind : kind)};
  char* end = header.data() + 2;
  if (task_attempt) {
    std::string encoded_attempt;
    AppendTaskAttempt(encoded_attempt, *task_attempt);
    end = std::ranges::copy(encoded_attempt, end).out;
  }
  if (kind == Kind::kWrite) {
    StoreFixed(end, identity.writer_id.value());
    StoreFixed(end + sizeof(uint64_t), identity.issue_timestamp);
    end = StoreVarint(end + 2 * sizeof(uint64_t), identity.sequence_number);
    end = StoreVarint(end, identity.sequence_number - identity.watermark);
    end = StoreVarint(StoreVarint(end, schema_version), row_errors.size());
  } else if (kind == Kind::kPatchTable) {
    end = StoreVarint(end, history_retention_ms);
  } else if (kind == Kind::kRecordDrop) {
    end = StoreVarint(end, dropped_tablet_id.value());
  } else if (kind == Kind::kRecordAddition) {
    end = StoreVarint(end, extended_version);
  }
  const size_t size = (end - header.data()) + row_errors.size() + body.size();
  std::shared_ptr<char[]> bytes = std::make_shared_for_overwrite<char[]>(size);
  char* target = std::copy(header.data(), end, bytes.get());
  target += row_errors.copy(target, row_errors.size());
  body.copy(target, body.size());
  const std::string_view view(bytes.get(), size);
  return {std::move(bytes), view};
}

absl::StatusOr<TabletCommand> TabletCommand::Decode(std::string_view payload) {
  ByteReader reader(payload);
  reader.ReadFixed<uint8_t>();
  TabletCommand command{reader.ReadFixed<Kind>()};
  if (command.kind == kAttemptWriteKind) {
    command.kind = Kind::kWrite;
    command.task_attempt = ReadTaskAttempt(reader);
  }
  WriteIdentity& identity = command.identity;
  if (command.kind == Kind::kWrite) {
    identity.writer_id = WriterId(reader.ReadFixed<uint64_t>());
    identity.issue_timestamp = reader.ReadFixed<uint64_t>();
    identity.sequence_number = reader.ReadVarint();
    identity.watermark = identity.sequence_number - reader.ReadVarint();
    command.schema_version = static_cast<schema::SchemaVersion>(reader.ReadVarint());
    command.row_errors = reader.ReadLengthPrefixed();
  } else if (command.kind == Kind::kPatchTable) {
    command.history_retention_ms = reader.ReadVarint();
  } else if (command.kind == Kind::kRecordDrop) {
    command.dropped_tablet_id = TabletId(reader.ReadVarint());
  } else if (command.kind == Kind::kRecordAddition) {
    command.extended_version = reader.ReadVarint();
  }
  command.body = reader.remaining();
  if (!reader.ok() || !IsKnown(payload) || identity.watermark > identity.sequence_number) {
    return absl::DataLossError("a tablet command is malformed or has an unknown format version");
  }
  return command;
}

bool TabletCommand::IsKnown(std::string_view payload) {
  ByteReader reader(payload);
  if (reader.ReadFixed<uint8_t>() != kFormatVersion) return false;
  const Kind kind = reader.ReadFixed<Kind>();
  return (kind >= Kind::kWrite && kind <= Kind::kPatchSchema) ||
         (kind == Kind::kPatchTable &&
          GetRelease().feature_levels.max >= kRangeOptionsFeatureLevel) ||
         ((kind == kAttemptWriteKind || kind == Kind::kRecordDrop) &&
          GetRelease().feature_levels.max >= kFencingFeatureLevel) ||
         (kind >= Kind::kFlush && kind <= Kind::kRecordAddition &&
          GetRelease().feature_levels.max >= kRelease06FeatureLevel);
}

WriterId TabletCommand::PeekWriterId(std::string_view payload) {
  ByteReader reader(payload);
  reader.ReadFixed<uint8_t>();
  return reader.ReadFixed<Kind>() == Kind::kWrite ? WriterId(reader.ReadFixed<uint64_t>())
                                                  : WriterId();
}

}  // namespace nyala::tserver
