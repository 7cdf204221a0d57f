// Damage at the end of a log file, to many records, and to whole files.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/check.h"
#include "base/coding.h"
#include "unit/wal/checked_log.h"
#include "wal/batch_writer.h"
#include "wal/damaged_log.h"
#include "wal/error_correction.h"

namespace nyala::wal {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;

absl::Status OpenWithRepair(CheckedLog& checked) {
  if (absl::Status status = checked.Open(); !absl::IsDataLoss(status)) return status;
  NYALA_RETURN_IF_ERROR(RepairLog(checked.node().runtime(), "/data/wal"));
  return checked.Open();
}

void AppendBatches(CheckedLog& checked, int batch_count, size_t max_record_bytes) {
  for (int index = 0; index < batch_count && checked.node().is_running(); ++index) {
    checked.AppendRecord(max_record_bytes);
    checked.SyncAndWait();
  }
}

// The crashes also interrupt the start, which stores the last batch again.
TEST(WalSectorDamageTest, GarbledSectorInProgressLosesNoSyncedRecord) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    CheckedLog checked(seed, 64 * kKiB);
    ASSERT_EQ(checked.Open(), absl::OkStatus());
    AppendBatches(checked, 1, 300);
    checked.node().disk().SetGarbledSectorBytes(kDeviceBlockBytes);
    for (int boot = 0; boot < 10; ++boot) {
      checked.Crash(CrashKind::kPowerLoss);
      checked.node().Start();
      checked.node().CrashBeforeFileOperation(checked.world().random().GenerateLogUniform(1, 80),
                                              CrashKind::kPowerLoss);
      const absl::Status status = OpenWithRepair(checked);
      ASSERT_TRUE(status.ok() || !checked.node().is_running()) << status << ", seed " << seed;
      if (status.ok()) AppendBatches(checked, 20, 1000);
      checked.node().disk().RunBeforeOperation(0, nullptr);
    }
  }
}

TEST(WalSectorDamageTest, GarbledSectorInAStartOnAFullDiskLosesNoSyncedRecord) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CheckedLog checked(seed, 64 * kKiB);
    ASSERT_EQ(checked.Open(), absl::OkStatus());
    AppendBatches(checked, 3, 300);
    checked.node().disk().SetGarbledSectorBytes(kDeviceBlockBytes);
    checked.node().disk().SetFull(true);
    for (uint64_t operation = 1; operation <= 12; ++operation) {
      checked.Crash(CrashKind::kPowerLoss);
      checked.node().Start();
      checked.node().CrashBeforeFileOperation(operation, CrashKind::kPowerLoss);
      const absl::Status status = OpenWithRepair(checked);
      ASSERT_TRUE(status.ok() || !checked.node().is_running()) << status;
      checked.node().disk().RunBeforeOperation(0, nullptr);
    }
    checked.Crash(CrashKind::kPowerLoss);
    ASSERT_EQ(OpenWithRepair(checked), absl::OkStatus());
  }
}

