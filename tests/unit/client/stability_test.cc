// Leaderships stay where they are on machines that are all equally noisy, and still leave a server
// that is worse than the others. Times are simulated.
#include <cmath>
#include <functional>

#include "absl/strings/match.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::SimulatedNode;

constexpr int kServerCount = 24;
constexpr int kTabletCount = 720;
constexpr int kLeadersPerServer = kTabletCount / kServerCount;
constexpr int kBatchRowCount = 50;
constexpr Duration kBatchInterval = 10ms;

class StabilityTest : public SimulatedClusterFixture {
 protected:
  StabilityTest() : SimulatedClusterFixture(kServerCount) {}

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(kTabletCount), MakePairs(0, 10 * kTabletCount));
    world().network().options().max_retransmission_delay = 2ms;
    for (const auto& node : world().nodes()) {
      if (absl::StartsWith(node->name(), "tserver")) servers_.push_back(node.get());
    }
    world().RunFor(5s);
  }

  // Returns the longest latency of a batch.
  Duration RunLoad(Duration duration) {
    Duration max_latency{};
    int pending_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += kBatchInterval) {
      if (has_stalls_) StartRandomStall();
      const int64_t first_id = next_id_ += kBatchRowCount;
      ++pending_count;
      client().core().Write(PrepareWrite(client().table(), Operation::kUpsert,
                                         MakeRows(MakePairs(first_id, first_id + kBatchRowCount))),
                            60s, [&, start_time = world().now()](const WriteResult& result) {
                              EXPECT_THAT(result.status, IsOk());
                              max_latency = std::max(max_latency, world().now() - start_time);
                              --pending_count;
                            });
      world().RunFor(kBatchInterval);
    }
    NYALA_CHECK(world().RunUntil([&] { return pending_count == 0; }, 2min));
    return max_latency;
  }

  // Returns by how much a load of this duration raises each counter of the tablet servers.
  MetricValues CountEventsUnderLoad(Duration duration) {
    MetricValues counts;
    const auto add_counters = [&](int sign) {
      for (SimulatedNode* server : servers_) {
        for (const auto& [name, value] : server->metrics().GetValues())
          counts[name] += sign * value;
      }
    };
    add_counters(-1);
    const Duration max_latency = RunLoad(duration);
    add_counters(1);
    std::string summary = absl::StrCat("max_latency_ms=", max_latency / 1ms);
    for (const char* name :
         {"elections_won_total", "peer_suspicions_total", "server_degradations_total",
          "witness_calls_total", "wal_syncs_total", "peer_frames_sent_total"}) {
      absl::StrAppend(&summary, " ", name, "=", counts[name]);
    }
    RecordProperty(absl::StrCat("until_second_", world().now() / 1s), summary);
    return counts;
  }

  void ImpairLinksFrom(const SimulatedNode& source, simulation::LinkImpairment impairment) {
    for (const auto& target : world().nodes()) {
      world().network().SetLinkImpairment(source.name(), target->name(), impairment);
    }
  }

  std::vector<SimulatedNode*> servers_;
  bool has_stalls_ = false;

 private:
  // Stops a process, or one direction of its link. Each server has about four stalls per second.
  // Their lengths have a Pareto distribution: one in 36 exceeds 30 ms, and one in 400 exceeds 100
  // ms.
  void StartRandomStall() {
    SimulatedNode* server = stall_random_.ChooseElement(servers_);
    const double quantile = static_cast<double>(stall_random_.GenerateInRange(1, 2500)) / 2500;
    const auto set_stalled = [this, server,
                              kind = stall_random_.GenerateBelow(3)](bool is_stalled) {
      if (kind == 0) return is_stalled ? server->Pause() : server->Resume();
      for (const SimulatedNode* peer : servers_) {
        world().network().SetLinkBlocked((kind == 1 ? server : peer)->name(),
                                         (kind == 1 ? peer : server)->name(), is_stalled);
      }
    };
    set_stalled(true);
    world().events().ScheduleAfter(std::chrono::round<Duration>(5.0ms / std::sqrt(quantile)),
                                   [set_stalled] { set_stalled(false); });
  }

  simulation::SeededRandom stall_random_{1};  // The stalls do not depend on the servers' behavior.
  int64_t next_id_ = 0;
};

