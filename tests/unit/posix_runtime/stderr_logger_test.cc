#include "runtime/posix/stderr_logger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <string>
#include <thread>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"

namespace nyala::posix {
namespace {

std::string ReadToEnd(int descriptor) {
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(descriptor, buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), size);
  }
  return text;
}

TEST(StderrLoggerTest, FullPipeBlocksNoCallerAndDroppedLinesAreCounted) {
  constexpr size_t kLineCount = 4000;
  std::array<int, 2> pipe_descriptors{};
  ASSERT_EQ(pipe(pipe_descriptors.data()), 0);
  const int original_descriptor = dup(STDERR_FILENO);
  dup2(pipe_descriptors[1], STDERR_FILENO);
  close(pipe_descriptors[1]);

  std::unique_ptr<Logger> logger = CreateStderrLogger(LogLevel::kInfo);
  for (size_t index = 0; index < kLineCount; ++index) {
    logger->LogInfo("%s line %d", std::string(1000, 'x'), index);
  }
  std::string text;
  std::thread reader([&] { text = ReadToEnd(pipe_descriptors[0]); });
  logger.reset();
  dup2(original_descriptor, STDERR_FILENO);
  close(original_descriptor);
  reader.join();
  close(pipe_descriptors[0]);

  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  ASSERT_GT(lines.size(), 900);
  const size_t written_count = lines.size() - 1;
  for (size_t index = 0; index < written_count; ++index) {
    ASSERT_THAT(lines[index], testing::EndsWith(absl::StrCat("x line ", index)));
  }
  EXPECT_THAT(lines.back(), testing::HasSubstr(absl::StrCat(" warning ", kLineCount - written_count,
                                                            " log lines were dropped")));
}

}  // namespace
}  // namespace nyala::posix
