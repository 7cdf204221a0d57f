#include "storage/segment/segment_merger.h"

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "storage/encoding/page_encoding.h"

namespace nyala::storage {
namespace {

// Returns the default of the column at `position` if a block stores it once, or else nothing.
std::string_view FindSharedDefault(const schema::Schema& schema, uint32_t position) {
  if (position < kSystemColumnCount) return {};
  const std::string_view bytes =
      schema.column(position - kSystemColumnCount).GetDefaultCell().bytes;
  return bytes.size() >= kMinSharedDefaultBytes ? bytes : std::string_view();
}

// A column that an input lacks has one row, which stands for all rows of the block.
uint32_t GetStoredRow(const ColumnVector& column, uint32_t row) {
  return std::min(row, column.row_count - 1);
}

// Returns the rows of a block that `filter` keeps and that are within `clip`. Either may be null.
absl::StatusOr<std::vector<uint32_t>> SelectRows(SegmentReader& reader,
                                                 const BlockDirectory& directory,
                                                 const VersionFilter* filter,
                                                 const SegmentClip* clip) {
  ColumnVector keys(false);
  ColumnVector begins(true);
  ColumnVector spans(true);
  NYALA_RETURN_IF_ERROR(reader.ReadColumn(directory, kKeyColumn, keys));
  NYALA_RETURN_IF_ERROR(reader.ReadColumn(directory, kBeginColumn, begins));
  NYALA_RETURN_IF_ERROR(reader.ReadColumn(directory, kSpanColumn, spans));
  const bool is_live = reader.segment().summary.kind == SegmentKind::kLive;
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < keys.row_count; ++row) {
    const Timestamp timestamp = begins.GetInteger(row) + (is_live ? 0 : spans.GetInteger(row));
    const std::string_view key = keys.GetEntry(row);
    if (clip != nullptr && !clip->keys->Contains(key)) continue;
    if (filter == nullptr || filter->MayKeepRows(key, key, timestamp)) rows.push_back(row);
  }
  return rows;
}

// Replaces `output` with the cells of `rows`.
absl::Status ReadSelectedCells(SegmentReader& reader, const BlockDirectory& directory,
                               uint32_t column, std::span<const uint32_t> rows,
                               ColumnVector& output) {
  ColumnVector cells(true);
  NYALA_RETURN_IF_ERROR(reader.ReadColumnRows(directory, column, rows, cells));
  output.Clear();
  // A dictionary is not expanded, since one of its entries may be a large default.
  output.is_integer = cells.is_integer || cells.has_dictionary;
  output.AppendRows(cells, {rows});
  if (cells.has_dictionary) {
    output.is_integer = false;
    output.has_dictionary = true;
    output.offsets = std::move(cells.offsets);
    output.bytes = std::move(cells.bytes);
  }
  return absl::OkStatus();
}

}  // namespace

// The current row of one input.
struct SegmentMerger::Cursor {
  Cursor(const Segment& segment, SegmentCaches& caches)
      : reader(SegmentReader::CreateForSinglePass(segment, caches)) {}

  void MoveToRow(uint32_t new_row) {
    row = new_row;
    key = columns[kKeyColumn].GetEntry(row);
    key_ordinal = GetPaddedStringOrdinal(key);
  }
  Timestamp GetUnsigned(SystemColumn column) const {
    return columns[column].GetPlainIntegers()[row];
  }
  bool IsTombstone() const { return GetUnsigned(kTombstoneColumn) != 0; }
  bool HasSameKey(const Cursor& other) const {
    return key_ordinal == other.key_ordinal && key == other.key;
  }

  // Cursors are stored oldest input first, so their addresses break ties.
  bool Precedes(const Cursor& other) const {
    if (key_ordinal != other.key_ordinal) return key_ordinal < other.key_ordinal;
    const int order = key.compare(other.key);
    return order != 0 ? order < 0 : this < &other;
  }

  size_t GetEntryIndex(uint32_t position, uint32_t row_index) const {
    const ColumnVector& column = columns[position];
    return column.has_dictionary ? column.GetPlainIntegers()[GetStoredRow(column, row_index)]
                                 : row_index;
  }
  bool IsSharedDefault(uint32_t position, size_t entry) const {
    return !is_default_entry[position].empty() && is_default_entry[position][entry];
  }

  // Frees the strings of the block's last row, apart from its key.
  void ReleaseLastRow() {
    is_last_row_released = true;
    for (ColumnVector& column : std::span(columns).subspan(kSystemColumnCount)) {
      if (column.is_integer || column.has_dictionary) continue;
      column.offsets[row_count] = column.offsets[row_count - 1];
      PodBuffer<char> bytes(column.offsets[row_count]);
      std::copy_n(column.bytes.data(), bytes.size(), bytes.data());
      column.bytes = std::move(bytes);
    }
  }

