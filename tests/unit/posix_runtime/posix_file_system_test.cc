#include "runtime/posix/posix_file_system.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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
