// Latency while servers are degraded rather than dead. Times are simulated, so the bounds are
// exact. NYALA_GRAY_SEED_COUNT selects how many seeds each case runs with.
#include <cstdlib>
#include <deque>
#include <functional>
#include <map>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "unit/client/simulated_cluster_fixture.h"
#include "unit/timing_dependent_check.h"

namespace nyala::client {
namespace {

using simulation::LinkImpairment;
using simulation::SimulatedNode;

constexpr int kServerCount = 9;
constexpr int kRowCount = 1000;
constexpr Duration kFaultDuration = 5s;

class GrayFailureTest : public SimulatedClusterFixture, public testing::WithParamInterface<int> {
 protected:
  struct Sample {
    Duration start_time{};  // Since the start of RunLoad().
    Duration latency = Duration::max();
  };
  using Samples = std::map<std::string, std::deque<Sample>>;  // By kind of request.
  using TickCallback = std::function<void(Duration elapsed)>;

  GrayFailureTest() : SimulatedClusterFixture(kServerCount, /*seed=*/GetParam()) {}

  // Even seeds have the round trip of virtual machines, and more tablets.
  void SetUp() override {
    const bool is_even_seed = GetParam() % 2 == 0;
    if (is_even_seed) {
      world().network().options().min_latency = 1ms;
      world().network().options().max_latency = 3ms;
    }
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(is_even_seed ? 270 : 90), MakePairs(0, kRowCount));
    for (int index = 0; index < 3; ++index) busy_clients_.push_back(&OpenOtherClient());
    for (int index = 0; index < 20; ++index) idle_clients_.push_back(&OpenOtherClient());
    for (int index = 0; index < 70; ++index) unused_clients_.push_back(&OpenOtherClient());
    for (int index = 0; index < 105; ++index) new_clients_.push_back(&AddClient());
    world().RunFor(5s);
    baseline_ = RunLoad(2s);
  }

  // Sends open loop. A request that fails keeps an infinite latency.
  Samples RunLoad(Duration duration, const TickCallback& on_tick = nullptr) {
    const auto samples = std::make_shared<Samples>();
    for (int64_t tick = 0; tick < duration / 1ms; ++tick) {
      if (on_tick) on_tick(tick * 1ms);
      const auto start_sample = [&](const char* kind) {
        Sample& sample = (*samples)[kind].emplace_back(Sample{tick * 1ms});
        return [this, samples, &sample, start = world().now()](const absl::Status& status) {
          if (status.ok()) sample.latency = world().now() - start;
        };
      };
      TestClient& busy = *busy_clients_[tick % busy_clients_.size()];
      TestClient& idle = *idle_clients_[tick / 50 % idle_clients_.size()];
      if (tick % 20 == 0) StartWrite(busy, busy.table(), start_sample("write"));
      if (tick % 2 == 1) StartGet(busy, busy.table(), start_sample("get"));
      if (tick % 100 == 2) StartScan(busy, busy.table(), start_sample("scan"));
      if (tick % 50 == 3) StartGet(idle, idle.table(), start_sample("get of an idle client"));
      if (tick % 200 == 5 && !unused_clients_.empty()) {
        TestClient& writer = TakeClient(unused_clients_);
        StartWrite(writer, writer.table(), start_sample("write of an idle client"));
        TestClient& reader = TakeClient(unused_clients_);
        StartScan(reader, reader.table(), start_sample("scan of an idle client"));
      }
      if (tick % 200 == 4 && !new_clients_.empty()) {
        StartNewClient(&GrayFailureTest::StartGet, start_sample("get of a new client"));
        StartNewClient(&GrayFailureTest::StartWrite, start_sample("write of a new client"));
        StartNewClient(&GrayFailureTest::StartScan, start_sample("scan of a new client"));
      }
      world().RunFor(1ms);
    }
    world().RunFor(300ms);
    return *samples;
  }

