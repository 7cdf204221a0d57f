// Rows like those of the freight workload, encoded ahead of time so that producing one is cheap.
#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "schema/scan_spec.h"
#include "schema/schema.h"

namespace nyala::bench {

enum class FreightTable {
  kSensorEvents,  // Time-ordered inserts from 1,000 sensors per tablet, 5% of them late.
  kShipments,     // Zipf 0.99 overwrites of string keys.
};

// Rows average 444 bytes and compress about 2:1. All tablets use the same key space.
class FreightRows {
 public:
  // `key_count` is the number of shipments per tablet.
  FreightRows(FreightTable table, uint32_t key_count);

  // The results are valid until the next call. `sequence_number` counts the rows of one tablet.
  std::string_view GenerateKey(uint64_t sequence_number);
  std::string_view GenerateValue() { return values_[next_value_++ % values_.size()]; }

  const schema::SchemaRef& schema() const { return schema_; }

  // Three columns of the tenth of the rows with the lowest `value`.
  schema::ScanSpec MakeSelectiveScan() const;
  schema::ScanSpec MakeFullScan() const;

 private:
  void EncodeValues();
  void DrawShipments(uint32_t key_count);

  const FreightTable table_;
  schema::SchemaRef schema_;
  std::mt19937_64 random_;
  std::vector<std::string> values_;
  size_t next_value_ = 0;
  std::vector<uint32_t> shipments_;
  uint64_t draw_count_ = 0;
  std::string key_;
};

}  // namespace nyala::bench
