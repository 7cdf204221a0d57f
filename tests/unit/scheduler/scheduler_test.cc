#include "runtime/scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>

#include "simulation/runtime/simulated_world.h"

namespace nyala {
namespace {

class SchedulerTest : public testing::Test {
 protected:
  MonotonicTime GetTime() const { return node_.clock().GetMonotonicTime(); }

  // Runs steps of 100 us in `group` for ever, and counts them.
  void RunSteps(SchedulingGroup group, int& step_count) {
    scheduler_.Post(group, [this, group, &step_count] {
      for (; !scheduler_.ShouldYield(); ++step_count) executor_.ChargeTime(100us);
      RunSteps(group, step_count);
    });
  }

  void RunForegroundTasks(Duration task_duration) {
    executor_.Post([this, task_duration, post_time = GetTime()] {
      max_foreground_delay_ = std::max(max_foreground_delay_, GetTime() - post_time);
      executor_.ChargeTime(task_duration);
      RunForegroundTasks(task_duration);
    });
  }

  void RunEndlessWork() {
    scheduler_.RunOnWorker(
        worker_group_,
        [this] {
          ++running_count_;
          executor_.ChargeTime(10ms);
        },
        [this] {
          --running_count_;
          worker_time_ += 10ms;
          RunEndlessWork();
        });
  }

  // Returns the mean number of busy workers, of the 4 for which there is work.
  double MeasureBusyWorkers(Duration idle_sync_latency, Duration busy_sync_latency) {
    executor_.SetMaxWorkDelay(10us);
    const auto run_syncs = [&](Duration duration) {
      for (const Duration end_time = world_.now() + duration; world_.now() < end_time;) {
        world_.RunFor(2ms);
        const Duration latency = running_count_ > 0 ? busy_sync_latency : idle_sync_latency;
        scheduler_.RecordLogSync(latency, latency, kKiB);
      }
    };
    run_syncs(5s);
    for (int index = 0; index < 4; ++index) RunEndlessWork();
    run_syncs(1s);
    worker_time_ = {};
    run_syncs(10s);
    return worker_time_ / 10.0s;
  }

