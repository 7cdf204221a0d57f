#include "storage/scan/row_lookup.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "schema/row.h"
#include "storage/scan/row_locator.h"

namespace nyala::storage {
namespace {

// So many keys are searched at once, and share the rounds of a ReadBatch.
constexpr size_t kMaxSearchCount = 32;

using Values = std::vector<std::optional<std::string>>;

// Encodes row values from the pages of their cells.
class RowAssembler {
 public:
  RowAssembler(const schema::Schema& schema, ReadBatch& batch)
      : schema_(schema),
        batch_(batch),
        cells_(schema.column_count()),
        cell_bytes_(schema.column_count()) {}

  void RequestPages(const SegmentReader& reader, const RowSearch& search) {
    for (const StoredCell& cell : search.cells) {
      const CellLocation& location = cell.location;
      if (!cell.cached_page && location.copied_page.empty() &&
          reader.NeedsDiskRead(location.page.bytes)) {
        batch_.RequestRange(reader, location.page.bytes);
      }
    }
  }

  absl::Status AppendRow(SegmentReader& reader, RowSearch& search, std::string& value) {
    if (search.cells.size() != schema_.value_column_indexes().size()) {
      for (const uint32_t index : schema_.value_column_indexes()) {
        cells_[index] = schema_.column(index).GetDefaultCell();
      }
    }
    for (StoredCell& cell : search.cells) {
      if (!cell.cached_page) NYALA_RETURN_IF_ERROR(DecodePage(reader, search.caches_pages, cell));
      NYALA_ASSIGN_OR_RETURN(cells_[cell.column_index], ReadCell(reader, cell));
    }
    schema::AppendRowValue(schema_, cells_, value);
    if (search.is_tombstone) schema::MarkValueDeleted(schema_, value.data());
    search.cells.clear();
    return absl::OkStatus();
  }

 private:
  // Sets `cell.cached_page`, or else `scratch_`.
  absl::Status DecodePage(SegmentReader& reader, bool caches_page, StoredCell& cell) {
    const CellLocation& location = cell.location;
    if (!location.copied_page.empty()) {
      return reader.DecodePage(cell.position, location.page, location.copied_page, scratch_);
    }
    batch_.PrepareRange(reader, location.page.bytes);
    if (!caches_page) return reader.ReadPage(cell.position, location.page, scratch_);
    NYALA_ASSIGN_OR_RETURN(cell.cached_page, reader.GetPage(cell.position, location.page));
    return absl::OkStatus();
  }

  absl::StatusOr<schema::Cell> ReadCell(const SegmentReader& reader, const StoredCell& cell) {
    const ColumnVector& vector = cell.cached_page ? *cell.cached_page : scratch_;
    const uint32_t row = cell.location.row;
    if (vector.IsNull(row)) return schema::Cell::MakeNull();
    const schema::TypeKind kind = schema_.column(cell.column_index).type.kind;
    const size_t width = schema::GetFixedWidth(kind);
    auto& [integer_bytes, string_bytes] = cell_bytes_[cell.column_index];
    if (vector.is_integer) {
      ConvertIntegerToCell(kind, vector.GetInteger(row), integer_bytes.data());
      return schema::Cell::FromBytes({integer_bytes.data(), width});
    }
    const std::string_view bytes = vector.GetString(row);
    if (width != 0 && bytes.size() != width) {
      return reader.MakeDataLossError("decimal cell of the wrong size",
                                      cell.location.page.bytes.offset);
    }
    if (!cell.cached_page) return schema::Cell::FromBytes(string_bytes.assign(bytes));
    PrefetchBytes(bytes.data(), bytes.size());
    return schema::Cell::FromBytes(bytes);
  }

  struct CellBytes {
    std::array<char, sizeof(schema::Int128)> integer;
    std::string string;
  };

