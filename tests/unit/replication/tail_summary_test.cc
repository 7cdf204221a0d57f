// Compares the salvage of a log whose last records are damaged with that of the intact log.
#include "replication/log/tail_summary.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "replication/log/log_salvage.h"
#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;
using simulation::SeededRandom;

constexpr const char* kLogDirectory = "/data/current/log";
constexpr const char* kFirstLogPath = "/data/current/log/000000000001.wal";
constexpr uint64_t kTabletCount = 4;

// Server 1 logs entries, votes, replaced entries, checkpoints and its peers' positions.
void RunRandomSteps(ListCluster& cluster) {
  SeededRandom& random = cluster.world().random();
  for (int step = 0; step < 40; ++step) {
    const TabletId tablet_id(random.GenerateInRange(1, kTabletCount));
    HostedReplica& replica = GetReplica(cluster, random.GenerateBelow(3), tablet_id);
    replica.Propose(SharedBuffer("command")).IgnoreError();
    if (random.GenerateBool(15)) replica.GetGroupForInput().Campaign();
    if (random.GenerateBool(10)) replica.RequestCheckpoint();
    if (random.GenerateBool(5)) cluster.world().network().Partition({"server1"});
    if (random.GenerateBool(25)) cluster.world().network().Heal();
    if (random.GenerateBool(3)) RestartAfterPowerLoss(cluster, {2});
    cluster.world().RunFor(random.GenerateDuration(1ms, 200ms));
  }
}

void CheckRecordsAreEqual(const WitnessRecordMap& expected, const WitnessRecordMap& actual) {
  for (const auto& [server_id, record] : expected) {
    ASSERT_TRUE(actual.contains(server_id));
    EXPECT_EQ(actual.at(server_id).SerializeAsString(), record.SerializeAsString());
  }
}

void CheckNoPromiseIsLost(LogReplay& intact, LogReplay& salvaged) {
  const RecoveredServer& server = salvaged.server();
  EXPECT_GE(server.clock, intact.server().clock);
  EXPECT_EQ(server.clock_bound, intact.server().clock_bound);
  EXPECT_EQ(server.identity->SerializeAsString(), intact.server().identity->SerializeAsString());
  CheckRecordsAreEqual(intact.server().witness_records, server.witness_records);
  CheckRecordsAreEqual(intact.server().announced_positions, server.announced_positions);
  for (const auto& [tablet_id, expected] : intact.replicas()) {
    if (server.damaged_replicas.contains(tablet_id)) {
      const proto::VotingState& state = server.damaged_replicas.at(tablet_id);
      EXPECT_EQ(Term(state.term()), expected.hard_state.term);
      EXPECT_GE((EntryId{state.last_term(), state.last_index()}), expected.FindLastEntryId());
    } else {
      const RecoveredReplica& actual = salvaged.replicas().at(tablet_id);
      EXPECT_EQ(actual.hard_state.term, expected.hard_state.term);
      EXPECT_GE(actual.hard_state.has_voted, expected.hard_state.has_voted);
      EXPECT_EQ(actual.FindLastEntryId(), expected.FindLastEntryId());
    }
  }
}

TEST(TailSummaryTest, KnownDamageLosesNoVoteEntryOrWitnessedPosition) {
  int known_count = 0;
  int unknown_count = 0;
  for (uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ListCluster cluster(3, {}, seed);
    cluster.CreateTablets(kTabletCount);
    RunRandomSteps(cluster);
    simulation::SimulatedNode& node = cluster.GetNode(1);
    const DiskImage image = node.disk().SaveImage();
    const auto salvage_image = [&](const DiskImage& contents) {
      simulation::SimulatedWorld world(seed);
      simulation::SimulatedNode& reader = world.AddNode("reader");
      reader.Crash(CrashKind::kKill);
      reader.disk().RestoreImage(contents);
      reader.Start();
      return SalvageReplicas(reader.disk(), kLogDirectory, SalvageMode::kProvenEntries).value();
    };
    SalvagedLog intact = salvage_image(image);
    SeededRandom& random = cluster.world().random();
    for (int round = 0; round < 10; ++round) {
      DiskImage damaged = image;
      const uint64_t size = random.GenerateLogUniform(5 * kKiB, 40 * kKiB);
      const uint64_t position = intact.files.end_offset - size - random.GenerateBelow(20 * kKiB);
      damaged.files.at(kFirstLogPath).replace(position, size, size, 'x');
      SalvagedLog salvaged = salvage_image(damaged);
      ++(salvaged.is_damage_known ? known_count : unknown_count);
      if (salvaged.is_damage_known) CheckNoPromiseIsLost(intact.replay, salvaged.replay);
    }
  }
  EXPECT_GT(known_count, 2 * unknown_count);
  EXPECT_GT(unknown_count, 0);
}

TEST(TailSummaryTest, OversizedSummaryCoversOnlyLaterRecords) {
  TailSummaryBuilder builder;
  for (uint64_t offset = 1; offset <= 1000; ++offset) {
    builder.AddReplicaState(offset, TabletId(offset), Term(1), {1, 1});
    const size_t max_bytes = offset < 500 ? 100 : 100'000;
    const auto summary = TailSummary::Decode(builder.EncodeSummary(offset + 1, 0, max_bytes));
    if (!summary) continue;
    ASSERT_EQ(summary->replicas.size(), offset + 1 - std::max<uint64_t>(summary->start_offset, 1));
    ASSERT_LE(summary->replicas.size(), 128);
  }
}

}  // namespace
}  // namespace nyala::replication
