// Counts the rows of the writes that succeed while more are offered than the cluster can apply.
// Times are simulated.
#include <algorithm>
#include <functional>
#include <map>
#include <tuple>
#include <vector>

#include "absl/strings/match.h"
#include "client/write/write_operation.h"
#include "tserver/tablet_server_options.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::SimulatedNode;

constexpr int kTabletCount = 12;
constexpr int64_t kKeyCount = 100'000;
constexpr int64_t kWriteRowCount = 200;
constexpr Duration kTimeout = 5s;

class GoodputTest : public SimulatedClusterFixture {
 protected:
  struct Write {
    TestClient* client = nullptr;
    int64_t first_id = 0;
    Duration start_time{};
    Duration end_time{};
    WriteResult result;
  };

  // The disk, of 0.5 MiB/s, gives a constant capacity only if it writes nothing but log records.
  // One prewrite or flush would stop it for up to seconds, at any load.
  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    options.host.max_log_prewrite_bytes = 0;
    options.memory_limit_bytes = 8 * kGiB;
    options.storage.memtable_budget_bytes = 2 * kGiB;
    options.storage.max_memtable_bytes = 256 * kMiB;
    options.storage.max_memtable_version_count = 10'000'000;
  }

  // So would the flushes and copies of a repair.
  Duration GetRepairDelay() const override { return 1min; }

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(kTabletCount), MakePairs(0, kKeyCount));
    for (const auto& node : world().nodes()) {
      if (!absl::StartsWith(node->name(), "tserver")) continue;
      servers_.push_back(node.get());
      node->SetCapacity({.disk = {.per_operation = 100us, .per_mib = 2s}});
    }
  }

  // Increments the next rows, and calls `on_done` after the result is in `writes_`.
  void StartWrite(
      TestClient& writer, Duration timeout, std::function<void()> on_done = [] {}) {
    Write write{&writer, next_id_, world().now()};
    next_id_ = (next_id_ + kWriteRowCount) % kKeyCount;
    writer.core().Write(
        std::make_shared<WriteOperation>(
            writer.table(), Operation::kIncrement,
            MakeRows(MakePairs(write.first_id, write.first_id + kWriteRowCount, 1))),
        timeout, [this, write, on_done = std::move(on_done)](WriteResult result) mutable {
          write.end_time = world().now();
          write.result = std::move(result);
          writes_.push_back(std::move(write));
          on_done();
        });
  }

  void StartClosedLoop(TestClient& writer, Duration end_time) {
    if (world().now() >= end_time) return;
    StartWrite(writer, kTimeout, [this, &writer, end_time] { StartClosedLoop(writer, end_time); });
  }

  // In writes per second.
  double MeasureCapacity() { return MeasureCapacity({&client()}); }
  double MeasureCapacity(const std::vector<TestClient*>& writers) {
    for (size_t index = 0; index < 256; ++index) {
      StartClosedLoop(*writers[index % writers.size()], world().now() + 6s);
    }
    world().RunFor(6s);
    const double capacity = ComputeGoodput(5s);
    world().RunFor(kTimeout);
    return capacity;
  }

  void OfferLoad(double writes_per_second, Duration duration) {
    const auto interval = std::chrono::duration_cast<Duration>(1s / writes_per_second);
    for (int64_t index = 0; index < duration / interval; ++index) {
      StartWrite(writers_.empty() ? client() : *writers_[index % writers_.size()], kTimeout);
      world().RunFor(interval);
    }
  }

  // In writes per second, over the last `duration`.
  double ComputeGoodput(Duration duration) {
    const auto write_count = std::ranges::count_if(writes_, [&](const Write& write) {
      return write.result.status.ok() && write.end_time > world().now() - duration;
    });
    return static_cast<double>(write_count) / std::chrono::duration<double>(duration).count();
  }

  int64_t CountFailuresSince(Duration start_time) const {
    return std::ranges::count_if(writes_, [&](const Write& write) {
      return write.start_time >= start_time && !write.result.status.ok();
    });
  }

  // Retries the writes with an unknown outcome. Each row must then count its applied writes.
  void VerifyRows() {
    Pairs expected = MakePairs(0, kKeyCount);
    for (Write& write : writes_) {
      if (write.result.can_retry) write.result = write.client->RetryWrite(write.result);
      if (write.result.outcome == WriteOutcome::kNotApplied) continue;
      ASSERT_THAT(write.result, IsOk());
      for (int64_t index = 0; index < kWriteRowCount; ++index)
        ++expected[write.first_id + index].second;
    }
    for (SimulatedNode* server : servers_) server->SetCapacity({});
    EXPECT_TRUE(client().ScanSorted().value() == expected);
  }

  std::vector<SimulatedNode*> servers_;
  std::vector<TestClient*> writers_;
  std::vector<Write> writes_;
  int64_t next_id_ = 0;
};

