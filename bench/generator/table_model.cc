#include "generator/table_model.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>
#include <iterator>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "generator/random.h"

namespace nyala::bench {
namespace {

// A sensor ID has the owner in its low bits. An event time is the start of its range, plus
// (index + 1) steps, plus jitter below one step.
constexpr int kOwnerBits = 16;
constexpr int kTimeStepBits = 10;
constexpr int kTimeRangeBits = 42;                     // 51 days.
constexpr int64_t kFirstTime = 1'735'689'600'000'000;  // 2025-01-01.

// A shipment ID is a prefix and 16 hexadecimal digits that encode (owner, index).
constexpr std::string_view kShipmentPrefix = "DF-";
constexpr size_t kShipmentIdBytes = kShipmentPrefix.size() + 16;
constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kInverseMultiplier = 0xf1de83e19937733d;
static_assert(kMultiplier * kInverseMultiplier == 1);

constexpr uint64_t kValueCount = 100'000;  // Values are 0.00 to 999.99.
constexpr uint64_t kStatusCount = 12;
constexpr uint32_t kDepotCount = 200;
constexpr size_t kMaxRowBytes = 16'384;
// Payloads vary by a quarter around their mean, and are filled a word at a time.
using PayloadBuffer = std::array<char, kMaxRowBytes + kMaxRowBytes / 4 + sizeof(uint64_t)>;

// Separate the uses of one row's hash.
constexpr uint64_t kTimeSalt = 1ULL << 40;
constexpr uint64_t kStatusSalt = 2ULL << 40;
constexpr uint64_t kBaseSalt = 3ULL << 40;
constexpr uint64_t kSensorSalt = 4ULL << 40;
constexpr uint64_t kEntitySalt = 5ULL << 40;

uint64_t PackRowId(RowId id) { return uint64_t{id.owner} << 32 | id.index; }

uint64_t PermuteBits(uint64_t bits, uint64_t multiplier) {
  bits *= multiplier;
  return (bits ^ (bits >> 32)) * multiplier;
}

std::array<char, kShipmentIdBytes> FormatShipmentId(uint64_t bits) {
  std::array<char, kShipmentIdBytes> text;
  std::ranges::copy(kShipmentPrefix, text.begin());
  for (size_t index = text.size(); index > kShipmentPrefix.size(); bits >>= 4) {
    text[--index] = "0123456789ABCDEF"[bits & 15];
  }
  return text;
}

std::optional<uint64_t> ParseShipmentId(std::string_view text) {
  if (text.size() != kShipmentIdBytes) return std::nullopt;
  uint64_t bits = 0;
  std::from_chars(text.begin() + kShipmentPrefix.size(), text.end(), bits, 16);
  if (!std::ranges::equal(FormatShipmentId(bits), text)) return std::nullopt;
  return bits;
}

int32_t DeriveStatus(uint64_t row_hash, uint32_t version) {
  return static_cast<int32_t>(ToBounded(MixBits(row_hash, kStatusSalt + version), kStatusCount));
}

// Returns how many of a writer's indexes belong to each range, or 0 if its range never advances.
uint64_t ComputeRangeRowsPerWriter(const WriterSpec& writers, const TableSpec& spec) {
  const uint32_t writer_count = std::max(spec.writer_count, 1U);
  if (spec.range_duration == 0) return spec.rows_per_range / writer_count;
  // Leaves room for the variance of the arrivals. Rows beyond it would go to the next range.
  const double mean = writers.rows_per_second * spec.row_share * spec.range_duration / writer_count;
  return static_cast<uint64_t>(1.5 * mean) + uint64_t{10} * writers.max_batch_rows;
}

uint32_t ComputeFirstCurrentRange(const TableSpec& spec) {
  if (spec.rows_per_range > 0) return 0;
  return spec.time_ranges - 1 - (spec.range_duration > 0 ? spec.future_range_count : 0);
}

}  // namespace

std::string FormatRowId(RowId id) { return absl::StrCat("row ", id.index, " of owner ", id.owner); }

TableModel::TableModel(const Workload& workload, TableSpec spec)
    : spec_(std::move(spec)),
      seed_(MixBits(workload.seed, static_cast<uint64_t>(spec_.kind))),
      process_count_(workload.process_count),
      small_client_count_(workload.small_clients.table == spec_.name ? workload.small_clients.count
                                                                     : 0),
      preload_rows_per_writer_(spec_.preload_row_count / std::max(spec_.writer_count, 1U)),
      sensors_per_writer_(std::max(spec_.sensor_count / std::max(spec_.writer_count, 1U), 1U)),
      range_rows_per_writer_(ComputeRangeRowsPerWriter(workload.writers, spec_)),
      first_current_range_(ComputeFirstCurrentRange(spec_)),
      key_position_step_(UINT32_MAX / spec_.GetKeysPerWriter()),
      scan_value_limit_(std::round(workload.analysts.selectivity * kValueCount) / 100) {
  if (spec_.kind == TableKind::kEvents) {
    columns_ = {{"sensor_id", ColumnType::kInt64}, {"event_time", ColumnType::kTimestamp}};
  } else {
    columns_ = {{"shipment_id", ColumnType::kString}};
  }
  columns_.insert(columns_.end(), {{"value", ColumnType::kFloat64},
                                   {"version", ColumnType::kInt64},
                                   {"status", ColumnType::kInt32},
                                   {"base_version", ColumnType::kInt64},
                                   {"depot", ColumnType::kString}});
  size_t typed_bytes = 0;
  if (spec_.typed_columns) {
    DeriveTypedCells(spec_.kind, {}, [&](std::string_view cell) { typed_bytes += cell.size(); });
  }
  for (uint32_t index = 0; index < kDepotCount; ++index) {
    depots_.push_back(absl::StrCat("depot-", absl::Dec(index, absl::kZeroPad4)));
  }
  size_t other_bytes =
      typed_bytes + depots_[0].size() + (spec_.kind == TableKind::kEvents ? 0 : kShipmentIdBytes);
  for (const ColumnSpec& column : columns_) other_bytes += GetValueSize(column.type);
  if (spec_.typed_columns) {
    std::ranges::move(ListTypedColumns(spec_.kind), std::back_inserter(columns_));
  }
  columns_.push_back({"payload", ColumnType::kBinary});
  mean_payload_bytes_ =
      std::clamp<size_t>(spec_.row_bytes, other_bytes, kMaxRowBytes) - other_bytes;
  for (int index = 0; payload_text_.size() < kMaxRowBytes; ++index) {
    absl::StrAppend(&payload_text_, "leg_", index, "_carrier=diomira;seal=intact;door=closed;");
  }
}

uint32_t TableModel::GetProbeOwner(uint32_t process_index, ProbeKind kind) const {
  return spec_.writer_count + 2 * process_index + static_cast<uint32_t>(kind);
}

uint32_t TableModel::GetSmallClientOwner(uint32_t client_index) const {
  return spec_.writer_count + 2 * process_count_ + client_index;
}

uint32_t TableModel::GetOwnerCount() const { return GetSmallClientOwner(small_client_count_); }

std::vector<int64_t> TableModel::GetRangeSplits() const {
  std::vector<int64_t> splits;
  for (uint32_t index = 1; index < spec_.time_ranges; ++index) {
    splits.push_back(GetRangeStart(index));
  }
  return splits;
}

int64_t TableModel::GetRangeStart(uint32_t range_index) {
  return kFirstTime + (int64_t{range_index} << kTimeRangeBits);
}

std::vector<std::string> TableModel::GetKeySplits() const {
  std::vector<std::string> splits;
  for (uint32_t index = 1; index < spec_.key_ranges; ++index) {
    splits.emplace_back(FormatShipmentId(UINT64_MAX / spec_.key_ranges * index).data(),
                        kShipmentIdBytes);
  }
  return splits;
}

// With key ranges, the high half is a position and the low half the owner. A writer's positions
// ascend with the index, so that adjacent indexes share a tablet. Other owners' are scattered.
uint64_t TableModel::EncodeShipmentBits(RowId id) const {
  if (spec_.key_ranges == 1) return PermuteBits(PackRowId(id), kMultiplier);
  const uint64_t position = id.owner < spec_.writer_count ? uint64_t{id.index} * key_position_step_
                                                          : (id.index + id.owner) * kMultiplier;
  return position << 32 | id.owner;
}

RowId TableModel::DecodeShipmentBits(uint64_t bits) const {
  if (spec_.key_ranges == 1) {
    bits = PermuteBits(bits, kInverseMultiplier);
    return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits)};
  }
  const auto owner = static_cast<uint32_t>(bits);
  const uint64_t position = bits >> 32;
  return {owner, static_cast<uint32_t>(owner < spec_.writer_count
                                           ? position / key_position_step_
                                           : position * kInverseMultiplier - owner)};
}

