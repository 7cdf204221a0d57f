#include "tserver/tablet_state.h"

#include <memory>
#include <string>
#include <utility>

#include "base/coding.h"

namespace nyala::tserver {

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
