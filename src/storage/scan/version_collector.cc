#include "storage/scan/version_collector.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "schema/tablet_bounds.h"

namespace nyala::storage {
namespace {

using Kind = VersionReference::Kind;

// Of the references with one key and timestamp, the first is the version: a stored row rather than
// an inferred delete, and the last write of a memtable.
bool Precedes(const VersionReference& left, const VersionReference& right) {
  if (const int order = left.key.compare(right.key); order != 0) return order < 0;
  return std::tuple(left.timestamp, left.kind == Kind::kInferredDelete, right.row) <
         std::tuple(right.timestamp, right.kind == Kind::kInferredDelete, left.row);
}

// The first timestamp of a live row may precede the block's lowest.
Timestamp GetEarliestChange(const SegmentReader& reader, const BlockEntry& block) {
  return reader.segment().summary.kind == SegmentKind::kHistory ? block.min_timestamp : 0;
}

}  // namespace

VersionCollector::VersionCollector(const TabletContents& contents,
                                   const VersionPageRequest& request)
    : contents_(contents),
      request_(request),
      keys_(schema::IntersectRanges(request.keys, contents.segments->GetClipRange())),
      start_(std::max(Order(position_.next_key, position_.next_timestamp), Order(keys_.lower, 0))),
      min_row_bytes_(sizeof(Timestamp) + contents.schema->fixed_bytes()) {
  // A default may take no space in a block or a memtable.
  for (const schema::Column& column : contents.schema->columns()) {
    min_row_bytes_ += column.GetDefaultCell().bytes.size();
  }
}

bool VersionCollector::IsInPage(Order order) const {
  return order >= start_ && (keys_.upper.empty() || order.first < keys_.upper) &&
         !IsPastPage(order) && (!request_.selects_key || request_.selects_key(order.first));
}

absl::Status VersionCollector::CollectVersions() {
  for (const MemtablePrefix& prefix : contents_.memtables) {
    if (prefix.last_timestamp > position_.timestamp) CollectMemtable(prefix);
  }
  NYALA_ASSIGN_OR_RETURN(std::vector<BlockCursor> cursors, OpenSegments());
  uint64_t examined_row_count = 0;
  while (!cursors.empty()) {
    const auto cursor = std::ranges::min_element(
        cursors, {}, [](const BlockCursor& each) { return each.bounds.first_key; });
    const BlockEntry& block = cursor->blocks.front();
    const std::string_view first_key = cursor->bounds.first_key;
    if (IsPastPage({first_key, 0}) || (!keys_.upper.empty() && first_key >= keys_.upper)) break;
    if (examined_row_count >= contents_.resources->options.max_scan_page_row_count &&
        first_key > start_.first) {
      end_.emplace(first_key, 0);
      std::erase_if(versions_, [&](const auto& version) { return version.key >= first_key; });
      break;
    }
    if (Order(cursor->bounds.last_key, block.max_timestamp) >= start_ &&
        !IsPastPage({first_key, GetEarliestChange(*cursor->reader, block)})) {
      if (first_key > start_.first) examined_row_count += block.row_count;
      NYALA_RETURN_IF_ERROR(CollectBlock(*cursor->reader, block));
    }
    cursor->blocks = cursor->blocks.subspan(1);
    NYALA_RETURN_IF_ERROR(SkipBlocksOutsideWindow(*cursor));
    if (cursor->blocks.empty()) cursors.erase(cursor);
  }
  const auto is_duplicate = [](const auto& left, const auto& right) {
    return left.GetOrder() == right.GetOrder();
  };
  versions_.erase(std::unique(versions_.begin(), versions_.end(), is_duplicate), versions_.end());
  return absl::OkStatus();
}

absl::StatusOr<std::vector<VersionCollector::BlockCursor>> VersionCollector::OpenSegments() {
  std::vector<BlockCursor> cursors;
  const auto add_blocks = [&](const Segment& segment) -> absl::Status {
    if (segment.summary.max_timestamp <= position_.timestamp) return absl::OkStatus();
    SegmentReader& reader = readers_.emplace_back(segment, contents_.resources->caches);
    reader.DisableCacheInsertions();
    NYALA_RETURN_IF_ERROR(reader.LoadIndex());
    NYALA_ASSIGN_OR_RETURN(const size_t first_block, FindBlock(reader, start_.first));
    BlockCursor cursor{&reader, std::span(reader.index().blocks).subspan(first_block)};
    NYALA_RETURN_IF_ERROR(SkipBlocksOutsideWindow(cursor));
    if (!cursor.blocks.empty()) cursors.push_back(std::move(cursor));
    return absl::OkStatus();
  };
  for (const SegmentRef& segment : contents_.segments->live) {
    NYALA_RETURN_IF_ERROR(add_blocks(*segment));
    // Every change of the newer segments is later.
    if (segment->summary.max_timestamp >= position_.window_end) break;
  }
  for (const SegmentRef& segment : contents_.segments->history) {
    if (segment->summary.min_timestamp > position_.window_end) continue;
    NYALA_RETURN_IF_ERROR(add_blocks(*segment));
  }
  return cursors;
}

absl::Status VersionCollector::SkipBlocksOutsideWindow(BlockCursor& cursor) const {
  for (; !cursor.blocks.empty(); cursor.blocks = cursor.blocks.subspan(1)) {
    const BlockEntry& block = cursor.blocks.front();
    if (block.max_timestamp > position_.timestamp &&
        GetEarliestChange(*cursor.reader, block) <= position_.window_end) {
      NYALA_ASSIGN_OR_RETURN(cursor.bounds, GetKeyBounds(*cursor.reader, block));
      break;
    }
  }
  return absl::OkStatus();
}

absl::Status VersionCollector::CollectBlock(SegmentReader& reader, const BlockEntry& block) {
  NYALA_ASSIGN_OR_RETURN(SegmentReader::DirectoryRef directory, reader.GetDirectory(block));
  NYALA_ASSIGN_OR_RETURN(const auto begins, reader.GetSystemPage(*directory, kBeginColumn));
  NYALA_ASSIGN_OR_RETURN(const auto spans, reader.GetSystemPage(*directory, kSpanColumn));
  const bool is_history = reader.segment().summary.kind == SegmentKind::kHistory;
  // Returns the row's begin, and the other change of its key that it proves.
  const auto get_timestamps = [&](uint32_t row) {
    const Timestamp begin = begins->GetInteger(row);
    const Timestamp span = spans->GetInteger(row);
    return std::pair(begin, is_history ? begin + span : begin - span);
  };
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < block.row_count; ++row) {
    const auto [begin, other_timestamp] = get_timestamps(row);
    if (IsInWindow(begin) || IsInWindow(other_timestamp)) rows.push_back(row);
  }
  if (rows.empty()) return absl::OkStatus();

