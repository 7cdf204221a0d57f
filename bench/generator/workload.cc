#include "generator/workload.h"

#include <nlohmann/json.hpp>

namespace nyala::bench {

NLOHMANN_JSON_SERIALIZE_ENUM(TableKind,
                             {{TableKind::kEvents, "events"}, {TableKind::kShipments, "shipments"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableSpec, name, kind, hash_buckets, time_ranges, row_bytes,
                                   history_retention, preload_row_count, writer_count, row_share,
                                   sensor_count, rows_per_sensor, sensor_skew, late_fraction,
                                   rows_per_range, retained_range_count, key_count, zipf_exponent,
                                   update_fraction, delete_fraction, typed_columns, range_duration,
                                   future_range_count, max_roll_count, key_ranges, version_column,
                                   replay_fraction, hot_fraction, hot_width, hot_duration,
                                   auto_split)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WriterSpec, rows_per_second, closed_loop, min_batch_rows,
                                   max_batch_rows, max_pending_batches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SmallClientSpec, table, count, reads_per_second,
                                   writes_per_second, idle_count, idle_interval, new_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AnalystSpec, table, count, interval, selectivity, all_columns,
                                   replicas)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProbeSpec, interval, rounds_per_cycle,
                                   unaffected_writes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Workload, seed, request_timeout, timeline_interval,
                                   process_count, tables, writers, small_clients, analysts, probe)

Workload ParseWorkload(const nlohmann::json& document) { return document.get<Workload>(); }

}  // namespace nyala::bench
