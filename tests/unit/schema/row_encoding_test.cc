// Keys, row values, write batches and column batches.
#include <gmock/gmock.h>

#include "schema/column_batch.h"
#include "schema/key_encoding.h"
#include "schema/row.h"
#include "schema/schema_alteration.h"
#include "unit/schema/generators.h"

namespace nyala::schema {
namespace {

using testing::HasSubstr;

std::string EncodeBatch(const Schema& schema, const std::vector<Value>& row) {
  RowBuilder builder(schema);
  SetValues(row, builder);
  std::string batch;
  RC_ASSERT(AppendWriteRow(schema, Operation::kUpsert, builder.cells(), batch).ok());
  return batch;
}

WriteRow ReadFirstRow(const Schema& schema, const std::string& batch) {
  WriteRow row;
  WriteBatchReader(schema, batch).ReadRow(row);
  return row;
}

RC_GTEST_PROP(KeyEncodingTest, ByteOrderIsKeyOrder, ()) {
  const SchemaRef schema = GenerateSchema();
  const std::vector<Value> left = GenerateRow(*schema);
  std::vector<Value> left_key;
  for (const uint32_t index : schema->key_column_indexes()) left_key.push_back(left[index]);
  std::vector<Value> right_key = left_key;
  for (size_t position = GenerateIndex(left_key.size()); position < left_key.size(); ++position) {
    right_key[position] =
        GenerateValue(schema->column(schema->key_column_indexes()[position]).type);
  }
  const std::string left_bytes = *EncodeKey(*schema, left_key);
  const std::string right_bytes = *EncodeKey(*schema, right_key);
  RC_ASSERT((left_bytes < right_bytes) == (left_key < right_key));
  RC_ASSERT(left_bytes.starts_with(right_bytes) == (left_key == right_key));
  const std::string batch = EncodeBatch(*schema, left);
  RC_ASSERT(ReadFirstRow(*schema, batch).key == left_bytes);
}

RC_GTEST_PROP(WriteBatchTest, ConcatenatedRowsDecodeToTheirValues, ()) {
  const SchemaRef schema = GenerateSchema();
  const std::vector<std::vector<Value>> rows = {GenerateRow(*schema), GenerateRow(*schema)};
  const std::string batch = EncodeBatch(*schema, rows[0]) + EncodeBatch(*schema, rows[1]);
  WriteBatchReader reader(*schema, batch);
  WriteRow row;
  for (const std::vector<Value>& expected : rows) {
    RC_ASSERT(reader.ReadRow(row));
    RC_ASSERT(row.presence.empty() && ValidateWriteValue(*schema, row).ok());
    RC_ASSERT(KeyDecoder(*schema).Validate(row.key).ok());
    RC_ASSERT(FormatRow(*schema, *DecodeRow(*schema, row.key, row.value)) ==
              FormatRow(*schema, expected));
  }
  RC_ASSERT(!reader.ReadRow(row) && reader.ok());
}

RC_GTEST_PROP(WriteBatchTest, DamagedRowIsRefusedOrCanonical, ()) {
  const SchemaRef schema = GenerateSchema();
  std::string batch = EncodeBatch(*schema, GenerateRow(*schema));
  batch[1 + GenerateIndex(batch.size() - 1)] ^= static_cast<char>(1 << GenerateIndex(8));
  WriteRow row;
  if (!WriteBatchReader(*schema, batch).ReadRow(row) ||
      !KeyDecoder(*schema).Validate(row.key).ok() || !ValidateWriteValue(*schema, row).ok()) {
    return;
  }
  const std::string encoded_again = EncodeBatch(*schema, *DecodeRow(*schema, row.key, row.value));
  RC_ASSERT(ReadFirstRow(*schema, encoded_again).key == row.key);
  RC_ASSERT(ReadFirstRow(*schema, encoded_again).value.size() == row.value.size());
}

RC_GTEST_PROP(RowConverterTest, KeepsCellsByColumnIdAndFillsDefaults, ()) {
  const SchemaRef source = GenerateSchema();
  SchemaAlteration alteration;
  for (const uint32_t index : source->value_column_indexes()) {
    if (GenerateIndex(3) != 0) continue;
    alteration.drop_columns.push_back(source->column(index).name);
    alteration.add_columns.push_back(GenerateColumn(source->column(index).name, false));
    alteration.add_columns.back().is_nullable = true;
  }
  const SchemaRef target = *alteration.ApplyTo(*source);
  const std::vector<Value> values = GenerateRow(*source);
  std::vector<Value> expected;
  for (const Column& column : target->columns()) {
    const std::optional<size_t> index = source->FindColumnById(column.id);
    expected.push_back(index ? values[*index]
                             : DecodeCell(column.type.kind, column.GetDefaultCell()));
  }
  const std::string batch = EncodeBatch(*source, values);
  const WriteRow row = ReadFirstRow(*source, batch);
  std::string converted;
  RowConverter(*source, *target).AppendConverted(row.value, converted);
  RC_ASSERT(ValidateRowValue(*target, converted).ok());
  RC_ASSERT(FormatRow(*target, *DecodeRow(*target, row.key, converted)) ==
            FormatRow(*target, expected));
}

class PartialRowTest : public testing::Test {
 protected:
  std::string AppendRow(Operation operation) {
    return std::string(
        AppendWriteRow(*schema_, operation, row_.cells(), batch_).status().message());
  }

