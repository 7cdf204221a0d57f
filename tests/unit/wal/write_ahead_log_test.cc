#include "wal/write_ahead_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/wal/checked_log.h"
#include "wal/log_format.h"

namespace nyala::wal {
namespace {

using simulation::CrashKind;

void AppendBatches(CheckedLog& checked, int batch_count) {
  for (int index = 0; index < batch_count; ++index) {
    checked.AppendRecord();
    checked.AppendRecord();
    ASSERT_TRUE(checked.SyncAndWait());
  }
}

TEST(WriteAheadLogTest, ReplaysRecordsAndKeepsItsOffsetAcrossRestarts) {
  CheckedLog checked(1, 2 * kKiB);
  ASSERT_TRUE(checked.Open().ok());
  EXPECT_GT(checked.log().GetStartOffset(), 0);
  AppendBatches(checked, 30);
  checked.AppendRecord(/*max_size=*/kMiB);
  ASSERT_TRUE(checked.SyncAndWait());
  const LogOffset end_offset = checked.log().GetSyncedOffset();
  for (int restart = 0; restart < 3; ++restart) {
    checked.Crash(CrashKind::kPowerLoss);
    ASSERT_TRUE(checked.Open().ok());
    EXPECT_EQ(checked.records().size(), 61);
    EXPECT_EQ(checked.log().GetSyncedOffset(), end_offset);
  }
}

TEST(WriteAheadLogTest, RecordsAppendedDuringASyncShareTheNextOne) {
  CheckedLog checked(1, 16 * kMiB);
  ASSERT_TRUE(checked.Open().ok());
  for (int index = 0; index < 2000; ++index) {
    checked.AppendRecord();
    checked.log().RequestSync();
  }
  ASSERT_TRUE(checked.SyncAndWait());
  EXPECT_EQ(checked.GetCounter("wal_syncs_total"), 2);
}

TEST(WriteAheadLogTest, NearlyIdleLogUsesLittleSpace) {
  CheckedLog checked(1, 16 * kMiB);
  ASSERT_TRUE(checked.Open().ok());
  AppendBatches(checked, 5);
  checked.world().RunFor(10s);
  size_t total_bytes = 0;
  for (const auto& [path, bytes] : checked.node().disk().SaveImage().files) {
    total_bytes += bytes.size();
  }
  EXPECT_LT(total_bytes, 32 * kKiB);
}

TEST(WriteAheadLogTest, ReadsRecordsInAnyOrderIncludingUnsyncedOnes) {
  CheckedLog checked(1, 20 * kKiB);
  ASSERT_TRUE(checked.Open().ok());
  AppendBatches(checked, 300);
  checked.AppendRecord(/*max_size=*/kMiB);
  for (const int record_count : {0, 1, 5, 50, 2000}) {
    checked.AppendRecord();
    std::vector<CheckedLog::Record> expected_records;
    std::vector<RecordLocation> locations;
    for (int index = 0; index < record_count; ++index) {
      expected_records.push_back(index == 0
                                     ? checked.records().back()
                                     : checked.world().random().ChooseElement(checked.records()));
      locations.push_back(expected_records.back().location);
    }
    const auto records = checked.ReadAndWait(locations);
    ASSERT_TRUE(records.ok()) << records.status();
    ASSERT_EQ(records->size(), record_count);
    for (int index = 0; index < record_count; ++index) {
      EXPECT_EQ((*records)[index].view(), expected_records[index].contents);
    }
  }
}

TEST(WriteAheadLogTest, ReadSurvivesALaterRelease) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    CheckedLog checked(seed, 1 * kKiB);
    ASSERT_TRUE(checked.Open().ok());
    AppendBatches(checked, 20);
    const CheckedLog::Record first = checked.records().front();
    bool is_read = false;
    checked.log().ReadRecords({first.location, checked.AppendRecord()}, [&](auto records) {
      ASSERT_TRUE(records.ok()) << records.status();
      is_read = records->front().view() == first.contents;
    });
    checked.ReleaseBefore(checked.log().GetAppendedOffset());
    checked.world().RunFor(1s);
    EXPECT_TRUE(is_read);
    EXPECT_TRUE(absl::IsOutOfRange(checked.ReadAndWait({first.location}).status()));
  }
}

TEST(WriteAheadLogTest, ReadDetectsADamagedRecord) {
  CheckedLog checked(1, 16 * kMiB);
  ASSERT_TRUE(checked.Open().ok());
  AppendBatches(checked, 1);
  const RecordLocation location = checked.records().front().location;
  checked.node().disk().FlipBit(checked.ListFiles().front(),
                                8 * (location.offset + kRecordHeaderBytes));
  EXPECT_TRUE(absl::IsDataLoss(checked.ReadAndWait({location}).status()));
  EXPECT_TRUE(checked.ReadAndWait({checked.records().back().location}).ok());
}

TEST(WriteAheadLogTest, ReleasedFilesAreRecycledOrRemoved) {
  CheckedLog checked(1, 4 * kKiB, /*max_spare_file_count=*/2);
  ASSERT_TRUE(checked.Open().ok());
  AppendBatches(checked, 200);
  const RecordLocation last = checked.records().back().location;
  checked.ReleaseBefore(last.offset);
  EXPECT_LE(checked.log().GetStartOffset(), last.offset);
  checked.world().RunFor(1s);
  EXPECT_LE(checked.ListFiles().size(), 4);
  EXPECT_GT(checked.GetCounter("wal_recycled_files_total"), 0);
  EXPECT_GT(checked.GetCounter("wal_removed_files_total"), 0);

  // The recycled files still hold their old records after the new ones.
  AppendBatches(checked, 15);
  checked.Crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(checked.Open().ok());
}

