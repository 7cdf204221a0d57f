// Compares checkpoints and promoted tables with the record of the source's writes, under faults.
// NYALA_STANDBY_SEEDS=FIRST-LAST selects other seeds, and NYALA_TEST_LOG=1 prints the logs.
#include <algorithm>
#include <cstdlib>
#include <list>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "unit/standby/source_workload.h"

namespace nyala::standby {
namespace {

using client::IsOk;
using simulation::CrashKind;
using KeyState = SourceWorkload::KeyState;

std::vector<uint64_t> ListSeeds() {
  const char* text = std::getenv("NYALA_STANDBY_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::pair<std::string, std::string> bounds = absl::StrSplit(text ? text : "1-9", '-');
  uint64_t first = 0;
  uint64_t last = 0;
  NYALA_CHECK(absl::SimpleAtoi(bounds.first, &first) && absl::SimpleAtoi(bounds.second, &last),
              "NYALA_STANDBY_SEEDS is not FIRST-LAST");
  std::vector<uint64_t> seeds;
  for (; first <= last; ++first) seeds.push_back(first);
  return seeds;
}

// Small limits make rounds overflow, and scans and streams take many pages.
StandbyOptions ChooseOptions(uint64_t seed) {
  simulation::SeededRandom random(seed);
  StandbyOptions options;
  options.max_write_bytes = random.GenerateLogUniform(1 * kKiB, 1 * kMiB);
  options.max_held_bytes = random.GenerateLogUniform(4 * kKiB, 4 * kMiB);
  options.copy_scan_count = random.GenerateInRange(1, 4);
  options.client.scan_page_bytes = random.GenerateLogUniform(256, 64 * kKiB);
  options.client.max_batch_bytes = random.GenerateLogUniform(256, 64 * kKiB);
  return options;
}

class StandbyFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  StandbyFaultTest() : sites_(GetParam(), ChooseOptions(GetParam())) {}

  void SetUp() override {
    workloads_.emplace_back(sites_, SourceWorkload::Options{"plain"});
    workloads_.emplace_back(sites_, SourceWorkload::Options{"versioned", true});
    workloads_.emplace_back(sites_, SourceWorkload::Options{"ranged", GetParam() % 4 == 0, true});
    sites_.world().RunFor(5s);
    for (const SourceWorkload& workload : workloads_) {
      ASSERT_THAT(sites_.CreateReplication(workload.options().table_name), IsOk());
    }
    for (int index = 0; index < 3; ++index) sites_.AddReplicator();
    RunFaults(10s);
    ASSERT_TRUE(sites_.WaitForCheckpoints());
    RunFaults(40s);
  }

  simulation::SeededRandom& random() { return sites_.world().random(); }

  // Returns the task that ends the fault.
  Task StartFault() {
    const uint64_t choice = random().GenerateBelow(10);
    if (choice == 0) {
      sites_.SetLinkBlocked(true);
      return [this] { sites_.SetLinkBlocked(false); };
    }
    SimulatedNode& node = *random().ChooseElement(choice < 3   ? sites_.source().servers
                                                  : choice < 6 ? sites_.standby().servers
                                                               : sites_.replicators());
    if (!node.is_running() || node.is_paused() || failing_disks_.contains(&node)) return [] {};
    if (random().GenerateBool(20)) {
      sites_.world().network().ResetConnections(node.name());
      return [] {};
    }
    if (random().GenerateBool()) {
      node.Pause(/*freeze_clock=*/choice >= 6 && random().GenerateBool());
      return [&node] { node.Resume(); };
    }
    node.Crash(random().GenerateBool() ? CrashKind::kKill : CrashKind::kPowerLoss);
    return [&node] { node.Start(); };
  }

  SimulatedNode& ChooseServer() {
    return *random().ChooseElement(
        (random().GenerateBool() ? sites_.source() : sites_.standby()).servers);
  }

  // The server may terminate, and then starts again after the fault.
  Task StartDiskFault() {
    SimulatedNode& node = ChooseServer();
    if (!node.is_running() || node.is_paused() || !failing_disks_.insert(&node).second)
      return [] {};
    const auto set_fault = [&node, kind = random().GenerateBelow(4)](bool is_active) {
      if (kind == 0) node.SetDiskHanging(is_active);
      if (kind == 1) node.disk().SetFull(is_active);
      if (kind == 2) node.disk().SetSyncFailing(is_active);
      if (kind == 3) {
        node.disk().SetReadFault([is_active, read_count = 0](auto&&...) mutable {
          return is_active && ++read_count % 4 != 0;
        });
      }
    };
    set_fault(true);
    return [this, &node, set_fault] {
      set_fault(false);
      sites_.world().RunFor(100ms);
      if (!node.is_running()) node.Start();
      failing_disks_.erase(&node);
    };
  }

  // One clock at a time jumps, since a cluster follows the wrong clocks of a majority.
  Task StartClockFault() {
    SimulatedNode& node =
        random().GenerateBool(20) ? *random().ChooseElement(sites_.replicators()) : ChooseServer();
    const bool is_jump = random().GenerateBool() && !std::exchange(has_clock_jump_, true);
    const Duration max_skew = is_jump ? Duration(1h) : Duration(2s);
    const Duration skew = random().GenerateDuration(max_skew / 1000, max_skew);
    node.clock().SetWallSkew(random().GenerateBool() ? skew : -skew);
    return [this, &node, is_jump] {
      node.clock().SetWallSkew(0s);
      if (is_jump) has_clock_jump_ = false;
    };
  }

  void RunFaults(Duration duration) {
    std::multimap<Duration, Task> fault_ends;
    for (const Duration end = sites_.world().now() + duration; sites_.world().now() < end;) {
      fault_ends.emplace(sites_.world().now() + random().GenerateDuration(100ms, 12s),
                         StartFault());
      if (random().GenerateBool(60)) {
        const Duration end_time = sites_.world().now() + random().GenerateDuration(100ms, 12s);
        fault_ends.emplace(end_time,
                           random().GenerateBool() ? StartDiskFault() : StartClockFault());
      }
      sites_.world().RunFor(random().GenerateDuration(100ms, 3s));
      while (!fault_ends.empty() && fault_ends.begin()->first <= sites_.world().now()) {
        fault_ends.extract(fault_ends.begin()).mapped()();
      }
      for (const proto::StandbyStatus& table : sites_.ListStandbyTables()) {
        const proto::StandbyProgress& progress = table.state().progress();
        if (progress.standby_timestamp() == 0) continue;
        checkpoints_[table.table_name()][progress.source_timestamp()] =
            progress.standby_timestamp();
      }
    }
    for (auto& [time, end_fault] : fault_ends) end_fault();
  }

  void WaitForStandbyWrite() {
    const auto count_rows = [&] {
      int64_t row_count = 0;
      for (SimulatedNode* server : sites_.standby().servers) {
        row_count += server->metrics().GetMetric("rows_applied_total").value();
      }
      return row_count;
    };
    const int64_t row_count = count_rows() + static_cast<int64_t>(random().GenerateBelow(100));
    ASSERT_TRUE(sites_.world().RunUntil([&] { return count_rows() > row_count; }, 5min));
  }

  // `skips_dropped_ranges` leaves out the ranges that the source has dropped after `timestamp`.
  static void CheckRows(const SourceWorkload& workload, Timestamp timestamp, const TableRows& rows,
                        bool skips_dropped_ranges) {
    for (const auto& [id, state] : workload.ComputeStates(timestamp)) {
      if (skips_dropped_ranges && workload.IsDroppedAfter(id, timestamp)) continue;
      const auto row = rows.find(id);
      ASSERT_EQ(row == rows.end() ? std::nullopt
                                  : std::optional(std::get<int64_t>(row->second.at("amount"))),
                state.amount)
          << "id " << id << " of " << workload.options().table_name << " at " << timestamp;
    }
  }

  void CheckCheckpoints(const SourceWorkload& workload, const TableHandle& table) {
    for (const auto& [source_timestamp, standby_timestamp] :
         checkpoints_[workload.options().table_name]) {
      const auto rows = sites_.Scan(sites_.standby(), table,
                                    {.timestamp = standby_timestamp,
                                     .skips_all_dropped_ranges = true,
                                     .ignores_former_names = true});
      ASSERT_THAT(rows, IsOk());
      CheckRows(workload, source_timestamp, *rows, /*skips_dropped_ranges=*/true);
    }
  }

  // A backup's scan of deletes must not delete a row, and late writes are ignored as on the source.
  void CheckVersions(const SourceWorkload& workload, const TableHandle& table,
                     const PromotionResult& result) {
    const auto deletes =
        sites_.Scan(sites_.standby(), table,
                    {.columns = {{"id", "label", "revision"}}, .deletion_start_timestamp = 0});
    ASSERT_THAT(deletes, IsOk());
    for (const auto& [id, state] : workload.ComputeStates(result.source_timestamp)) {
      if (workload.IsDroppedAfter(id, result.source_timestamp)) continue;
      SCOPED_TRACE(id);
      const auto row = deletes->find(id);
      EXPECT_EQ(row == deletes->end()
                    ? std::nullopt
                    : std::optional(std::get<int64_t>(row->second.at("revision"))),
                state.amount ? std::nullopt : state.revision);
      const auto write_row = [&, id = id](int64_t revision) {
        return sites_.Write(sites_.standby(), table, Operation::kUpsert,
                            workload.MakeRow(id, 0, revision));
      };
      if (state.revision) {
        EXPECT_THAT(write_row(*state.revision - 1).ignored_rows, testing::SizeIs(1));
      }
      EXPECT_THAT(write_row(state.revision.value_or(-100) + 1).ignored_rows, testing::IsEmpty());
    }
  }

  void CheckPromotedTable(const SourceWorkload& workload, const PromotionResult& result) {
    SCOPED_TRACE(workload.options().table_name);
    EXPECT_GT(workload.acknowledged_count(), 200U);
    EXPECT_TRUE(workload.options().changes_ranges || !result.lacks_dropped_range);
    const TableHandleRef table = sites_.OpenTable(sites_.standby(), workload.options().table_name);
    const auto rows = sites_.Scan(sites_.standby(), *table);
    ASSERT_THAT(rows, IsOk());
    CheckRows(workload, result.source_timestamp, *rows, result.lacks_dropped_range);
    CheckCheckpoints(workload, *table);
    if (workload.options().has_version_column) CheckVersions(workload, *table, result);
  }

  TwoSites sites_;
  std::list<SourceWorkload> workloads_;
  std::set<const SimulatedNode*> failing_disks_;
  bool has_clock_jump_ = false;
  std::map<std::string, std::map<Timestamp, Timestamp>> checkpoints_;
};

TEST_P(StandbyFaultTest, TablesEqualOneSnapshotAfterTheLossOfTheSource) {
  // The replicators stop within a round, and resume after the promotion.
  sites_.world().RunFor(random().GenerateDuration(10ms, 10s));
  if (random().GenerateBool(70)) WaitForStandbyWrite();
  for (SimulatedNode* replicator : sites_.replicators()) {
    if (random().GenerateBool(70)) replicator->Pause(random().GenerateBool());
  }
  sites_.SetLinkBlocked(true);
  std::vector<PromotionResult> results;
  for (const SourceWorkload& workload : workloads_) {
    PromotionOptions options{workload.options().table_name, /*is_source_lost=*/true};
    auto result = sites_.RunPromotionFor(options, random().GenerateDuration(1ms, 100ms));
    if (!result) result = sites_.Promote(options);
    if (absl::StrContains(result->status().message(), "--allow-missing-range")) {
      options.allows_missing_range = true;
      result = sites_.Promote(options);
    }
    ASSERT_THAT(*result, IsOk());
    EXPECT_TRUE(options.allows_missing_range || !(*result)->lacks_dropped_range);
    results.push_back(**result);
  }
  sites_.SetLinkBlocked(false);
  for (SimulatedNode* replicator : sites_.replicators()) {
    if (replicator->is_paused()) replicator->Resume();
  }
  sites_.world().RunFor(10s);
  auto result = results.begin();
  for (SourceWorkload& workload : workloads_) {
    workload.Stop();
    RecordProperty(
        workload.options().table_name,
        absl::StrCat(result->rolled_back_key_count, result->lacks_dropped_range ? "L" : ""));
    CheckPromotedTable(workload, *result++);
  }
}

TEST_P(StandbyFaultTest, PlannedPromotionLosesNoRow) {
  std::vector<PromotionResult> results;
  for (const SourceWorkload& workload : workloads_) {
    Task end_fault = [] {};
    if (random().GenerateBool()) {
      SimulatedNode& replicator = *random().ChooseElement(sites_.replicators());
      replicator.Pause();
      end_fault = [&replicator] { replicator.Resume(); };
    }
    auto result = sites_.Promote({workload.options().table_name});
    // With pages of one row, the catch-up after the faults can outlast one timeout.
    if (ChooseOptions(GetParam()).client.scan_page_bytes < 512 &&
        absl::StrContains(result.status().message(), "it has advanced, but lags")) {
      result = sites_.Promote({workload.options().table_name});
    }
    ASSERT_THAT(result, IsOk());
    results.push_back(*result);
    end_fault();
  }
  sites_.world().RunFor(5s);
  auto result = results.begin();
  for (SourceWorkload& workload : workloads_) {
    workload.Stop();
    EXPECT_EQ(workload.ComputeStates(result->source_timestamp), workload.ComputeStates(UINT64_MAX));
    EXPECT_FALSE(result->lacks_dropped_range);
    const TableHandleRef table = sites_.OpenTable(sites_.standby(), workload.options().table_name);
    EXPECT_EQ(sites_.Scan(sites_.standby(), *table).value(),
              sites_.Scan(sites_.source(), workload.table()).value());
    EXPECT_EQ(table->GetDescription()->ranges, workload.table().GetDescription()->ranges);
    EXPECT_EQ(table->GetDescription()->bucket_layout,
              workload.table().GetDescription()->bucket_layout);
    CheckPromotedTable(workload, *result++);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StandbyFaultTest, testing::ValuesIn(ListSeeds()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nyala::standby