  static Duration GetPercentile(const std::deque<Sample>& samples, size_t percent,
                                Duration min_start_time = {}) {
    std::vector<Duration> latencies;
    for (const Sample& sample : samples) {
      if (sample.start_time >= min_start_time) latencies.push_back(sample.latency);
    }
    std::ranges::sort(latencies);
    return latencies[(latencies.size() - 1) * percent / 100];
  }

  // For faults that leave all three replicas able to confirm a get at once.
  void ExpectLatencyIsUnaffectedWithAllReplicas(const TickCallback& on_tick = nullptr) {
    ExpectLatencyIsUnaffected(on_tick, /*gets_need_witnesses=*/false);
  }

  // A client that has heard nothing of the fault needs a hedge or a probe to find it.
  void ExpectLatencyIsUnaffected(const TickCallback& on_tick = nullptr,
                                 bool gets_need_witnesses = true) {
    for (const auto& [kind, samples] : RunLoad(kFaultDuration, on_tick)) {
      Duration baseline = GetPercentile(baseline_[kind], 99);
      // Without its third replica, a get also needs the witnessed quorum of a write.
      if (gets_need_witnesses && kind == "get") baseline += GetPercentile(baseline_["write"], 99);
      const Duration p99 = GetPercentile(samples, 99, 1s);
      const Duration maximum = GetPercentile(samples, 100);
      const std::string summary =
          absl::StrFormat("%s: p99 %.1f ms, and %.1f ms before the fault; maximum %.1f ms", kind,
                          p99 / 1.0ms, baseline / 1.0ms, maximum / 1.0ms);
      RecordProperty(kind, summary);
      EXPECT_LE(maximum, 300ms) << summary;
      const Duration allowance =
          absl::EndsWith(kind, "client") ? CoreOptions().min_hedge_delay : 0s;
      EXPECT_LE(p99, 2 * baseline + allowance) << summary;
    }
  }

  // For faults that leave some tablet, or some client, without a fast path.
  void ExpectLatencyIsBounded(Duration limit = 300ms) {
    for (const auto& [kind, samples] : RunLoad(kFaultDuration)) {
      const Duration maximum = GetPercentile(samples, 100);
      EXPECT_LE(maximum, limit) << kind << ": maximum " << maximum / 1ms << " ms";
    }
  }

  // Applies to the links between the nodes whose names start with the prefixes.
  void ImpairLinks(const std::string& source_prefix, const std::string& target_prefix,
                   LinkImpairment impairment) {
    for (const SimulatedNode* source : FindNodes(source_prefix)) {
      for (const SimulatedNode* target : FindNodes(target_prefix)) {
        world().network().SetLinkImpairment(source->name(), target->name(), impairment);
      }
    }
  }

  void BlockLinks(const std::string& name, const std::string& other_prefix) {
    for (const SimulatedNode* other : FindNodes(other_prefix)) {
      world().network().SetLinkBlocked(name, other->name(), true);
      world().network().SetLinkBlocked(other->name(), name, true);
    }
  }

  TickCallback MakeStutter(const std::string& name, Duration pause, Duration period) {
    return [&node = GetNode(name), pause, period](Duration elapsed) {
      if (elapsed % period == 0s) node.Pause();
      if (elapsed % period == pause) node.Resume();
    };
  }

  void CutOffOneServerAndDelayAnother() {
    for (int index = 1; index <= 4; ++index) BlockLinks("tserver0", absl::StrCat("tserver", index));
    ImpairLinks("tserver7", "", {.delay = 40ms});
  }

  void DegradeOneServerAndCutOffAnother() {
    BlockLinks("tserver8", "client");
    RunLoad(2s);
    ExpectDemotedServers({"tserver8"});
    for (int index = 1; index <= 6; ++index) BlockLinks("tserver0", absl::StrCat("tserver", index));
  }