enum class Fault { kNone, kServerLoss, kConnectionResets };

// The parameters are the number of clients, the load in multiples of the capacity, and the fault.
class OverloadGoodputTest : public GoodputTest,
                            public testing::WithParamInterface<std::tuple<int, double, Fault>> {
 protected:
  // Checks the goodput during `overload_duration`, the failures after it, and the rows. Returns the
  // number of slow writes after the recovery.
  int64_t RunOverload(Duration overload_duration);
};

int64_t OverloadGoodputTest::RunOverload(Duration overload_duration) {
  const auto [client_count, load_factor, fault] = GetParam();
  for (int index = 0; index < client_count; ++index) writers_.push_back(&OpenOtherClient());
  OfferLoad(/*writes_per_second=*/4, 2s);
  const double offered_rate = load_factor * MeasureCapacity();
  OfferLoad(offered_rate, kTimeout);
  if (fault == Fault::kServerLoss) servers_[0]->Crash(simulation::CrashKind::kPowerLoss);
  for (int index = 0; index < overload_duration / 4s; ++index) {
    if (fault == Fault::kConnectionResets) world().network().ResetConnections(writers_[0]->name());
    OfferLoad(offered_rate, 4s);
  }
  const double goodput = ComputeGoodput(overload_duration);
  const Duration recovery_time = world().now() + 2s;
  OfferLoad(offered_rate / load_factor / 3, 4s);
  world().RunFor(500ms);  // The next measurement would delay the last of those writes.
  const double capacity = MeasureCapacity();
  EXPECT_GT(goodput, 0.8 * capacity);
  EXPECT_GT(CountFailuresSince({}), 0);
  EXPECT_EQ(CountFailuresSince(recovery_time), 0);
  const int64_t slow_write_count = std::ranges::count_if(writes_, [&](const Write& write) {
    return write.start_time >= recovery_time && write.client != &client() &&
           write.end_time - write.start_time > 1s;
  });
  for (SimulatedNode* server : servers_) {
    EXPECT_EQ(server->metrics().GetMetric("server_degradations_total").value(), 0);
  }
  VerifyRows();
  return slow_write_count;
}

TEST_P(OverloadGoodputTest, StaysNearTheCapacityAndRecovers) { EXPECT_EQ(RunOverload(20s), 0); }

INSTANTIATE_TEST_SUITE_P(All, OverloadGoodputTest,
                         testing::Combine(testing::Values(1, 8), testing::Values(3.0),
                                          testing::Values(Fault::kNone, Fault::kServerLoss,
                                                          Fault::kConnectionResets)));
INSTANTIATE_TEST_SUITE_P(OtherLoads, OverloadGoodputTest,
                         testing::Values(std::tuple(8, 1.5, Fault::kNone),
                                         std::tuple(1, 10.0, Fault::kNone)));

// With the log's prewrites, some writes take over 1 s at any load.
class DefaultOptionsGoodputTest : public OverloadGoodputTest {
 protected:
  void ConfigureTabletServer(tserver::TabletServerOptions& /*options*/) const override {}
};

