// What masters and clients share of TableInfo.records_additions.
#pragma once

#include <cstddef>
#include <cstdint>

namespace nyala::schema {

// Before such a table gets ranges, one tablet from the range with the returned index on logs a
// record. Those are the last four ranges, and as many more as have 256 buckets together.
template <typename GetBucketCount>
size_t FindFirstAdditionRecordRange(size_t range_count, GetBucketCount get_bucket_count) {
  constexpr size_t kMinRangeCount = 4;
  constexpr uint64_t kMaxBucketCount = 256;
  size_t index = range_count;
  for (uint64_t bucket_count = 0; index > 0; --index) {
    bucket_count += get_bucket_count(index - 1);
    if (range_count - index >= kMinRangeCount && bucket_count > kMaxBucketCount) break;
  }
  return index;
}

}  // namespace nyala::schema
