// Recovery from crashes, failed syncs and damage.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"
#include "unit/wal/checked_log.h"
#include "wal/damaged_log.h"
#include "wal/log_builder.h"
#include "wal/log_format.h"

namespace nyala::wal {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;

// Appends, syncs and releases at random, until the node stops or `step_count` steps are done.
void RunWorkload(CheckedLog& checked, int step_count) {
  simulation::SeededRandom& random = checked.world().random();
  for (int step = 0; step < step_count && checked.node().is_running(); ++step) {
    for (uint64_t count = random.GenerateBelow(5); count > 0; --count) checked.AppendRecord(700);
    if (random.GenerateBool(80)) checked.log().RequestSync();
    if (random.GenerateBool(15) && !checked.records().empty()) {
      const LogOffset offset = random.ChooseElement(checked.records()).location.offset;
      checked.ReleaseBefore(std::min(offset, checked.confirmed_offset()));
    }
    checked.world().RunFor(random.GenerateDuration(100us, 8ms));
  }
}

// Fails the test if Open() fails for another reason than a crash.
void OpenUnlessCrashed(CheckedLog& checked) {
  const absl::Status status = checked.Open();
  ASSERT_TRUE(status.ok() || !checked.node().is_running()) << status;
}

// Writes a log of several files, some of them recycled, and kills its process.
DiskImage CreateLogImage(CheckedLog& checked) {
  EXPECT_TRUE(checked.Open().ok());
  for (int index = 0; index < 60; ++index) {
    checked.AppendRecord(100);
    EXPECT_TRUE(checked.SyncAndWait());
    if (index == 30) checked.ReleaseBefore(checked.confirmed_offset());
  }
  checked.world().RunFor(1s);
  EXPECT_GT(checked.GetCounter("wal_recycled_files_total"), 0);
  checked.Crash(CrashKind::kKill);
  return checked.node().disk().SaveImage();
}

absl::Status OpenImage(CheckedLog& checked, const DiskImage& image) {
  checked.Crash(CrashKind::kKill);
  checked.node().disk().RestoreImage(image);
  return checked.Open();
}

absl::Status RepairAndOpenImage(CheckedLog& checked, const DiskImage& image) {
  if (absl::Status status = OpenImage(checked, image); !absl::IsDataLoss(status)) return status;
  NYALA_RETURN_IF_ERROR(RepairLog(checked.node().runtime(), "/data/wal"));
  checked.Crash(CrashKind::kPowerLoss);
  return checked.Open();
}

TEST(WalRecoveryTest, SurvivesACrashBeforeEveryFileOperation) {
  for (const CrashKind kind : {CrashKind::kPowerLoss, CrashKind::kKill}) {
    for (uint64_t seed = 0; seed < 8; ++seed) {
      bool has_crashed = true;
      for (uint64_t operation = 1; has_crashed && !HasFailure(); ++operation) {
        SCOPED_TRACE(testing::Message() << "seed " << seed << ", operation " << operation);
        CheckedLog checked(seed, 2 * kKiB);
        checked.node().CrashBeforeFileOperation(operation, kind);
        OpenUnlessCrashed(checked);
        RunWorkload(checked, 40);
        has_crashed = !checked.node().is_running();
        checked.node().disk().RunBeforeOperation(0, nullptr);
        checked.Crash(kind);
        ASSERT_EQ(checked.Open(), absl::OkStatus());
        // What was replayed counts as confirmed from here on.
        checked.Crash(CrashKind::kPowerLoss);
        ASSERT_EQ(checked.Open(), absl::OkStatus());
      }
    }
  }
}

TEST(WalRecoveryTest, SurvivesRepeatedCrashesAndFailedSyncsEvenDuringRecovery) {
  int64_t torn_tail_count = 0;
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CheckedLog checked(seed, 256 << (seed % 8), /*max_spare_file_count=*/seed % 4);
    simulation::SeededRandom& random = checked.world().random();
    simulation::SimulatedDisk& disk = checked.node().disk();
    const auto choose_kind = [&] {
      return random.GenerateBool() ? CrashKind::kPowerLoss : CrashKind::kKill;
    };
    for (int boot = 0; boot < 30; ++boot) {
      checked.Crash(choose_kind());
      disk.SetSyncFailing(false);
      checked.node().Start();
      const uint64_t operation = random.GenerateLogUniform(1, 100);
      bool is_sync_failing = false;
      if (random.GenerateBool(25)) {
        disk.RunBeforeOperation(operation, [&] { disk.SetSyncFailing(is_sync_failing = true); });
      } else {
        checked.node().CrashBeforeFileOperation(operation, choose_kind());
      }
      const absl::Status status = checked.Open();
      ASSERT_FALSE(absl::IsDataLoss(status)) << status;
      ASSERT_TRUE(status.ok() || is_sync_failing || !checked.node().is_running()) << status;
      if (status.ok()) RunWorkload(checked, 20);
      disk.RunBeforeOperation(0, nullptr);
    }
    torn_tail_count += checked.GetCounter("wal_torn_tails_total");
  }
  EXPECT_GT(torn_tail_count, 100);
}