uint64_t TableModel::HashRow(RowId id) const { return MixBits(seed_, PackRowId(id)); }

double TableModel::DeriveValue(uint64_t row_hash, uint32_t version) {
  return static_cast<double>(ToBounded(MixBits(row_hash, version), kValueCount)) / 100;
}

bool TableModel::MatchesScan(RowId id) const {
  return DeriveValue(HashRow(id), 1) < scan_value_limit_;
}

uint32_t TableModel::GetCurrentRange(uint32_t index) const {
  if (range_rows_per_writer_ == 0) return first_current_range_;
  return std::min<uint64_t>(
      first_current_range_ + (index - preload_rows_per_writer_) / range_rows_per_writer_,
      total_range_count() - 1);
}

uint32_t TableModel::GetTimeRange(RowId id) const {
  return IsAppendOnly(id.owner) ? DeriveTimeRange(id, HashRow(id)) : id.index % total_range_count();
}

uint32_t TableModel::GetRollCount(double time) const {
  if (!is_rolling()) return 0;
  return static_cast<uint32_t>(
      std::clamp<double>(time / spec_.range_duration, 0, spec_.max_roll_count));
}

uint32_t TableModel::GetMinAppendIndex(double time) const {
  const uint64_t index = preload_rows_per_writer_ + GetRollCount(time) * range_rows_per_writer_;
  NYALA_CHECK(index + range_rows_per_writer_ < UINT32_MAX, "the writers of table ", spec_.name,
              " have no row indexes left; raise writer_count");
  return index;
}

