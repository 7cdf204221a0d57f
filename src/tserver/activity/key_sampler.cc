#include "tserver/activity/key_sampler.h"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <utility>

#include "base/units.h"

namespace nyala::tserver {
namespace {

// Of one window. At either limit, half of its samples are discarded.
constexpr size_t kMaxSampleCount = 1024;
constexpr size_t kMaxSampleBytes = 64 * kKiB;
// In each window. Fewer samples could fall into a part by chance.
constexpr size_t kMinSamplesPerPart = 4;

// The share of each window's samples that a key range has.
using Shares = std::array<double, KeySampler::kWindowCount>;

double GetMean(const Shares& shares) {
  return std::accumulate(shares.begin(), shares.end(), 0.0) / KeySampler::kWindowCount;
}

}  // namespace

void KeySampler::AddSample(std::string_view key) {
  key = key.substr(0, kMaxSampleBytes);  // The key of a get may be invalid.
  current_.emplace_back(key);
  current_bytes_ += key.size();
  const auto generate_below = [&](uint64_t bound) {
    random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;  // Knuth's MMIX.
    return (random_state_ >> 32) % bound;
  };
  if (current_.size() == kMaxSampleCount || current_bytes_ > kMaxSampleBytes) {
    std::erase_if(current_, [&](const std::string& sample) {
      if (generate_below(2) == 0) return false;
      current_bytes_ -= sample.size();
      return true;
    });
    stride_ *= 2;
  }
  // A fixed stride would always take the same position of equal batches.
  skip_count_ = 1 + generate_below(2 * stride_ - 1);
}

void KeySampler::StartNextWindow() {
  if (windows_.size() == kWindowCount) windows_.pop_front();
  windows_.push_back(std::exchange(current_, {}));
  current_bytes_ = 0;
  stride_ = std::max<uint64_t>(stride_ / 2, 1);
  skip_count_ = std::min(skip_count_, stride_);
}

std::vector<std::string> KeySampler::FindSplitKeys(uint32_t part_count) const {
  if (windows_.size() < kWindowCount) return {};
  std::map<std::string_view, Shares> shares_by_key;
  for (size_t window = 0; window < kWindowCount; ++window) {
    const std::vector<std::string>& keys = windows_[window];
    part_count = std::min<uint32_t>(part_count, keys.size() / kMinSamplesPerPart);
    for (const std::string& key : keys) {
      shares_by_key[key][window] += 1 / static_cast<double>(keys.size());
    }
  }
  if (part_count < 2) return {};

  const double part_share = 1.0 / part_count;
  std::vector<std::string> split_keys;
  Shares part{};
  Shares remainder;
  remainder.fill(1);
  for (const auto& [key, shares] : shares_by_key) {
    const bool is_part_full = GetMean(part) + GetMean(shares) / 2 >= part_share;
    if (is_part_full && std::ranges::min(part) >= part_share / 4 &&
        std::ranges::min(remainder) >= part_share / 4) {
      split_keys.emplace_back(key);
      part = {};
    }
    for (size_t window = 0; window < kWindowCount; ++window) {
      part[window] += shares[window];
      remainder[window] -= shares[window];
    }
  }
  return split_keys;
}

}  // namespace nyala::tserver