  // Each pause stands for a long step of the leader's event loop.
  int64_t CountElectionsWhileLeaderMasterStalls(Duration duration) {
    const int64_t initial_count = SumMetric("master", "elections_won_total");
    for (const auto end_time = world().now() + duration; world().now() < end_time;) {
      for (SimulatedNode* master : FindNodes("master")) {
        if (SumMetric(master->name(), "master_is_leader") == 0) continue;
        master->Pause();
        world().RunFor(50ms);
        master->Resume();
      }
      world().RunFor(10ms);
    }
    return SumMetric("master", "elections_won_total") - initial_count;
  }

  std::vector<SimulatedNode*> FindNodes(const std::string& prefix) {
    std::vector<SimulatedNode*> nodes;
    for (const auto& node : world().nodes()) {
      if (absl::StartsWith(node->name(), prefix)) nodes.push_back(node.get());
    }
    return nodes;
  }

  int64_t SumMetric(const std::string& node_prefix, std::string_view metric_name) {
    int64_t sum = 0;
    for (SimulatedNode* node : FindNodes(node_prefix)) {
      sum += node->metrics().GetMetric(metric_name).value();
    }
    return sum;
  }

  int64_t CountLeaderships(const std::string& name) {
    return std::ranges::count(client().ListTablets(), name + ":7051",
                              &TabletLocation::leader_address);
  }

  void ExpectDemotedServers(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      EXPECT_EQ(SumMetric(name, "server_is_degraded"), 1) << name;
      EXPECT_EQ(CountLeaderships(name), 0) << name;
    }
    EXPECT_EQ(SumMetric("tserver", "server_is_degraded"), std::ssize(names));
  }

  std::string FindLeaderMaster() {
    return GetNode(client().CheckCluster().status.leader_master).name();
  }

  std::vector<TestClient*> busy_clients_;

 private:
  using DoneCallback = std::function<void(const absl::Status&)>;
  using StartMethod = void (GrayFailureTest::*)(TestClient&, const TableHandle&,
                                                const DoneCallback&);

  void StartWrite(TestClient& writer, const TableHandle& table, const DoneCallback& on_done) {
    const int64_t first_id = ++request_count_ * 37 % (kRowCount - 50);
    writer.core().Write(
        PrepareWrite(table, Operation::kUpsert, MakeRows(MakePairs(first_id, first_id + 50))), 60s,
        [on_done](const WriteResult& result) { on_done(result.status); });
  }

  void StartGet(TestClient& reader, const TableHandle& table, const DoneCallback& on_done) {
    reader.core().GetRows(table, {{++request_count_ % kRowCount}}, 60s,
                          [on_done](const auto& result) { on_done(result.status()); });
  }

  static void ReadScan(const std::shared_ptr<ScanStream>& scan, const DoneCallback& on_done) {
    scan->ReadBatch([scan, on_done](const auto& batch) {
      batch.ok() && *batch ? ReadScan(scan, on_done) : on_done(batch.status());
    });
  }

  // NOLINTNEXTLINE(readability-convert-member-functions-to-static): it is a StartMethod.
  void StartScan(TestClient& reader, const TableHandle& table, const DoneCallback& on_done) {
    reader.core().OpenScan(table, {}, [on_done](const auto& scan) {
      scan.ok() ? ReadScan(*scan, on_done) : on_done(scan.status());
    });
  }

  static TestClient& TakeClient(std::vector<TestClient*>& clients) {
    TestClient& taken = *clients.back();
    clients.pop_back();
    return taken;
  }

  void StartNewClient(StartMethod start, const DoneCallback& on_done) {
    TestClient& user = TakeClient(new_clients_);
    user.core().OpenTable("events", 60s, [this, &user, start, on_done](const auto& table) {
      table.ok() ? (this->*start)(user, **table, on_done) : on_done(table.status());
    });
  }