TEST(WalRecoveryTest, RemainsOfACutTailNeverBecomeValid) {
  // The first attempt loses one sector of a batch. The second writes only the first record of that
  // batch again, and loses everything except the same sector.
  CheckedLog checked(1, 16 * kMiB);
  ASSERT_TRUE(checked.Open().ok());
  const auto write_batch = [&](int record_count) {
    std::optional<DiskImage> image;
    for (int index = 0; index < record_count; ++index) checked.AppendRecord(4000);
    checked.log().RequestSync();
    const std::string path = checked.ListFiles().front();
    const std::string old_bytes = checked.node().disk().SaveImage().files.at(path);
    EXPECT_TRUE(checked.world().RunUntil([&] {
      image = checked.node().disk().SaveImage();
      return image->files.at(path) != old_bytes;
    }));
    std::string& bytes = image->files.at(path);
    std::fill(bytes.begin() + checked.log().GetAppendedOffset(), bytes.end(), '\0');  // Markers.
    return *image;
  };
  constexpr size_t kLostPosition = 2 * kFileHeaderBytes;
  constexpr size_t kSectorBytes = 512;
  DiskImage first_image = write_batch(10);
  ASSERT_GT(checked.records().front().location.size, 2 * kSectorBytes);
  const std::string path = checked.ListFiles().front();
  first_image.files.at(path).replace(kLostPosition, kSectorBytes, kSectorBytes, '\0');
  ASSERT_TRUE(OpenImage(checked, first_image).ok());
  ASSERT_TRUE(checked.records().empty());

  DiskImage final_image = checked.node().disk().SaveImage();
  const DiskImage second_image = write_batch(1);
  final_image.files.at(path).replace(kLostPosition, kSectorBytes, second_image.files.at(path),
                                     kLostPosition, kSectorBytes);
  ASSERT_TRUE(OpenImage(checked, final_image).ok());
  EXPECT_TRUE(checked.records().empty());
}

TEST(WalRecoveryTest, EveryFlippedBitIsHarmlessOrDataLoss) {
  CheckedLog checked(1, 1 * kKiB);
  const DiskImage image = CreateLogImage(checked);
  int data_loss_count = 0;
  for (const auto& [path, bytes] : image.files) {
    for (size_t index = 0; index < bytes.size() && !HasFailure(); ++index) {
      SCOPED_TRACE(testing::Message() << path << ", byte " << index);
      DiskImage damaged_image = image;
      damaged_image.files[path][index] ^= static_cast<char>(1 << (index % 8));
      const absl::Status status = OpenImage(checked, damaged_image);
      ASSERT_TRUE(status.ok() || absl::IsDataLoss(status)) << status;
      data_loss_count += status.ok() ? 0 : 1;
    }
  }
  EXPECT_GT(data_loss_count, 3000);
}

TEST(WalRecoveryTest, EveryFlippedBitIsRepaired) {
  CheckedLog checked(1, 1 * kKiB);
  const DiskImage image = CreateLogImage(checked);
  for (const auto& [path, bytes] : image.files) {
    for (size_t index = 0; index < bytes.size() && !HasFailure(); ++index) {
      DiskImage damaged_image = image;
      damaged_image.files[path][index] ^= static_cast<char>(1 << (index % 8));
      ASSERT_EQ(RepairAndOpenImage(checked, damaged_image), absl::OkStatus())
          << path << ", byte " << index;
    }
  }
}

// A power loss may drop the sync marker, which leaves such a file one batch header.
TEST(WalRecoveryTest, FlippedBitInTheOnlyBatchHeaderOfAFileIsRepaired) {
  CheckedLog checked(1, 1 * kMiB);
  LogOffset marker_position = 0;
  for (int boot = 0; boot < 2; ++boot) {
    ASSERT_TRUE(checked.Open().ok());
    checked.AppendRecord();
    ASSERT_TRUE(checked.SyncAndWait());
    if (boot == 0) marker_position = checked.confirmed_offset();
    checked.Crash(CrashKind::kKill);
  }
  DiskImage image = checked.node().disk().SaveImage();
  image.files.begin()->second.resize(marker_position);
  for (size_t index = kFileHeaderBytes; index < marker_position; ++index) {
    DiskImage damaged_image = image;
    damaged_image.files.begin()->second[index] ^= static_cast<char>(1 << (index % 8));
    ASSERT_EQ(RepairAndOpenImage(checked, damaged_image), absl::OkStatus()) << "byte " << index;
  }
}

