// The keys that divide a tablet's load.
#include "tserver/activity/key_sampler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "absl/strings/str_format.h"
#include "simulation/runtime/seeded_random.h"

namespace nyala::tserver {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class KeySamplerTest : public ::testing::Test {
 protected:
  static constexpr int kKeysPerWindow = 50'000;

  static std::string FormatId(uint64_t id) { return absl::StrFormat("%09d", id); }

  template <typename GenerateId>
  void RecordWindows(size_t window_count, GenerateId generate_id) {
    for (size_t window = 0; window < window_count; ++window) {
      for (int count = 0; count < kKeysPerWindow; ++count)
        sampler_.RecordKey(FormatId(generate_id()));
      sampler_.StartNextWindow();
    }
  }

  simulation::SeededRandom random_{1};
  KeySampler sampler_{1};
};

TEST_F(KeySamplerTest, DividesLastingLoadEvenly) {
  const auto generate_id = [&] { return random_.GenerateBelow(8000); };
  RecordWindows(KeySampler::kWindowCount - 1, generate_id);
  EXPECT_THAT(sampler_.FindSplitKeys(8), IsEmpty());
  RecordWindows(1, generate_id);
  const std::vector<std::string> keys = sampler_.FindSplitKeys(8);
  ASSERT_EQ(keys.size(), 7);
  for (int index = 0; index < 7; ++index)
    EXPECT_NEAR(std::stoi(keys[index]), 1000 * (index + 1), 300);
  EXPECT_THAT(sampler_.FindSplitKeys(0), IsEmpty());
}

TEST_F(KeySamplerTest, PeriodicBatchesAreSampledAtEveryPosition) {
  uint64_t position = 0;
  RecordWindows(KeySampler::kWindowCount, [&] { return position++ % 64; });
  EXPECT_EQ(sampler_.FindSplitKeys(4).size(), 3);
}

TEST_F(KeySamplerTest, OneKeyIsSeparatedButNeverDivided) {
  RecordWindows(KeySampler::kWindowCount,
                [&] { return random_.GenerateBool(80) ? 500 : random_.GenerateBelow(1000); });
  EXPECT_THAT(sampler_.FindSplitKeys(4), ElementsAre(FormatId(500), testing::Le(FormatId(510))));
  RecordWindows(KeySampler::kWindowCount, [] { return 500; });
  EXPECT_THAT(sampler_.FindSplitKeys(32), IsEmpty());
}

TEST_F(KeySamplerTest, AscendingKeysHaveNoSplitKey) {
  uint64_t next_id = 0;
  RecordWindows(KeySampler::kWindowCount,
                [&] { return next_id++ + random_.GenerateBelow(kKeysPerWindow); });
  for (const uint32_t part_count : {2, 8, 32}) {
    EXPECT_THAT(sampler_.FindSplitKeys(part_count), IsEmpty());
  }
}

TEST_F(KeySamplerTest, AscendingSeriesAreSeparated) {
  uint64_t time = 0;
  RecordWindows(KeySampler::kWindowCount,
                [&] { return random_.GenerateBelow(4) * 1'000'000 + time++; });
  EXPECT_THAT(sampler_.FindSplitKeys(4),
              testing::SizeIs(testing::AllOf(testing::Ge(2), testing::Le(3))));
}

}  // namespace
}  // namespace nyala::tserver
