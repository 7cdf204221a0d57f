// What a forced recovery gets from a log with a gap.
#include "replication/log/log_salvage.h"

#include <gtest/gtest.h>

#include "replication/entry_coding.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/log_record.h"
#include "simulation/runtime/simulated_world.h"
#include "wal/log_builder.h"

namespace nyala::replication {
namespace {

constexpr TabletId kTabletId{7};
constexpr const char* kLostRecord = "a record that the test destroys";

std::string MakeEntry(LogIndex index) {
  char buffer[EntryRecord::kMaxPrefixBytes];
  const EntryRecord record{.tablet_id = kTabletId,
                           .index = index,
                           .term = Term(1),
                           .kind = EncodeEntryKind({.type = raft::EntryType::kCommand})};
  return std::string(record.EncodePrefix(buffer));
}

std::string MakeCheckpoint(LogIndex index, LogIndex last_index) {
  proto::Checkpoint checkpoint;
  checkpoint.set_tablet_id(kTabletId.value());
  checkpoint.set_index(index);
  checkpoint.set_index_term(1);
  checkpoint.set_last_index(last_index);
  return EncodeRecordType(RecordType::kCheckpoint) + checkpoint.SerializeAsString();
}

std::string MakeSharedState() {
  proto::HostRecord record;
  record.set_shared_state("watermarks");
  return EncodeRecordType(RecordType::kServer) + record.SerializeAsString();
}

SalvagedLog SalvageRecords(const std::vector<std::string>& records) {
  simulation::SimulatedWorld world(/*seed=*/1);
  simulation::SimulatedNode& node = world.AddNode("node");
  EXPECT_TRUE(node.disk().CreateDirectories("/log").ok());
  wal::LogBuilder builder(node.runtime(), {.directory = "/log", .parity_bytes = 0},
                          wal::kFirstLogOffset);
  for (const std::string& record : records) EXPECT_TRUE(builder.AppendRecord({record}).ok());
  EXPECT_TRUE(builder.SyncRecords().ok());
  const auto [path, bytes] = *node.disk().SaveImage().files.begin();
  node.disk().FlipBit(path, 8 * bytes.find(kLostRecord));
  return SalvageAllLogs(node.disk(), "/").value();
}

LogIndex GetSalvagedLastIndex(const std::vector<std::string>& records) {
  SalvagedLog log = SalvageRecords(records);
  const RecoveredReplica& replica = log.replay.replicas().at(kTabletId);
  return replica.checkpoint->index() + replica.entries.size();
}

TEST(LogSalvageTest, ReplicaEndsAtItsFirstLostEntry) {
  EXPECT_EQ(GetSalvagedLastIndex({MakeCheckpoint(1, 1), MakeEntry(2), kLostRecord, MakeEntry(4)}),
            2);
}

// Entry 2 has been released.
TEST(LogSalvageTest, CheckpointAfterAGapKeepsTheEntriesBeforeIt) {
  std::vector<std::string> records = {MakeEntry(3), kLostRecord, MakeCheckpoint(2, 3),
                                      MakeEntry(4)};
  EXPECT_EQ(GetSalvagedLastIndex(records), 4);
  records.insert(records.begin(), MakeCheckpoint(1, 2));
  EXPECT_EQ(GetSalvagedLastIndex(records), 4);
}

TEST(LogSalvageTest, SharedStateIsOutdatedIfAGapSeparatesItFromALaterCheckpoint) {
  std::vector<std::string> records = {MakeSharedState(), kLostRecord, MakeCheckpoint(1, 1)};
  EXPECT_TRUE(SalvageRecords(records).replay.server().is_shared_state_outdated);
  records.push_back(MakeSharedState());
  EXPECT_FALSE(SalvageRecords(records).replay.server().is_shared_state_outdated);
}

}  // namespace
}  // namespace nyala::replication
