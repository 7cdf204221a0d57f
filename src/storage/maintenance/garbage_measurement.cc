#include "storage/maintenance/garbage_measurement.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"
#include "storage/segment/segment_marks.h"

namespace nyala::storage {
namespace {

// Divided among the segments by their size.
constexpr double kSampledBlockCount = 64;

// Totals of the sampled blocks of one segment.
struct Sample {
  void AddBlock(const TabletContents& contents, const SegmentIndex& index, const BlockEntry& block,
                const BlockDirectory& directory, const DeleteVector* marks,
                Timestamp history_floor) {
    const double lookup_bytes = block.fingerprints.size + block.filter.size;
    std::vector<double> row_bytes(block.row_count, lookup_bytes / block.row_count);
    row_count += block.row_count;
    key_bytes += lookup_bytes;
    for (uint32_t column = 0; column < directory.columns.size(); ++column) {
      const bool is_system_column = column < kSystemColumnCount;
      if (is_system_column) {
        key_bytes += directory.GetColumnRange(column).size;
      } else if (!contents.schema->FindColumnById(index.columns[column].id)) {
        dropped_bytes += directory.GetColumnRange(column).size;
        continue;
      }
      // A page of strings ends with the row that takes it past `string_page_bytes`.
      const uint64_t max_shared_bytes = is_system_column || index.columns[column].is_integer
                                            ? UINT64_MAX
                                            : contents.resources->options.segment.string_page_bytes;
      for (const PageEntry& page : directory.GetPages(column)) {
        const uint32_t shared_bytes = std::min<uint64_t>(page.bytes.size, max_shared_bytes);
        const std::span<double> rows = std::span(row_bytes).subspan(page.first_row, page.row_count);
        for (double& bytes : rows) bytes += static_cast<double>(shared_bytes) / page.row_count;
        rows.back() += page.bytes.size - shared_bytes;
      }
    }
    retained_column_bytes += std::accumulate(row_bytes.begin(), row_bytes.end(), 0.0);
    for (size_t mark = 0; marks != nullptr && mark < marks->rows.size(); ++mark) {
      // A cached mark may come from a memtable, which a merge does not read.
      const Timestamp end = marks->ends[mark];
      if (end > contents.last_timestamp) continue;
      superseded_bytes += row_bytes[marks->rows[mark]];
      if (end <= history_floor) expired_bytes += row_bytes[marks->rows[mark]];
      max_end = std::max(max_end, end);
    }
  }

  SegmentGarbage Extrapolate(const Segment& segment) const {
    if (row_count == 0) return {};
    const double scale =
        static_cast<double>(segment.GetSize()) / (retained_column_bytes + dropped_bytes);
    const auto tombstone_count = static_cast<double>(segment.summary.tombstone_count);
    return {.removed_bytes = static_cast<uint64_t>(scale * (dropped_bytes + superseded_bytes)),
            .expired_bytes = static_cast<uint64_t>(scale * (dropped_bytes + expired_bytes)),
            .tombstone_bytes = static_cast<uint64_t>(tombstone_count * key_bytes / row_count),
            .max_end = max_end};
  }

  double row_count = 0;
  double dropped_bytes = 0;
  double retained_column_bytes = 0;  // The three below are parts of it.
  double key_bytes = 0;
  double superseded_bytes = 0;
  double expired_bytes = 0;
  Timestamp max_end = 0;
};

}  // namespace

absl::StatusOr<std::vector<SegmentGarbage>> MeasureGarbage(const TabletContents& contents,
                                                           Timestamp history_floor) {
  std::vector<SegmentReader> readers;
  readers.reserve(contents.segments->live.size());
  for (const SegmentRef& segment : contents.segments->live) {
    readers.emplace_back(*segment, contents.resources->caches);
  }
  const auto live_bytes = static_cast<double>(SumSegmentBytes(contents.segments->live));
  MarkFinder mark_finder(contents, readers);
  std::vector<SegmentGarbage> estimates;
  for (size_t segment_index = 0; segment_index < readers.size(); ++segment_index) {
    SegmentReader& reader = readers[segment_index];
    NYALA_RETURN_IF_ERROR(reader.LoadIndex());
    const std::span<const BlockEntry> blocks = reader.index().blocks;
    const double share = static_cast<double>(reader.segment().GetSize()) / live_bytes;
    const size_t sample_count =
        std::min(blocks.size(), static_cast<size_t>(std::ceil(kSampledBlockCount * share)));
    Sample sample;
    for (size_t index = 0; index < sample_count; ++index) {
      const BlockEntry& block = blocks[(2 * index + 1) * blocks.size() / (2 * sample_count)];
      NYALA_ASSIGN_OR_RETURN(const auto directory, reader.GetDirectory(block));
      NYALA_ASSIGN_OR_RETURN(const auto marks,
                             mark_finder.GetMarks(segment_index, block, contents.last_timestamp));
      sample.AddBlock(contents, reader.index(), block, *directory, marks.get(), history_floor);
    }
    estimates.push_back(sample.Extrapolate(reader.segment()));
  }
  return estimates;
}

}  // namespace nyala::storage