TEST(WalRecoveryTest, LostFileHeadersAndEmptiedSpareFileAreRepaired) {
  CheckedLog checked(1, 1 * kKiB);
  DiskImage image = CreateLogImage(checked);
  for (auto& [path, bytes] : image.files) bytes.replace(0, kFileHeaderBytes, kFileHeaderBytes, 'x');
  EXPECT_EQ(RepairAndOpenImage(checked, image), absl::OkStatus());
  image.files.rbegin()->second.clear();
  EXPECT_EQ(RepairAndOpenImage(checked, image), absl::OkStatus());
}

TEST(WalRecoveryTest, AnyLostBlockIsRepairedFromParity) {
  CheckedLog checked(1, 1 * kMiB);
  ASSERT_TRUE(checked.Open().ok());
  for (int index = 0; index < 40; ++index) {
    checked.AppendRecord(500);
    ASSERT_TRUE(checked.SyncAndWait());
  }
  const LogOffset end_offset = checked.confirmed_offset();
  const DiskImage image = checked.node().disk().SaveImage();
  for (size_t index = 0; index + kDeviceBlockBytes <= end_offset && !HasFailure(); index += 61) {
    for (const size_t size : {size_t{2}, size_t{512}, kDeviceBlockBytes}) {
      DiskImage damaged_image = image;
      damaged_image.files.begin()->second.replace(index, size, size, index % 2 == 0 ? '\0' : 'x');
      ASSERT_EQ(RepairAndOpenImage(checked, damaged_image), absl::OkStatus())
          << size << " bytes at " << index;
    }
  }
}

TEST(WalRecoveryTest, SalvageLosesOnlyTheOverwrittenRecords) {
  constexpr size_t kOverwrittenBytes = 150;  // More than the parity restores.
  CheckedLog checked(1, 1 * kKiB);
  const DiskImage image = CreateLogImage(checked);
  ASSERT_TRUE(OpenImage(checked, image).ok());
  int lost_count = 0;
  for (const auto& [path, bytes] : image.files) {
    // Without its marker, a damaged last batch looks torn. Only other servers can detect that.
    const size_t end = std::min(bytes.size(), bytes.find(checked.records().back().contents));
    for (size_t index = 0; index + kOverwrittenBytes < end; index += 7) {
      SCOPED_TRACE(testing::Message() << path << ", byte " << index);
      DiskImage damaged_image = image;
      damaged_image.files[path].replace(index, kOverwrittenBytes, kOverwrittenBytes, '\1');
      const absl::Status status = RepairAndOpenImage(checked, damaged_image);
      ASSERT_TRUE(status.ok() || absl::IsDataLoss(status)) << status;
      std::map<LogOffset, std::string> salvaged;
      const auto add_record = [&](RecordLocation location, std::string_view record) {
        salvaged[location.offset] = record;
        return absl::OkStatus();
      };
      ASSERT_TRUE(SalvageLog(checked.node().disk(), "/data/wal", add_record).ok());
      for (const auto& [location, contents] : checked.records()) {
        if (const auto record = salvaged.extract(location.offset)) {
          ASSERT_EQ(record.mapped(), contents);
          continue;
        }
        ++lost_count;
        ASSERT_LT(bytes.find(contents, index - std::min(index, contents.size() - 1)),
                  index + kOverwrittenBytes + kRecordHeaderBytes);
      }
      ASSERT_TRUE(salvaged.empty());
    }
  }
  EXPECT_GT(lost_count, 300);
}

TEST(WalRecoveryTest, FilesFromBeforeAndAfterARebuildAreSalvagedInAppendOrder) {
  CheckedLog checked(1, 1 * kKiB);
  CreateLogImage(checked);
  checked.node().Start();
  ASSERT_FALSE(checked.ListFiles().front().ends_with("000000000001.wal"));
  LogBuilder builder(checked.node().runtime(), {"/data/wal", 1 * kKiB}, checked.confirmed_offset());
  ASSERT_EQ(builder.AppendRecord({"rebuilt"}), absl::OkStatus());
  ASSERT_EQ(builder.SyncRecords(), absl::OkStatus());

  std::vector<std::string> events;
  const auto add_record = [&](RecordLocation /*location*/, std::string_view record) {
    events.emplace_back(record);
    return absl::OkStatus();
  };
  const auto result =
      SalvageLog(checked.node().disk(), "/data/wal", add_record,
                 {.on_gap = [&](LogOffset /*offset*/) { events.emplace_back("gap"); }});
  ASSERT_EQ(result.status(), absl::OkStatus());
  ASSERT_GE(events.size(), 3);
  EXPECT_EQ(std::vector(events.end() - 3, events.end()),
            (std::vector<std::string>{checked.records().back().contents, "gap", "rebuilt"}));
  EXPECT_GT(result->end_offset, checked.confirmed_offset());
}