  NYALA_ASSIGN_OR_RETURN(const auto keys, reader.GetSystemPage(*directory, kKeyColumn));
  NYALA_ASSIGN_OR_RETURN(const auto tombstones, reader.GetSystemPage(*directory, kTombstoneColumn));
  uint64_t block_bytes = 0;
  for (const PageEntry& page : directory->pages) block_bytes += page.bytes.size;
  const auto row_bytes = static_cast<uint32_t>(min_row_bytes_ + block_bytes / keys->row_count);
  const auto source_index = static_cast<uint32_t>(sources_.size());
  VersionSource& source = sources_.emplace_back();
  source.reader = &reader;
  source.directory = std::move(directory);
  source.keys.AppendRows(*keys, {rows});

  const size_t old_count = versions_.size();
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint32_t row = rows[index];
    const std::string_view key = source.keys.GetEntry(index);
    const auto add_version = [&](Timestamp timestamp, Kind kind, size_t byte_count) {
      if (!IsInWindow(timestamp) || !IsInPage({key, timestamp})) return;
      versions_.push_back(
          {key, timestamp, source_index, row, static_cast<uint32_t>(byte_count), kind});
    };
    const auto [begin, other_timestamp] = get_timestamps(row);
    const bool has_other_change = other_timestamp != begin;
    if (has_other_change && !is_history) {
      add_version(other_timestamp, Kind::kInferredDelete, key.size());
    }
    add_version(begin, tombstones->GetInteger(row) != 0 ? Kind::kTombstone : Kind::kRow,
                key.size() + row_bytes);
    if (has_other_change && is_history) {
      add_version(other_timestamp, Kind::kInferredDelete, key.size());
    }
  }
  if (versions_.size() == old_count) sources_.pop_back();
  MergeNewVersions(old_count);
  return absl::OkStatus();
}

void VersionCollector::CollectMemtable(const MemtablePrefix& prefix) {
  const auto source_index = static_cast<uint32_t>(sources_.size());
  VersionSource& source = sources_.emplace_back();
  source.memtable = prefix.memtable.get();
  const size_t old_count = versions_.size();
  source.memtable->VisitVersionsAfter(
      prefix.version_count, position_.timestamp, [&](const Version& version) {
        if (version.timestamp > position_.window_end) return false;
        if (!IsInPage({version.key(), version.timestamp})) return true;
        versions_.push_back({version.key(), version.timestamp, source_index,
                             static_cast<uint32_t>(source.versions.size()),
                             min_row_bytes_ + version.key_size + version.value_size,
                             version.is_tombstone != 0 ? Kind::kTombstone : Kind::kRow});
        source.versions.push_back(&version);
        return true;
      });
  MergeNewVersions(old_count);
}

// Keeps only the first `max_bytes`, so memory is bounded also if one key has many versions.
void VersionCollector::MergeNewVersions(size_t old_count) {
  const auto added = versions_.begin() + static_cast<ptrdiff_t>(old_count);
  if (added == versions_.end()) return;
  for (auto version = added; version != versions_.end(); ++version) {
    estimated_bytes_ += version->estimated_bytes;
  }
  if (!std::is_sorted(added, versions_.end(), Precedes)) {
    std::sort(added, versions_.end(), Precedes);
  }
  std::inplace_merge(std::upper_bound(versions_.begin(), added, *added, Precedes), added,
                     versions_.end(), Precedes);
  size_t count = versions_.size();
  for (uint64_t byte_count = estimated_bytes_; byte_count > request_.max_bytes && count > 0;) {
    byte_count -= versions_[--count].estimated_bytes;
  }
  count = std::max<size_t>(count, 1);
  while (count < versions_.size() && versions_[count].GetOrder() == versions_[count - 1].GetOrder())
    ++count;
  if (count < versions_.size()) TruncatePage(count);
}

void VersionCollector::TruncatePage(size_t count) {
  end_.emplace(versions_[count].key, versions_[count].timestamp);
  for (; versions_.size() > count; versions_.pop_back()) {
    estimated_bytes_ -= versions_.back().estimated_bytes;
  }
}

VersionPosition VersionCollector::GetNextPosition() const {
  if (!end_) return {.timestamp = position_.window_end};
  return {position_.timestamp, position_.window_end, end_->first, end_->second};
}

}  // namespace nyala::storage
