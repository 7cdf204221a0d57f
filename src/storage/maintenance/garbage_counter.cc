#include "storage/maintenance/garbage_counter.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/check.h"
#include "storage/maintenance/compaction_policy.h"

namespace nyala::storage {

absl::Status GarbageCounter::AddBlock(const BlockEntry& block, const DeleteVector& vector) {
  const SegmentSummary& summary = reader_.segment().summary;
  if (vector.rows.empty() && !block.has_tombstones &&
      !HasDroppedColumn(summary, settings_.schema)) {
    return absl::OkStatus();
  }
  NYALA_ASSIGN_OR_RETURN(const auto directory, reader_.GetDirectory(block));
  const SegmentIndex& index = reader_.index();
  uint64_t shared_bytes = block.fingerprints.size + block.filter.size + block.directory.size +
                          block.row_group_bytes + summary.index_size / index.blocks.size();
  for (uint32_t column = 0; column < kSystemColumnCount; ++column) {
    shared_bytes += directory->GetColumnRange(column).size;
  }
  system_bytes_ += static_cast<double>(shared_bytes);
  row_count_ += block.row_count;

  std::vector<double> string_bytes(block.row_count);
  for (uint32_t column = kSystemColumnCount; column < directory->columns.size(); ++column) {
    const uint32_t column_bytes = directory->GetColumnRange(column).size;
    if (!settings_.schema.FindColumnById(index.columns[column].id)) {
      removed_bytes_ += column_bytes;
      expired_bytes_ += column_bytes;
    } else if (index.columns[column].is_integer) {
      shared_bytes += column_bytes;
    } else {
      for (const PageEntry& page : directory->GetPages(column)) {
        // A page of strings ends with the row that takes it past `string_page_bytes`.
        const uint32_t page_bytes =
            std::min<uint64_t>(page.bytes.size, settings_.string_page_bytes);
        const auto rows = std::span(string_bytes).subspan(page.first_row, page.row_count);
        for (double& bytes : rows) bytes += static_cast<double>(page_bytes) / page.row_count;
        rows.back() += page.bytes.size - page_bytes;
      }
    }
  }
  const double shared_row_bytes = static_cast<double>(shared_bytes) / block.row_count;
  for (size_t entry = 0; entry < vector.rows.size(); ++entry) {
    const double row_bytes = shared_row_bytes + string_bytes[vector.rows[entry]];
    removed_bytes_ += row_bytes;
    if (vector.ends[entry] <= settings_.history_floor) expired_bytes_ += row_bytes;
  }
  max_end_ = std::max(max_end_, vector.max_end);
  return absl::OkStatus();
}

SegmentGarbage GarbageCounter::GetGarbage(Timestamp timestamp) const {
  const auto tombstone_count = static_cast<double>(reader_.segment().summary.tombstone_count);
  return {.removed_bytes = static_cast<uint64_t>(removed_bytes_),
          .expired_bytes = static_cast<uint64_t>(expired_bytes_),
          .tombstone_bytes =
              static_cast<uint64_t>(tombstone_count * system_bytes_ / std::max(row_count_, 1.0)),
          .max_end = max_end_,
          .counted_through = timestamp,
          .schema_version = settings_.schema.version()};
}

}  // namespace nyala::storage