TEST(WriteAheadLogTest, FileOfOverTwiceTheConfiguredSizeIsNotKeptAsASpare) {
  CheckedLog checked(1, 4 * kKiB, /*max_spare_file_count=*/16);
  ASSERT_TRUE(checked.Open().ok());
  for (int batch_count = 0; batch_count < 20; ++batch_count) {
    const wal::LogOffset start_offset = checked.log().GetAppendedOffset();
    while (checked.log().GetAppendedOffset() < start_offset + 9 * kKiB) checked.AppendRecord();
    ASSERT_TRUE(checked.SyncAndWait());
    checked.world().RunFor(1s);
  }
  checked.ReleaseBefore(checked.records().back().location.offset);
  checked.world().RunFor(5s);
  EXPECT_EQ(checked.GetCounter("wal_recycled_files_total"), 0);
  EXPECT_LE(checked.ListFiles().size(), 3);
}

TEST(WriteAheadLogTest, LackOfDescriptorsAtAnyStepOnlyDelaysTheLog) {
  for (uint64_t operation_count = 1; operation_count <= 60; ++operation_count) {
    SCOPED_TRACE(testing::Message() << "operation " << operation_count);
    CheckedLog checked(operation_count, 2 * kKiB);
    ASSERT_TRUE(checked.Open().ok());
    AppendBatches(checked, 40);
    simulation::SimulatedDisk& disk = checked.node().disk();
    disk.RunBeforeOperation(operation_count, [&] { disk.SetDescriptorsExhausted(true); });
    if (operation_count % 3 == 0) checked.log().StartErasure();
    checked.ReleaseBefore(checked.records().back().location.offset);
    for (int index = 0; index < 40; ++index) {
      checked.AppendRecord();
      checked.log().RequestSync();
      checked.world().RunFor(50ms);
    }
    ASSERT_TRUE(checked.node().is_running()) << checked.node().termination_reason();
    disk.SetDescriptorsExhausted(false);
    checked.world().RunFor(1s);
    AppendBatches(checked, 20);
    checked.ReleaseBefore(checked.records().back().location.offset);
    checked.world().RunFor(5s);
    EXPECT_FALSE(checked.log().IsErasing());
    EXPECT_LE(checked.ListFiles().size(), checked.log().GetFileCount() + /*spares=*/2);
    checked.Crash(CrashKind::kPowerLoss);
    ASSERT_EQ(checked.Open(), absl::OkStatus());
  }
}

TEST(WriteAheadLogTest, FailedSyncStopsTheServerAndConfirmsNothing) {
  CheckedLog checked(1, 16 * kMiB);
  ASSERT_TRUE(checked.Open().ok());
  AppendBatches(checked, 3);
  checked.world().RunFor(1s);
  const LogOffset confirmed_offset = checked.confirmed_offset();
  checked.node().disk().SetSyncFailing(true);
  checked.AppendRecord();
  EXPECT_FALSE(checked.SyncAndWait());
  EXPECT_THAT(checked.node().termination_reason().ToString(),
              testing::HasSubstr("the write-ahead log failed"));
  EXPECT_EQ(checked.confirmed_offset(), confirmed_offset);
}

TEST(WriteAheadLogTest, FullDiskDelaysTheSyncAndLosesNothing) {
  CheckedLog checked(1, 2 * kKiB);
  ASSERT_TRUE(checked.Open().ok());
  for (int round = 0; round < 10; ++round) {
    checked.node().disk().SetFull(true);
    for (int index = 0; index < 5; ++index) checked.AppendRecord(/*max_size=*/16 * kKiB);
    checked.log().RequestSync();
    checked.world().RunFor(1s);
    checked.node().disk().SetFull(false);
    ASSERT_TRUE(checked.SyncAndWait());
  }
  EXPECT_GT(checked.GetCounter("wal_disk_full_retries_total"), 0);
  checked.Crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(checked.Open().ok());
  EXPECT_EQ(checked.records().size(), 50);
}

TEST(WriteAheadLogTest, OpensWithoutSpaceForAFileAndSyncsOnceThereIsSpace) {
  CheckedLog checked(1, 2 * kKiB);
  ASSERT_TRUE(checked.Open().ok());
  for (int round = 0; round < 10; ++round) {
    checked.AppendRecord();
    ASSERT_TRUE(checked.SyncAndWait());
    checked.world().RunFor(1s);
    const std::string spare_path = checked.ListFiles().back();
    ASSERT_TRUE(checked.node().disk().Remove(spare_path).ok());
    checked.node().disk().SetFull(true);
    for (const CrashKind kind : {CrashKind::kKill, CrashKind::kPowerLoss}) {
      checked.Crash(kind);
      ASSERT_TRUE(checked.Open().ok());
    }
    checked.AppendRecord();
    checked.log().RequestSync();
    checked.world().RunFor(1s);
    EXPECT_LT(checked.log().GetSyncedOffset(), checked.log().GetAppendedOffset());
    checked.node().disk().SetFull(false);
    checked.AppendRecord();
    ASSERT_TRUE(checked.SyncAndWait());
  }
  checked.Crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(checked.Open().ok());
  EXPECT_EQ(checked.records().size(), 30);
}

TEST(WriteAheadLogTest, ReportsTheDurationOfAHangingSync) {
  CheckedLog checked(1, 16 * kMiB);
  ASSERT_TRUE(checked.Open().ok());
  checked.node().SetDiskHanging(true);
  checked.AppendRecord();
  checked.log().RequestSync();
  checked.world().RunFor(3s);
  EXPECT_EQ(checked.log().GetSyncDuration(), 3s);
  checked.node().SetDiskHanging(false);
  ASSERT_TRUE(checked.SyncAndWait());
  EXPECT_EQ(checked.log().GetSyncDuration(), 0s);
}

}  // namespace
}  // namespace nyala::wal
