#include "tserver/tablet_state.h"

#include <memory>
#include <string>
#include <utility>

#include "base/coding.h"

namespace nyala::tserver {
namespace {

constexpr uint8_t kEmbeddedTableFormatVersion = 1;
constexpr uint8_t kSnapshotFormatVersion = 2;
// Attempt records follow the retry records. A tablet has them only from kFencingFeatureLevel.
constexpr uint8_t kAttemptRecordsFormatVersion = 3;
// Likewise, and the highest dropped tablet ID follows the attempt records.
constexpr uint8_t kDropRecordFormatVersion = 4;

std::string EncodeStateHeader(const TabletState& state, uint8_t format_version) {
  std::string header;
  AppendVarint(header, format_version, state.is_sealed);
  AppendLengthPrefixed(header, state.partition.lower);
  AppendLengthPrefixed(header, state.partition.upper);
  return header;
}

}  // namespace

std::string EncodeInitialTabletState(const schema::KeyRange& partition) {
  std::string encoded = EncodeStateHeader({.partition = partition}, kSnapshotFormatVersion);
  AppendVarint(encoded, 0);  // No retry records.
  return encoded;
}

std::string EncodeTabletState(const TabletState& state, RetryRecords& retry_records,
                              const AttemptRecords& attempt_records) {
  uint8_t format_version = kSnapshotFormatVersion;
  if (!attempt_records.empty()) format_version = kAttemptRecordsFormatVersion;
  if (state.max_dropped_tablet_id) format_version = kDropRecordFormatVersion;
  std::string encoded = EncodeStateHeader(state, format_version);
  retry_records.AppendTo(encoded);
  if (format_version >= kAttemptRecordsFormatVersion) attempt_records.AppendTo(encoded);
  if (state.max_dropped_tablet_id) AppendVarint(encoded, state.max_dropped_tablet_id.value());
  return encoded;
}

std::optional<TabletState> DecodeTabletState(const replication::Snapshot& snapshot,
                                             RetryRecords& retry_records,
                                             AttemptRecords& attempt_records) {
  ByteReader reader(snapshot.state);
  const uint64_t format_version = reader.ReadVarint();
  if (format_version < kEmbeddedTableFormatVersion || format_version > kDropRecordFormatVersion) {
    return std::nullopt;
  }
  TabletState state{.is_sealed = reader.ReadVarint() != 0, .table = snapshot.common_state};
  if (format_version == kEmbeddedTableFormatVersion) {
    state.table =
        std::make_shared<const replication::CommonState>(std::string(reader.ReadLengthPrefixed()));
  }
  state.partition.lower = reader.ReadLengthPrefixed();
  state.partition.upper = reader.ReadLengthPrefixed();
  retry_records.ReadFrom(reader);
  if (format_version >= kAttemptRecordsFormatVersion) attempt_records.ReadFrom(reader);
  if (format_version >= kDropRecordFormatVersion) {
    state.max_dropped_tablet_id = TabletId(reader.ReadVarint());
  }
  state.store_state = reader.remaining();
  return reader.ok() ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace nyala::tserver
