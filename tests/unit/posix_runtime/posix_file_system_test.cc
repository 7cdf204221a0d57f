#include "runtime/posix/posix_file_system.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "unit/posix_runtime/test_support.h"

namespace nyala::posix {
namespace {

class PosixFileSystemTest : public testing::Test {
 protected:
  const TemporaryDirectory directory_;
  const std::string path_ = directory_.path() + "/file";
  const std::unique_ptr<FileSystem> file_system_ = CreatePosixFileSystem();
};

TEST_F(PosixFileSystemTest, WritesMorePiecesThanOneSystemCallTakes) {
  const std::unique_ptr<File> file = *file_system_->OpenFile(path_, OpenMode::kCreateNew);
  std::vector<std::string_view> pieces;
  std::string expected_bytes;
  for (size_t index = 0; index < 5000; ++index) {
    pieces.push_back(std::string_view("abcdefg").substr(index % 8));
    expected_bytes.append(pieces.back());
  }
  ASSERT_TRUE(file->Write(3, pieces).ok());
  ASSERT_TRUE(file->Sync().ok());
  EXPECT_EQ(*file->GetSize(), 3 + expected_bytes.size());
  std::string bytes(expected_bytes.size(), '\0');
  ASSERT_TRUE(file->Read(3, bytes).ok());
  EXPECT_EQ(bytes, expected_bytes);
  EXPECT_TRUE(absl::IsOutOfRange(file->Read(4, bytes)));
}

TEST_F(PosixFileSystemTest, LackOfDescriptorsIsNoFullDiskAndAllowsARemoval) {
  ASSERT_TRUE(file_system_->OpenFile(path_, OpenMode::kCreateNew).ok());
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit zero_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  const absl::Status open_status = file_system_->OpenFile(path_, OpenMode::kReadWrite).status();
  const absl::Status removal_status = file_system_->Remove(path_);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(absl::IsUnavailable(open_status)) << open_status;
  EXPECT_EQ(removal_status, absl::OkStatus());
}

TEST_F(PosixFileSystemTest, MixesDirectAndBufferedTransfersOnOneFile) {
  const std::unique_ptr<File> file = *file_system_->OpenFile(path_, OpenMode::kCreateNew);
  std::string expected_bytes;
  for (const auto& [mode, size] : {std::pair{CacheMode::kSequential, kDeviceBlockBytes},
                                   {CacheMode::kBypass, 600 * kDeviceBlockBytes},
                                   {CacheMode::kSequential, 777}}) {
    std::string bytes(size, '\0');
    for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>(index % 251);
    file->SetCacheMode(mode);
    const std::string_view view = bytes;
    ASSERT_EQ(file->Write(expected_bytes.size(), {{view.substr(0, 5), view.substr(5)}}),
              absl::OkStatus());
    expected_bytes += bytes;
  }
  for (const CacheMode mode : {CacheMode::kBypass, CacheMode::kRandom}) {
    const std::unique_ptr<File> reader = *file_system_->OpenFile(path_, OpenMode::kReadOnly);
    reader->SetCacheMode(mode);
    for (const size_t offset : {0UL, 1UL, kDeviceBlockBytes - 1, expected_bytes.size() - 1}) {
      std::string bytes(expected_bytes.size() - offset, '\0');
      ASSERT_EQ(reader->Read(offset, bytes), absl::OkStatus());
      EXPECT_TRUE(bytes == expected_bytes.substr(offset)) << offset;
      EXPECT_TRUE(absl::IsOutOfRange(reader->Read(offset + 1, bytes))) << offset;
    }
  }
}

// A misaligned write gets the same EINVAL as an aligned one on a device with larger blocks.
TEST_F(PosixFileSystemTest, RefusedDirectTransferUsesThePageCache) {
  const std::unique_ptr<File> file = *file_system_->OpenFile(path_, OpenMode::kCreateNew);
  file->SetCacheMode(CacheMode::kBypass);
  ASSERT_EQ(file->Write(1, {{"bytes"}}), absl::OkStatus());
  std::string bytes(5, '\0');
  ASSERT_EQ(file->Read(1, bytes), absl::OkStatus());
  EXPECT_EQ(bytes, "bytes");
}

TEST_F(PosixFileSystemTest, ErrorsHaveTheDocumentedCodesAndNameThePath) {
  const absl::Status missing = file_system_->OpenFile(path_, OpenMode::kReadWrite).status();
  EXPECT_TRUE(absl::IsNotFound(missing));
  EXPECT_THAT(missing.ToString(), testing::HasSubstr(path_));
  EXPECT_TRUE(absl::IsNotFound(file_system_->Remove(path_)));
  EXPECT_TRUE(absl::IsNotFound(file_system_->ListDirectory(path_).status()));
  ASSERT_TRUE(file_system_->OpenFile(path_, OpenMode::kCreateNew).ok());
  EXPECT_TRUE(absl::IsAlreadyExists(file_system_->OpenFile(path_, OpenMode::kCreateNew).status()));
  const std::unique_ptr<File> full_file =
      *file_system_->OpenFile("/dev/full", OpenMode::kReadWrite);
  EXPECT_TRUE(absl::IsResourceExhausted(full_file->Write(0, {{"bytes"}})));
}

TEST_F(PosixFileSystemTest, CreatesListsRenamesAndRemovesDirectories) {
  const std::string& root = directory_.path();
  for (const char* suffix : {"/b/c/d/", "/a", "/a"}) {
    ASSERT_EQ(file_system_->CreateDirectories(root + suffix), absl::OkStatus());
  }
  ASSERT_TRUE(file_system_->Rename(root + "/a", root + "/z").ok());
  EXPECT_THAT(*file_system_->ListDirectory(root), testing::ElementsAre("b", "z"));
  ASSERT_TRUE(file_system_->Remove(root + "/b").ok());
  ASSERT_TRUE(file_system_->SyncDirectory(root).ok());
  EXPECT_THAT(*file_system_->ListDirectory(root), testing::ElementsAre("z"));
}

}  // namespace
}  // namespace nyala::posix
