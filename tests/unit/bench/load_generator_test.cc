#include "generator/load_generator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"
#include "unit/bench/memory_store.h"

namespace nyala::bench {
namespace {

using nlohmann::json;
using testing::Contains;
using testing::IsEmpty;

Workload MakeWorkload(uint32_t process_count) {
  return {.process_count = process_count,
          .tables = {{.name = "events",
                      .hash_buckets = 4,
                      .time_ranges = 3,
                      .row_bytes = 100,
                      .preload_row_count = 400,
                      .writer_count = 2,
                      .row_share = 0.7,
                      .late_fraction = 0.05},
                     {.name = "shipments",
                      .kind = TableKind::kShipments,
                      .hash_buckets = 4,
                      .row_bytes = 100,
                      .writer_count = 2,
                      .row_share = 0.3,
                      .key_count = 1000,
                      .update_fraction = 0.5}},
          .writers = {.rows_per_second = 5000, .max_batch_rows = 50},
          .small_clients = {"shipments", 10, 1000, 200, 4, 0.1, 200},
          .analysts = {.table = "events", .count = 2, .interval = 0.04, .selectivity = 0.5},
          .probe = {.interval = 0.05, .unaffected_writes_per_second = 100}};
}

struct RunOutcome {
  std::vector<std::string> run_violations;
  std::vector<std::string> final_violations;
  json operations;  // Of process 0, like `timeline`.
  json timeline;
  size_t probed_tablet_count = 0;
};

void AppendKeys(const json& object, std::vector<std::string>& keys) {
  for (const auto& item : object.items()) keys.push_back(item.key());
}

// Enough for every defect to show, however slow the machine is.
bool HasEnoughRequests(LoadGenerator& generator, const Workload& workload) {
  const json operations = generator.GetProgress()["operations"];
  return operations["drop_range"]["request_count"] >= workload.tables[0].max_roll_count &&
         operations["scan"]["request_count"] >= 12 &&
         operations["point_read"]["request_count"] >= 200 &&
         operations["write"]["request_count"] >= 80;
}

RunOutcome RunWorkload(Defect defect, Workload workload = MakeWorkload(1)) {
  MemoryStore store(defect);
  RunOutcome outcome;
  std::deque<LoadGenerator> generators;
  if (defect == Defect::kFailSomeWrites) workload.tables[0].preload_row_count = 0;
  for (uint32_t index = 0; index < workload.process_count; ++index) {
    LoadGenerator& generator = generators.emplace_back(workload, index, store);
    EXPECT_EQ(generator.Connect(), absl::OkStatus());
    EXPECT_EQ(generator.Preload(), absl::OkStatus());
  }
  outcome.probed_tablet_count = generators[0].SelectProbedTablets({"server-0"}).value();
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  for (LoadGenerator& generator : generators) generator.Start(now.count());
  while (!HasEnoughRequests(generators[0], workload)) std::this_thread::sleep_for(10ms);

  std::vector<json> ledgers;
  for (LoadGenerator& generator : generators) {
    generator.Stop();
    AppendKeys(generator.GetProgress()["violations"], outcome.run_violations);
    ledgers.push_back(json::from_cbor(json::to_cbor(generator.SerializeLedgers())));
  }
  outcome.operations = generators[0].GetProgress()["operations"];
  outcome.timeline = generators[0].GetTimeline();
  AppendKeys(LoadGenerator(workload, 0, store).Verify(ledgers).value()["violations"],
             outcome.final_violations);
  return outcome;
}

TEST(LoadGeneratorTest, AcceptsCorrectStore) {
  for (const uint32_t process_count : {1, 2}) {
    const RunOutcome outcome = RunWorkload(Defect::kNone, MakeWorkload(process_count));
    EXPECT_THAT(outcome.run_violations, IsEmpty());
    EXPECT_THAT(outcome.final_violations, IsEmpty());
    EXPECT_EQ(outcome.probed_tablet_count, 2 * 3 + 2);
    for (const auto& [name, totals] : outcome.operations.items()) {
      EXPECT_EQ(totals["row_count"] > 0, name != "drop_range") << name;
      EXPECT_EQ(totals["failure_count"], 0) << name;
    }
  }
}

TEST(LoadGeneratorTest, AcceptsEitherOutcomeOfFailedWrite) {
  const RunOutcome outcome = RunWorkload(Defect::kFailSomeWrites);
  EXPECT_GT(outcome.operations["write"]["failure_count"], 0);
  EXPECT_THAT(outcome.run_violations, IsEmpty());
  EXPECT_THAT(outcome.final_violations, IsEmpty());
}

TEST(LoadGeneratorTest, TimesRequestsFromIntendedStart) {
  // Each write blocks for 200 ms, so later ones queue, and are dropped at the timeout.
  Workload workload = MakeWorkload(1);
  workload.request_timeout = 0.5;
  const RunOutcome outcome = RunWorkload(Defect::kSlowTablet, workload);
  uint64_t max_probe_microseconds = 0;
  for (const json& interval : outcome.timeline) {
    if (interval["operation"] != "probe_write" || interval["histogram"].empty()) continue;
    max_probe_microseconds =
        std::max(max_probe_microseconds, interval["histogram"].back()[0].get<uint64_t>());
  }
  EXPECT_GE(max_probe_microseconds, 350'000);
  EXPECT_GT(outcome.operations["write"]["failure_count"], 0);
  EXPECT_THAT(outcome.final_violations, IsEmpty());
}

TEST(LoadGeneratorTest, DetectsDroppedWrite) {
  const RunOutcome outcome = RunWorkload(Defect::kDropWrite);
  EXPECT_THAT(outcome.run_violations, Contains("wrong_scan"));
  EXPECT_THAT(outcome.final_violations, Contains("lost_write"));
}

TEST(LoadGeneratorTest, DetectsDroppedUpdates) {
  EXPECT_THAT(RunWorkload(Defect::kDropUpdates).final_violations, Contains("lost_write"));
}

// Runs deletes and range drops, starting late, and returns the kinds of violation.
std::vector<std::string> RunRetentionWorkload(Defect defect) {
  Workload workload = MakeWorkload(1);
  workload.analysts.count = 0;
  workload.tables[0].preload_row_count = 0;
  workload.tables[0].time_ranges = 6;
  workload.tables[0].rows_per_range = 500;
  workload.tables[1].delete_fraction = 0.2;
  MemoryStore store(defect);
  LoadGenerator generator(workload, 0, store);
  EXPECT_EQ(generator.Connect(), absl::OkStatus());
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  generator.Start(now.count() - 100);
  while (generator.GetProgress()["operations"]["drop_range"]["request_count"] < 4) {
    std::this_thread::sleep_for(10ms);
  }
  generator.Stop();
  EXPECT_EQ(generator.GetProgress()["operations"]["write"]["failure_count"], 0);
  std::vector<std::string> violations;
  AppendKeys(generator.GetProgress()["violations"], violations);
  AppendKeys(LoadGenerator(workload, 0, store)
                 .Verify({generator.SerializeLedgers()})
                 .value()["violations"],
             violations);
  return violations;
}

TEST(LoadGeneratorTest, ChecksDeletesAndDroppedRanges) {
  EXPECT_THAT(RunRetentionWorkload(Defect::kNone), IsEmpty());
  EXPECT_THAT(RunRetentionWorkload(Defect::kDropDeletes), Contains("lost_write"));
  EXPECT_THAT(RunRetentionWorkload(Defect::kKeepDroppedRange), Contains("extra_row"));
}

// Has rolling ranges, typed columns, replays and a hot key range, in two processes.
Workload MakeSteadyWorkload() {
  Workload workload = MakeWorkload(2);
  TableSpec& events = workload.tables[0];
  events.typed_columns = true;
  // No scanned or written range is ever dropped, however long a thread is delayed.
  events.time_ranges = 8;
  events.max_roll_count = 4;
  events.range_duration = 0.15;
  TableSpec& shipments = workload.tables[1];
  shipments.typed_columns = true;
  shipments.key_ranges = 3;
  shipments.version_column = true;
  shipments.replay_fraction = 0.25;
  shipments.hot_fraction = 0.2;
  return workload;
}

TEST(LoadGeneratorTest, AcceptsCorrectStoreInSteadyState) {
  for (const Defect defect : {Defect::kNone, Defect::kFailSomeWrites}) {
    const RunOutcome outcome = RunWorkload(defect, MakeSteadyWorkload());
    EXPECT_THAT(outcome.run_violations, IsEmpty());
    EXPECT_THAT(outcome.final_violations, IsEmpty());
  }
}

TEST(LoadGeneratorTest, ChecksRollingTable) {
  const Workload workload = MakeSteadyWorkload();
  EXPECT_THAT(RunWorkload(Defect::kStaleScans, workload).run_violations, Contains("wrong_scan"));
  EXPECT_THAT(RunWorkload(Defect::kIgnoreScanTimestamp, workload).run_violations,
              Contains("unrepeatable_scan"));
  EXPECT_THAT(RunWorkload(Defect::kKeepDroppedRange, workload).final_violations,
              Contains("extra_row"));
  EXPECT_THAT(RunWorkload(Defect::kDropNextRangeToo, workload).final_violations,
              Contains("lost_write"));
}

TEST(LoadGeneratorTest, DetectsAppliedReplay) {
  EXPECT_FALSE(RunWorkload(Defect::kApplyReplays, MakeSteadyWorkload()).final_violations.empty());
}

TEST(LoadGeneratorTest, DetectsReorderedWrites) {
  const RunOutcome outcome = RunWorkload(Defect::kReorderWrites);
  EXPECT_FALSE(outcome.run_violations.empty() && outcome.final_violations.empty());
}

TEST(LoadGeneratorTest, DetectsCorruptPayload) {
  EXPECT_THAT(RunWorkload(Defect::kFlipPayloadBit).final_violations, Contains("corrupt_row"));
}

TEST(LoadGeneratorTest, DetectsStaleReads) {
  EXPECT_THAT(RunWorkload(Defect::kStaleReads).run_violations, Contains("stale_read"));
}

TEST(LoadGeneratorTest, DetectsUnrepeatableScans) {
  EXPECT_THAT(RunWorkload(Defect::kIgnoreScanTimestamp).run_violations,
              Contains("unrepeatable_scan"));
}

TEST(LoadGeneratorTest, DetectsStaleScans) {
  EXPECT_THAT(RunWorkload(Defect::kStaleScans).run_violations, Contains("wrong_scan"));
}

TEST(LoadGeneratorTest, DetectsIgnoredPredicate) {
  EXPECT_THAT(RunWorkload(Defect::kIgnorePredicate).run_violations, Contains("wrong_scan"));
}

TEST(LoadGeneratorTest, DetectsDuplicateRow) {
  EXPECT_THAT(RunWorkload(Defect::kRepeatScanRow).final_violations, Contains("duplicate_row"));
}

TEST(LoadGeneratorTest, DetectsExtraRow) {
  const RunOutcome outcome = RunWorkload(Defect::kInventRow);
  EXPECT_THAT(outcome.run_violations, Contains("extra_row"));
  EXPECT_THAT(outcome.final_violations, Contains("extra_row"));
}

}  // namespace
}  // namespace nyala::bench