  SchemaRef schema_ = *Schema::Create({{"id", {TypeKind::kString}},
                                       {"count", {TypeKind::kInt32}, false},
                                       {"note", {TypeKind::kString}}},
                                      {"id"});
  RowBuilder row_{*schema_};
  std::string batch_;
};

TEST_F(PartialRowTest, RefusalNamesTheColumnAndLeavesTheBatchUnchanged) {
  EXPECT_THAT(AppendRow(Operation::kDelete), HasSubstr("'id'"));
  ASSERT_TRUE(row_.SetValue(0, std::string(kMaxKeyBytes, 'k')).ok());
  EXPECT_THAT(AppendRow(Operation::kDelete), HasSubstr("limit of 32768"));
  ASSERT_TRUE(row_.SetValue(0, "key").ok() && row_.SetValue(2, "text").ok());
  EXPECT_THAT(AppendRow(Operation::kIncrement), HasSubstr("'note': increment needs an integer"));
  ASSERT_TRUE(row_.SetValue(1, {}).ok());
  EXPECT_THAT(AppendRow(Operation::kUpdate), HasSubstr("'count': the column is not nullable"));
  EXPECT_EQ(batch_, "");
}

RC_GTEST_PROP(ColumnBatchTest, DecodesAlignedBuffersWithTheSameCells, ()) {
  const SchemaRef schema = GenerateSchema();
  std::vector<TypeKind> types;
  for (const Column& column : schema->columns()) types.push_back(column.type.kind);
  std::vector<RowBuilder> rows(5, RowBuilder(*schema));
  for (RowBuilder& row : rows) SetValues(GenerateRow(*schema), row);

  ColumnBatchBuilder builder(types);
  // The first batch has buffers that are sent as separate pieces; the second reuses the builder.
  for (const size_t row_count : {2000 + GenerateIndex(3000), 1 + GenerateIndex(70)}) {
    // The rows from `first_moved_row` on arrive through another builder, a few at a time.
    const size_t first_moved_row = GenerateIndex(2 * row_count);
    const size_t move_interval = 1 + GenerateIndex(20);
    ColumnBatchBuilder part(types);
    for (size_t row = 0; row < row_count; ++row) {
      ColumnBatchBuilder& target = row < first_moved_row ? builder : part;
      for (size_t column = 0; column < types.size(); ++column) {
        target.column(column).AppendCell(rows[row % rows.size()].cells()[column]);
      }
      target.AddRows(1);
      if (row % move_interval == 0) builder.MoveRowsFrom(part);
    }
    builder.MoveRowsFrom(part);
    const EncodedColumnBatch encoded = builder.Finish();
    std::string bytes(GenerateIndex(2), 'x');
    const size_t start = bytes.size();
    for (const SharedBuffer& piece : encoded.pieces) bytes += piece.view();
    RC_ASSERT(encoded.byte_count == bytes.size() - start);
    const SharedBuffer buffer(bytes);
    const ColumnBatch batch =
        *ColumnBatch::Decode(buffer.Slice(buffer.view().substr(start)), types);
    RC_ASSERT(batch.row_count() == row_count);
    bool is_equal = true;
    for (size_t column = 0; column < types.size(); ++column) {
      const ColumnData& data = batch.columns()[column];
      RC_ASSERT(std::bit_cast<uintptr_t>(data.values.data()) % kBufferAlignment == 0U);
      for (size_t index = 0; index < row_count; ++index) {
        const Cell expected = rows[index % rows.size()].cells()[column];
        is_equal &= data.GetCell(index).state == expected.state &&
                    data.GetCell(index).bytes == expected.bytes;
      }
    }
    RC_ASSERT(is_equal);
    const std::string truncated = bytes.substr(start, GenerateIndex(encoded.byte_count));
    RC_ASSERT(!ColumnBatch::Decode(SharedBuffer(truncated), types).ok());
  }
}

TEST(CompressedBatchTest, DecodesToPlainBuffersAndRejectsEveryTruncation) {
  const std::vector<TypeKind> types = {TypeKind::kBinary, TypeKind::kInt8};
  ColumnBatchBuilder builder(types);
  ColumnBuilder& strings = builder.column(0);
  strings.AppendBytes("first");
  // One literal, a match of 100 bytes at distance 1, and five literals.
  strings.AppendCompressedValues(SharedBuffer::CopyFrom({"\x1fx\x01\x00\x51\x50xxxxx", 11}), 106);
  strings.AppendBytes({});
  strings.AppendBytes("last");
  for (const char* cell : {"a", "b", "c"}) builder.column(1).AppendBytes(cell);
  builder.AddRows(3);
  std::string bytes;
  for (const SharedBuffer& piece : builder.Finish().pieces) bytes += piece.view();
  EXPECT_EQ(bytes.size() % kBufferAlignment, 0);

  const ColumnBatch batch = ColumnBatch::Decode(SharedBuffer(bytes), types).value();
  EXPECT_GT(batch.buffer().size(), bytes.size());
  EXPECT_EQ(batch.columns()[0].GetCell(1).bytes, std::string(106, 'x'));
  EXPECT_EQ(batch.columns()[0].GetCell(2).bytes, "last");
  EXPECT_EQ(batch.columns()[1].values, "abc");
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(ColumnBatch::Decode(SharedBuffer(bytes.substr(0, size)), types).ok());
  }
  // The run count, the body size, and the run's three fields.
  for (size_t offset = 4; offset < 24; ++offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 0x40;
    EXPECT_FALSE(ColumnBatch::Decode(SharedBuffer(damaged), types).ok()) << "offset " << offset;
  }
}

}  // namespace
}  // namespace nyala::schema