  Ordinal key_ordinal = 0;
  std::string_view key;
  uint32_t row = 0;
  uint32_t row_count = 0;
  bool is_last_row_released = false;
  std::vector<ColumnVector> columns;  // Of the current block, in the output's layout.
  // For each column with a shared default: whether each entry equals it.
  std::vector<std::vector<bool>> is_default_entry;
  PodBuffer<uint32_t> row_bytes;  // Without shared defaults.
  SegmentReader reader;
  size_t next_block = 0;
  const VersionFilter* filter = nullptr;
};

// Collects the addresses of rows, and copies them a column at a time.
class SegmentMerger::Output {
 public:
  explicit Output(SegmentWriter& writer) : writer_(writer) {}

  void AppendRow(const Cursor& cursor, Timestamp span) {
    rows_.Append({&cursor, cursor.columns.data(), cursor.row});
    spans_.Append(static_cast<int64_t>(span));
    if (writer_.ReserveRow(cursor.row_bytes[cursor.row])) {
      CopyRows();
      writer_.WriteBlock();
    }
  }

  // Must be called before a cursor replaces its block.
  void CopyRows() {
    if (rows_.empty()) return;
    const std::span<ColumnVector> columns = writer_.columns();
    for (uint32_t position = 0; position < columns.size(); ++position) {
      if (position != kSpanColumn) CopyColumn(position, columns[position]);
    }
    std::ranges::copy(spans_, columns[kSpanColumn].ExtendIntegers(spans_.size()));
    rows_.Clear();
    spans_.Clear();
  }

  // An input has nulls in the column at `position`.
  void NoteNulls(uint32_t position) {
    if (position >= has_nulls_.size()) has_nulls_.resize(position + 1);
    has_nulls_[position] = true;
  }

 private:
  struct RowAddress {
    const Cursor* cursor;
    const ColumnVector* columns;  // Of `cursor`.
    uint32_t row;
  };

  void CopyColumn(uint32_t position, ColumnVector& target) const {
    const size_t first_row = target.row_count;
    const std::span<const RowAddress> rows = rows_;
    if (target.is_integer) {
      int64_t* values = target.ExtendIntegers(rows.size());
      for (const RowAddress& address : rows) {
        const ColumnVector& source = address.columns[position];
        *values++ = source.GetPlainIntegers()[GetStoredRow(source, address.row)];
      }
    } else {
      target.AppendPaddedStrings(rows.size(), [&](size_t index) {
        const auto& [cursor, columns, row] = rows[index];
        const size_t entry = cursor->GetEntryIndex(position, row);
        const std::string_view cell = columns[position].GetEntry(entry);
        if (cell.size() < kMinSharedDefaultBytes || !cursor->IsSharedDefault(position, entry))
          return cell;
        writer_.MarkDefaultCell(position, first_row + index);
        return cell.substr(0, 0);
      });
    }
    if (position >= has_nulls_.size() || !has_nulls_[position]) return;
    for (size_t index = 0; index < rows.size(); ++index) {
      const ColumnVector& source = rows[index].columns[position];
      if (source.IsNull(GetStoredRow(source, rows[index].row))) target.MarkNull(first_row + index);
    }
  }

  SegmentWriter& writer_;
  PodBuffer<RowAddress> rows_;
  PodBuffer<int64_t> spans_;
  std::vector<bool> has_nulls_;
};

SegmentMerger::SegmentMerger(std::span<const SegmentRef> inputs, const Settings& settings,
                             SegmentCaches& caches, SegmentWriter& live_writer,
                             SegmentWriter& history_writer)
    : settings_(settings),
      min_large_row_bytes_(live_writer.GetMinLargeRowBytes()),
      live_(std::make_unique<Output>(live_writer)),
      history_(std::make_unique<Output>(history_writer)) {
  cursors_.reserve(inputs.size());
  for (const SegmentRef& input : inputs) cursors_.emplace_back(*input, caches);
  for (size_t index = 0; index < settings.filters.size(); ++index) {
    cursors_[index].filter = settings.filters[index];
    cursors_[index].reader.TolerateDamagedChunks();
  }
}

SegmentMerger::~SegmentMerger() = default;