TEST_P(DefaultOptionsGoodputTest, StaysNearTheCapacity) { RunOverload(12s); }

INSTANTIATE_TEST_SUITE_P(All, DefaultOptionsGoodputTest,
                         testing::Values(std::tuple(1, 3.0, Fault::kServerLoss),
                                         std::tuple(1, 3.0, Fault::kConnectionResets),
                                         std::tuple(8, 3.0, Fault::kNone),
                                         std::tuple(8, 3.0, Fault::kConnectionResets)));

// The parameters are the number of clients and the fault. Separate clients cannot merge their
// writes, which lowers the capacity.
class ManyClientGoodputTest : public GoodputTest,
                              public testing::WithParamInterface<std::tuple<int, Fault>> {};

TEST_P(ManyClientGoodputTest, StaysNearTheCapacityAndRecoversWithinATimeout) {
  const auto [client_count, fault] = GetParam();
  for (int index = 0; index < client_count; ++index) writers_.push_back(&OpenOtherClient());
  const double capacity = MeasureCapacity(writers_);
  EXPECT_EQ(CountFailuresSince({}), 0);
  OfferLoad(3 * capacity, 4 * kTimeout);
  if (fault == Fault::kServerLoss) servers_[0]->Crash(simulation::CrashKind::kPowerLoss);
  OfferLoad(3 * capacity, 3 * kTimeout);
  EXPECT_GT(ComputeGoodput(4 * kTimeout), 0.8 * capacity);
  const Duration recovery_time = world().now() + kTimeout;
  OfferLoad(capacity / 3, 2 * kTimeout);
  world().RunFor(kTimeout);
  EXPECT_EQ(CountFailuresSince(recovery_time), 0);
  VerifyRows();
}

INSTANTIATE_TEST_SUITE_P(All, ManyClientGoodputTest,
                         testing::Values(std::tuple(32, Fault::kServerLoss),
                                         std::tuple(128, Fault::kServerLoss),
                                         std::tuple(512, Fault::kNone)));

TEST_F(GoodputTest, BacklogThatFitsTheTimeoutLosesNoWrite) {
  OfferLoad(2 * MeasureCapacity(), kTimeout / 2);
  world().RunFor(kTimeout);
  EXPECT_GT(client().GetCounter("writes_delayed_total"), 0);
  EXPECT_EQ(CountFailuresSince({}), 0);
}

TEST_F(GoodputTest, ClosedLoopStopsFailingAfterAnOverload) {
  const double capacity = MeasureCapacity();
  for (int index = 0; index < 2 * capacity; ++index) StartClosedLoop(client(), world().now() + 55s);
  OfferLoad(3 * capacity, kTimeout);
  const Duration end_time = world().now();
  world().RunFor(55s);
  EXPECT_GT(client().GetCounter("writes_rejected_for_overload_total"), 0);
  EXPECT_EQ(CountFailuresSince(end_time + 2s), 0);
}

TEST_F(GoodputTest, WriteWithALongerTimeoutIsNotRejected) {
  const double capacity = MeasureCapacity();
  std::vector<Pending<WriteResult>> results;
  for (int index = 0; index < 15; ++index) {
    OfferLoad(3 * capacity, 1s);
    results.push_back(client().StartWrite(Operation::kUpsert, MakeRows(MakePairs(-50, 0)), 60s));
  }
  for (const auto& result : results) EXPECT_THAT(result.Await(world()), IsOk());
}

