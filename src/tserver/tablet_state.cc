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
// Likewise, and the origin and the split follow. From kRelease06FeatureLevel.
constexpr uint8_t kSplitFormatVersion = 5;
// It and a recovery timestamp precede a state of any version. From kRelease06FeatureLevel.
constexpr char kRecoveryTag = 64;
// Likewise with TabletState::extended_version, after that.
constexpr char kAdditionTag = 65;

// Returns 0 unless `tag` is next.
uint64_t ReadTaggedVarint(char tag, ByteReader& reader) {
  if (!reader.remaining().starts_with(tag)) return 0;
  reader.ReadVarint();
  return reader.ReadVarint();
}

std::string EncodeStateHeader(const TabletState& state, uint8_t format_version) {
  std::string header;
  AppendVarint(header, format_version, state.lifecycle);
  AppendLengthPrefixed(header, state.partition.lower);
  AppendLengthPrefixed(header, state.partition.upper);
  return header;
}

void AppendOriginAndSplit(const TabletState& state, std::string& output) {
  AppendVarint(output, state.origin ? state.origin->timestamp : 0);
  if (state.origin) {
    AppendVarint(output, state.origin->root_tablet_id.value());
    AppendLengthPrefixed(output, state.origin->keys.lower);
    AppendLengthPrefixed(output, state.origin->keys.upper);
  }
  if (!state.split) return;
  AppendVarint(output, state.split->timestamp);
  AppendLengthPrefixed(output, state.split->message.SerializeAsString());
}

void ReadOriginAndSplit(ByteReader& reader, TabletState& state) {
  if (const Timestamp timestamp = reader.ReadVarint(); timestamp != 0) {
    TabletOrigin origin{.root_tablet_id = TabletId(reader.ReadVarint()), .timestamp = timestamp};
    origin.keys.lower = reader.ReadLengthPrefixed();
    origin.keys.upper = reader.ReadLengthPrefixed();
    state.origin = std::make_shared<TabletOrigin>(std::move(origin));
  }
  if (state.lifecycle < TabletLifecycle::kSplit) return;
  const Timestamp timestamp = reader.ReadVarint();
  state.split = DecodeSplit(reader.ReadLengthPrefixed(), timestamp);
}

}  // namespace

std::shared_ptr<const AppliedSplit> DecodeSplit(std::string_view message, Timestamp timestamp) {
  const auto split = std::make_shared<AppliedSplit>();
  split->timestamp = timestamp;
  return split->message.ParseFromString(std::string(message)) ? split : nullptr;
}

std::string EncodeInitialTabletState(const schema::KeyRange& partition,
                                     std::shared_ptr<const TabletOrigin> origin) {
  const TabletState state{.partition = partition, .origin = std::move(origin)};
  std::string encoded =
      EncodeStateHeader(state, state.origin ? kSplitFormatVersion : kSnapshotFormatVersion);
  AppendVarint(encoded, 0);  // No retry records.
  if (state.origin) {
    AppendVarint(encoded, 0, 0);  // No attempt records, and no dropped tablet.
    AppendOriginAndSplit(state, encoded);
  }
  return encoded;
}

std::string EncodeTabletState(const TabletState& state, RetryRecords& retry_records,
                              const AttemptRecords& attempt_records) {
  uint8_t format_version = kSnapshotFormatVersion;
  if (!attempt_records.empty()) format_version = kAttemptRecordsFormatVersion;
  if (state.max_dropped_tablet_id) format_version = kDropRecordFormatVersion;
  if (state.origin || state.split) format_version = kSplitFormatVersion;
  std::string encoded = EncodeStateHeader(state, format_version);
  retry_records.AppendTo(encoded);
  if (format_version >= kAttemptRecordsFormatVersion) attempt_records.AppendTo(encoded);
  if (format_version >= kDropRecordFormatVersion) {
    AppendVarint(encoded, state.max_dropped_tablet_id.value());
  }
  if (format_version >= kSplitFormatVersion) AppendOriginAndSplit(state, encoded);
  if (state.extended_version != 0) {
    std::string prefix(1, kAdditionTag);
    AppendVarint(prefix, state.extended_version);
    encoded.insert(0, prefix);
  }
  if (state.recovery_timestamp != 0) SetRecoveryTimestamp(state.recovery_timestamp, encoded);
  return encoded;
}

void SetRecoveryTimestamp(Timestamp timestamp, std::string& encoded) {
  ByteReader reader(encoded);
  ReadTaggedVarint(kRecoveryTag, reader);
  std::string prefix(1, kRecoveryTag);
  AppendVarint(prefix, timestamp);
  encoded.replace(0, encoded.size() - reader.remaining().size(), prefix);
}

std::optional<TabletState> DecodeTabletState(const replication::Snapshot& snapshot,
                                             RetryRecords& retry_records,
                                             AttemptRecords& attempt_records) {
  ByteReader reader(snapshot.state);
  const Timestamp recovery_timestamp = ReadTaggedVarint(kRecoveryTag, reader);
  const uint64_t extended_version = ReadTaggedVarint(kAdditionTag, reader);
  const uint64_t format_version = reader.ReadVarint();
  const auto lifecycle = reader.ReadFixed<TabletLifecycle>();
  if (format_version < kEmbeddedTableFormatVersion || format_version > kSplitFormatVersion ||
      lifecycle > TabletLifecycle::kReleased) {
    return std::nullopt;
  }
  TabletState state{.lifecycle = lifecycle,
                    .table = snapshot.common_state,
                    .recovery_timestamp = recovery_timestamp,
                    .extended_version = extended_version};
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
  if (format_version >= kSplitFormatVersion) ReadOriginAndSplit(reader, state);
  if (lifecycle >= TabletLifecycle::kSplit && !state.split) return std::nullopt;
  state.store_state = reader.remaining();
  return reader.ok() ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace nyala::tserver