TEST(WalRecoveryTest, ReadErrorIsNoDataLoss) {
  CheckedLog checked(1, 1 * kKiB);
  CreateLogImage(checked);
  checked.node().disk().SetReadStatus(absl::DataLossError("Input/output error"));
  EXPECT_TRUE(absl::IsUnavailable(checked.Open()));
  checked.node().disk().SetReadStatus(absl::OkStatus());
  EXPECT_EQ(checked.Open(), absl::OkStatus());
}

TEST(WalRecoveryTest, MissingOrTruncatedFileIsDataLoss) {
  CheckedLog checked(1, 1 * kKiB);
  const DiskImage image = CreateLogImage(checked);
  std::vector<std::string> paths = checked.ListFiles();
  ASSERT_GE(paths.size(), 4);
  paths.pop_back();  // A spare file.
  for (const std::string& path : paths) {
    DiskImage damaged_image = image;
    damaged_image.files.erase(path);
    EXPECT_TRUE(absl::IsDataLoss(OpenImage(checked, damaged_image))) << path;
  }
  for (const size_t size : {0, 100, 512, 700}) {
    DiskImage damaged_image = image;
    damaged_image.files[paths.front()].resize(size);
    EXPECT_TRUE(absl::IsDataLoss(OpenImage(checked, damaged_image))) << size;
  }
}

// Only the first bytes of the second batch's salt, which end a sector, are missing. A sync marker
// in its position would start with the same bytes. Release 0.3.0 wrote such unpadded batches.
TEST(WalRecoveryTest, DiscardedBatchStaysInvalidAfterAnotherPowerLoss) {
  constexpr size_t kMissingBytes = 3;
  constexpr size_t kTornPosition = 2 * kFileHeaderBytes - kMissingBytes;
  constexpr size_t kBatchOverheadBytes = kBatchHeaderBytes + kRecordHeaderBytes;
  const std::string record(kTornPosition - kFileHeaderBytes - kBatchOverheadBytes, 'r');
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    simulation::SimulatedWorld world(seed);
    simulation::SimulatedNode& node = world.AddNode("node");
    // Opens the log, writes `batch_count` batches, and gives the number of replayed records.
    const auto run_process = [&](int batch_count) -> absl::StatusOr<int> {
      int replayed_count = 0;
      const auto count_record = [&](RecordLocation, std::string_view) {
        ++replayed_count;
        return absl::OkStatus();
      };
      auto opened = WriteAheadLog::Open(node.runtime(), {.directory = "/log", .sector_bytes = 1},
                                        count_record, [] {});
      if (!opened.ok()) return opened.status();
      WriteAheadLog& log = node.Own(*std::move(opened));
      for (; batch_count > 0; --batch_count) {
        log.Append({record});
        log.RequestSync();
        world.RunFor(1s);
      }
      node.Crash(CrashKind::kPowerLoss);
      return replayed_count;
    };
    ASSERT_TRUE(run_process(2).ok());
    DiskImage image = node.disk().SaveImage();
    std::string& bytes = image.files.begin()->second;
    bytes.replace(kTornPosition, kMissingBytes, kMissingBytes, '\0');
    bytes.resize(kTornPosition + kBatchOverheadBytes + record.size());  // Drops the marker.
    node.disk().RestoreImage(image);

    node.Start();
    ASSERT_EQ(run_process(1), absl::StatusOr<int>(1)) << "seed " << seed;
    node.Start();
    ASSERT_EQ(run_process(0), absl::StatusOr<int>(2)) << "seed " << seed;
  }
}

TEST(WalRecoveryTest, UnknownVersionIsRefused) {
  CheckedLog checked(1, 1 * kKiB);
  DiskImage image = CreateLogImage(checked);
  std::string& bytes = image.files.begin()->second;
  StoreFixed<uint64_t>(bytes.data() + 8, 2);
  StoreFixed(bytes.data() + 504, ComputeChecksum(std::string_view(bytes).substr(0, 504)));
  EXPECT_TRUE(absl::IsFailedPrecondition(OpenImage(checked, image)));
}

}  // namespace
}  // namespace nyala::wal
