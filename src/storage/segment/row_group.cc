#include "storage/segment/row_group.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "storage/encoding/page_encoding.h"

namespace nyala::storage {
namespace {

// The low bit of a column's tag. The other bits are the size of the copy, or else a page count.
constexpr uint64_t kIsCopied = 1;

// On so few rows, the attempts of the other encodings cost more than all the rest of a row group.
// Only floats gain much from them.
EncodingSet ChooseEncodings(schema::TypeKind kind) {
  const bool is_float = kind == schema::TypeKind::kFloat32 || kind == schema::TypeKind::kFloat64;
  return is_float ? EncodingSet::kFast : EncodingSet::kBasic;
}

size_t CountSharedBytes(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

// Encodes one row group at a time, and reuses its buffers.
class RowGroupEncoder {
 public:
  void StartGroup(const ColumnVector& keys, uint32_t first_row, uint32_t row_count) {
    rows_.resize(row_count);
    std::iota(rows_.begin(), rows_.end(), first_row);
    SelectCells(keys);
    EncodeKeyPage(cells_, EncodingSet::kFast, page_, pages_);
    group_.clear();
    AppendVarint(group_, row_count);
    AppendLengthPrefixed(group_, AsStringView(page_));
  }

  void AddColumn(const RowGroupInput& column) {
    if (!column.pages.empty()) return AppendReferences(column.pages);
    if (column.cells == nullptr) return AppendVarint(group_, 0);
    SelectCells(*column.cells);
    EncodeColumnPages(cells_, column.kind, ChooseEncodings(column.kind), kMaxColumnBytes, page_,
                      pages_);
    AppendVarint(group_, page_.size() << 1 | kIsCopied);
    group_.append(AsStringView(page_));
  }

  const std::string& group() const { return group_; }

 private:
  void SelectCells(const ColumnVector& column) {
    cells_.Clear();
    cells_.is_integer = column.is_integer;
    cells_.AppendRows(column, {.rows = rows_, .is_consecutive = true});
    page_.Clear();
    pages_.clear();
  }

  void AppendReferences(std::span<const PageEntry> pages) {
    pages = {std::ranges::upper_bound(pages, rows_.front(), {}, &PageEntry::first_row) - 1,
             std::ranges::upper_bound(pages, rows_.back(), {}, &PageEntry::first_row)};
    AppendVarint(group_, pages.size() << 1, rows_.front() - pages[0].first_row,
                 pages[0].bytes.offset);
    for (const PageEntry& page : pages) {
      AppendVarint(group_, page.row_count, page.bytes.size);
      AppendFixed(group_, page.bytes.checksum);
    }
  }

  std::vector<uint32_t> rows_;
  ColumnVector cells_{false};
  PodBuffer<char> page_;
  std::vector<EncodedPage> pages_;
  std::string group_;
};

// Reads the range that follows `previous`.
ByteRange ReadNextRange(ByteReader& reader, const ByteRange& previous) {
  return {previous.GetEnd(), static_cast<uint32_t>(reader.ReadVarint()),
          reader.ReadFixed<uint64_t>()};
}

}  // namespace

EncodedRowGroups EncodeRowGroups(const ColumnVector& keys, std::span<const RowGroupInput> columns,
                                 uint32_t group_row_count, uint64_t offset) {
  EncodedRowGroups result;
  const size_t prefix_size = CountSharedBytes(keys.GetEntry(0), keys.GetEntry(keys.row_count - 1));
  AppendVarint(result.table, offset, prefix_size);
  RowGroupEncoder encoder;
  for (uint32_t row = 0; row < keys.row_count; row += group_row_count) {
    encoder.StartGroup(keys, row, std::min(group_row_count, keys.row_count - row));
    for (const RowGroupInput& column : columns) encoder.AddColumn(column);
    const std::string& group = encoder.group();
    result.groups.append(group);

    const std::string_view key = keys.GetEntry(row);
    const size_t separator_size =
        row == 0 ? prefix_size : CountSharedBytes(key, keys.GetEntry(row - 1)) + 1;
    AppendLengthPrefixed(result.table, key.substr(prefix_size, separator_size - prefix_size));
    AppendVarint(result.table, group.size());
    AppendFixed(result.table, ComputeChecksum(group));
  }
  return result;
}

std::optional<ByteRange> FindRowGroup(std::string_view table, std::string_view key) {
  ByteReader reader(table);
  ByteRange group{.offset = reader.ReadVarint()};
  // A key without the block's common prefix is in none of the row groups, so any of them will do.
  key.remove_prefix(std::min<uint64_t>(key.size(), reader.ReadVarint()));
  while (!reader.empty() && reader.ReadLengthPrefixed() <= key) {
    group = ReadNextRange(reader, group);
  }
  if (!reader.ok() || group.size == 0) return std::nullopt;
  return group;
}

RowGroupReader::RowGroupReader(std::string_view group)
    : reader_(group), row_count_(reader_.ReadVarint()), key_page_(reader_.ReadLengthPrefixed()) {}

bool RowGroupReader::ReadKeys(ColumnVector& keys) const {
  keys.Clear();
  return AppendDecodedPage(key_page_, row_count_, keys) && !keys.has_dictionary;
}

std::optional<CellLocation> RowGroupReader::LocateCell(uint32_t position, uint32_t row) {
  std::optional<CellLocation> location;
  for (; next_position_ <= position; ++next_position_) location = ReadColumn(row);
  return reader_.ok() ? location : std::nullopt;
}

std::optional<CellLocation> RowGroupReader::ReadColumn(uint32_t row) {
  const uint64_t tag = reader_.ReadVarint();
  if (tag >> 1 == 0) return std::nullopt;
  if ((tag & kIsCopied) != 0) {
    return CellLocation{{.row_count = row_count_}, reader_.ReadBytes(tag >> 1), row};
  }
  uint64_t page_row = reader_.ReadVarint() + row;
  PageEntry page{.bytes = {.offset = reader_.ReadVarint()}};
  std::optional<CellLocation> location;
  for (uint64_t count = tag >> 1; count > 0 && reader_.ok(); --count) {
    page.row_count = reader_.ReadVarint();
    page.bytes = ReadNextRange(reader_, page.bytes);
    if (!location && page_row < page.row_count) {
      location = {page, {}, static_cast<uint32_t>(page_row)};
    }
    page_row -= page.row_count;
  }
  return location;
}

}  // namespace nyala::storage
