#include "storage/scan/row_locator.h"

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "schema/key_encoding.h"
#include "storage/segment/key_bounds.h"

namespace nyala::storage {
namespace {

// With more, the row group needs fewer reads.
constexpr size_t kMaxUncachedPageCount = 2;

// The keys of a time series interleave in all its segments, but its times do not.
bool MayContainLastKeyCell(const schema::Schema& schema, const SegmentIndex& index,
                           std::string_view key) {
  const schema::Column& column = schema.column(schema.key_column_indexes().back());
  const size_t width = schema::GetFixedWidth(column.type.kind);
  if (width == 0 || key.size() <= width || !IsStoredAsInteger(column.type)) return true;
  const std::optional<uint32_t> position = index.FindColumn(column.id);
  if (!position) return true;
  std::string scratch;
  const Ordinal ordinal = GetCellOrdinal(
      column.type.kind,
      schema::DecodeKeyPart(column.type.kind, key.substr(key.size() - width), scratch));
  return index.columns[*position].range.OverlapsValues({ordinal, ordinal, /*has_value=*/true});
}

// Called for each lookup of `block` that misses the cache.
bool AdmitPages(const SegmentReader& reader, const BlockEntry& block) {
  constexpr uint64_t kTypicalCellBytes = 6;
  const uint64_t decoded_bytes =
      block.row_count * reader.index().columns.size() * kTypicalCellBytes;
  SegmentCaches& caches = reader.caches();
  if (!caches.lookup_admission.RecordMiss(block.lookup_history, decoded_bytes)) return false;
  // The keys of one batch make close misses too. Without row groups, the pages are decoded anyway.
  return block.row_group_table_size == 0 ||
         caches.pages.SampleAdmission(reader.cache_keys().GetFilterKey(block), decoded_bytes);
}

SegmentReader::PageRef FindCachedSystemPage(const SegmentReader& reader,
                                            const BlockDirectory& directory, SystemColumn column) {
  return reader.FindCachedPage(directory.GetPages(column)[0], directory.FindPageHint(column));
}

// Sets `search.row`, and returns whether that row has the key.
bool FindKey(const ColumnVector& keys, RowSearch& search) {
  search.row = keys.FindLowerBound(search.key);
  return search.row != keys.row_count && keys.GetEntry(search.row) == search.key;
}

size_t CountUncachedPages(const RowSearch& search) {
  return std::ranges::count(search.cells, nullptr, &StoredCell::cached_page);
}

// `search` has a block of `reader`.
void RecordResult(const SegmentReader& reader, const RowSearch& search, bool is_found) {
  reader.index().hit_predictor.RecordLookup(is_found);
  if (is_found && !search.caches_pages && CountUncachedPages(search) > kMaxUncachedPageCount) {
    reader.segment().cold_lookups.CountLookup(search.block->row_group_table_size != 0);
  }
}

}  // namespace

absl::StatusOr<bool> RowLocator::AdvanceSearch(RowSearch& search) {
  while (search.state != State::kFound && search.reader_index < readers_.size()) {
    SegmentReader& reader = readers_[search.reader_index];
    NYALA_ASSIGN_OR_RETURN(const State state, RunStep(reader, search));
    if (state == search.state) return false;
    if (search.state != State::kFindBlock && (state == State::kFound || state == State::kAbsent)) {
      RecordResult(reader, search, state == State::kFound);
    }
    search.state = state;
    if (state == State::kAbsent) {
      ++search.reader_index;
      search.state = State::kFindBlock;
    }
  }
  if (search.state != State::kFound) search.state = State::kAbsent;
  return true;
}

absl::StatusOr<RowSearch::State> RowLocator::RunStep(SegmentReader& reader, RowSearch& search) {
  if (search.state == State::kProbeFilter) return ProbeFilter(reader, search);
  if (search.state == State::kFindRowGroup) return LocateRowGroup(reader, search);
  if (search.state == State::kSearchRowGroup) return SearchRowGroup(reader, search);
  if (search.state == State::kSearchKeyPage) return SearchKeyPage(reader, search);
  if (search.state == State::kReadTombstone) return ReadTombstone(reader, search);
  NYALA_RETURN_IF_ERROR(reader.LoadIndex());
  if (!MayContainLastKeyCell(schema_, reader.index(), search.key)) return State::kAbsent;
  const std::vector<BlockEntry>& blocks = reader.index().blocks;
  NYALA_ASSIGN_OR_RETURN(const size_t index, FindBlock(reader, search.key));
  if (index == blocks.size() || search.key < blocks[index].first_key) return State::kAbsent;
  search.block = &blocks[index];
  return State::kProbeFilter;
}

absl::StatusOr<RowSearch::State> RowLocator::ProbeFilter(SegmentReader& reader, RowSearch& search) {
  const BlockEntry& block = *search.block;
  search.computes_filter = false;
  if (reader.index().hit_predictor.IsHitLikely()) return ChooseAccessPath(reader, search);
  SegmentReader::KeyFilterRef filter = reader.FindCachedKeyFilter(block);
  if (!filter || !filter->HasWords()) {
    search.computes_filter = block.filter.size == 0;
    if (search.computes_filter) return ChooseAccessPath(reader, search);
    if (!batch_.PrepareOrRequest(reader, block.filter)) return State::kProbeFilter;
    NYALA_ASSIGN_OR_RETURN(filter, reader.LoadKeyFilter(block, /*keeps_words=*/true));
  }
  if (!filter->MayContain(search.key_hash)) return State::kAbsent;
  return ChooseAccessPath(reader, search);
}

absl::StatusOr<RowSearch::State> RowLocator::ChooseAccessPath(SegmentReader& reader,
                                                              RowSearch& search) {
  const BlockEntry& block = *search.block;
  NYALA_ASSIGN_OR_RETURN(const State state, SearchCachedPages(reader, search));
  if (state == State::kAbsent) return state;
  const size_t uncached_count = state == State::kFound ? CountUncachedPages(search) : SIZE_MAX;
  if (uncached_count == 0) return state;
  search.caches_pages = AdmitPages(reader, block);
  if (search.caches_pages || uncached_count <= kMaxUncachedPageCount ||
      block.row_group_table_size == 0) {
    return state;
  }
  return State::kFindRowGroup;
}

absl::StatusOr<RowSearch::State> RowLocator::LocateRowGroup(SegmentReader& reader,
                                                            RowSearch& search) {
  const BlockEntry& block = *search.block;
  SegmentReader::KeyFilterRef filter = reader.FindCachedKeyFilter(block);
  if (!filter) {
    if (!batch_.PrepareOrRequest(reader, block.filter)) return State::kFindRowGroup;
    NYALA_ASSIGN_OR_RETURN(
        filter, reader.LoadKeyFilter(block, !reader.index().hit_predictor.IsHitLikely()));
  }
  const std::optional<ByteRange> group = FindRowGroup(filter->GetRowGroupTable(), search.key);
  if (!group) return reader.MakeDataLossError("malformed row group table", block.filter.offset);
  search.row_group = *group;
  return State::kSearchRowGroup;
}

absl::StatusOr<RowSearch::State> RowLocator::SearchCachedPages(SegmentReader& reader,
                                                               RowSearch& search) {
  search.directory = reader.FindCachedDirectory(*search.block);
  if (!search.directory) return State::kSearchKeyPage;
  const auto keys = FindCachedSystemPage(reader, *search.directory, kKeyColumn);
  if (!keys) return State::kSearchKeyPage;
  if (search.computes_filter) reader.ComputeKeyFilter(*search.block, *keys);
  if (!FindKey(*keys, search)) return State::kAbsent;
  if (search.block->has_tombstones) {
    const auto flags = FindCachedSystemPage(reader, *search.directory, kTombstoneColumn);
    if (!flags) return State::kReadTombstone;
    search.is_tombstone = flags->GetInteger(search.row) != 0;
  }
  NYALA_RETURN_IF_ERROR(LocateCellsInDirectory(reader, search));
  return State::kFound;
}

absl::StatusOr<RowSearch::State> RowLocator::SearchRowGroup(SegmentReader& reader,
                                                            RowSearch& search) {
  if (!batch_.PrepareOrRequest(reader, search.row_group)) return State::kSearchRowGroup;
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadVerified(search.row_group));
  search.row_group_bytes = reader.ShareBytes(bytes);
  const auto make_error = [&] {
    return reader.MakeDataLossError("malformed row group", search.row_group.offset);
  };
  RowGroupReader group(bytes);
  scratch_.is_integer = false;
  if (!group.ReadKeys(scratch_)) return make_error();
  if (!FindKey(scratch_, search)) return State::kAbsent;
  if (search.block->has_tombstones) {
    const std::optional<CellLocation> flag = group.LocateCell(kTombstoneColumn, search.row);
    if (!flag) return make_error();
    NYALA_RETURN_IF_ERROR(
        reader.DecodePage(kTombstoneColumn, flag->page, flag->copied_page, scratch_));
    search.is_tombstone = scratch_.GetInteger(flag->row) != 0;
  }
  NYALA_RETURN_IF_ERROR(ListCells(reader, search));
  for (StoredCell& cell : search.cells) {
    const std::optional<CellLocation> location = group.LocateCell(cell.position, search.row);
    if (!location) return make_error();
    cell.location = *location;
  }
  return State::kFound;
}

