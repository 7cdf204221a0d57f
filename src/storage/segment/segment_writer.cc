#include "storage/segment/segment_writer.h"

#include <algorithm>

#include "base/check.h"
#include "storage/segment/fingerprint_index.h"
#include "storage/segment/key_slice.h"
#include "storage/segment/row_group.h"

namespace nyala::storage {
namespace {

// A block holds few keys of this size, so two more per block would make the index, which a read
// loads whole, grow with the data.
constexpr size_t kMinShortenedKeyBytes = 256;
// Fingerprints are stored if they add at most about 4% to a block.
constexpr uint64_t kMinRowBytesForFingerprints = 96;
// A key filter is stored if the keys, from which it can be computed, take at least twice its size.
constexpr uint64_t kMinKeyBytesForFilter = 3;

uint64_t SumPageBytes(const BlockDirectory& directory) {
  uint64_t byte_count = 0;
  for (const PageEntry& page : directory.pages) byte_count += page.bytes.size;
  return byte_count;
}

// Replaces the keys at the boundary of two consecutive blocks by a shorter one strictly in between.
void ShortenBoundaryKeys(std::string& last_key, std::string& first_key) {
  if (last_key.size() + first_key.size() < 2 * kMinShortenedKeyBytes) return;
  const size_t size = std::ranges::mismatch(first_key, last_key).in1 - first_key.begin() + 1;
  if (size >= first_key.size()) return;
  first_key.resize(size);
  first_key.shrink_to_fit();
  last_key = first_key;
  last_key.shrink_to_fit();
}

// Returns `column` with a dictionary, whose first entry is the value of all `default_rows`.
ColumnVector ShareDefaultCell(const ColumnVector& column, std::string_view default_cell,
                              std::span<const uint32_t> default_rows) {
  ColumnVector shared(false);
  shared.AppendString(default_cell);
  std::vector<int64_t> entries(column.row_count, 0);
  for (uint32_t row = 0; row < column.row_count; ++row) {
    if (!default_rows.empty() && default_rows.front() == row) {
      default_rows = default_rows.subspan(1);
      continue;
    }
    entries[row] = shared.row_count;
    shared.AppendString(column.GetEntry(row));
  }
  shared.has_dictionary = true;
  shared.row_count = 0;
  std::ranges::copy(entries, shared.ExtendIntegers(column.row_count));
  if (!column.nulls.empty()) shared.nulls.AppendAll(column.nulls);
  return shared;
}

}  // namespace

void SegmentWriter::StartSegment(SegmentKind kind, const schema::Schema& schema) {
  schema_ = &schema;
  summary_ = {.kind = kind,
              .min_timestamp = std::numeric_limits<Timestamp>::max(),
              .column_count = static_cast<uint32_t>(schema.column_count()),
              .next_column_id = schema.next_column_id()};
  index_.blocks.clear();
  index_.chunks.clear();
  index_.columns.resize(kSystemColumnCount);
  for (const schema::Column& column : schema.columns()) {
    index_.columns.push_back({.id = column.id, .is_integer = IsStoredAsInteger(column.type)});
  }
  while (columns_.size() < index_.columns.size()) columns_.emplace_back(true);
  default_rows_.resize(columns_.size());
  for (size_t position = 0; position < index_.columns.size(); ++position) {
    default_rows_[position].clear();
    columns_[position].Clear();
    columns_[position].is_integer = index_.columns[position].is_integer;
  }
  cache_id_ = caches_.next_cache_id++;
  stripe_writer_.StartSegment(index_, kind == SegmentKind::kLive ? &caches_ : nullptr, cache_id_);
  max_row_group_overhead_percent_ = 0;
  prefers_few_bytes_ = false;
  reserved_row_count_ = 0;
  reserved_bytes_ = 0;
}

void SegmentWriter::SetLayout(const SegmentLayout& layout) {
  prefers_few_bytes_ = layout.goal == LayoutGoal::kFewBytes;
  if (layout.expected_bytes < options_.min_row_group_segment_bytes) return;
  max_row_group_overhead_percent_ =
      std::max(options_.max_row_group_overhead_percent,
               layout.goal == LayoutGoal::kFastLookups ? kLookupOverheadPercent : 0);
}

BlockEntry SegmentWriter::DescribeBlock() {
  const ColumnVector& keys = columns_[kKeyColumn];
  BlockEntry block{.first_key = std::string(keys.GetEntry(0)),
                   .last_key = std::string(keys.GetEntry(keys.row_count - 1)),
                   .row_count = keys.row_count,
                   .min_timestamp = std::numeric_limits<Timestamp>::max()};
  const std::span<const int64_t> begins = columns_[kBeginColumn].GetPlainIntegers();
  const std::span<const int64_t> spans = columns_[kSpanColumn].GetPlainIntegers();
  const bool is_history = summary_.kind == SegmentKind::kHistory;
  for (size_t row = 0; row < block.row_count; ++row) {
    const Timestamp begin = begins[row];
    block.min_timestamp = std::min(block.min_timestamp, begin);
    block.max_timestamp = std::max(block.max_timestamp, is_history ? begin + spans[row] : begin);
  }
  const size_t tombstone_count =
      std::ranges::count(columns_[kTombstoneColumn].GetPlainIntegers(), 1);
  block.has_tombstones = tombstone_count != 0;

  summary_.row_count += block.row_count;
  summary_.tombstone_count += tombstone_count;
  summary_.min_timestamp = std::min(summary_.min_timestamp, block.min_timestamp);
  summary_.max_timestamp = std::max(summary_.max_timestamp, block.max_timestamp);
  return block;
}

// Keys with a long common prefix have no short separator.
void SegmentWriter::TruncateKeys(BlockEntry& block) {
  const size_t size = options_.max_index_key_bytes;
  if (block.first_key.size() <= size && block.last_key.size() <= size) return;
  index_.truncated_key_size = size;
  block.first_key.resize(std::min(size, block.first_key.size()));
  block.first_key.shrink_to_fit();
  // The last key is rounded up, so that it remains a bound.
  if (const size_t end = block.last_key.find_first_not_of('\xff', size); end != std::string::npos) {
    block.last_key.resize(end + 1);
    block.last_key.back() = '\xff';
    block.last_key.shrink_to_fit();
  }
}

bool SegmentWriter::TryEncodeKeySlice(uint32_t position) {
  const ColumnVector& column = columns_[position];
  const uint32_t column_index = position - kSystemColumnCount;
  if (!MayOmitDerivedParts() || column.is_integer ||
      std::ranges::count(schema_->key_column_indexes(), column_index) == 0) {
    return false;
  }
  const std::optional<KeySlice> slice =
      FindKeySlice(*schema_, column_index, column, columns_[kKeyColumn], index_.blocks.size());
  // A dictionary is small, and faster to scan.
  if (!slice || BuildStringDictionary(column, options_.string_page_bytes)) return false;
  EncodeKeySlicePage(*slice, column_bytes_);
  encoded_pages_.push_back({column.row_count, static_cast<uint32_t>(column_bytes_.size())});
  return true;
}

// Zstandard would save few of the bytes of rows with long strings, and slow the joins of their
// keys.
EncodingSet SegmentWriter::ChooseEncodings() const {
  const auto has_long_strings = [](const ColumnVector& column) {
    return column.bytes.size() > column.row_count * kMaxZstandardStringBytes;
  };
  const bool is_compact =
      summary_.kind == SegmentKind::kHistory ||
      (prefers_few_bytes_ &&
       std::ranges::none_of(std::span(columns_).first(index_.columns.size()), has_long_strings));
  return is_compact ? options_.compact_encodings : options_.fast_encodings;
}

void SegmentWriter::EncodeColumn(uint32_t position, EncodingSet encodings) {
  ColumnVector& column = columns_[position];
  NYALA_CHECK(column.row_count == reserved_row_count_, "column ", position, " has ",
              column.row_count, " rows, but ", reserved_row_count_, " were reserved");
  if (std::vector<uint32_t>& rows = default_rows_[position]; !rows.empty()) {
    const schema::Column& definition = schema_->column(position - kSystemColumnCount);
    column = ShareDefaultCell(column, definition.GetDefaultCell().bytes, rows);
    rows.clear();
  }
  ValueRange range;
  auto kind = schema::TypeKind::kInt64;
  if (position >= kSystemColumnCount) {
    kind = schema_->column(position - kSystemColumnCount).type.kind;
    range = ValueRange::Compute(column, kind);
    index_.columns[position].range.Include(range);
  }
  column_bytes_.Clear();
  encoded_pages_.clear();
  if (position == kKeyColumn) {
    EncodeKeyPage(column, encodings, column_bytes_, encoded_pages_);
  } else if (column.has_dictionary) {
    EncodeDictionaryPage(column, encodings, column_bytes_, encoded_pages_);
  } else if (position < kSystemColumnCount || !TryEncodeKeySlice(position)) {
    EncodeColumnPages(column, kind, encodings, options_.string_page_bytes, column_bytes_,
                      encoded_pages_);
  }
  stripe_writer_.AddColumn(position, range, encoded_pages_, AsStringView(column_bytes_));
}

std::string SegmentWriter::TryAddRowGroups(BlockEntry& block) {
  const ColumnVector& keys = columns_[kKeyColumn];
  const BlockDirectory& directory = stripe_writer_.GetDirectory();
  std::vector<RowGroupInput> inputs(index_.columns.size());
  if (block.has_tombstones) inputs[kTombstoneColumn].cells = &columns_[kTombstoneColumn];
  uint64_t copied_bytes = directory.GetColumnRange(kKeyColumn).size;
  for (const uint32_t column_index : schema_->value_column_indexes()) {
    const uint32_t position = kSystemColumnCount + column_index;
    if (!stripe_writer_.IsColumnBuffered(position)) {
      inputs[position].pages = directory.GetPages(position);
      continue;
    }
    if (columns_[position].has_dictionary) return {};  // Each copy would repeat the long default.
    inputs[position] = {&columns_[position], schema_->column(column_index).type.kind};
    copied_bytes += directory.GetColumnRange(position).size;
  }
  const uint64_t max_overhead_bytes =
      SumPageBytes(directory) * max_row_group_overhead_percent_ / 100;
  if (copied_bytes > max_overhead_bytes) return {};

  const uint64_t group_count = copied_bytes / options_.row_group_bytes + 1;
  EncodedRowGroups encoded =
      EncodeRowGroups(keys, std::span(inputs).subspan(kFirstRowGroupColumn),
                      (keys.row_count + group_count - 1) / group_count, file_.GetSegmentBytes());
  if (encoded.groups.size() + encoded.table.size() > max_overhead_bytes) return {};
  file_.Append(encoded.groups);
  block.row_group_bytes = encoded.groups.size();
  block.row_group_table_size = encoded.table.size();
  return std::move(encoded.table);
}

void SegmentWriter::AddLiveBlock(BlockEntry block) {
  const std::string table = max_row_group_overhead_percent_ != 0 ? TryAddRowGroups(block) : "";
  const BlockDirectory& directory = stripe_writer_.GetDirectory();
  const bool stores_filter =
      !MayOmitDerivedParts() || !table.empty() ||
      directory.GetColumnRange(kKeyColumn).size >= block.row_count * kMinKeyBytesForFilter;
  const bool stores_fingerprints =
      !MayOmitDerivedParts() ||
      SumPageBytes(directory) >= block.row_count * kMinRowBytesForFingerprints;
  const PodBuffer<uint64_t> key_hashes = HashKeys(columns_[kKeyColumn]);
  EncodeFingerprints(key_hashes, column_bytes_);
  stripe_writer_.AddBlock(
      std::move(block), stores_filter ? std::string(KeyFilter(key_hashes).GetBytes()) + table : "",
      AsStringView(column_bytes_), stores_fingerprints);
}

void SegmentWriter::WriteBlock() {
  if (reserved_row_count_ == 0) return;
  BlockEntry block = DescribeBlock();
  if (options_.truncates_index_keys) TruncateKeys(block);
  // A separator is shorter than `block.first_key`, so no reader takes it for a truncated key.
  if (!index_.blocks.empty()) ShortenBoundaryKeys(index_.blocks.back().last_key, block.first_key);
  const EncodingSet encodings = ChooseEncodings();
  for (uint32_t position = 0; position < index_.columns.size(); ++position) {
    EncodeColumn(position, encodings);
  }
  if (summary_.kind == SegmentKind::kLive) {
    AddLiveBlock(std::move(block));
  } else {
    stripe_writer_.AddBlock(std::move(block));
  }
  for (ColumnVector& column : columns()) column.Clear();
  if (reserved_bytes_ >= GetMinLargeRowBytes()) {
    for (ColumnVector& column : columns()) column.bytes = {};
    column_bytes_ = {};
  }
  reserved_row_count_ = 0;
  reserved_bytes_ = 0;
}

std::optional<SegmentFile::PendingSegment> SegmentWriter::EndSegment() {
  WriteBlock();
  if (index_.blocks.empty()) return std::nullopt;
  stripe_writer_.WriteStripe();
  const std::string index_bytes = index_.Encode();
  summary_.index_size = index_bytes.size();
  summary_.index_checksum = ComputeChecksum(index_bytes);
  file_.Append(index_bytes);
  SegmentFile::PendingSegment segment = file_.EndSegment(summary_, cache_id_);
  if (summary_.kind == SegmentKind::kLive) {
    const CacheKey key = SegmentCacheKeys{cache_id_}.GetIndexKey();
    segment.index_hint.RecordArray(
        caches_.metadata.Insert(key, index_, &segment.index_hint)->GetFirstBlock());
  }
  return segment;
}

}  // namespace nyala::storage
