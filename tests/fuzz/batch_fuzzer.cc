// Feeds the parsers of src/schema. The first byte selects the parser. Whatever a parser accepts is
// then used, so that the sanitizers see an input that was accepted wrongly.
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "schema/column_batch.h"
#include "schema/partition_schema.h"
#include "schema/row.h"
#include "schema/row_condition.h"
#include "schema/scan_spec.h"
#include "schema/schema_alteration.h"
#include "schema/write_batch.h"

namespace nyala::schema {
namespace {

SchemaRef CreateSchema(const std::vector<std::string>& atomic_key_columns = {}) {
  return *Schema::Create({{"name", {TypeKind::kString}},
                          {"part", {TypeKind::kInt8}},
                          {"count", {TypeKind::kInt16}, false},
                          {"flag", {TypeKind::kBool}},
                          {"ratio", {TypeKind::kFloat32}},
                          {"note", {TypeKind::kString}},
                          {"data", {TypeKind::kBinary}, true, "default"}},
                         {"name", "part"}, /*version_column=*/"", atomic_key_columns);
}

void ParseWriteBatch(const Schema& schema, std::string_view input) {
  WriteBatchReader reader(schema, input);
  for (WriteRow row; reader.ReadRow(row);) {
    if (row.IsGroup()) ValidateGroup(schema, row).IgnoreError();
  }
  VisitWriteRows(schema, input, [&](const WriteRow& row) {
    if (!KeyDecoder(schema).Validate(row.key).ok() || !ValidateWriteValue(schema, row).ok()) return;
    MatchesCondition(schema, row.condition, std::nullopt);
    if (row.operation == Operation::kDelete) return;
    MatchesCondition(schema, row.condition, row.value);
    NYALA_CHECK(DecodeRow(schema, row.key, row.value).ok());
    std::string converted;
    RowConverter(schema, schema).AppendConverted(row.value, converted);
    NYALA_CHECK(converted == row.value, "a valid row value is not canonical");
  });
}

void ParseColumnBatch(std::string_view input) {
  const std::vector<TypeKind> types = {TypeKind::kBool, TypeKind::kInt16, TypeKind::kString};
  const auto batch = ColumnBatch::Decode(SharedBuffer::CopyFrom(input), types);
  if (!batch.ok()) return;
  for (const ColumnData& column : batch->columns()) {
    for (size_t index = 0; index < batch->row_count(); ++index) {
      DecodeCell(column.kind, column.GetCell(index));
    }
  }
}

void ParseScanSpec(const Schema& schema, std::string_view input) {
  const auto spec = ScanSpec::Decode(input);
  if (!spec.ok() || !spec->Validate(schema).ok()) return;
  spec->GetProjectedTypes(schema);
  spec->DerivePrimaryKeyRange(schema);
  const PartitionSchema partitioning = *PartitionSchema::Create(schema, {"name"}, 4, {"part"});
  PartitionPruner(schema, partitioning, spec->predicates).MayMatchRange({});
}

void ParsePartitionSchema(const Schema& schema, std::string_view input) {
  ByteReader reader(input);
  const auto partitioning = PartitionSchema::Decode(schema, reader.ReadLengthPrefixed());
  if (!partitioning.ok()) return;
  std::string partition_key;
  partitioning->ComputePartitionKey(schema, reader.remaining(), partition_key);
  partitioning->DecodeRangeBound(schema, reader.remaining()).IgnoreError();
}

void ParseInput(std::string_view input) {
  const SchemaRef schema = CreateSchema();
  ByteReader reader(input);
  const auto parser = reader.ReadFixed<uint8_t>() % 6;
  input = reader.remaining();
  if (parser == 0) ParseWriteBatch(*CreateSchema({"name"}), input);
  if (parser == 1) ParseColumnBatch(input);
  if (parser == 2) ParseScanSpec(*schema, input);
  if (parser == 3) ParsePartitionSchema(*schema, input);
  if (parser == 4) {
    const auto alteration = SchemaAlteration::Decode(input);
    if (alteration.ok()) alteration->ApplyTo(*schema).IgnoreError();
  }
  if (parser == 5) {
    const auto decoded = Schema::Decode(input);
    if (decoded.ok()) NYALA_CHECK(Schema::Decode((*decoded)->encoded()).ok());
  }
}

}  // namespace
}  // namespace nyala::schema

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  nyala::schema::ParseInput({data, size});
  return 0;
}