  simulation::SimulatedWorld world_{1};
  simulation::SimulatedNode& node_ = world_.AddNode("server");
  simulation::SimulatedExecutor& executor_ = node_.executor();
  Scheduler& scheduler_ = node_.runtime().scheduler;
  SchedulingGroup worker_group_ = SchedulingGroup::kRepair;
  Duration max_foreground_delay_{};
  Duration worker_time_{};
  int running_count_ = 0;
};

TEST_F(SchedulerTest, FlushWritesDelayOtherWritesButDoNotWaitForThem) {
  scheduler_.RecordLogSync(1ms, 1ms, 4 * kKiB);
  const MonotonicTime now = GetTime();
  const uint64_t rate = scheduler_.GetBytesPerSecond(PacedResource::kDiskWrites);
  scheduler_.ReserveBytes(PacedResource::kDiskWrites, rate);
  EXPECT_EQ(scheduler_.ReserveBytes(PacedResource::kFlushWrites, rate), now);
  EXPECT_GT(scheduler_.ReserveBytes(PacedResource::kFlushWrites, 0), now + 900ms);
  EXPECT_GT(scheduler_.ReserveBytes(PacedResource::kDiskWrites, 0), now + 1900ms);
}

TEST_F(SchedulerTest, OnlyFlushesAndLinksKeepTheirRateWhileASyncQueues) {
  scheduler_.RecordLogSync(1ms, 1ms, 4 * kKiB);
  scheduler_.RecordLogSyncStart();
  world_.RunFor(500ms);
  const MonotonicTime now = GetTime();
  const auto reserve_twice = [&](PacedResource resource) {
    scheduler_.ReserveBytes(resource, 2 * kMiB);
    return scheduler_.ReserveBytes(resource, 0) - now;
  };
  EXPECT_LT(reserve_twice(PacedResource::kFlushWrites), 50ms);
  EXPECT_LT(reserve_twice(PacedResource::kPeerLinks), 50ms);
  EXPECT_GT(reserve_twice(PacedResource::kDiskWrites), 100ms);
  EXPECT_GT(reserve_twice(PacedResource::kDiskReads), 200ms);
}

TEST_F(SchedulerTest, BusyLoopIsNoSlowDisk) {
  for (int index = 0; index < 20; ++index) {
    scheduler_.RecordLogSync(index == 0 ? 1ms : 50ms, 1ms, 4 * kKiB);
    world_.RunFor(50ms);
  }
  EXPECT_EQ(scheduler_.GetDiskContention(), DiskContention::kNone);
  EXPECT_EQ(scheduler_.GetLogQueueingDelay(), 0ms);
}

TEST_F(SchedulerTest, DiskIsContendedForAWhileAfterASlowSyncIfTheLogIsWritten) {
  scheduler_.RecordLogSync(1ms, 1ms, 4 * kKiB);
  EXPECT_EQ(scheduler_.GetDiskContention(), DiskContention::kNone);
  scheduler_.RecordLogSync(50ms, 50ms, 4 * kKiB);
  EXPECT_EQ(scheduler_.GetDiskContention(), DiskContention::kSlowSyncs);
  scheduler_.RunOnWorker(
      SchedulingGroup::kRepair, [] {}, nullptr);
  EXPECT_EQ(scheduler_.GetDiskContention(), DiskContention::kSlowSyncsAndCopies);
  world_.RunFor(10s);
  EXPECT_EQ(scheduler_.GetDiskContention(), DiskContention::kNone);
  scheduler_.RecordLogSync(1ms, 1ms, 4 * kKiB);
  EXPECT_EQ(scheduler_.GetDiskContention(), DiskContention::kSlowSyncs);
  world_.RunFor(30s);
  scheduler_.RecordLogSync(1ms, 1ms, 4 * kKiB);
  EXPECT_EQ(scheduler_.GetDiskContention(), DiskContention::kNone);
}

TEST_F(SchedulerTest, GroupsDivideTheLoopByTheirShares) {
  int control_step_count = 0;
  int verification_step_count = 0;
  RunSteps(SchedulingGroup::kControl, control_step_count);
  // A group earns no credit while it is idle.
  world_.RunFor(1s);
  control_step_count = 0;
  RunSteps(SchedulingGroup::kVerification, verification_step_count);
  world_.RunFor(1s);
  EXPECT_GT(control_step_count + verification_step_count, 9000);
  EXPECT_NEAR(static_cast<double>(control_step_count) / verification_step_count, 8, 0.5);
}

TEST_F(SchedulerTest, SaturatedLoopLeavesAShareInShortSlices) {
  int step_count = 0;
  RunForegroundTasks(10ms);
  RunSteps(SchedulingGroup::kControl, step_count);
  world_.RunFor(1s);
  EXPECT_GT(step_count, 2500);
  EXPECT_LT(max_foreground_delay_, 5ms);
}

TEST_F(SchedulerTest, WorkThatDelaysSyncsKeepsOnlyItsGuaranteedShare) {
  EXPECT_NEAR(MeasureBusyWorkers(200us, 5ms), 0.25, 0.03);
}

TEST_F(SchedulerTest, ContinuousScansThatDelaySyncsKeepAQuarterOfAWorker) {
  worker_group_ = SchedulingGroup::kScan;
  EXPECT_NEAR(MeasureBusyWorkers(200us, 5ms), 0.25, 0.03);
}

TEST_F(SchedulerTest, ScrubRunsOneStepPerSecondEvenIfStepsAreSlow) {
  worker_group_ = SchedulingGroup::kScrub;
  EXPECT_NEAR(MeasureBusyWorkers(200us, 200us), 0.01, 0.0015);
}

TEST_F(SchedulerTest, SyncsThatAreSlowAnywayDoNotLimitWork) {
  EXPECT_GT(MeasureBusyWorkers(20ms, 20ms), 3.9);
}

TEST_F(SchedulerTest, BacklogRaisesTheGuaranteedShare) {
  scheduler_.SetMinWorkerLimit(SchedulingGroup::kRepair, 2);
  EXPECT_NEAR(MeasureBusyWorkers(200us, 5ms), 2, 0.1);
}

TEST_F(SchedulerTest, TasksAreCountedUntilTheyRunInOrder) {
  int run_count = 0;
  for (int queued_count = 0; queued_count < 1024; ++queued_count) {
    scheduler_.Post(SchedulingGroup::kLookup,
                    [&run_count, queued_count] { EXPECT_EQ(run_count++, queued_count); });
  }
  EXPECT_EQ(scheduler_.GetQueueLength(SchedulingGroup::kLookup), 1024);
  EXPECT_EQ(scheduler_.GetQueueLength(SchedulingGroup::kControl), 0);
  world_.RunFor(1s);
  EXPECT_EQ(run_count, 1024);
  EXPECT_EQ(scheduler_.GetQueueLength(SchedulingGroup::kLookup), 0);
}

TEST_F(SchedulerTest, TerminationDestroysTheQueuedTasksWithoutRunningThem) {
  const auto has_run = std::make_shared<bool>(false);
  scheduler_.Post(SchedulingGroup::kControl, [this] {
    node_.runtime().process.Terminate(absl::InternalError("failed sync"));
  });
  scheduler_.Post(SchedulingGroup::kControl, [has_run] { *has_run = true; });
  world_.RunFor(1s);
  EXPECT_FALSE(*has_run);
  EXPECT_EQ(has_run.use_count(), 1);
  node_.Start();
  scheduler_.Post(SchedulingGroup::kControl, [has_run] { *has_run = true; });
  EXPECT_TRUE(world_.RunUntil([&] { return *has_run; }));
}

}  // namespace
}  // namespace nyala