  std::vector<TestClient*> idle_clients_;
  std::vector<TestClient*> unused_clients_;  // They have only opened the table.
  std::vector<TestClient*> new_clients_;
  Samples baseline_;
  int64_t request_count_ = 0;
};

TEST_P(GrayFailureTest, SilentLoss) {
  GetNode("tserver0").Crash(simulation::CrashKind::kPowerLoss);
  ExpectLatencyIsUnaffected();
}

TEST_P(GrayFailureTest, ServerThatClientsCannotReach) {
  BlockLinks("tserver0", "client");
  ExpectLatencyIsUnaffectedWithAllReplicas();
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, ServerThatAcceptsNoNewConnection) {
  ImpairLinks("", "tserver0", {.drops_new_connections = true});
  world().network().ResetConnections(busy_clients_[0]->name());
  ExpectLatencyIsUnaffectedWithAllReplicas();
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, HeavyPacketLoss) {
  ImpairLinks("tserver0", "", {.loss_percent = 25});
  ExpectLatencyIsUnaffected();
  EXPECT_EQ(CountLeaderships("tserver0"), 0);
}

TEST_P(GrayFailureTest, LightPacketLoss) {
  ImpairLinks("tserver0", "", {.loss_percent = 5});
  ExpectLatencyIsUnaffected();
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, DelayedPackets) {
  ImpairLinks("tserver0", "", {.delay = 100ms});
  ExpectLatencyIsUnaffected();
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, DelayThatGrowsWithoutASilence) {
  ExpectLatencyIsUnaffected([&](Duration elapsed) {
    if (elapsed % 10ms == 0s)
      ImpairLinks("tserver0", "", {.delay = std::min<Duration>(elapsed / 2, 400ms)});
  });
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, ServerCutOffFromHalfOfItsPeers) {
  for (int index = 1; index <= 4; ++index) BlockLinks("tserver0", absl::StrCat("tserver", index));
  ExpectLatencyIsUnaffected();
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, ServerThatDoesNotHearHalfOfItsPeers) {
  for (int index = 1; index <= 4; ++index) {
    world().network().SetLinkBlocked(absl::StrCat("tserver", index), "tserver0", true);
  }
  ExpectLatencyIsUnaffected();
}

TEST_P(GrayFailureTest, CutOffServerAndADelayedOne) {
  CutOffOneServerAndDelayAnother();
  // Every quorum of some tablets includes the delayed server, through two elections.
  ExpectLatencyIsBounded(1s);
}

TEST_P(GrayFailureTest, KnownIssueCutOffServerAndADelayedOneExceed300Milliseconds) {
  CutOffOneServerAndDelayAnother();
  RunTimingDependentCheck([&] { ExpectLatencyIsBounded(); });
}

TEST_P(GrayFailureTest, CutOffServerAndOneThatIsDelayedInBothDirections) {
  ImpairLinks("tserver7", "", {.delay = 40ms});
  ImpairLinks("", "tserver7", {.delay = 40ms});
  RunLoad(1s);
  for (int index = 1; index <= 4; ++index) BlockLinks("tserver0", absl::StrCat("tserver", index));
  Samples samples = RunLoad(2s);
  ExpectDemotedServers({"tserver0", "tserver7"});
  EXPECT_LE(GetPercentile(samples["get"], 100) / 1ms, 1000);
}

TEST_P(GrayFailureTest, SlowLink) {
  GetNode("tserver0").SetCapacity({.link = {.per_mib = 20s}});
  ExpectLatencyIsUnaffected();
}

TEST_P(GrayFailureTest, FullDisk) {
  simulation::SimulatedDisk& disk = GetNode("tserver0").disk();
  disk.SetCapacity(disk.GetUsedBytes());
  ExpectLatencyIsUnaffected();
}

TEST_P(GrayFailureTest, SlowDisk) {
  GetNode("tserver0").SetCapacity({.disk = {.per_operation = 450ms}});
  ExpectLatencyIsUnaffectedWithAllReplicas();
}

