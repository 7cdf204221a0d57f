// Samples the keys of a busy tablet's requests, and finds keys that divide its load.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

namespace nyala::tserver {

// Keeps a uniform sample of each of the last kWindowCount windows, and of the current one.
class KeySampler {
 public:
  static constexpr size_t kWindowCount = 3;

  explicit KeySampler(uint64_t seed) : random_state_(seed) {}

  void RecordKey(std::string_view key) {
    if (--skip_count_ == 0) AddSample(key);
  }

  void StartNextWindow();

  // Returns ascending keys that divide the tablet into about `part_count` parts of equal load. Each
  // part had at least a quarter of that share in every window. So there is no key for load that is
  // on one row, that moves as ascending keys do, or that has lasted less than kWindowCount windows.
  std::vector<std::string> FindSplitKeys(uint32_t part_count) const;

 private:
  void AddSample(std::string_view key);

  uint64_t skip_count_ = 1;  // Keys until the next sample.
  uint64_t stride_ = 1;      // The mean number of keys for each sample of `current_`.
  uint64_t random_state_;
  size_t current_bytes_ = 0;
  std::vector<std::string> current_;
  std::deque<std::vector<std::string>> windows_;
};

}  // namespace nyala::tserver
