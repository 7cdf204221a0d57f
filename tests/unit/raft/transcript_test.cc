// Runs the scripts in transcripts/. A line is a comment ("# "), a command ("> ", see
// scripted_cluster.h) or the expected output of the command before it. An entry is printed as
// INDEX/tTERM, followed by "c" for a configuration.
//
// On a mismatch, the actual transcript is written to the test's temporary directory.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "absl/strings/str_split.h"
#include "unit/raft/scripted_cluster.h"

namespace nyala::raft {
namespace {

std::vector<std::string> ListTranscripts() {
  std::vector<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(TRANSCRIPT_DIRECTORY)) {
    names.push_back(file.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

class TranscriptTest : public testing::TestWithParam<std::string> {};

TEST_P(TranscriptTest, MatchesExpectedOutput) {
  const std::string file_name = GetParam() + ".txt";
  std::ifstream file(std::filesystem::path(TRANSCRIPT_DIRECTORY) / file_name);
  ScriptedCluster cluster;
  std::string expected;
  std::string actual;
  for (std::string line; std::getline(file, line);) {
    expected += line + "\n";
    if (line.empty() || line[0] == '#' || line[0] == '>') actual += line + "\n";
    if (line.starts_with("> ")) actual += cluster.Execute(absl::StrSplit(line.substr(2), ' '));
  }
  ASSERT_FALSE(expected.empty());
  if (actual != expected) std::ofstream(testing::TempDir() + file_name) << actual;
  EXPECT_EQ(actual, expected) << "The actual transcript is " << testing::TempDir() << file_name;
}

INSTANTIATE_TEST_SUITE_P(Raft, TranscriptTest, testing::ValuesIn(ListTranscripts()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace nyala::raft