TEST_P(GrayFailureTest, FlappingServer) {
  ExpectLatencyIsUnaffected(MakeStutter("tserver0", 300ms, 2s));
}

TEST_P(GrayFailureTest, SilentLossAfterEveryOtherServerWasSuspect) {
  for (int index = 1; index < kServerCount; ++index) {
    const std::string name = absl::StrCat("tserver", index);
    RunLoad(100ms, MakeStutter(name, 80ms, 1h));
  }
  GetNode("tserver0").Crash(simulation::CrashKind::kPowerLoss);
  ExpectLatencyIsBounded();
}

TEST_P(GrayFailureTest, CutOffLeaderIsReplacedThroughADegradedFollower) {
  DegradeOneServerAndCutOffAnother();
  ExpectLatencyIsBounded();
  ExpectDemotedServers({"tserver0", "tserver8"});
}

TEST_P(GrayFailureTest, StutteringServer) {
  ExpectLatencyIsUnaffected(MakeStutter("tserver0", 300ms, 350ms));
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, StutterBelowTheSuspicionTimeout) {
  ExpectLatencyIsUnaffected(MakeStutter("tserver0", 25ms, 30ms));
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, LeaderMasterThatClientsCannotReach) {
  BlockLinks(FindLeaderMaster(), "client");
  ExpectLatencyIsUnaffectedWithAllReplicas();
}

TEST_P(GrayFailureTest, DelayedLeaderMaster) {
  ImpairLinks(FindLeaderMaster(), "", {.delay = 100ms});
  ExpectLatencyIsUnaffectedWithAllReplicas();
}

TEST_P(GrayFailureTest, LossyLeaderMaster) {
  ImpairLinks(FindLeaderMaster(), "", {.loss_percent = 25});
  ExpectLatencyIsUnaffectedWithAllReplicas();
}

TEST_P(GrayFailureTest, StutteringLeaderMaster) {
  ExpectLatencyIsUnaffectedWithAllReplicas(MakeStutter(FindLeaderMaster(), 300ms, 350ms));
}

TEST_P(GrayFailureTest, LoadThatFollowsTheLeaderMasterStopsMovingIt) {
  CountElectionsWhileLeaderMasterStalls(2s);
  EXPECT_EQ(CountElectionsWhileLeaderMasterStalls(30s), 0);
}

TEST_P(GrayFailureTest, KnownIssueLoadMovesTheLeaderMasterMoreThanThreeTimes) {
  RunTimingDependentCheck([&] { EXPECT_LE(CountElectionsWhileLeaderMasterStalls(32s), 3); });
}

TEST_P(GrayFailureTest, TwoDegradedServersAreBothDemoted) {
  ImpairLinks("tserver0", "", {.delay = 100ms});
  ImpairLinks("tserver1", "", {.loss_percent = 5});
  RunLoad(2s);
  ExpectDemotedServers({"tserver0", "tserver1"});
}

TEST_P(GrayFailureTest, SlowThirdOfTheServersIsDemotedButNotDrained) {
  const std::vector<std::string> names = {"tserver0", "tserver1", "tserver2"};
  for (const std::string& name : names) ImpairLinks(name, "", {.delay = 100ms});
  RunLoad(2s);
  EXPECT_EQ(SumMetric("tserver", "server_is_degraded"), 3);
  world().RunFor(kDrainDelay + 10s);
  for (const std::string& name : names) EXPECT_EQ(SumMetric(name, "server_is_degraded"), 1);
  EXPECT_EQ(SumMetric("master", "master_degraded_drains_total"), 0);
}

