#include "capsules.h"

#include "base/coding.h"
#include "blocking.h"
#include "row_hashes.h"

namespace nyala::python {
namespace {

constexpr char kSchemaCapsuleName[] = "arrow_schema";
constexpr char kArrayCapsuleName[] = "arrow_array";
constexpr char kStreamCapsuleName[] = "arrow_array_stream";

template <typename Struct>
Struct* GetStruct(nb::handle capsule, const char* name) {
  void* pointer = PyCapsule_GetPointer(capsule.ptr(), name);
  if (pointer == nullptr) throw nb::python_error();
  return static_cast<Struct*>(pointer);
}

template <typename Struct>
nb::capsule CreateCapsule(const char* name) {
  return nb::capsule(new Struct{}, name, [](void* pointer) noexcept {
    auto* value = static_cast<Struct*>(pointer);
    if (value->release != nullptr) value->release(value);
    delete value;
  });
}

nb::bytes ReadMetadataString(const char*& cursor) {
  const auto size = LoadFixed<int32_t>(cursor);
  const char* start = cursor + sizeof(size);
  cursor = start + size;
  return nb::bytes(start, size);
}

}  // namespace

std::vector<Column> ImportColumns(nb::handle schema) {
  const nb::object capsule = schema.attr("__arrow_c_schema__")();
  return GetValueOrRaise(ImportArrowSchema(*GetStruct<ArrowSchema>(capsule, kSchemaCapsuleName)));
}

nb::capsule ExportColumns(std::span<const Column> columns) {
  nb::capsule capsule = CreateCapsule<ArrowSchema>(kSchemaCapsuleName);
  ExportArrowSchema(columns, GetStruct<ArrowSchema>(capsule, kSchemaCapsuleName));
  return capsule;
}

RowBatch ImportRows(nb::handle rows) {
  if (nb::hasattr(rows, "__arrow_c_stream__")) {
    const nb::object capsule = rows.attr("__arrow_c_stream__")();
    auto* stream = GetStruct<ArrowArrayStream>(capsule, kStreamCapsuleName);
    return GetValueOrRaise(CallWithoutGil([&] { return RowBatch::ImportArrowStream(stream); }));
  }
  const auto capsules = nb::cast<nb::tuple>(rows.attr("__arrow_c_array__")());
  auto* schema = GetStruct<ArrowSchema>(capsules[0], kSchemaCapsuleName);
  auto* array = GetStruct<ArrowArray>(capsules[1], kArrayCapsuleName);
  return GetValueOrRaise(RowBatch::ImportArrowArray(schema, array));
}

nb::capsule ExportBatch(const ColumnBatch& batch) {
  nb::capsule capsule = CreateCapsule<ArrowArray>(kArrayCapsuleName);
  ExportArrowArray(batch, GetStruct<ArrowArray>(capsule, kArrayCapsuleName));
  return capsule;
}

uint64_t SumBatchRowHashes(nb::handle batch) {
  const auto capsules = nb::cast<nb::tuple>(batch.attr("__arrow_c_array__")());
  const auto* schema = GetStruct<ArrowSchema>(capsules[0], kSchemaCapsuleName);
  const auto* array = GetStruct<ArrowArray>(capsules[1], kArrayCapsuleName);
  return GetValueOrRaise(CallWithoutGil([&] { return SumRowHashes(*schema, *array); }));
}

nb::list ListSchemaMetadata(nb::handle schema) {
  const nb::object capsule = schema.attr("__arrow_c_schema__")();
  const char* cursor = GetStruct<ArrowSchema>(capsule, kSchemaCapsuleName)->metadata;
  nb::list pairs;
  if (cursor == nullptr) return pairs;
  const auto pair_count = LoadFixed<int32_t>(cursor);
  cursor += sizeof(pair_count);
  for (int32_t index = 0; index < pair_count; ++index) {
    nb::bytes key = ReadMetadataString(cursor);
    pairs.append(nb::make_tuple(key, ReadMetadataString(cursor)));
  }
  return pairs;
}

}  // namespace nyala::python
