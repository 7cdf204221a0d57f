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

SalvagedLog SalvageImage(const DiskImage& image) {
  simulation::SimulatedWorld world(/*seed=*/1);
  simulation::SimulatedNode& reader = world.AddNode("reader");
  reader.Crash(CrashKind::kKill);
  reader.disk().RestoreImage(image);
  reader.Start();
  return SalvageReplicas(reader.disk(), kLogDirectory, SalvageMode::kProvenEntries).value();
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
    SalvagedLog intact = SalvageImage(image);
    SeededRandom& random = cluster.world().random();
    for (int round = 0; round < 10; ++round) {
      DiskImage damaged = image;
      const uint64_t size = random.GenerateLogUniform(5 * kKiB, 40 * kKiB);
      const uint64_t position = intact.files.end_offset - size - random.GenerateBelow(20 * kKiB);
      damaged.files.at(kFirstLogPath).replace(position, size, size, 'x');
      SalvagedLog salvaged = SalvageImage(damaged);
      ++(salvaged.is_damage_known ? known_count : unknown_count);
      if (salvaged.is_damage_known) CheckNoPromiseIsLost(intact.replay, salvaged.replay);
    }
  }
  EXPECT_GT(known_count, 2 * unknown_count);
  EXPECT_GT(unknown_count, 0);
}

// Each step has entries for up to all tablets, and elections. Returns the log's end before them.
wal::LogOffset WriteToManyTablets(ListCluster& cluster, bool has_checkpoints) {
  const wal::LogOffset start_offset =
      SalvageImage(cluster.GetNode(1).disk().SaveImage()).files.end_offset;
  SeededRandom& random = cluster.world().random();
  for (int step = 0; step < 20; ++step) {
    const uint64_t percent = random.GenerateLogUniform(2, 100);
    for (const TabletId tablet_id : cluster.tablet_ids()) {
      if (!random.GenerateBool(percent)) continue;
      HostedReplica& replica = GetReplica(cluster, 0, tablet_id);
      replica.Propose(SharedBuffer("command")).IgnoreError();
      if (random.GenerateBool(2)) GetReplica(cluster, 2, tablet_id).GetGroupForInput().Campaign();
    }
    if (has_checkpoints && random.GenerateBool(20)) {
      GetReplica(cluster, 1, random.ChooseElement(cluster.tablet_ids())).RequestCheckpoint();
    }
    cluster.world().RunFor(random.GenerateDuration(5ms, 20ms));
  }
  return start_offset;
}

TEST(TailSummaryTest, ArchiveCoversAnyNumberOfActiveTablets) {
  int unknown_count = 0;
  for (uint64_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ListCluster cluster(3, {}, seed);
    cluster.CreateTablets(400);
    cluster.world().RunFor(5s);
    const bool has_checkpoints = seed % 2 == 1;
    const wal::LogOffset start_offset = WriteToManyTablets(cluster, has_checkpoints);
    const DiskImage image = cluster.GetNode(1).disk().SaveImage();
    SalvagedLog intact = SalvageImage(image);
    SeededRandom& random = cluster.world().random();
    for (int round = 0; round < 10; ++round) {
      DiskImage damaged = image;
      for (int range = 0; range <= round % 2; ++range) {
        const uint64_t max_size = intact.files.end_offset - start_offset;
        const uint64_t size = random.GenerateLogUniform(5 * kKiB, max_size);
        const uint64_t distance = round < 2 ? 0 : random.GenerateBelow(max_size - size + 1);
        damaged.files.at(kFirstLogPath)
            .replace(intact.files.end_offset - distance - size, size, size, 'x');
      }
      SalvagedLog salvaged = SalvageImage(damaged);
      EXPECT_TRUE(salvaged.is_damage_known || has_checkpoints) << "round " << round;
      if (salvaged.is_damage_known) {
        CheckNoPromiseIsLost(intact.replay, salvaged.replay);
      } else {
        ++unknown_count;
      }
    }
  }
  EXPECT_GT(unknown_count, 0);
}

TEST(TailSummaryTest, DamagedArchiveHidesNoLoss) {
  ListCluster cluster(3);
  cluster.CreateTablets(400);
  cluster.world().RunFor(5s);
  const wal::LogOffset start_offset = WriteToManyTablets(cluster, /*has_checkpoints=*/false);
  DiskImage image = cluster.GetNode(1).disk().SaveImage();
  SalvagedLog intact = SalvageImage(image);
  const uint64_t size = intact.files.end_offset - start_offset;
  image.files.at(kFirstLogPath).replace(start_offset, size, size, 'x');
  ASSERT_TRUE(SalvageImage(image).is_damage_known);

  int unknown_count = 0;
  const std::string path = std::string(kLogDirectory) + "/annotations-0";
  for (size_t position = 0; position < image.files.at(path).size(); position += 2 * kKiB) {
    DiskImage damaged = image;
    damaged.files.at(path)[position] ^= 1;
    SalvagedLog salvaged = SalvageImage(damaged);
    if (salvaged.is_damage_known) {
      CheckNoPromiseIsLost(intact.replay, salvaged.replay);
    } else {
      ++unknown_count;
    }
  }
  EXPECT_GT(unknown_count, 0);
}

TEST(TailSummaryTest, OversizedSummaryCoversOnlyLaterRecords) {
  TailSummaryBuilder builder;
  for (uint64_t offset = 1; offset <= 1000; ++offset) {
    builder.AddReplicaState(TabletId(offset), Term(1), {1, 1});
    const size_t max_bytes = offset < 500 ? 100 : 100'000;
    const wal::Annotation annotation = builder.EncodeSummary(offset + 1, 0, max_bytes);
    const auto summary = TailSummary::Decode(annotation.contents);
    ASSERT_TRUE(summary);
    ASSERT_EQ(summary->replicas.size(), offset + 1 - std::max<uint64_t>(summary->start_offset, 1));
    if (annotation.is_archived) continue;
    ASSERT_LE(annotation.contents.size(), max_bytes);
    ASSERT_LE(summary->replicas.size(), 128);
  }
}

}  // namespace
}  // namespace nyala::replication
