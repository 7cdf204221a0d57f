// The contents of a benchmark table. Every row is a function of the seed, a RowId and a
// RowVersion, and the RowId can be recovered from the key. So checks need no copy of the data.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "generator/row_buffer.h"
#include "generator/typed_columns.h"
#include "generator/workload.h"

namespace nyala::bench {

// Each row has one owner, which alone writes it: a writer, a probe or a small client.
struct RowId {
  uint32_t owner = 0;
  uint32_t index = 0;
};

std::string FormatRowId(RowId id);

struct RowVersion {
  uint32_t latest = 0;  // Counts the writes to the row; 0 is no row.
  uint32_t base = 0;    // The last of those writes that set every column.
};

enum class ProbeKind { kVictim, kUnaffected };

// The columns are the key, then (value, version, status), which every write sets, then
// (base_version, depot, any typed columns, payload), which only an upsert sets.
//
// A rolling table has `time_ranges` ranges at any time. After each `range_duration`, the oldest is
// dropped, one is added, and the writers move on by one. The schedule depends only on the run's
// clock, so processes on several machines follow it without messages.
class TableModel {
 public:
  TableModel(const Workload& workload, TableSpec spec);

  const TableSpec& spec() const { return spec_; }
  const std::vector<ColumnSpec>& columns() const { return columns_; }
  size_t key_column_count() const { return spec_.kind == TableKind::kEvents ? 2 : 1; }
  size_t scan_column_count() const { return key_column_count() + 1; }
  size_t update_column_count() const { return key_column_count() + 3; }
  uint32_t tablets_per_time_range() const { return spec_.hash_buckets * spec_.key_ranges; }
  bool is_rolling() const { return spec_.range_duration > 0; }
  // Includes the ranges that a rolling table gets later.
  uint32_t total_range_count() const { return spec_.time_ranges + spec_.max_roll_count; }

  // Owners are numbered: writers, then probes, then small clients.
  uint32_t GetProbeOwner(uint32_t process_index, ProbeKind kind) const;
  uint32_t GetSmallClientOwner(uint32_t client_index) const;
  uint32_t GetOwnerCount() const;
  // Whether `owner` writes each of its rows once, in index order.
  bool IsAppendOnly(uint32_t owner) const {
    return spec_.kind == TableKind::kEvents && owner < spec_.writer_count;
  }
  uint32_t GetPreloadRowsPerWriter() const { return preload_rows_per_writer_; }

  // The range that an append-only owner's row goes to unless it is late. It is the last range,
  // or with rows_per_range or range_duration, one that advances with `index`.
  uint32_t GetCurrentRange(uint32_t index) const;
  uint32_t GetTimeRange(RowId id) const;

  // In these four functions, `time` is in seconds since the start of the run.
  // The number of ranges whose replacement is due; 0 unless the table is rolling.
  uint32_t GetRollCount(double time) const;
  // A writer skips to this index, so that its rows go to the range that is current at `time`.
  uint32_t GetMinAppendIndex(double time) const;
  // Includes the next range, and leaves out those that a rolling table is about to drop.
  bool IsRangeWritable(uint32_t range_index, double time) const;
  // Analysts read the last range, or a rolling table from the range before the current one.
  uint32_t GetFirstScannedRange(double time) const;

  // Event times, in microseconds since 1970. Only rows of probes are at the start of a range.
  static int64_t GetRangeStart(uint32_t range_index);
  std::vector<int64_t> GetRangeSplits() const;
  // The shipment IDs that divide the table into `key_ranges` equal parts.
  std::vector<std::string> GetKeySplits() const;
  // The fraction `selectivity` of all rows has a lower value.
  double GetScanValueLimit() const { return scan_value_limit_; }

  RowBuffer NewBatch(size_t column_count, size_t row_capacity) const;
  // Sets as many columns as `batch` has.
  void AppendRow(RowId id, RowVersion version, RowBuffer& batch) const;

  // Returns nullopt for a key that no owner can have written.
  std::optional<RowId> ParseKey(const BatchView& batch, size_t row_index) const;
  // Returns the version of a complete row if all of its columns belong to `id` at that version.
  std::optional<RowVersion> ParseVersion(RowId id, const BatchView& batch, size_t row_index) const;

  uint64_t HashRow(RowId id) const;
  static double DeriveValue(uint64_t row_hash, uint32_t version);
  // Whether an analyst's scan of its range returns this row of an append-only owner.
  bool MatchesScan(RowId id) const;

 private:
  struct EventKey {
    bool operator==(const EventKey&) const = default;
    int64_t sensor_id;
    int64_t event_time;
  };

  uint64_t EncodeShipmentBits(RowId id) const;
  RowId DecodeShipmentBits(uint64_t bits) const;
  TypedRowSeed DeriveTypedRowSeed(RowId id, uint64_t row_hash, uint64_t base_hash) const;
  uint32_t DeriveTimeRange(RowId id, uint64_t row_hash) const;
  EventKey DeriveEventKey(RowId id, uint64_t row_hash) const;
  // `buffer` has room for the largest payload.
  std::string_view DerivePayload(uint64_t base_hash, char* buffer) const;
  std::string_view DeriveDepot(uint64_t base_hash) const;

  TableSpec spec_;
  uint64_t seed_;
  uint32_t process_count_;
  uint32_t small_client_count_;
  uint32_t preload_rows_per_writer_;
  uint32_t sensors_per_writer_;
  uint64_t range_rows_per_writer_;
  uint32_t first_current_range_;
  uint32_t key_position_step_;
  uint32_t mean_payload_bytes_;
  double scan_value_limit_;
  std::vector<ColumnSpec> columns_;
  std::vector<std::string> depots_;
  std::string payload_text_;
};

}  // namespace nyala::bench
