// The workload, as `nyala bench` passes it to the load generator: complete, validated, and with
// times in seconds. docs/benchmarking.md describes each field.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace nyala::bench {

enum class TableKind { kEvents, kShipments };

struct TableSpec {
  uint32_t GetKeysPerWriter() const {
    return std::max<uint64_t>(key_count / std::max(writer_count, 1U), 1);
  }

  std::string name;
  TableKind kind = TableKind::kEvents;
  uint32_t hash_buckets = 1;
  uint32_t time_ranges = 1;
  uint32_t row_bytes = 444;
  bool typed_columns = false;
  bool auto_split = false;
  double history_retention = 0;
  uint64_t preload_row_count = 0;

  uint32_t writer_count = 0;
  double row_share = 1;

  uint32_t sensor_count = 100'000;
  uint32_t rows_per_sensor = 1;
  uint32_t sensor_skew = 2;
  double late_fraction = 0;
  uint64_t rows_per_range = 0;
  uint32_t retained_range_count = 1;
  double range_duration = 0;
  uint32_t future_range_count = 2;
  uint32_t max_roll_count = 0;  // With range_duration: enough for the longest possible run.

  uint64_t key_count = 1'000'000;
  uint32_t key_ranges = 1;
  double zipf_exponent = 0.99;
  double update_fraction = 0;
  double delete_fraction = 0;
  bool version_column = false;
  double replay_fraction = 0;
  double hot_fraction = 0;
  double hot_width = 0.01;
  double hot_duration = 30;
};

struct WriterSpec {
  double rows_per_second = 0;
  bool closed_loop = false;
  uint32_t min_batch_rows = 1;
  uint32_t max_batch_rows = 1;
  uint32_t max_pending_batches = 2;
};

struct SmallClientSpec {
  std::string table;
  uint32_t count = 0;
  double reads_per_second = 0;
  double writes_per_second = 0;
  uint32_t idle_count = 0;
  double idle_interval = 30;
  double new_per_second = 0;
};

struct AnalystSpec {
  std::string table;
  uint32_t count = 0;
  double interval = 0;
  double selectivity = 0.1;
  bool all_columns = false;
  std::string replicas = "leader";
};

struct ProbeSpec {
  double interval = 0.1;
  uint32_t rounds_per_cycle = 1;
  double unaffected_writes_per_second = 0;
};

struct Workload {
  uint64_t seed = 1;
  double request_timeout = 30;
  double timeline_interval = 0.1;
  uint32_t process_count = 1;  // On all machines together.
  std::vector<TableSpec> tables;
  WriterSpec writers;
  SmallClientSpec small_clients;
  AnalystSpec analysts;
  ProbeSpec probe;
};

// Throws nlohmann::json::exception if a field is missing or has another type.
Workload ParseWorkload(const nlohmann::json& document);

}  // namespace nyala::bench
