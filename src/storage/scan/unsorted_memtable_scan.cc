#include "storage/scan/unsorted_memtable_scan.h"

#include <algorithm>

namespace nyala::storage {

bool UnsortedMemtableScan::CheckOutputFits(uint64_t max_bytes, size_t block_row_count) {
  constexpr size_t kSampleRowCount = 16;
  if (prefix_.version_count <= block_row_count) return true;
  while (matches_.size() < kSampleRowCount && FilterNextBatch()) {
  }
  if (matches_.empty()) return true;
  reader_.SelectRows({matches_.data(), std::min(matches_.size(), kSampleRowCount)});
  const size_t row_bytes = reader_.MeasureProjectedBytes() / reader_.rows().size();
  const size_t max_row_count =
      std::max(block_row_count, max_bytes / std::max<size_t>(row_bytes, 1));
  while (matches_.size() + prefix_.version_count - next_row_ > max_row_count) {
    if (matches_.size() > max_row_count) return false;
    FilterNextBatch();
  }
  return true;
}

void UnsortedMemtableScan::ScanRows(std::string_view end_key) {
  do {
    for (size_t begin = 0; begin < matches_.size(); begin += VersionReader::kMaxBatchRowCount) {
      const size_t count = std::min(matches_.size() - begin, VersionReader::kMaxBatchRowCount);
      reader_.SelectRows({matches_.data() + begin, count}, end_key);
      reader_.ProjectRows();
      if (context_.CheckOverflow()) return;
    }
    matches_.Clear();
  } while (FilterNextBatch());
}

bool UnsortedMemtableScan::FilterNextBatch() {
  const auto lock_index = [&] { return prefix_.memtable->LockVersionIndex(prefix_.version_count); };
  if (next_row_ == 0 && context_.change_start != 0) {
    next_row_ = lock_index().index.CountVersionsThrough(context_.change_start);
  }
  const size_t end =
      std::min<size_t>(next_row_ + VersionReader::kMaxBatchRowCount, prefix_.version_count);
  if (end == next_row_) return false;
  size_t match_count = matches_.size();
  lock_index().index.AppendVersions(next_row_, end, matches_);
  next_row_ = end;
  reader_.SelectRows({matches_.begin() + match_count, matches_.end()});
  reader_.FilterRows();
  for (const SortedVersion* row : reader_.rows()) matches_[match_count++] = *row;
  matches_.Resize(match_count);
  return true;
}

}  // namespace nyala::storage
