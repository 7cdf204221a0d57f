#include "replication/log/log_replay.h"

#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "replication/log/log_record.h"

namespace nyala::replication {
namespace {

constexpr TabletId kTablet{1};

class LogReplayTest : public testing::Test {
 protected:
  LogReplayTest() {
    proto::HostRecord record;
    record.mutable_identity()->set_format_version(kFormatVersion);
    AddRecord(static_cast<char>(RecordType::kServer) + record.SerializeAsString());
  }

  void AddCheckpoint(LogIndex index, LogIndex last_index) {
    proto::Checkpoint checkpoint;
    checkpoint.set_tablet_id(kTablet.value());
    checkpoint.set_index(index);
    checkpoint.set_last_index(last_index);
    AddRecord(static_cast<char>(RecordType::kCheckpoint) + checkpoint.SerializeAsString());
  }

  void AddEntries(LogIndex first_index, LogIndex last_index, uint64_t term) {
    for (LogIndex index = first_index; index <= last_index; ++index) {
      char buffer[EntryRecord::kMaxPrefixBytes];
      const EntryRecord record{.tablet_id = kTablet, .index = index, .term = Term(term)};
      AddRecord(record.EncodePrefix(buffer));
    }
  }

  // Each entry is INDEX/tTERM.
  std::string FormatEntries() {
    EXPECT_EQ(replay_.CheckComplete(), absl::OkStatus());
    const RecoveredReplica& replica = replay_.replicas().at(kTablet);
    std::string text;
    LogIndex index = replica.first_index;
    for (const raft::Entry& entry : replica.entries) {
      absl::StrAppend(&text, text.empty() ? "" : " ", index++, "/t", entry.term.value());
    }
    return text;
  }

  LogReplay replay_;

 private:
  void AddRecord(std::string_view record) {
    ASSERT_EQ(replay_.AddRecord({}, record), absl::OkStatus());
  }
};

TEST_F(LogReplayTest, EntryOfAnotherTermRemovesTheLaterOnesAndCanBeOverwrittenAgain) {
  AddCheckpoint(0, 0);
  AddEntries(1, 4, 1);
  AddEntries(2, 2, 2);
  EXPECT_EQ(FormatEntries(), "1/t1 2/t2");
  AddEntries(2, 3, 1);
  EXPECT_EQ(FormatEntries(), "1/t1 2/t1 3/t1");
}

TEST_F(LogReplayTest, InterruptedRewriteRemovesNoEntry) {
  AddCheckpoint(0, 0);
  AddEntries(1, 4, 1);
  AddEntries(1, 2, 1);
  EXPECT_EQ(FormatEntries(), "1/t1 2/t1 3/t1 4/t1");
}

TEST_F(LogReplayTest, CopyThatContradictsTheLogVoidsTheEntriesAfterIt) {
  AddCheckpoint(0, 0);
  AddEntries(1, 4, 1);
  AddCheckpoint(/*index=*/2, /*last_index=*/2);
  EXPECT_EQ(FormatEntries(), "");
}

TEST_F(LogReplayTest, EntriesWhoseEarlierRecordsWereReleasedNeedALaterCheckpoint) {
  AddEntries(5, 8, 1);
  EXPECT_TRUE(absl::IsDataLoss(replay_.CheckComplete()));
  AddCheckpoint(/*index=*/3, /*last_index=*/8);
  EXPECT_TRUE(absl::IsDataLoss(replay_.CheckComplete()));
  AddCheckpoint(/*index=*/6, /*last_index=*/8);
  EXPECT_EQ(FormatEntries(), "7/t1 8/t1");
}

}  // namespace
}  // namespace nyala::replication
