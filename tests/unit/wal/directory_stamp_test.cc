#include "wal/directory_stamp.h"

#include <gtest/gtest.h>

#include "unit/wal/checked_log.h"

namespace nyala::wal {
namespace {

using simulation::CrashKind;
using simulation::FileCopyMode;

absl::StatusOr<uint64_t> RecoverStamp(CheckedLog& checked) {
  if (!checked.node().is_running()) checked.node().Start();
  return RecoverDirectoryStamp(checked.node().disk(), "/data/wal");
}

// Creates and recycles several files, unless the node stops first.
void WriteRecords(CheckedLog& checked) {
  if (!checked.Open().ok()) return;
  for (int index = 0; index < 40; ++index) {
    checked.AppendRecord(100);
    if (!checked.SyncAndWait()) return;
    if (index == 20) checked.ReleaseBefore(checked.confirmed_offset());
  }
  checked.world().RunFor(1s);
}

TEST(DirectoryStampTest, SurvivesACrashBeforeEachFileOperation) {
  for (const CrashKind kind : {CrashKind::kKill, CrashKind::kPowerLoss}) {
    for (uint64_t operation_count = 1; operation_count <= 200; ++operation_count) {
      SCOPED_TRACE(absl::StrCat("operation ", operation_count));
      CheckedLog checked(/*seed=*/operation_count, /*file_bytes=*/1024);
      const uint64_t expected = RecoverStamp(checked).value();
      checked.node().CrashBeforeFileOperation(operation_count, kind);
      for (int start_count = 0; start_count < 2; ++start_count) {
        WriteRecords(checked);
        checked.node().disk().RunBeforeOperation(1, nullptr);
        checked.Crash(CrashKind::kPowerLoss);
        ASSERT_EQ(RecoverStamp(checked).value(), expected);
      }
    }
  }
}

TEST(DirectoryStampTest, ChangesOnceAfterARestoreDespiteACrashInItsRecovery) {
  for (const FileCopyMode copy_mode : {FileCopyMode::kAllFiles, FileCopyMode::kAllFilesWithTimes,
                                       FileCopyMode::kChangedFilesWithTimes}) {
    for (uint64_t operation_count = 1; operation_count <= 10; ++operation_count) {
      CheckedLog checked(/*seed=*/operation_count, /*file_bytes=*/1024);
      const uint64_t old_stamp = RecoverStamp(checked).value();
      WriteRecords(checked);
      const simulation::DiskImage image = checked.node().disk().SaveImage();
      checked.AppendRecord();
      ASSERT_TRUE(checked.SyncAndWait());
      checked.Crash(CrashKind::kKill);
      checked.node().disk().RestoreFiles(image, copy_mode);

      checked.node().CrashBeforeFileOperation(operation_count, CrashKind::kPowerLoss);
      RecoverStamp(checked).IgnoreError();
      checked.node().disk().RunBeforeOperation(1, nullptr);
      const uint64_t new_stamp = RecoverStamp(checked).value();
      EXPECT_NE(new_stamp, old_stamp);
      EXPECT_EQ(RecoverStamp(checked).value(), new_stamp);
    }
  }
}

}  // namespace
}  // namespace nyala::wal