TEST_F(StabilityTest, HeavyTailedStallsOfAllServersMoveFewLeaderships) {
  has_stalls_ = true;
  CountEventsUnderLoad(3s);
  MetricValues counts = CountEventsUnderLoad(15s);
  // About 40 stalls exceed the least timeout, and each could move all of a server's leaderships
  // away and back.
  EXPECT_LE(counts["elections_won_total"], 36 * kLeadersPerServer);
  EXPECT_LE(counts["peer_suspicions_total"], 200);
  EXPECT_LE(counts["server_degradations_total"], 6);

  ImpairLinksFrom(*servers_[0], {.delay = 200ms});
  RunLoad(500ms);
  EXPECT_EQ(servers_[0]->metrics().GetMetric("server_is_degraded").value(), 1);
}

TEST_F(StabilityTest, RollingRestartPassesItsChecksAmongStallingAndSlowServers) {
  has_stalls_ = true;
  for (const int index : {0, 1}) ImpairLinksFrom(*servers_[index], {.delay = 200ms});
  RunLoad(1s);
  world().RunFor(10s);
  for (const int index : {2, 3}) {
    const ClusterHealth health = client().CheckCluster();
    ASSERT_THAT(health.problems, testing::IsEmpty());
    EXPECT_EQ(std::ranges::count(health.findings, "slow_server", &HealthFinding::kind), 2);
    servers_[index]->Crash(simulation::CrashKind::kKill);
    RunLoad(500ms);
    servers_[index]->Start();
    const Duration deadline = world().now() + 30s;
    do {
      RunLoad(1s);
    } while (!client().CheckCluster().is_healthy && world().now() < deadline);
  }
}

TEST_F(StabilityTest, StepFromIdleToSaturatedProcessorsMovesNoLeadership) {
  for (SimulatedNode* server : servers_) {
    const auto slowdown = static_cast<int64_t>(world().random().GenerateInRange(15, 30));
    server->SetCapacity({.task = {5us * slowdown}, .socket_call = {10us * slowdown}});
  }
  MetricValues onset_counts = CountEventsUnderLoad(2s);
  MetricValues counts = CountEventsUnderLoad(3s);
  for (const char* name : {"elections_won_total", "server_degradations_total"}) {
    EXPECT_EQ(onset_counts[name] + counts[name], 0) << name;
  }
  // Voters are overdue until the typical response time has followed the step.
  EXPECT_LE(onset_counts["witness_calls_total"] + counts["witness_calls_total"],
            5 * 60 * kServerCount);
  // The periodic publication makes ten calls per second.
  EXPECT_LE(counts["witness_calls_total"], 3 * 60 * kServerCount);
}

TEST_F(StabilityTest, ZonesThatAre30MillisecondsApartMoveNoLeadership) {
  for (size_t source = 0; source < servers_.size(); ++source) {
    for (size_t target = 0; target < servers_.size(); ++target) {
      if (source % 3 == target % 3) continue;
      const std::string& source_name = servers_[source]->name();
      world().network().SetLinkImpairment(source_name, servers_[target]->name(), {.delay = 15ms});
      world().network().SetLinkDelay(source_name, servers_[target]->name(), 5ms);
    }
  }
  world().RunFor(15s);
  MetricValues counts = CountEventsUnderLoad(10s);
  EXPECT_EQ(counts["elections_won_total"], 0);
  EXPECT_LE(counts["witness_calls_total"], 10 * 30 * kServerCount);
}

}  // namespace
}  // namespace nyala::client