TEST_P(GrayFailureTest, ServerThatStaysDegradedIsReportedAndThenDrained) {
  ImpairLinks("tserver0", "", {.delay = 100ms});
  world().RunFor(15s);
  const ClusterHealth health = client().CheckCluster();
  EXPECT_FALSE(health.is_healthy);
  EXPECT_THAT(health.problems, testing::ElementsAre(testing::ContainsRegex(
                                   "tserver0:7051 has been degraded for .* answers its peers")));
  world().RunFor(kDrainDelay + 10s);
  EXPECT_EQ(SumMetric("tserver0", "tablet_replicas"), 0);
  world().RunFor(20s);
  EXPECT_TRUE(client().CheckCluster().is_healthy);
}

TEST_P(GrayFailureTest, FlappingServerWaitsLongerEachTimeForItsLeaderships) {
  SimulatedNode& node = GetNode("tserver0");
  for (const Duration backoff : {3s, 6s, 12s}) {
    RunLoad(500ms, MakeStutter(node.name(), 300ms, 1h));
    world().RunFor(backoff);
    EXPECT_EQ(CountLeaderships(node.name()), 0);
    world().RunFor(6s);
    EXPECT_GT(CountLeaderships(node.name()), 0);
  }
}

TEST_P(GrayFailureTest, ServerWithASlowDiskIsDemoted) {
  GetNode("tserver0").executor().SetMaxWorkDelay(2s);
  RunLoad(10s);
  ExpectDemotedServers({"tserver0"});
}

TEST_P(GrayFailureTest, ClientWithBadLinksDeposesNobody) {
  const int64_t election_count = SumMetric("", "elections_started_total");
  const std::string& name = busy_clients_[0]->name();
  world().network().SetLinkBlocked(name, "tserver0", true);
  world().network().SetLinkImpairment(name, "tserver1", {.loss_percent = 25});
  world().network().SetLinkImpairment("tserver2", name, {.delay = 100ms});
  ExpectLatencyIsBounded();
  EXPECT_EQ(SumMetric("", "elections_started_total"), election_count);
}

TEST_P(GrayFailureTest, GeneralSlownessDemotesNobodyAndAddsFewRequests) {
  RunLoad(1s, [&](Duration elapsed) {
    if (elapsed % 10ms == 0s) ImpairLinks("tserver", "", {.delay = elapsed / 20});
  });
  const int64_t request_count = SumMetric("client", "tserver_requests_total");
  const int64_t hedge_count = SumMetric("client", "hedged_requests_total");
  RunLoad(kFaultDuration);
  EXPECT_EQ(SumMetric("", "server_degradations_total"), 0);
  EXPECT_LT(SumMetric("client", "hedged_requests_total") - hedge_count,
            (SumMetric("client", "tserver_requests_total") - request_count) / 10);
}

int GetSeedCount() {
  int seed_count = 2;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread exists yet.
  if (const char* text = std::getenv("NYALA_GRAY_SEED_COUNT")) {
    NYALA_CHECK(absl::SimpleAtoi(text, &seed_count), "NYALA_GRAY_SEED_COUNT is no number: ", text);
  }
  return seed_count;
}

INSTANTIATE_TEST_SUITE_P(, GrayFailureTest, testing::Range(1, 1 + GetSeedCount()),
                         testing::PrintToStringParamName());

// Cases that miss their limits with some of the seeds that `GrayFailureTest` omits by default.
class GrayFailureOtherSeedTest : public GrayFailureTest {};

TEST_P(GrayFailureOtherSeedTest, KnownIssueCutOffLeaderAndADegradedFollowerExceed300Milliseconds) {
  RunTimingDependentCheck([&] {
    DegradeOneServerAndCutOffAnother();
    ExpectLatencyIsBounded();
  });
}

TEST_P(GrayFailureOtherSeedTest, KnownIssueLightPacketLossAffectsLatency) {
  ImpairLinks("tserver0", "", {.loss_percent = 5});
  RunTimingDependentCheck([&] { ExpectLatencyIsUnaffected(); });
}

INSTANTIATE_TEST_SUITE_P(, GrayFailureOtherSeedTest, testing::Values(8, 12),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nyala::client
