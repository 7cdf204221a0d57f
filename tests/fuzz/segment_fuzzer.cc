// Fuzzes the segment parsers behind the checksums: the input supplies the pages of a segment whose
// checksums are right, which is then scanned, joined with newer data and looked up. It also
// supplies an index, a block directory, and a snapshot with delete vectors. Any answer is
// acceptable; a crash or a sanitizer report is not.
#include <cstdint>

#include "base/checksum.h"
#include "storage/scan/compiled_scan.h"
#include "storage/segment/delete_vector_format.h"
#include "storage/segment/segment_index.h"
#include "storage/tablet_contents.h"
#include "storage/tablet_view.h"

namespace nyala::storage {
namespace {

using schema::TypeKind;

class MemoryExtent final : public Extent {
 public:
  explicit MemoryExtent(std::string bytes)
      : bytes_(std::move(bytes)), location_{1, 0, bytes_.size()} {}

  const ExtentLocation& location() const override { return location_; }
  absl::Status Read(uint64_t offset, std::span<char> target, CacheMode /*mode*/) const override {
    bytes_.copy(target.data(), target.size(), offset);
    return absl::OkStatus();
  }

 private:
  const std::string bytes_;
  const ExtentLocation location_;
};

ByteRange AppendRange(std::string_view bytes, std::string& extent) {
  const ByteRange range{extent.size(), static_cast<uint32_t>(bytes.size()), ComputeChecksum(bytes)};
  extent.append(bytes);
  return range;
}

SegmentRef BuildSegment(ByteReader& input, const schema::Schema& schema, SegmentKind kind,
                        Timestamp max_timestamp) {
  SegmentIndex index;
  for (const schema::Column& column : schema.columns()) {
    index.columns.push_back({column.id, IsStoredAsInteger(column.type), {-1000, 1000, true, true}});
  }
  BlockEntry block{"a", "z", input.ReadFixed<uint8_t>(), true, 1, max_timestamp};
  BlockDirectory directory;
  std::string extent;
  // Short inputs reach every column, because a column without a page of its own repeats the last.
  std::string_view pages[2];
  for (const StoredColumn& column : index.columns) {
    std::string_view& page = pages[column.is_integer ? 1 : 0];
    if (const std::string_view bytes = input.ReadLengthPrefixed(); !bytes.empty()) page = bytes;
    directory.columns.push_back({column.range, static_cast<uint32_t>(directory.pages.size()), 1});
    directory.pages.push_back({AppendRange(page, extent), 0, block.row_count});
  }
  // Equal fingerprints make every pair of rows a match. Without any, they come from the keys.
  if (block.row_count % 2 == 0) {
    block.fingerprints =
        AppendRange(std::string(block.row_count * sizeof(Fingerprint), '\0'), extent);
  }
  // The input supplies one row group, and the table entries of others.
  std::string table;
  if (const std::string_view group = input.ReadLengthPrefixed(); !group.empty()) {
    const ByteRange range = AppendRange(group, extent);
    AppendVarint(table, range.offset, /*prefix_size=*/0, /*separator_size=*/0, range.size);
    AppendFixed(table, range.checksum);
    table.append(input.ReadLengthPrefixed());
  }
  block.row_group_table_size = table.size();
  if (!table.empty() || block.row_count % 3 == 0) {
    block.filter = AppendRange(std::string(8, '\xff') + table, extent);
  }
  block.directory = AppendRange(directory.Encode(), extent);
  index.blocks.push_back(block);
  const ByteRange index_range = AppendRange(index.Encode(), extent);
  return std::make_shared<Segment>(
      Segment{{kind, index_range.size, index_range.checksum, block.row_count, 0, 1, max_timestamp},
              std::make_shared<MemoryExtent>(std::move(extent)),
              /*cache_id=*/max_timestamp});
}

void ReadSegment(ByteReader& input, uint8_t flags) {
  static const schema::SchemaRef kSchema =
      schema::Schema::Create({{"key", {TypeKind::kInt32}},
                              {"float", {TypeKind::kFloat32}},
                              {"binary", {TypeKind::kBinary}},
                              {"decimal", {TypeKind::kDecimal128, 38}}},
                             {"key"})
          .value();
  const SegmentKind kind = (flags & 1) != 0 ? SegmentKind::kLive : SegmentKind::kHistory;
  auto segments = std::make_shared<SegmentSet>();
  segments->GetSegments(kind).push_back(BuildSegment(input, *kSchema, kind, 100));
  if (!input.empty())
    segments->live.insert(segments->live.begin(),
                          BuildSegment(input, *kSchema, SegmentKind::kLive, 10));
  const auto memtable = std::make_shared<Memtable>(kSchema, 1);
  memtable->Append(101, {"\x80\0\0\0", 4}, /*value=*/{});
  auto resources = std::make_shared<SharedResources>(StorageOptions());
  resources->report_corruption = [](uint64_t, const absl::Status&) {};
  const TabletView view(
      std::make_shared<TabletContents>(TabletContents{
          resources, 1, kSchema, segments, {{memtable, 1, memtable->memory_bytes(), 101}}, 101}),
      50);

  schema::ScanSpec spec{{1, 2, 3, 4}};
  const auto kind_of_predicate = static_cast<schema::PredicateKind>(1 + (flags >> 5));
  const size_t column_index = (flags >> 3) % 4;
  spec.predicates.push_back({kSchema->column(column_index).id, kind_of_predicate});
  if (kind_of_predicate != schema::PredicateKind::kIsNull) {
    spec.predicates[0].operands.emplace_back(kSchema->slot(column_index).width, '\0');
  }
  schema::ColumnBatchBuilder output(spec.GetProjectedTypes(*kSchema));
  view.ScanPage({{*kSchema, spec}, "b", 1, (flags & 2) != 0}, output).status().IgnoreError();
  schema::ColumnBatchBuilder row_counter(std::span<const TypeKind>{});
  view.ScanPage({{*kSchema, {}}, "", 1}, row_counter).status().IgnoreError();
  view.ComputeRowChecksum(*kSchema).status().IgnoreError();
  const std::string key = "k";
  // The third lookup caches the pages, and the fourth uses them.
  for (int count = 0; count < 4; ++count) view.LookUpRows({&key, 1}).status().IgnoreError();
}

void DecodeIndex(ByteReader& input) {
  const uint64_t data_size = input.ReadVarint();
  const std::optional<SegmentIndex> index =
      SegmentIndex::Decode(input.ReadLengthPrefixed(), data_size);
  if (index && !index->blocks.empty())
    BlockDirectory::Decode(input.remaining(), *index, index->blocks[0]);
}

void ReadDeleteVectors(ByteReader& input) {
  const BlockEntry blocks[] = {{"a", "b", 1U + input.ReadFixed<uint8_t>()},
                               {"c", "d", 1U + input.ReadFixed<uint8_t>()}};
  std::string bytes;
  std::string bitmaps(input.ReadLengthPrefixed());
  AppendPositionedRange(AppendRange(input.ReadLengthPrefixed(), bytes), bitmaps);
  const ByteRange group = AppendRange(bitmaps, bytes);
  const ExtentRef extent = std::make_shared<MemoryExtent>(std::move(bytes));
  DeleteVectorReader reader(
      std::make_shared<StoredDeleteVectors>(StoredDeleteVectors{100, extent, {group}}), blocks);
  for (const BlockEntry& block : blocks) {
    PodBuffer<uint8_t> mask(block.row_count);
    if (const auto vector = reader.ReadVector(block, 50); vector.ok()) {
      vector->MaskRows(50, mask.data());
    }
  }
  std::atomic<uint64_t> next_cache_id = 1;
  DecodeSnapshot({std::string(input.remaining()), {extent, extent}}, next_cache_id)
      .status()
      .IgnoreError();
}

}  // namespace
}  // namespace nyala::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nyala::ByteReader input({reinterpret_cast<const char*>(data), size});
  const auto flags = input.ReadFixed<uint8_t>();
  if ((flags & 6) == 6) {
    nyala::storage::ReadDeleteVectors(input);
  } else if ((flags & 4) != 0) {
    nyala::storage::DecodeIndex(input);
  } else {
    nyala::storage::ReadSegment(input, flags);
  }
  return 0;
}
