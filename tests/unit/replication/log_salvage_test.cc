// What a forced recovery gets from a log with a gap.
#include "replication/log/log_salvage.h"

#include <gtest/gtest.h>

#include "replication/entry_coding.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/log_record.h"
#include "replication/log/tail_summary.h"
#include "simulation/runtime/simulated_world.h"
#include "wal/log_builder.h"

namespace nyala::replication {
namespace {

constexpr TabletId kTabletId{7};
constexpr const char* kLostRecord = "a record that the test destroys";

std::string MakeEntry(LogIndex index, uint64_t term = 1, LogIndex commit_index = 0,
                      raft::EntryType type = raft::EntryType::kCommand) {
  char buffer[EntryRecord::kMaxPrefixBytes];
  const EntryRecord record{.tablet_id = kTabletId,
                           .index = index,
                           .commit_index = commit_index,
                           .term = Term(term),
                           .kind = EncodeEntryKind({.type = type})};
  return std::string(record.EncodePrefix(buffer));
}

std::string MakeCheckpoint(LogIndex index, LogIndex last_index, int member_count = 3) {
  proto::Checkpoint checkpoint;
  for (int server_id = 1; server_id <= member_count; ++server_id)
    checkpoint.mutable_configuration()->add_members()->set_server_id(server_id);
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

std::string MakeIdentity() {
  proto::HostRecord record;
  record.mutable_identity()->set_format_version(kFormatVersion);
  return EncodeRecordType(RecordType::kServer) + record.SerializeAsString();
}

std::string MakeSummary(LogIndex last_index) {
  proto::HostRecord record;
  record.mutable_summary()->set_start_offset(UINT64_MAX);
  proto::VotingState& state = *record.mutable_summary()->add_replicas();
  state.set_tablet_id(kTabletId.value());
  state.set_last_term(1);
  state.set_last_index(last_index);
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
  if (const size_t position = bytes.find(kLostRecord); position != std::string::npos) {
    for (const int bit : {0, 1}) node.disk().FlipBit(path, 8 * position + bit);
  }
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

// As release 0.3.0 wrote it: no TermStart follows the no-op. The hard state record is lost.
TEST(LogSalvageTest, NoOpWithoutATermStartContinuesTheLogIfItsPredecessorIsProven) {
  const auto get_last_index = [](uint64_t term, int member_count) {
    return GetSalvagedLastIndex({MakeCheckpoint(1, 1, member_count), MakeEntry(2), kLostRecord,
                                 MakeEntry(3, term, 1, raft::EntryType::kNoOp),
                                 MakeEntry(4, term, 3)});
  };
  EXPECT_EQ(get_last_index(/*term=*/2, /*member_count=*/3), 4);
  EXPECT_EQ(get_last_index(/*term=*/3, /*member_count=*/1), 4);
  // The leader of term 2 may have replaced entry 2.
  EXPECT_EQ(get_last_index(/*term=*/3, /*member_count=*/3), 2);
}

// Entry 2 has been released.
TEST(LogSalvageTest, CheckpointAfterAGapKeepsTheEntriesBeforeIt) {
  std::vector<std::string> records = {MakeEntry(3), kLostRecord, MakeCheckpoint(2, 3),
                                      MakeEntry(4)};
  EXPECT_EQ(GetSalvagedLastIndex(records), 4);
  records.insert(records.begin(), MakeCheckpoint(1, 2));
  EXPECT_EQ(GetSalvagedLastIndex(records), 4);
}

// A crash has ended the rewrite of entries 2 and 3.
TEST(LogSalvageTest, RewrittenEntryDoesNotHideALostLaterOne) {
  SalvagedLog log = SalvageRecords(
      {MakeIdentity(), MakeCheckpoint(1, 1), kLostRecord, MakeSummary(3), MakeEntry(2)});
  ASSERT_TRUE(log.replay.server().damaged_replicas.contains(kTabletId));
  EXPECT_EQ(log.replay.server().damaged_replicas.at(kTabletId).last_index(), 3);
}

TEST(LogSalvageTest, RewrittenEntryKeepsTheIntactLaterOnes) {
  EXPECT_EQ(GetSalvagedLastIndex({MakeIdentity(), MakeCheckpoint(1, 1), kLostRecord, MakeEntry(3),
                                  MakeSummary(3), MakeEntry(2)}),
            3);
}

TEST(LogSalvageTest, LogWithoutAnIdentityHasLostItsEnd) {
  EXPECT_FALSE(SalvageRecords({MakeCheckpoint(1, 1), MakeEntry(2)}).is_damage_known);
  EXPECT_TRUE(SalvageRecords({MakeCheckpoint(1, 1), MakeEntry(2), MakeIdentity()}).is_damage_known);
}

// Padding separates the tail summary's start offset from the last intact record.
TEST(LogSalvageTest, TailSummaryCoversTheFirstRecordAfterItsStart) {
  simulation::SimulatedWorld world(/*seed=*/1);
  simulation::SimulatedNode& node = world.AddNode("node");
  const auto ignore_record = [](wal::RecordLocation, std::string_view) { return absl::OkStatus(); };
  wal::WriteAheadLog& log =
      node.Own(wal::WriteAheadLog::Open(node.runtime(), {.directory = "/log"}, ignore_record, [] {
               }).value());
  log.Append({MakeIdentity()});
  log.Append({MakeCheckpoint(1, 1)});
  log.RequestSync();
  world.RunFor(1s);
  TailSummary tail{.start_offset = log.GetAppendedOffset()};
  tail.replicas[kTabletId] = {1, {1, 2}};
  log.SetAnnotationEncoder(
      [bytes = tail.Encode()](size_t /*max_bytes*/) { return wal::Annotation{bytes}; });
  const wal::RecordLocation lost = log.Append({MakeEntry(2), std::string(16 * kKiB, 'x')});
  log.RequestSync();
  world.RunFor(1s);
  for (const uint64_t position : {lost.offset + 100, lost.offset + 8 * kKiB}) {
    node.disk().FlipBit("/log/000000000001.wal", 8 * position);
  }

  SalvagedLog salvaged = SalvageReplicas(node.disk(), "/log", SalvageMode::kProvenEntries).value();
  EXPECT_TRUE(salvaged.is_damage_known);
  EXPECT_TRUE(salvaged.replay.server().damaged_replicas.contains(kTabletId));
}

TEST(LogSalvageTest, SharedStateIsOutdatedIfAGapSeparatesItFromALaterCheckpoint) {
  std::vector<std::string> records = {MakeSharedState(), kLostRecord, MakeCheckpoint(1, 1)};
  EXPECT_TRUE(SalvageRecords(records).replay.server().is_shared_state_outdated);
  records.push_back(MakeSharedState());
  EXPECT_FALSE(SalvageRecords(records).replay.server().is_shared_state_outdated);
}

}  // namespace
}  // namespace nyala::replication