TEST_F(GoodputTest, TimedOutRowsDelayOnlyLaterRowsOfTheirKeys) {
  TestClient& writer =
      OpenOtherClient({.max_batch_bytes = 1 * kKiB, .max_timed_out_batch_bytes = 1 * kKiB});
  const WriteResult unknown = writer.Write(Operation::kUpsert, MakePairs(0, kKeyCount, 10), 1s);
  ASSERT_TRUE(unknown.can_retry);
  EXPECT_THAT(writer.Write(Operation::kIncrement, MakePairs(kKeyCount - 50, kKeyCount, 1), 1s),
              IsOk());
  EXPECT_EQ(client().GetAmount(kKeyCount - 1), 11);
  EXPECT_EQ(writer.RetryWrite(unknown, 1s).outcome, WriteOutcome::kUnknown);
  EXPECT_THAT(writer.RetryWrite(unknown), IsOk());
  Pairs expected = MakePairs(0, kKeyCount - 50, 10);
  std::ranges::copy(MakePairs(kKeyCount - 50, kKeyCount, 11), std::back_inserter(expected));
  EXPECT_TRUE(client().ScanSorted().value() == expected);
}

TEST_F(GoodputTest, CongestedTabletDelaysOnlyWritesThatShareItOrAKey) {
  TestClient& writer = OpenOtherClient({.max_batch_bytes = 64});
  int64_t other_id = 1;
  while (LocateId(other_id).tablet_id == LocateId(0).tablet_id ||
         LocateId(other_id + 1).tablet_id == LocateId(0).tablet_id)
    ++other_id;
  const auto backlog = writer.StartWrite(Operation::kIncrement, MakeRows(Pairs(600, {0, 1})), 16s);
  world().RunFor(2100ms);
  const auto delayed = writer.StartWrite(Operation::kUpsert, MakeRows({{0, 10}, {other_id, 10}}));
  const auto same_key = writer.StartWrite(Operation::kIncrement, MakeRows({{other_id, 1}}));
  EXPECT_THAT(writer.Write(Operation::kIncrement, {{other_id + 1, 1}}, 500ms), IsOk());
  EXPECT_EQ(writer.GetCounter("writes_delayed_total"), 2);
  EXPECT_FALSE(delayed.is_ready());
  EXPECT_THAT(same_key.Await(world()), IsOk());
  EXPECT_THAT(delayed.Await(world()), IsOk());
  EXPECT_EQ(client().GetAmount(0), 10);
  EXPECT_EQ(client().GetAmount(other_id), 11);
}

TEST_F(GoodputTest, ShortTimeoutOfOneWriteDoesNotThrottleTheOthers) {
  TestClient& writer = OpenOtherClient();
  const auto start_write = [&](Duration timeout) {
    return writer.StartWrite(Operation::kIncrement, MakeRows({{0, 1}}), timeout);
  };
  ASSERT_THAT(start_write(60s).Await(world()), IsOk());
  for (SimulatedNode* server : servers_) server->SetCapacity({.disk = {.per_operation = 100ms}});
  start_write(200ms);
  world().RunFor(60ms);
  for (int count = 0; count < 300; ++count) start_write(60s);
  const Duration start_time = world().now();
  EXPECT_THAT(start_write(60s).Await(world()), IsOk());
  EXPECT_GT(writer.GetCounter("writes_delayed_total"), 0);
  EXPECT_LT(world().now() - start_time, 3s);
}

TEST_F(GoodputTest, DelayedWritesAreSentAfterTheirTabletSplits) {
  TestClient& writer = OpenOtherClient({.max_batch_bytes = 64});
  const auto backlog = writer.StartWrite(Operation::kIncrement, MakeRows(Pairs(600, {0, 1})), 16s);
  world().RunFor(2100ms);
  std::vector<decltype(writer.StartWrite(Operation::kIncrement, MakeRows({})))> delayed_writes;
  delayed_writes.reserve(20);
  for (int count = 0; count < 20; ++count) {
    delayed_writes.push_back(writer.StartWrite(Operation::kIncrement, MakeRows(Pairs(20, {0, 1}))));
  }
  ASSERT_EQ(writer.GetCounter("writes_delayed_total"), 20);
  ASSERT_THAT(client().SplitTablets({0}), IsOk());
  for (const auto& write : delayed_writes) EXPECT_THAT(write.Await(world()), IsOk());
  EXPECT_EQ(client().GetAmount(0), 1000);
}

}  // namespace
}  // namespace nyala::client