absl::Status SegmentMerger::Start() {
  // The newest inputs are the smallest. A filtered merge must not read the damaged ranges.
  uint64_t preloaded_bytes = 0;
  for (size_t index = cursors_.size(); index-- > 0 && settings_.filters.empty();) {
    SegmentReader& reader = cursors_[index].reader;
    preloaded_bytes += reader.segment().GetSize();
    if (preloaded_bytes > settings_.max_preloaded_bytes) break;
    NYALA_RETURN_IF_ERROR(reader.PreloadSegment());
  }
  for (Cursor& cursor : cursors_) {
    NYALA_RETURN_IF_ERROR(cursor.reader.LoadIndex());
    if (cursor.reader.index().blocks.empty()) continue;
    const size_t column_count = kSystemColumnCount + settings_.schema.column_count();
    cursor.is_default_entry.resize(column_count);
    cursor.columns.reserve(column_count);
    while (cursor.columns.size() < column_count) cursor.columns.emplace_back(true);
    NYALA_ASSIGN_OR_RETURN(const bool has_row, LoadNextBlock(cursor));
    if (has_row) heap_.push_back(&cursor);
  }
  std::ranges::sort(heap_,
                    [](const Cursor* left, const Cursor* right) { return left->Precedes(*right); });
  is_started_ = true;
  return absl::OkStatus();
}

absl::StatusOr<bool> SegmentMerger::LoadNextBlock(Cursor& cursor) {
  const std::vector<BlockEntry>& blocks = cursor.reader.index().blocks;
  while (cursor.next_block < blocks.size()) {
    NYALA_ASSIGN_OR_RETURN(const bool has_row, LoadBlock(cursor, blocks[cursor.next_block++]));
    if (!has_row) continue;
    cursor.is_last_row_released = false;
    if (cursor.row_bytes[cursor.row_count - 1] >= min_large_row_bytes_) cursor.ReleaseLastRow();
    return true;
  }
  return false;
}

absl::StatusOr<bool> SegmentMerger::LoadBlock(Cursor& cursor, const BlockEntry& block) {
  SegmentReader& reader = cursor.reader;
  const SegmentClip* clip = reader.segment().summary.clip.get();
  if (clip != nullptr && !clip->OverlapsKeys(block.first_key, block.last_key)) return false;
  if (clip != nullptr && clip->ContainsKeys(block.first_key, block.last_key)) clip = nullptr;
  if (cursor.filter != nullptr &&
      !cursor.filter->MayKeepRows(block.first_key, block.last_key, block.max_timestamp)) {
    return false;
  }
  NYALA_ASSIGN_OR_RETURN(const BlockDirectory directory, reader.ReadDirectory(block));
  cursor.row_count = block.row_count;
  std::vector<uint32_t> selected_rows;
  if (cursor.filter != nullptr || clip != nullptr) {
    NYALA_ASSIGN_OR_RETURN(selected_rows, SelectRows(reader, directory, cursor.filter, clip));
    if (selected_rows.empty()) return false;
    cursor.row_count = selected_rows.size();
  }
  const bool keeps_all_rows = cursor.row_count == block.row_count;
  // The pages outside the chunks are adjacent.
  uint64_t begin = UINT64_MAX;
  uint64_t end = 0;
  for (const PageEntry& page : directory.pages) {
    if (reader.index().FindChunk(page.bytes) != nullptr) continue;
    begin = std::min(begin, page.bytes.offset);
    end = std::max(end, page.bytes.GetEnd());
  }
  if (keeps_all_rows) reader.SetReadAhead(begin, end);
  cursor.row_bytes.Resize(cursor.row_count);
  std::ranges::fill(cursor.row_bytes, settings_.schema.fixed_bytes());

  for (uint32_t position = 0; position < cursor.columns.size(); ++position) {
    ColumnVector& vector = cursor.columns[position];
    std::optional<uint32_t> stored_position = position;
    if (position >= kSystemColumnCount) {
      const schema::Column& column = settings_.schema.column(position - kSystemColumnCount);
      NYALA_ASSIGN_OR_RETURN(stored_position, reader.FindColumn(column));
      if (!stored_position) vector = ColumnVector::MakeDefault(column, 1);
    }
    if (stored_position) {
      NYALA_RETURN_IF_ERROR(keeps_all_rows ? reader.ReadColumn(directory, *stored_position, vector)
                                           : ReadSelectedCells(reader, directory, *stored_position,
                                                               selected_rows, vector));
    }
    if (!vector.nulls.empty()) {
      live_->NoteNulls(position);
      history_->NoteNulls(position);
    }
    if (vector.is_integer) continue;
    if (const std::string_view cell = FindSharedDefault(settings_.schema, position);
        settings_.shares_defaults && !cell.empty()) {
      std::vector<bool>& is_default = cursor.is_default_entry[position];
      is_default.resize(vector.GetEntryCount());
      for (size_t entry = 0; entry < is_default.size(); ++entry) {
        is_default[entry] = vector.GetEntry(entry) == cell;
      }
      merged_bytes_ += cell.size() * std::ranges::count(is_default, true);
    }
    for (uint32_t row = 0; row < cursor.row_count; ++row) {
      const size_t entry = cursor.GetEntryIndex(position, row);
      if (!cursor.IsSharedDefault(position, entry))
        cursor.row_bytes[row] += vector.GetEntry(entry).size();
    }
  }
  reader.ReleaseBuffer();
  for (const uint32_t row_bytes : cursor.row_bytes) merged_bytes_ += row_bytes;
  cursor.MoveToRow(0);
  return true;
}

