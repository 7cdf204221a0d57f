// The number of hash buckets at each range key of one version of a table.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "schema/partition_schema.h"

namespace nyala::schema {

// A step function. Its value between two ranges has no meaning, since no tablet is there.
class BucketLayout {
 public:
  // Ranges are appended in order.
  void AppendRange(std::string_view lower, uint32_t bucket_count) {
    if (first_count_ == 0) {
      first_count_ = bucket_count;
    } else if (bucket_count != GetBucketCount(lower)) {
      steps_.push_back({std::string(lower), bucket_count});
    }
  }

  bool empty() const { return first_count_ == 0; }

  uint32_t GetBucketCount(std::string_view range_key) const {
    const auto next = FindNextStep(range_key);
    return next == steps_.begin() ? first_count_ : std::prev(next)->bucket_count;
  }

  // Whether every key of `range` has `bucket_count` buckets.
  bool HasBucketCount(const KeyRange& range, uint32_t bucket_count) const {
    const auto next = FindNextStep(range.lower);
    return GetBucketCount(range.lower) == bucket_count &&
           (next == steps_.end() || !range.Contains(next->lower));
  }

  // Turns the result of PartitionSchema::ComputeHashedKey() into a partition key.
  void AssignBucket(std::string& key) const {
    PartitionSchema::AssignBucket(GetBucketCount(std::string_view(key).substr(kBucketBytes)), key);
  }

  friend bool operator==(const BucketLayout&, const BucketLayout&) = default;

 private:
  struct Step {
    std::string lower;
    uint32_t bucket_count = 0;

    friend bool operator==(const Step&, const Step&) = default;
  };

  std::vector<Step>::const_iterator FindNextStep(std::string_view range_key) const {
    return std::ranges::partition_point(steps_,
                                        [&](const Step& step) { return step.lower <= range_key; });
  }

  uint32_t first_count_ = 0;
  std::vector<Step> steps_;  // Empty if all ranges have the same count.
};

}  // namespace nyala::schema
