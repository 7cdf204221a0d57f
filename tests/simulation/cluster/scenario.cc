#include "simulation/cluster/scenario.h"

#include <array>

#include "absl/strings/str_format.h"

namespace nyala::simulation {
namespace {

class LimitShrinker {
 public:
  explicit LimitShrinker(SeededRandom& random)
      : random_(random), shrink_percent_(random.GenerateInRange(30, 95)) {}

  template <typename Integer>
  void Shrink(Integer& limit, uint64_t minimum, uint64_t maximum) {
    if (random_.GenerateBool(shrink_percent_)) {
      limit = static_cast<Integer>(random_.GenerateLogUniform(minimum, maximum));
    }
  }

  void Shrink(Duration& limit, Duration minimum, Duration maximum) {
    if (random_.GenerateBool(shrink_percent_)) limit = random_.GenerateDuration(minimum, maximum);
  }

 private:
  SeededRandom& random_;
  uint64_t shrink_percent_;
};

void ShrinkLimits(LimitShrinker& shrinker, replication::HostOptions& options) {
  options.log_file_bytes = 128 * kKiB;  // Log files are written in full when they are created.
  shrinker.Shrink(options.log_file_bytes, 8 * kKiB, 64 * kKiB);
  shrinker.Shrink(options.max_log_bytes, 4 * options.log_file_bytes, 16 * options.log_file_bytes);
  shrinker.Shrink(options.max_retained_entry_count, 4, 1000);
  shrinker.Shrink(options.peer_window_bytes, 256, 64 * kKiB);
  shrinker.Shrink(options.copy_bytes_per_second, 256 * kKiB, 8 * kMiB);
  shrinker.Shrink(options.copy_chunk_bytes, 256, 16 * kKiB);
  shrinker.Shrink(options.max_concurrent_copies, 1, 4);
  shrinker.Shrink(options.max_tablets_per_copy, 1, 8);
  shrinker.Shrink(options.max_bytes_per_copy, 1 * kKiB, 64 * kKiB);
  shrinker.Shrink(options.group.learner_timeout, 2s, 10s);
  shrinker.Shrink(options.group.election_stagger, 1ms, 40ms);
  shrinker.Shrink(options.group.startup_stagger, 1ms, 250ms);
  shrinker.Shrink(options.group.probe_interval, 200ms, 1s);
  shrinker.Shrink(options.disk_stall_timeout, 500ms, 2s);
  shrinker.Shrink(options.scrub_bytes_per_second, 64 * kKiB, 1 * kMiB);
}

void ShrinkLimits(LimitShrinker& shrinker, storage::StorageOptions& options) {
  shrinker.Shrink(options.memtable_budget_bytes, 256 * kKiB, 2 * kMiB);
  shrinker.Shrink(options.max_memtable_bytes, 1 * kKiB, 64 * kKiB);
  shrinker.Shrink(options.max_memtable_version_count, 4, 200);
  options.min_prepared_row_count =
      std::min(options.min_prepared_row_count, options.max_memtable_version_count / 4);
  shrinker.Shrink(options.cache_bytes, 1 * kKiB, 256 * kKiB);
  shrinker.Shrink(options.segment.block_row_count, 1, 64);
  shrinker.Shrink(options.segment.block_bytes, 256, 8 * kKiB);
  shrinker.Shrink(options.segment.string_page_bytes, 32, 2 * kKiB);
  options.segment.min_row_group_segment_bytes = 0;
  options.segment.row_group_bytes = options.segment.string_page_bytes / 4;
  options.segment.max_row_group_overhead_percent = 400;
  options.segment.min_derived_row_count = 2;
  options.segment.min_compact_segment_bytes = 256;
  shrinker.Shrink(options.packed_file_bytes, 1 * kKiB, 64 * kKiB);
  shrinker.Shrink(options.flush_retry_interval, 50ms, 1s);
  shrinker.Shrink(options.compaction_fan_in, 2, 4);
  shrinker.Shrink(options.min_tier_bytes, 128, 8 * kKiB);
  shrinker.Shrink(options.history_segment_bytes, 1 * kKiB, 64 * kKiB);
  shrinker.Shrink(options.compaction_step_bytes, 256, 16 * kKiB);
  shrinker.Shrink(options.max_concurrent_compactions, 1, 2);
  shrinker.Shrink(options.max_live_segment_count, 1, 4);
  shrinker.Shrink(options.maintenance_interval, 200ms, 5s);
  shrinker.Shrink(options.segment_visit_bytes, 1, 256);
  shrinker.Shrink(options.idle_memtable_scan_count, 1, 8);
  shrinker.Shrink(options.scan_pin_duration, 500ms, 10s);
  shrinker.Shrink(options.max_scan_page_row_count, 2, 100);
}

void ShrinkLimits(LimitShrinker& shrinker, tserver::TabletServerOptions& options) {
  ShrinkLimits(shrinker, options.host);
  ShrinkLimits(shrinker, options.storage);
  options.host.max_parallel_thread_count = 4;
  shrinker.Shrink(options.host.parallel_bytes_per_thread, 1, 2 * kKiB);
  shrinker.Shrink(options.memory_limit_bytes, 128 * kKiB, 16 * kMiB);
  shrinker.Shrink(options.rpc_server.min_large_request_bytes, 32, 1 * kKiB);
  shrinker.Shrink(options.rpc_server.large_request_budget_bytes, 1, 4 * kKiB);
  shrinker.Shrink(options.report_count_without_credit, 1, 16);
  shrinker.Shrink(options.election_hold_timeout, 20ms, 1s);
  shrinker.Shrink(options.retry_record_lifetime, 4s, 30s);
  options.always_packs_retry_records = options.memory_limit_bytes <= 16 * kMiB;
  shrinker.Shrink(options.max_merged_bytes, 1, 256);
  shrinker.Shrink(options.max_get_response_bytes, 1, 256);
  shrinker.Shrink(options.max_scan_response_bytes, 128, 16 * kKiB);
}

void ShrinkLimits(LimitShrinker& shrinker, master::MasterOptions& options) {
  ShrinkLimits(shrinker, options.host);
  options.repair_delay = 10s;
  shrinker.Shrink(options.repair_delay, 1s, 8s);
  shrinker.Shrink(options.liveness_timeout, 1500ms, 3s);
  shrinker.Shrink(options.command_retry_interval, 100ms, 1s);
  shrinker.Shrink(options.rpc_timeout, 500ms, 5s);
  shrinker.Shrink(options.max_peer_count, 2, 6);
  shrinker.Shrink(options.leader_balance_delay, 200ms, 3s);
  shrinker.Shrink(options.replica_balance_delay, 500ms, 10s);
  shrinker.Shrink(options.max_moves_per_server, 1, 8);
  shrinker.Shrink(options.batch_tablet_count, 1, 16);
  shrinker.Shrink(options.checkpoint_interval_bytes, 128, 8 * kKiB);
}

void ShrinkLimits(LimitShrinker& shrinker, client::CoreOptions& options) {
  shrinker.Shrink(options.rpc.idle_connection_timeout, 500ms, 10s);
  shrinker.Shrink(options.attempt_timeout, 50ms, 2s);
  shrinker.Shrink(options.lookup_delay, 50ms, 2s);
  shrinker.Shrink(options.lookup_tablet_count, 1, 8);
  shrinker.Shrink(options.max_batch_bytes, 32, 4 * kKiB);
  shrinker.Shrink(options.max_request_bytes, 64, 8 * kKiB);
  shrinker.Shrink(options.max_server_bytes, 256, 16 * kKiB);
  shrinker.Shrink(options.request_tablet_count, 1, 8);
  shrinker.Shrink(options.max_read_key_count, 1, 8);
  shrinker.Shrink(options.unresolved_write_lifetime, 2s, 30s);
  shrinker.Shrink(options.max_unresolved_bytes, 256, 16 * kKiB);
  options.max_timed_out_batch_bytes = options.max_batch_bytes / 256 + 1;
  shrinker.Shrink(options.scan_page_bytes, 128, 16 * kKiB);
  shrinker.Shrink(options.scan_buffer_bytes, options.scan_page_bytes, 8 * options.scan_page_bytes);
  shrinker.Shrink(options.scan_request_tablet_count, 1, 4);
  shrinker.Shrink(options.scan_window_tablet_count, 1, 8);
  shrinker.Shrink(options.query_merge_bytes, 2 * kKiB, 8 * kKiB);
}

}  // namespace

Scenario Scenario::Generate(SeededRandom& random) {
  static constexpr std::array<size_t, 8> kMasterCounts = {1, 3, 3, 3, 3, 3, 3, 5};
  Scenario scenario;
  scenario.master_count = random.ChooseElement(kMasterCounts);
  scenario.tserver_count = random.GenerateInRange(3, 6);
  scenario.location_count = random.GenerateBool(70) ? 1 : random.GenerateInRange(2, 4);
  scenario.client_count = random.GenerateInRange(2, 4);
  scenario.table_count = random.GenerateInRange(1, 2);
  if (scenario.tserver_count >= 5 && random.GenerateBool(10)) scenario.replication_factor = 5;
  scenario.fault_phase_duration = random.GenerateDuration(8s, 40s);
  scenario.max_fault_interval = random.GenerateDuration(500ms, 8s);
  scenario.max_work_delay = random.GenerateDuration(200us, 30ms);
  scenario.network.max_latency = random.GenerateDuration(100us, 10ms);
  scenario.network.socket_buffer_bytes = random.GenerateLogUniform(4 * kKiB, 256 * kKiB);
  scenario.network.short_read_percent = random.GenerateBelow(30);
  scenario.network.max_retransmission_delay = random.GenerateDuration(1ms, 2s);

  LimitShrinker shrinker(random);
  ShrinkLimits(shrinker, scenario.master);
  ShrinkLimits(shrinker, scenario.tserver);
  ShrinkLimits(shrinker, scenario.client);
  scenario.client.max_issue_timestamp_age =
      std::min(scenario.client.max_issue_timestamp_age, scenario.tserver.retry_record_lifetime / 8);
  if (scenario.fault_phase_duration / 1ms % 3 == 0) {
    scenario.tserver.host.rounds = {.min_peer_count = 0, .min_writes_per_second = 0};
  }
  if (scenario.fault_phase_duration / 1ms % 2 == 0) {
    scenario.tserver.host.min_postponed_election_count = 1;
  }
  // A copy, because a draw from `random` would change the runs of the regression seeds.
  SeededRandom copy(random);
  scenario.can_lose_witness_quorum = copy.GenerateBool(50);
  if (copy.GenerateBool(50)) scenario.max_split_interval = copy.GenerateDuration(2s, 20s);
  if (copy.GenerateBool(40)) {
    scenario.master.split_bytes = copy.GenerateLogUniform(1 * kKiB, 64 * kKiB);
    scenario.master.split_load = static_cast<int64_t>(copy.GenerateLogUniform(50, 1000));
    scenario.master.split_delay = copy.GenerateDuration(100ms, 3s);
    scenario.tserver.min_size_step_bytes = 256;
    scenario.tserver.load_window_duration = copy.GenerateDuration(500ms, 3s);
  }
  if (copy.GenerateBool(40)) {
    scenario.master.min_excess_load = static_cast<int64_t>(copy.GenerateLogUniform(50, 1000));
    scenario.master.min_excess_bytes =
        static_cast<int64_t>(copy.GenerateLogUniform(4 * kKiB, 64 * kKiB));
    scenario.tserver.min_size_step_bytes = 256;
  }
  if (copy.GenerateBool(50)) scenario.tserver.storage.min_clipped_bytes = 1;
  scenario.has_purges = copy.GenerateBool(30);
  if (copy.GenerateBool(80)) scenario.master.purge_delay = copy.GenerateDuration(1ms, 1s);
  scenario.master.split_parent_retention = scenario.tserver.retry_record_lifetime;
  return scenario;
}

std::string Scenario::Format() const {
  return absl::StrFormat(
      "%d masters, %d tablet servers in %d locations, %d clients, replication factor %d, faults "
      "for %d s, repair delay %d ms, logs of %d bytes and %d entries, %s splits",
      master_count, tserver_count, location_count, client_count, replication_factor,
      fault_phase_duration / 1s, master.repair_delay / 1ms, tserver.host.max_log_bytes,
      tserver.host.max_retained_entry_count, max_split_interval ? "with" : "without");
}

}  // namespace nyala::simulation