  const schema::Schema& schema_;
  ReadBatch& batch_;
  std::vector<schema::Cell> cells_;
  std::vector<CellBytes> cell_bytes_;  // Of those `cells_` that do not point into a cached page.
  ColumnVector scratch_{true};
};

std::span<const uint32_t> ListReadColumns(const schema::Schema& schema, ValueLimits limits) {
  const std::optional<uint32_t>& version_index = schema.version_column_index();
  if (limits.reads_only_version && version_index) return {&*version_index, 1};
  return schema.value_column_indexes();
}

class RowLookup {
 public:
  RowLookup(const schema::Schema& schema, std::span<SegmentReader> newest_first, ValueLimits limits)
      : returns_tombstones_(schema.version_column_index().has_value()),
        max_value_bytes_(limits.byte_count),
        readers_(newest_first),
        locator_(schema, ListReadColumns(schema, limits), newest_first, batch_),
        assembler_(schema, batch_) {}

  absl::Status LocateRows(std::span<RowSearch> searches) {
    while (true) {
      bool are_all_complete = true;
      for (RowSearch& search : searches) {
        NYALA_ASSIGN_OR_RETURN(const bool is_complete, locator_.AdvanceSearch(search));
        are_all_complete &= is_complete;
      }
      if (are_all_complete) return absl::OkStatus();
      NYALA_RETURN_IF_ERROR(batch_.ReadRanges());
    }
  }

  // Appends a value for each of `searches`, which are complete.
  absl::Status AppendValues(std::span<RowSearch> searches, Values& values) {
    while (!searches.empty()) {
      size_t count = 0;
      for (; count < searches.size() && !batch_.IsRoundFull(); ++count) {
        const RowSearch& search = searches[count];
        if (NeedsValue(search)) assembler_.RequestPages(readers_[search.reader_index], search);
      }
      if (batch_.HasRequests()) NYALA_RETURN_IF_ERROR(batch_.ReadRanges());
      for (RowSearch& search : searches.first(count)) {
        NYALA_RETURN_IF_ERROR(ReadValue(search, values.emplace_back()));
      }
      searches = searches.subspan(count);
    }
    return absl::OkStatus();
  }

 private:
  bool HasRow(const RowSearch& search) const {
    return search.state == RowSearch::State::kFound &&
           (!search.is_tombstone || returns_tombstones_);
  }

  bool NeedsValue(const RowSearch& search) const {
    return HasRow(search) && search.needs_cells && value_bytes_ <= max_value_bytes_;
  }

  absl::Status ReadValue(RowSearch& search, std::optional<std::string>& result) {
    if (!HasRow(search)) return absl::OkStatus();
    std::string& value = result.emplace();
    if (!NeedsValue(search)) return absl::OkStatus();
    NYALA_RETURN_IF_ERROR(assembler_.AppendRow(readers_[search.reader_index], search, value));
    if (!search.is_tombstone) value_bytes_ += value.size();
    return absl::OkStatus();
  }

  const bool returns_tombstones_;
  const uint64_t max_value_bytes_;
  const std::span<SegmentReader> readers_;
  ReadBatch batch_;
  RowLocator locator_;
  RowAssembler assembler_;
  uint64_t value_bytes_ = 0;
};

}  // namespace

absl::StatusOr<Values> LookUpInSegments(const TabletContents& contents,
                                        std::span<const std::string> keys, ValueLimits limits) {
  const std::vector<SegmentRef>& segments = contents.segments->live;
  std::vector<SegmentReader> newest_first;
  newest_first.reserve(segments.size());
  for (size_t index = segments.size(); index-- > 0;) {
    newest_first.emplace_back(*segments[index], contents.resources->caches);
  }
  PrefetchIndexes(segments);
  RowLookup lookup(*contents.schema, newest_first, limits);
  Values values;
  values.reserve(keys.size());
  std::vector<RowSearch> searches;
  searches.reserve(std::min(keys.size(), kMaxSearchCount));
  for (size_t index = 0; index < keys.size(); searches.clear()) {
    for (; index < keys.size() && searches.size() < kMaxSearchCount; ++index) {
      searches.push_back({keys[index], HashKey(keys[index]), index < limits.key_count});
    }
    NYALA_RETURN_IF_ERROR(lookup.LocateRows(searches));
    NYALA_RETURN_IF_ERROR(lookup.AppendValues(searches, values));
  }
  return values;
}

}  // namespace nyala::storage
