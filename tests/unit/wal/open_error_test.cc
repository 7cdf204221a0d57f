// A log file whose inode is damaged counts as unreadable.
#include <gtest/gtest.h>

#include "unit/wal/checked_log.h"
#include "wal/damaged_log.h"
#include "wal/log_replay.h"

namespace nyala::wal {
namespace {

// Gives DataLoss for each attempt to open `failing_path`.
class OpenFailingFileSystem final : public FileSystem {
 public:
  OpenFailingFileSystem(FileSystem& base, std::string failing_path)
      : base_(base), failing_path_(std::move(failing_path)) {}

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    if (path == failing_path_) return absl::DataLossError(path + ": input/output error");
    return base_.OpenFile(path, mode);
  }
  absl::Status CreateDirectories(const std::string& path) override {
    return base_.CreateDirectories(path);
  }
  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    return base_.ListDirectory(path);
  }
  absl::Status Rename(const std::string& old_path, const std::string& new_path) override {
    return base_.Rename(old_path, new_path);
  }
  absl::Status CreateHardLink(const std::string& path, const std::string& link_path) override {
    return base_.CreateHardLink(path, link_path);
  }
  absl::Status Remove(const std::string& path) override { return base_.Remove(path); }
  absl::Status SyncDirectory(const std::string& path) override { return base_.SyncDirectory(path); }
  absl::StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override {
    return base_.GetDiskSpace(path);
  }
  absl::StatusOr<uint64_t> ResizeReserveFile(const std::string& path,
                                             int64_t delta_bytes) override {
    return base_.ResizeReserveFile(path, delta_bytes);
  }

 private:
  FileSystem& base_;
  const std::string failing_path_;
};

TEST(WalOpenErrorTest, OtherFilesAreSalvaged) {
  CheckedLog checked(1, 64 * kKiB);
  ASSERT_EQ(checked.Open(), absl::OkStatus());
  for (int index = 0; index < 20; ++index) {
    checked.AppendRecord();
    ASSERT_TRUE(checked.SyncAndWait());
  }
  const std::vector<std::string> paths = checked.ListFiles();
  checked.Crash(simulation::CrashKind::kKill);
  checked.node().Start();
  const auto ignore_record = [](RecordLocation, std::string_view) { return absl::OkStatus(); };

  OpenFailingFileSystem without_first_file(checked.node().disk(), paths[0]);
  EXPECT_TRUE(
      absl::IsUnavailable(ReplayLog({without_first_file, "/data/wal"}, ignore_record).status()));
  const auto result = SalvageLog(without_first_file, "/data/wal", ignore_record);
  ASSERT_EQ(result.status(), absl::OkStatus());
  EXPECT_GT(result->unreadable_block_count, 0);
  EXPECT_FALSE(result->is_end_unreadable);
  EXPECT_EQ(result->end_offset, checked.confirmed_offset());

  OpenFailingFileSystem without_last_file(checked.node().disk(), paths[1]);
  EXPECT_TRUE(SalvageLog(without_last_file, "/data/wal", ignore_record).value().is_end_unreadable);
}

}  // namespace
}  // namespace nyala::wal