bool TableModel::IsRangeWritable(uint32_t range_index, double time) const {
  const uint32_t current_range = first_current_range_ + GetRollCount(time);
  return !is_rolling() || (range_index + spec_.retained_range_count >= current_range &&
                           range_index <= current_range + 1);
}

uint32_t TableModel::GetFirstScannedRange(double time) const {
  return is_rolling() ? first_current_range_ + GetRollCount(time) - 1 : spec_.time_ranges - 1;
}

uint32_t TableModel::DeriveTimeRange(RowId id, uint64_t row_hash) const {
  const uint64_t bits = MixBits(row_hash, kTimeSalt);
  if (id.index < preload_rows_per_writer_) return ToBounded(bits, first_current_range_ + 1);
  const uint32_t current_range = GetCurrentRange(id.index);
  if (ToFraction(bits) >= spec_.late_fraction) return current_range;
  // Each earlier range gets half as many late rows as the one after it.
  const uint32_t max_lateness = range_rows_per_writer_ == 0
                                    ? current_range
                                    : std::min(current_range, spec_.retained_range_count);
  return current_range - std::min<uint32_t>(max_lateness, 1 + std::countr_zero(bits));
}

TableModel::EventKey TableModel::DeriveEventKey(RowId id, uint64_t row_hash) const {
  if (!IsAppendOnly(id.owner)) {
    return {int64_t{id.index / total_range_count()} << kOwnerBits | id.owner,
            GetRangeStart(id.index % total_range_count())};
  }
  const uint64_t run_hash =
      spec_.rows_per_sensor == 1 ? row_hash : HashRow({id.owner, id.index / spec_.rows_per_sensor});
  const double fraction = ToFraction(MixBits(run_hash, kSensorSalt));
  double position = fraction;
  for (uint32_t power = 1; power < spec_.sensor_skew; ++power) position *= fraction;
  const auto jitter = static_cast<int64_t>(row_hash & ((1 << kTimeStepBits) - 1));
  return {static_cast<int64_t>(position * sensors_per_writer_) << kOwnerBits | id.owner,
          GetRangeStart(DeriveTimeRange(id, row_hash)) +
              ((int64_t{id.index} + 1) << kTimeStepBits) + jitter};
}

// Half of a payload is text that all rows share and half is random, so it compresses about 2:1.
std::string_view TableModel::DerivePayload(uint64_t base_hash, char* buffer) const {
  const size_t variation = mean_payload_bytes_ / 4;
  const size_t size = mean_payload_bytes_ - variation + ToBounded(base_hash, 2 * variation + 1);
  const size_t text_size = size / 2;
  std::memcpy(buffer, payload_text_.data(), text_size);
  for (size_t offset = text_size; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = MixBits(base_hash, offset);
    std::memcpy(buffer + offset, &word, sizeof(word));
  }
  return {buffer, size};
}

std::string_view TableModel::DeriveDepot(uint64_t base_hash) const {
  return depots_[base_hash % kDepotCount];
}

TypedRowSeed TableModel::DeriveTypedRowSeed(RowId id, uint64_t row_hash, uint64_t base_hash) const {
  const uint64_t entity =
      spec_.kind == TableKind::kEvents ? DeriveEventKey(id, row_hash).sensor_id : row_hash;
  return {MixBits(seed_ + kEntitySalt, entity), MixBits(base_hash, kEntitySalt), id.index};
}

RowBuffer TableModel::NewBatch(size_t column_count, size_t row_capacity) const {
  RowBuffer batch(column_count);
  for (size_t index = 0; index < column_count; ++index) {
    const ColumnType type = columns_[index].type;
    size_t value_size = GetValueSize(type);
    if (value_size == 0) {
      value_size = type == ColumnType::kBinary ? mean_payload_bytes_ * 9 / 8 : kShipmentIdBytes;
      batch.columns[index].offsets.reserve(row_capacity + 1);
    }
    batch.columns[index].data.reserve(row_capacity * value_size);
  }
  return batch;
}

