// Rows in and out through the Arrow C data interface. tests/python covers pyarrow's own arrays.
#include "nyala/arrow.h"

#include <array>

#include "client/read/page_buffer.h"
#include "client/rows/row_encoder.h"
#include "schema/row.h"
#include "unit/client/test_rows.h"

namespace nyala::client {
namespace {

using absl::StatusCode;

TableDescriptionRef DescribeTable(const std::vector<Column>& columns) {
  auto table = std::make_shared<TableDescription>();
  table->schema = schema::Schema::Create(columns, {"id"}).value();
  return table;
}

// A row is empty if it is invalid.
std::vector<Row> EncodeAndDecode(const TableDescriptionRef& table, const RowBatch& rows) {
  const auto encoded = EncodedRows::Encode(table, Operation::kUpsert, rows.source());
  EXPECT_THAT(encoded->status(), IsOk());
  std::vector<Row> decoded(rows.GetRowCount());
  for (size_t index = 0; index < decoded.size(); ++index) {
    schema::WriteRow row;
    if (!schema::WriteBatchReader(*table->schema, encoded->GetRow(index)).ReadRow(row)) continue;
    decoded[index] = schema::DecodeRow(*table->schema, row.key, row.value).value();
  }
  return decoded;
}

ColumnBatch MakeBatch(const std::vector<Column>& columns, const std::vector<Row>& rows) {
  std::vector<TypeKind> types;
  types.reserve(columns.size());
  for (const Column& column : columns) types.push_back(column.type.kind);
  schema::ColumnBatchBuilder builder(types);
  for (const Row& row : rows) {
    for (size_t index = 0; index < columns.size(); ++index) {
      const auto bytes = schema::EncodeCell(columns[index].type, row[index]);
      bytes.ok() ? builder.column(index).AppendBytes(*bytes) : builder.column(index).AppendNull();
    }
  }
  builder.AddRows(rows.size());
  std::string bytes;
  for (const SharedBuffer& piece : builder.Finish().pieces) bytes += piece.view();
  return ColumnBatch::Decode(SharedBuffer(bytes), types).value();
}

class ArrowTest : public testing::Test {
 protected:
  const std::vector<Column> columns = {
      MakeColumn("id"),
      MakeColumn("flag", TypeKind::kBool),
      MakeColumn("ratio", TypeKind::kFloat32),
      MakeColumn("text", TypeKind::kString),
      {.name = "time", .type = {.kind = TypeKind::kTimestamp, .time_zone = "UTC"}},
      {.name = "price", .type = {TypeKind::kDecimal128, 12, 2}, .is_nullable = false}};
  const std::vector<Row> rows = {
      {int64_t{1}, true, 0.5, std::string("one"), int64_t{-5}, schema::Int128{-1}},
      {int64_t{2}, Value{}, Value{}, Value{}, Value{}, schema::Int128{0}},
      {int64_t{3}, false, -2.0, std::string(), int64_t{7}, schema::Int128{999}}};
};

TEST_F(ArrowTest, SchemaRoundTrips) {
  ArrowSchema schema;
  ExportArrowSchema(columns, &schema);
  EXPECT_EQ(ImportArrowSchema(schema).value(), columns);
  schema.children[1]->format = "+l";
  EXPECT_THAT(ImportArrowSchema(schema), HasError(StatusCode::kInvalidArgument, "column 'flag'"));
  schema.release(&schema);
}

TEST_F(ArrowTest, SlicedArrayRoundTripsWithoutItsBatch) {
  ArrowSchema schema;
  ArrowArray array;
  ExportArrowSchema(columns, &schema);
  ExportArrowArray(MakeBatch(columns, rows), &array);
  array.offset = 1;
  array.length = 2;
  const RowBatch imported = RowBatch::ImportArrowArray(&schema, &array).value();
  EXPECT_EQ(schema.release, nullptr);
  EXPECT_EQ(array.release, nullptr);
  EXPECT_TRUE(EncodeAndDecode(DescribeTable(columns), imported) == std::vector({rows[1], rows[2]}));
}

TEST_F(ArrowTest, ExportSharesTheBuffersOfTheBatch) {
  const ColumnBatch batch = CopyFirstRows(MakeBatch(columns, rows), 2);
  ArrowArray array;
  ExportArrowArray(batch, &array);
  EXPECT_EQ(array.length, 2);
  ArrowArray child = std::exchange(*array.children[3], {});
  array.release(&array);
  EXPECT_EQ(child.null_count, 1);
  EXPECT_EQ(child.buffers[2], batch.columns()[3].values.data());
  child.release(&child);
}

TEST_F(ArrowTest, ConvertsEachValueOrRejectsItsRow) {
  const std::array<int64_t, 3> ids = {1, 2, 3};
  const std::array<double, 3> amounts = {4.0, 4.5, 1e10};
  const uint8_t validity = 0b011;
  const RowBatch batch = RowBatch::WrapColumns(
      3,
      {{.name = "amount", .type = {TypeKind::kFloat64}, .values = &amounts, .validity = &validity},
       {.name = "id", .values = &ids}},
      nullptr);
  const auto table = DescribeTable({MakeColumn("id"), MakeColumn("amount", TypeKind::kInt8)});
  EXPECT_TRUE(EncodeAndDecode(table, batch) ==
              std::vector<Row>({{int64_t{1}, int64_t{4}}, {}, {int64_t{3}, Value{}}}));
  EXPECT_EQ(EncodedRows::Encode(table, Operation::kUpsert, batch.source())->GetRowProblem(1),
            "column 'amount': 4.5 cannot be stored exactly as int8");

  const auto text_table =
      DescribeTable({MakeColumn("id"), MakeColumn("amount", TypeKind::kString)});
  EXPECT_THAT(
      EncodedRows::Encode(text_table, Operation::kUpsert, batch.source())->status(),
      HasError(StatusCode::kInvalidArgument, "its type is string, but the rows have float64"));
}

}  // namespace
}  // namespace nyala::client