void CheckStartOnAFullDiskAfterAFailedSync(bool is_direct_io_supported) {
  for (uint64_t seed = 0; seed < 20 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CheckedLog checked(seed, 64 * kKiB);
    checked.node().disk().SetDirectIoSupported(is_direct_io_supported);
    ASSERT_EQ(checked.Open(), absl::OkStatus());
    AppendBatches(checked, 3, 300);
    checked.world().RunFor(1s);
    checked.node().disk().SetSyncFailing(true);
    const RecordLocation location = checked.AppendRecord(10'000);
    ASSERT_FALSE(checked.SyncAndWait());
    checked.node().disk().SetSyncFailing(false);
    checked.node().disk().SetFull(true);
    for (const CrashKind kind : {CrashKind::kKill, CrashKind::kPowerLoss}) {
      checked.Crash(kind);
      ASSERT_EQ(checked.Open(), absl::OkStatus());
      EXPECT_GT(checked.log().GetSyncedOffset(), location.offset);
    }
  }
}

TEST(WalSectorDamageTest, StartOnAFullDiskMakesTheBatchOfAFailedSyncDurable) {
  CheckStartOnAFullDiskAfterAFailedSync(/*is_direct_io_supported=*/true);
}

TEST(WalSectorDamageTest, StartOnAFullDiskWithoutDirectIoMakesTheBatchOfAFailedSyncDurable) {
  CheckStartOnAFullDiskAfterAFailedSync(/*is_direct_io_supported=*/false);
}

TEST(WalSectorDamageTest, RecycledFileWithAnUnreadableHeaderIsNotTakenForTheEnd) {
  CheckedLog checked(1, 64 * kKiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  AppendBatches(checked, 100, 300);
  checked.ReleaseBefore(checked.records().back().location.offset);
  checked.world().RunFor(1s);
  AppendBatches(checked, 1, 300);
  checked.world().RunFor(1s);
  ASSERT_GT(checked.GetCounter("wal_recycled_files_total"), 0);
  checked.Crash(CrashKind::kKill);
  checked.node().Start();

  checked.node().disk().SetReadFault([spare_path = checked.ListFiles().back()](
                                         const std::string& path, uint64_t offset, uint64_t) {
    return path != spare_path || offset == 0;
  });
  const auto result = SalvageLog(checked.node().runtime().file_system, "/data/wal",
                                 [](RecordLocation, std::string_view) { return absl::OkStatus(); });
  ASSERT_EQ(result.status(), absl::OkStatus());
  ASSERT_GT(result->end_offset, 0);
  ASSERT_LT(result->end_offset, checked.confirmed_offset());
  EXPECT_TRUE(result->is_end_unreadable);
}

TEST(WalSectorDamageTest, HeaderThatIsUnreadableOnlyInTheSurveyIsCounted) {
  CheckedLog checked(1, 64 * kKiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  AppendBatches(checked, 40, 300);
  checked.Crash(CrashKind::kKill);
  checked.node().Start();
  // The survey reads every file before the salvage reads the first one again.
  bool is_survey_running = true;
  checked.node().disk().SetReadFault([&, first_path = checked.ListFiles().front()](
                                         const std::string& path, uint64_t offset, uint64_t) {
    is_survey_running &= path == first_path;
    return is_survey_running && offset == 0;
  });
  const auto result = SalvageLog(checked.node().runtime().file_system, "/data/wal",
                                 [](RecordLocation, std::string_view) { return absl::OkStatus(); });
  EXPECT_EQ(result.value().unreadable_block_count, 1);
}

// The device has lost the write of a batch, so the previous marker is in its position.
TEST(WalSectorDamageTest, StaleSyncMarkerHidesNoLaterBatch) {
  CheckedLog checked(1, 1 * kMiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  AppendBatches(checked, 3, 300);
  const std::string path = checked.ListFiles().front();
  const LogOffset position = checked.confirmed_offset();
  const std::string stale_block =
      checked.node().disk().SaveImage().files.at(path).substr(position, kDeviceBlockBytes);
  AppendBatches(checked, 5, 300);
  checked.Crash(CrashKind::kKill);
  DiskImage image = checked.node().disk().SaveImage();
  image.files.at(path).replace(position, kDeviceBlockBytes, stale_block);
  checked.node().disk().RestoreImage(image);
  checked.node().Start();

  const auto result = SalvageLog(checked.node().runtime().file_system, "/data/wal",
                                 [](RecordLocation, std::string_view) { return absl::OkStatus(); });
  EXPECT_EQ(result.value().end_offset, checked.confirmed_offset());
  EXPECT_EQ(OpenWithRepair(checked), absl::OkStatus());
}

TEST(WalSectorDamageTest, UnreadableBlockDoesNotHideTheOtherRecordsOfItsFolio) {
  CheckedLog checked(1, 1 * kMiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  AppendBatches(checked, 40, 300);
  checked.Crash(CrashKind::kKill);
  checked.node().Start();
  constexpr uint64_t kUnreadableOffset = 10 * kDeviceBlockBytes;
  checked.node().disk().SetReadFault([](const std::string&, uint64_t offset, uint64_t size) {
    return offset < kUnreadableOffset + kDeviceBlockBytes && kUnreadableOffset < offset + size;
  });
  checked.node().disk().SetFolioBytes(128 * kKiB);

  size_t record_count = 0;
  const auto count_record = [&](RecordLocation, std::string_view) {
    ++record_count;
    return absl::OkStatus();
  };
  ASSERT_EQ(SalvageLog(checked.node().runtime().file_system, "/data/wal", count_record).status(),
            absl::OkStatus());
  EXPECT_GE(record_count, 39);
}

TEST(WalSectorDamageTest, RangeThatIncludesTheSyncMarkerIsRepaired) {
  for (const bool is_newest_file : {false, true}) {
    CheckedLog checked(1, 1 * kMiB);
    ASSERT_EQ(checked.Open(), absl::OkStatus());
    AppendBatches(checked, 5, 6000);
    const LogOffset end_position = checked.confirmed_offset();
    checked.Crash(CrashKind::kKill);
    if (!is_newest_file) {
      ASSERT_EQ(checked.Open(), absl::OkStatus());
      AppendBatches(checked, 1, 300);
    }
    const DiskImage image = checked.node().disk().SaveImage();
    for (size_t distance = 0; distance <= kDeviceBlockBytes; distance += 128) {
      DiskImage damaged_image = image;
      damaged_image.files.begin()->second.replace(end_position - distance, kDeviceBlockBytes,
                                                  kDeviceBlockBytes, 'x');
      checked.Crash(CrashKind::kKill);
      checked.node().disk().RestoreImage(damaged_image);
      ASSERT_EQ(OpenWithRepair(checked), absl::OkStatus()) << "distance " << distance;
    }
  }
}

TEST(WalSectorDamageTest, SuccessfulBitSearchesUseNoBudget) {
  const LogFile file{.sequence = 1, .salt = 1, .start_offset = kFirstLogOffset};
  Batch batch{.bytes = std::string(kBatchHeaderBytes, '\0')};
  for (const char letter : {'a', 'b', 'c'}) batch.AppendRecord({std::string(100, letter)});
  SealBatch(file, kFirstLogOffset, 1, batch.bytes);
  std::string damaged = batch.bytes;
  for (const char letter : {'a', 'b', 'c'}) damaged[damaged.find(std::string(100, letter))] ^= 1;
  BitSearch search{.failure_budget = 1};
  ASSERT_TRUE(CorrectBatch(damaged, file.salt, kFileHeaderBytes, search));
  EXPECT_EQ(damaged, batch.bytes);
}

TEST(WalSectorDamageTest, BitSearchTestsTheBitsOfTheSyndromeFirst) {
  constexpr size_t kParityBytes = 4608;
  constexpr size_t kRecordCount = 10;
  constexpr size_t kRecordBytes = 60'000;
  const LogFile file{.sequence = 1, .salt = 1, .start_offset = kFirstLogOffset};
  Batch batch{.bytes = std::string(kBatchHeaderBytes, '\0')};
  for (size_t index = 0; index < kRecordCount; ++index) {
    batch.AppendRecord({std::string(kRecordBytes, 'a')});
  }
  SealBatch(file, kFirstLogOffset, 1, batch.bytes);
  const auto count_tested_bits = [&](size_t flip_distance) {
    std::string damaged = batch.bytes;
    for (size_t index = 0; index < kRecordCount; ++index)
      damaged[9000 + index * flip_distance] ^= 4;
    BitSearch search{.syndrome = std::string(kParityBytes, '\0')};
    AddToParity(search.syndrome, kFileHeaderBytes, batch.bytes);
    AddToParity(search.syndrome, kFileHeaderBytes, damaged);
    EXPECT_TRUE(CorrectBatch(damaged, file.salt, kFileHeaderBytes, search));
    EXPECT_TRUE(damaged == batch.bytes);
    return search.tested_bit_count;
  };
  EXPECT_LE(count_tested_bits(kRecordBytes),
            kRecordCount * kRecordCount * (kRecordBytes / kParityBytes + 1));
  // These flips cancel each other in the syndrome.
  EXPECT_GT(count_tested_bits(13 * kParityBytes), kRecordBytes);
}

// Writes about 16 MB, in batches of four records of up to 64 KiB, and kills the process.
DiskImage CreateImageWithLargeRecords(CheckedLog& checked) {
  EXPECT_EQ(checked.Open(), absl::OkStatus());
  while (checked.confirmed_offset() < 16'000'000) {
    for (int count = 0; count < 4; ++count) checked.AppendRecord(kMaxCorrectedRecordBytes);
    checked.SyncAndWait();
  }
  checked.Crash(CrashKind::kKill);
  return checked.node().disk().SaveImage();
}

// A search that hashes a whole record for each of its bits needs minutes for these two tests.
TEST(WalSectorDamageTest, FlippedBitInEveryLargeRecordIsRepaired) {
  CheckedLog checked(1, 1 * kGiB);
  DiskImage image = CreateImageWithLargeRecords(checked);
  for (const auto& [location, contents] : checked.records()) {
    const uint64_t bit_index = checked.world().random().GenerateBelow(8 * contents.size());
    image.files.begin()->second[location.offset + kRecordHeaderBytes + bit_index / 8] ^=
        static_cast<char>(1 << bit_index % 8);
  }
  checked.node().disk().RestoreImage(image);
  EXPECT_EQ(OpenWithRepair(checked), absl::OkStatus());
}

TEST(WalSectorDamageTest, SalvageAfterDenseBitFlipsFindsEveryIntactRecord) {
  CheckedLog checked(1, 512 * kKiB);
  DiskImage image = CreateImageWithLargeRecords(checked);
  std::set<LogOffset> flipped_offsets;
  for (auto& [path, bytes] : image.files) {
    for (size_t position = 1000; position < bytes.size(); position += 20'000) {
      bytes[position] ^= static_cast<char>(1 << checked.world().random().GenerateBelow(8));
      flipped_offsets.insert(LoadFixed<BatchHeader>(&bytes[kFileHeaderBytes]).offset + position -
                             kFileHeaderBytes);
    }
  }
  checked.node().disk().RestoreImage(image);
  ASSERT_TRUE(absl::IsDataLoss(OpenWithRepair(checked)));

  std::map<LogOffset, std::string> salvaged;
  const auto add_record = [&](RecordLocation location, std::string_view record) {
    salvaged[location.offset] = record;
    return absl::OkStatus();
  };
  ASSERT_EQ(SalvageLog(checked.node().disk(), "/data/wal", add_record).status(), absl::OkStatus());
  for (const auto& [location, contents] : checked.records()) {
    if (const auto record = salvaged.extract(location.offset)) {
      ASSERT_TRUE(record.mapped() == contents) << "offset " << location.offset;
    } else {
      ASSERT_TRUE(flipped_offsets.lower_bound(location.offset) !=
                  flipped_offsets.lower_bound(location.offset + kRecordHeaderBytes + location.size))
          << "offset " << location.offset;
    }
  }
  EXPECT_TRUE(salvaged.empty());
}

TEST(WalSectorDamageTest, LostRecordsDoNotPreventCorrectionsInALaterFile) {
  constexpr size_t kParityBytes = 4608;
  CheckedLog checked(1, 512 * kKiB);
  DiskImage image = CreateImageWithLargeRecords(checked);
  auto file = image.files.begin();
  for (int count = 0; count < 8; ++count, ++file) {
    for (size_t position = 1000; position < file->second.size(); position += 20'000) {
      file->second[position] ^= 1;
    }
  }
  auto& [path, bytes] = *file;
  const std::string expected = bytes;
  // These flips are in different records, and cancel each other in the syndrome.
  bytes[1000] ^= 1;
  bytes[1000 + 20 * kParityBytes] ^= 1;
  checked.node().disk().RestoreImage(image);
  ASSERT_TRUE(absl::IsDataLoss(OpenWithRepair(checked)));
  EXPECT_TRUE(checked.node().disk().SaveImage().files.at(path) == expected);
}

TEST(WalSectorDamageTest, MissingFileGivesDataLossAndCanBeReleased) {
  CheckedLog checked(1, 1 * kKiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  AppendBatches(checked, 20, 300);
  ASSERT_EQ(checked.node().disk().Remove(checked.ListFiles().front()), absl::OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(checked.ReadAndWait({checked.records().front().location}).status()));
  checked.ReleaseBefore(checked.records().back().location.offset);
  checked.world().RunFor(1s);
  ASSERT_TRUE(checked.node().is_running());
  checked.Crash(CrashKind::kPowerLoss);
  EXPECT_EQ(checked.Open(), absl::OkStatus());
}

TEST(WalSectorDamageTest, MissingSpareFileIsCreatedAgain) {
  CheckedLog checked(1, 64 * kKiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  AppendBatches(checked, 1, 300);
  checked.world().RunFor(1s);
  ASSERT_EQ(checked.ListFiles().size(), 2);
  ASSERT_EQ(checked.node().disk().Remove(checked.ListFiles().back()), absl::OkStatus());
  AppendBatches(checked, 20, 300);
  ASSERT_TRUE(checked.node().is_running());
  checked.Crash(CrashKind::kPowerLoss);
  EXPECT_EQ(checked.Open(), absl::OkStatus());
}

// The log is stopped. It has two used files, and a spare.
class WalEndDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(checked_.Open(), absl::OkStatus());
    AppendBatches(checked_, 20, 300);
    checked_.world().RunFor(1s);
    paths_ = checked_.ListFiles();
    ASSERT_EQ(paths_.size(), 3);
    end_position_ = checked_.confirmed_offset() - kFirstFileBytes;
    image_ = disk_.SaveImage();
    RestoreImage(image_);
  }

  void RestoreImage(const DiskImage& image) {
    checked_.Crash(CrashKind::kKill);
    disk_.RestoreImage(image);
    checked_.node().Start();
  }

  void FailReads(const std::string& failing_path, uint64_t position, uint64_t byte_count) {
    disk_.SetReadFault([=](const std::string& path, uint64_t offset, uint64_t size) {
      return path == failing_path && offset < position + byte_count && position < offset + size;
    });
  }

  SalvageResult SalvageFiles() {
    const auto ignore_record = [](RecordLocation, std::string_view) { return absl::OkStatus(); };
    return SalvageLog(disk_, "/data/wal", ignore_record).value();
  }

  static constexpr uint64_t kFirstFileBytes = 68 * kKiB - kFileHeaderBytes;  // Of its batches.
  CheckedLog checked_{1, 64 * kKiB};
  simulation::SimulatedDisk& disk_ = checked_.node().disk();
  std::vector<std::string> paths_;
  uint64_t end_position_ = 0;  // Of the marker in the second file.
  DiskImage image_;
};

TEST_F(WalEndDamageTest, UnreadableBlockWithoutRecordsHidesNoBatch) {
  FailReads(paths_[2], 0, kDeviceBlockBytes);
  EXPECT_FALSE(SalvageFiles().is_end_unreadable);
  FailReads(paths_[1], end_position_, kDeviceBlockBytes);
  EXPECT_FALSE(SalvageFiles().is_end_unreadable);
  EXPECT_EQ(SalvageFiles().end_offset, checked_.confirmed_offset());

  FailReads(paths_[1], end_position_, 2 * kDeviceBlockBytes);
  EXPECT_TRUE(SalvageFiles().is_end_unreadable);
  FailReads(paths_[1], 0, 1 * kMiB);
  EXPECT_TRUE(SalvageFiles().is_end_unreadable);
}

TEST_F(WalEndDamageTest, DestroyedLastFileLeavesTheEndUnconfirmedAfterARepair) {
  EXPECT_FALSE(SalvageFiles().is_end_unconfirmed);
  std::vector<DiskImage> images(5, image_);
  images[0].files.erase(paths_[1]);
  images[1].files.at(paths_[1]).clear();
  std::ranges::fill(images[2].files.at(paths_[1]), '\0');
  images[3].files.at(paths_[1]).resize(kFileHeaderBytes);
  images[4].files.at(paths_[1]).replace(kFileHeaderBytes, std::string::npos, 16 * kKiB, '\0');
  images[4].files.erase(paths_[2]);
  for (size_t index = 0; index < images.size(); ++index) {
    SCOPED_TRACE(testing::Message() << "image " << index);
    RestoreImage(images[index]);
    EXPECT_TRUE(SalvageFiles().is_end_unconfirmed);
    ASSERT_EQ(RepairLog(checked_.node().runtime(), "/data/wal"), absl::OkStatus());
    EXPECT_TRUE(SalvageFiles().is_end_unconfirmed);
  }
}

TEST_F(WalEndDamageTest, OverwrittenLastBatchesLeaveTheEndUnconfirmed) {
  std::string& contents = image_.files.at(paths_[1]);
  std::fill(contents.begin() + static_cast<ptrdiff_t>(end_position_ - kDeviceBlockBytes),
            contents.end(), '\0');
  RestoreImage(image_);
  EXPECT_TRUE(SalvageFiles().is_end_unconfirmed);
}

TEST(WalSectorDamageTest, KillInTheSyncOfASmallBatchLeavesTheEndConfirmed) {
  CheckedLog checked(1, 1 * kMiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  AppendBatches(checked, 20, 300);  // The next batch needs no more space.
  checked.world().RunFor(1s);
  checked.node().CrashBeforeFileOperation(2, CrashKind::kKill);  // The write precedes the sync.
  AppendBatches(checked, 1, 300);
  checked.node().Start();
  const auto result = SalvageLog(checked.node().disk(), "/data/wal",
                                 [](RecordLocation, std::string_view) { return absl::OkStatus(); });
  ASSERT_GT(result.value().end_offset, checked.confirmed_offset());
  EXPECT_FALSE(result->is_end_unconfirmed);
}

TEST_F(WalEndDamageTest, FileThatIsTruncatedBetweenBatchesLeavesTheEndUnconfirmed) {
  image_.files.at(paths_[1]).resize(end_position_ - kDeviceBlockBytes);
  RestoreImage(image_);
  EXPECT_TRUE(SalvageFiles().is_end_unconfirmed);
}

}  // namespace
}  // namespace nyala::wal