void TableModel::AppendRow(RowId id, RowVersion version, RowBuffer& batch) const {
  ++batch.row_count;
  const uint64_t row_hash = HashRow(id);
  auto column = batch.columns.begin();
  if (spec_.kind == TableKind::kEvents) {
    const EventKey key = DeriveEventKey(id, row_hash);
    column++->AppendValue(key.sensor_id);
    column++->AppendValue(key.event_time);
  } else {
    column++->AppendBytes({FormatShipmentId(EncodeShipmentBits(id)).data(), kShipmentIdBytes});
  }
  if (column == batch.columns.end()) return;
  column++->AppendValue(DeriveValue(row_hash, version.latest));
  column++->AppendValue(int64_t{version.latest});
  column++->AppendValue(DeriveStatus(row_hash, version.latest));
  if (column == batch.columns.end()) return;
  const uint64_t base_hash = MixBits(row_hash, kBaseSalt + version.base);
  PayloadBuffer buffer;
  column++->AppendValue(int64_t{version.base});
  column++->AppendBytes(DeriveDepot(base_hash));
  if (spec_.typed_columns) {
    const auto append_cell = [&](std::string_view cell) {
      if (GetValueSize(columns_[column - batch.columns.begin()].type) == 0) {
        column++->AppendBytes(cell);
      } else {
        column++->data.append(cell);
      }
    };
    DeriveTypedCells(spec_.kind, DeriveTypedRowSeed(id, row_hash, base_hash), append_cell);
  }
  column->AppendBytes(DerivePayload(base_hash, buffer.data()));
}

[[gnu::flatten]] std::optional<RowId> TableModel::ParseKey(const BatchView& batch,
                                                           size_t row_index) const {
  if (spec_.kind == TableKind::kShipments) {
    const std::optional<uint64_t> bits = ParseShipmentId(batch.columns[0].GetBytes(row_index));
    if (!bits) return std::nullopt;
    const RowId id = DecodeShipmentBits(*bits);
    if (id.owner >= GetOwnerCount() || EncodeShipmentBits(id) != *bits) return std::nullopt;
    return id;
  }
  const EventKey key{batch.columns[0].GetValue<int64_t>(row_index),
                     batch.columns[1].GetValue<int64_t>(row_index)};
  const auto sensor_id = static_cast<uint64_t>(key.sensor_id);
  const uint64_t elapsed = static_cast<uint64_t>(key.event_time) - kFirstTime;
  const auto owner = static_cast<uint32_t>(sensor_id & ((1 << kOwnerBits) - 1));
  const uint64_t index = IsAppendOnly(owner) ? (elapsed >> kTimeStepBits) - 1
                                             : (sensor_id >> kOwnerBits) * total_range_count() +
                                                   (elapsed >> kTimeRangeBits);
  const RowId id{owner, static_cast<uint32_t>(index)};
  if (owner >= GetOwnerCount() || DeriveEventKey(id, HashRow(id)) != key) return std::nullopt;
  return id;
}

std::optional<RowVersion> TableModel::ParseVersion(RowId id, const BatchView& batch,
                                                   size_t row_index) const {
  const ColumnView* columns = &batch.columns[key_column_count()];
  const auto latest = columns[1].GetValue<int64_t>(row_index);
  const auto base = columns[3].GetValue<int64_t>(row_index);
  if (base < 1 || base > latest || latest > UINT32_MAX) return std::nullopt;
  const RowVersion version{static_cast<uint32_t>(latest), static_cast<uint32_t>(base)};
  const uint64_t row_hash = HashRow(id);
  const uint64_t base_hash = MixBits(row_hash, kBaseSalt + version.base);
  PayloadBuffer buffer;
  if (columns[0].GetValue<double>(row_index) != DeriveValue(row_hash, version.latest) ||
      columns[2].GetValue<int32_t>(row_index) != DeriveStatus(row_hash, version.latest) ||
      columns[4].GetBytes(row_index) != DeriveDepot(base_hash) ||
      batch.columns.back().GetBytes(row_index) != DerivePayload(base_hash, buffer.data())) {
    return std::nullopt;
  }
  if (!spec_.typed_columns) return version;
  bool is_equal = true;
  size_t column_index = key_column_count() + 5;
  const auto compare_cell = [&](std::string_view cell) {
    const ColumnView& column = batch.columns[column_index];
    const size_t size = GetValueSize(columns_[column_index++].type);
    is_equal &= cell == (size == 0 ? column.GetBytes(row_index)
                                   : std::string_view(column.data + row_index * size, size));
  };
  DeriveTypedCells(spec_.kind, DeriveTypedRowSeed(id, row_hash, base_hash), compare_cell);
  return is_equal ? std::optional(version) : std::nullopt;
}

}  // namespace nyala::bench