void SegmentMerger::SiftDown() {
  Cursor* const moved = heap_[0];
  size_t parent = 0;
  for (size_t child = 1; child < heap_.size(); child = 2 * parent + 1) {
    if (child + 1 < heap_.size()) child += heap_[child + 1]->Precedes(*heap_[child]) ? 1 : 0;
    if (!heap_[child]->Precedes(*moved)) break;
    heap_[parent] = heap_[child];
    parent = child;
  }
  heap_[parent] = moved;
}

absl::Status SegmentMerger::AdvanceTop() {
  Cursor& cursor = *heap_[0];
  bool has_row = cursor.row + 1 < cursor.row_count;
  if (has_row) {
    cursor.MoveToRow(cursor.row + 1);
  } else if (cursor.next_block < cursor.reader.index().blocks.size()) {
    live_->CopyRows();
    history_->CopyRows();
    NYALA_ASSIGN_OR_RETURN(has_row, LoadNextBlock(cursor));
  }
  if (!has_row) {
    heap_[0] = heap_.back();
    heap_.pop_back();
  }
  if (!heap_.empty()) SiftDown();
  return absl::OkStatus();
}

absl::Status SegmentMerger::AppendRow(Output& output, Cursor& cursor, Timestamp span) {
  const uint32_t row = cursor.row;
  if (!cursor.is_last_row_released || row + 1 < cursor.row_count) [[likely]] {
    output.AppendRow(cursor, span);
    return absl::OkStatus();
  }
  // The block's other rows keep their addresses, which the outputs may hold.
  NYALA_RETURN_IF_ERROR(
      LoadBlock(cursor, cursor.reader.index().blocks[cursor.next_block - 1]).status());
  cursor.MoveToRow(row);
  output.AppendRow(cursor, span);
  output.CopyRows();
  cursor.ReleaseLastRow();
  return absl::OkStatus();
}

absl::Status SegmentMerger::AppendHistory(Cursor& cursor, Timestamp end) {
  if (end > settings_.history_floor &&
      (settings_.keeps_history_tombstones || !cursor.IsTombstone())) {
    return AppendRow(*history_, cursor, end - cursor.GetUnsigned(kBeginColumn));
  }
  return absl::OkStatus();
}

absl::Status SegmentMerger::MergeLiveKey() {
  const auto get_first_timestamp = [](const Cursor& cursor) {
    return cursor.GetUnsigned(kBeginColumn) - cursor.GetUnsigned(kSpanColumn);
  };
  const Timestamp first_timestamp = get_first_timestamp(*heap_[0]);
  while (true) {
    Cursor& top = *heap_[0];
    // The next version of the key, if there is one, is in a child of the top.
    const Cursor* newer = nullptr;
    for (size_t child = 1; child <= 2 && child < heap_.size(); ++child) {
      if (heap_[child]->HasSameKey(top) && (newer == nullptr || heap_[child] < newer)) {
        newer = heap_[child];
      }
    }
    if (newer == nullptr) {
      if (!top.IsTombstone() ||
          (settings_.keeps_tombstones &&
           top.GetUnsigned(kBeginColumn) > settings_.dropped_tombstone_timestamp)) {
        NYALA_RETURN_IF_ERROR(
            AppendRow(*live_, top, top.GetUnsigned(kBeginColumn) - first_timestamp));
      }
      return AdvanceTop();
    }
    // Segments of two replicas can overlap in time. The history of `newer` then has this row.
    const Timestamp end = get_first_timestamp(*newer);
    if (end > top.GetUnsigned(kBeginColumn)) NYALA_RETURN_IF_ERROR(AppendHistory(top, end));
    NYALA_RETURN_IF_ERROR(AdvanceTop());
  }
}

absl::Status SegmentMerger::MergeRows(uint64_t max_bytes) {
  const uint64_t stop_bytes = merged_bytes_ + max_bytes;
  if (!is_started_) NYALA_RETURN_IF_ERROR(Start());
  const bool is_live = cursors_[0].reader.segment().summary.kind == SegmentKind::kLive;
  while (!heap_.empty()) {
    if (is_live) {
      NYALA_RETURN_IF_ERROR(MergeLiveKey());
    } else {
      Cursor& top = *heap_[0];
      NYALA_RETURN_IF_ERROR(
          AppendHistory(top, top.GetUnsigned(kBeginColumn) + top.GetUnsigned(kSpanColumn)));
      NYALA_RETURN_IF_ERROR(AdvanceTop());
    }
    if (merged_bytes_ >= stop_bytes) break;
  }
  live_->CopyRows();
  history_->CopyRows();
  return absl::OkStatus();
}

}  // namespace nyala::storage