absl::StatusOr<RowSearch::State> RowLocator::SearchKeyPage(SegmentReader& reader,
                                                           RowSearch& search) {
  if (!search.directory) {
    if (!batch_.PrepareOrRequest(reader, search.block->directory)) return State::kSearchKeyPage;
    NYALA_ASSIGN_OR_RETURN(search.directory, reader.GetDirectory(*search.block));
  }
  NYALA_ASSIGN_OR_RETURN(const auto keys, GetSystemPage(reader, search, kKeyColumn));
  if (!keys) return State::kSearchKeyPage;
  if (search.computes_filter) reader.ComputeKeyFilter(*search.block, *keys);
  return FindKey(*keys, search) ? State::kReadTombstone : State::kAbsent;
}

absl::StatusOr<RowSearch::State> RowLocator::ReadTombstone(SegmentReader& reader,
                                                           RowSearch& search) {
  if (search.block->has_tombstones) {
    NYALA_ASSIGN_OR_RETURN(const auto flags, GetSystemPage(reader, search, kTombstoneColumn));
    if (!flags) return State::kReadTombstone;
    search.is_tombstone = flags->GetInteger(search.row) != 0;
  }
  NYALA_RETURN_IF_ERROR(LocateCellsInDirectory(reader, search));
  return State::kFound;
}

