#include "freight_rows.h"

#include <cmath>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "schema/key_encoding.h"
#include "schema/row.h"
#include "storage/encoding/dictionary_builder.h"

namespace nyala::bench {
namespace {

using schema::TypeKind;

constexpr size_t kValueCount = 16'381;  // A prime, so that no key keeps getting the same value.
constexpr size_t kShipmentDrawCount = 4'000'037;
constexpr size_t kMeanPayloadBytes = 390;
constexpr uint64_t kSensorCount = 1000;

schema::Column MakeColumn(const char* name, TypeKind kind) { return {name, {kind}, false}; }

template <typename T>
std::string EncodeFixed(T value) {
  std::string bytes;
  AppendFixed(bytes, value);
  return bytes;
}

}  // namespace

FreightRows::FreightRows(FreightTable table, uint32_t key_count) : table_(table) {
  std::vector<schema::Column> columns = {MakeColumn("shipment_id", TypeKind::kString)};
  if (table == FreightTable::kSensorEvents) {
    columns = {MakeColumn("sensor_id", TypeKind::kInt64),
               MakeColumn("event_time", TypeKind::kTimestamp)};
  }
  std::vector<std::string> primary_key;
  primary_key.reserve(columns.size());
  for (const schema::Column& column : columns) primary_key.push_back(column.name);
  columns.insert(
      columns.end(),
      {MakeColumn("value", TypeKind::kFloat64), MakeColumn("version", TypeKind::kInt64),
       MakeColumn("status", TypeKind::kInt32), MakeColumn("weight", TypeKind::kInt64),
       MakeColumn("depot", TypeKind::kString), MakeColumn("payload", TypeKind::kBinary)});
  schema_ = schema::Schema::Create(std::move(columns), primary_key).value();
  EncodeValues();
  if (table == FreightTable::kShipments) DrawShipments(key_count);
}

void FreightRows::EncodeValues() {
  std::string text;
  for (int leg = 0; text.size() < kMeanPayloadBytes; ++leg) {
    absl::StrAppend(&text, "leg_", leg, "_carrier=diomira;seal=intact;door=closed;");
  }
  values_.resize(kValueCount);
  for (std::string& value : values_) {
    const size_t payload_size = kMeanPayloadBytes * 3 / 4 + random_() % (kMeanPayloadBytes / 2);
    std::string payload = text.substr(0, payload_size / 2);
    while (payload.size() < payload_size) payload.push_back(static_cast<char>(random_()));
    const std::string cell_bytes[] = {EncodeFixed(static_cast<double>(random_() % 100'000) / 100),
                                      EncodeFixed<int64_t>(random_() % 100),
                                      EncodeFixed<int32_t>(random_() % 12),
                                      EncodeFixed<int64_t>(random_() % 40'000),
                                      absl::StrFormat("depot-%04d", random_() % 200),
                                      payload};
    std::vector<schema::Cell> cells(schema_->key_column_indexes().size());
    for (const std::string& bytes : cell_bytes) cells.push_back(schema::Cell::FromBytes(bytes));
    schema::AppendRowValue(*schema_, cells, value);
  }
}

void FreightRows::DrawShipments(uint32_t key_count) {
  std::vector<double> weights(key_count);
  for (size_t rank = 0; rank < key_count; ++rank) weights[rank] = std::pow(rank + 1, -0.99);
  std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  shipments_.resize(kShipmentDrawCount);
  for (uint32_t& shipment : shipments_) shipment = distribution(random_);
}

std::string_view FreightRows::GenerateKey(uint64_t sequence_number) {
  using storage::MixHashBits;
  ++draw_count_;
  if (table_ == FreightTable::kShipments) {
    key_.assign("DF-0123456789ABCDEF\0\0", 21);
    uint64_t bits = MixHashBits(MixHashBits(shipments_[draw_count_ % shipments_.size()] + 1));
    for (size_t index = 3; index < 19; ++index, bits >>= 4)
      key_[index] = "0123456789ABCDEF"[bits & 15];
    return key_;
  }
  const uint64_t bits = MixHashBits(MixHashBits(draw_count_)) >> 16;
  const bool is_late = bits % 20 == 0;
  const uint64_t step = is_late ? sequence_number / 2 : sequence_number;
  const uint64_t cells[] = {(bits >> 8) % kSensorCount,
                            1'735'689'600'000'000 + step * 1024 + (bits >> 30) % 1024};
  key_.clear();
  for (const uint64_t& cell : cells) {
    schema::AppendKeyPart(TypeKind::kInt64, {reinterpret_cast<const char*>(&cell), sizeof(cell)},
                          key_);
  }
  return key_;
}

schema::ScanSpec FreightRows::MakeSelectiveScan() const {
  const schema::ColumnId value_id = schema_->column(schema_->value_column_indexes()[0]).id;
  return {{1, 2, 3}, {{value_id, schema::PredicateKind::kLess, {EncodeFixed(100.0)}}}};
}

schema::ScanSpec FreightRows::MakeFullScan() const {
  schema::ScanSpec spec;
  for (const schema::Column& column : schema_->columns()) spec.projection.push_back(column.id);
  return spec;
}

}  // namespace nyala::bench