absl::StatusOr<SegmentReader::PageRef> RowLocator::GetSystemPage(SegmentReader& reader,
                                                                 const RowSearch& search,
                                                                 SystemColumn column) {
  const BlockDirectory& directory = *search.directory;
  if (auto cached = FindCachedSystemPage(reader, directory, column)) return cached;
  const PageEntry& page = directory.GetPages(column)[0];
  if (!batch_.PrepareOrRequest(reader, page.bytes)) return nullptr;
  if (search.caches_pages) return reader.GetSystemPage(directory, column);
  NYALA_RETURN_IF_ERROR(reader.ReadPage(column, page, scratch_));
  return SegmentReader::PageRef(SegmentReader::PageRef(), &scratch_);
}

absl::Status RowLocator::ListCells(const SegmentReader& reader, RowSearch& search) const {
  search.cells.clear();
  if (!search.needs_cells || (search.is_tombstone && !schema_.version_column_index())) {
    return absl::OkStatus();
  }
  search.cells.reserve(column_indexes_.size());
  for (const uint32_t column_index : column_indexes_) {
    NYALA_ASSIGN_OR_RETURN(const std::optional<uint32_t> position,
                           reader.FindColumn(schema_.column(column_index)));
    if (position) search.cells.push_back({column_index, *position});
  }
  return absl::OkStatus();
}

absl::Status RowLocator::LocateCellsInDirectory(const SegmentReader& reader,
                                                RowSearch& search) const {
  NYALA_RETURN_IF_ERROR(ListCells(reader, search));
  // Each step is done for all columns before the next, so that their cache misses overlap.
  CacheKeys page_keys;
  for (StoredCell& cell : search.cells) {
    const std::span<const PageEntry> pages = search.directory->GetPages(cell.position);
    const PageEntry& page =
        *(std::ranges::upper_bound(pages, search.row, {}, &PageEntry::first_row) - 1);
    cell.location = {page, {}, search.row - page.first_row};
    page_keys.push_back(reader.cache_keys().GetRangeKey(page.bytes));
  }
  reader.caches().pages.Prefetch(page_keys);
  for (StoredCell& cell : search.cells) {
    cell.cached_page = reader.FindCachedPage(cell.location.page, nullptr);
    if (cell.cached_page) cell.cached_page->PrefetchRow(cell.location.row);
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
