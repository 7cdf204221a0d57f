// The limit on the rows that updates build, which follows a server's memory limit.
#include <gtest/gtest.h>

#include "schema/key_encoding.h"
#include "schema/write_batch.h"
#include "tserver/write/row_evaluator.h"
#include "unit/schema/row_builder.h"

namespace nyala::tserver {
namespace {

constexpr size_t kMaxRowBytes = 1000;

// Returns whether a row with a document of `stored_bytes` can get a status of `added_bytes`.
bool IsUpdateAccepted(size_t stored_bytes, size_t added_bytes) {
  const schema::SchemaRef schema =
      schema::Schema::Create({{"id", {schema::TypeKind::kInt64}},
                              {"document", {schema::TypeKind::kString}},
                              {"status", {schema::TypeKind::kString}}},
                             {"id"})
          .value();
  const auto encode_row = [&](schema::Operation operation, size_t column, size_t byte_count) {
    schema::RowBuilder row(*schema);
    EXPECT_TRUE(row.SetValue(0, int64_t{1}).ok());
    EXPECT_TRUE(row.SetValue(column, std::string(byte_count, 'x')).ok());
    std::string batch;
    EXPECT_TRUE(schema::AppendWriteRow(*schema, operation, row.cells(), batch).ok());
    return batch;
  };
  const std::string key = schema::EncodeKey(*schema, {{schema::Value(int64_t{1})}}).value();
  RowEvaluator evaluator(schema);
  evaluator.TrackKey(key);
  evaluator.EvaluateBatch(encode_row(schema::Operation::kInsert, 1, stored_bytes), {});
  return !evaluator
              .EvaluateBatch(encode_row(schema::Operation::kUpdate, 2, added_bytes),
                             {.max_row_bytes = kMaxRowBytes})
              .rows.empty();
}

TEST(RowSizeTest, UpdateCannotGrowARowPastTheLimit) {
  EXPECT_TRUE(IsUpdateAccepted(600, 300));
  EXPECT_FALSE(IsUpdateAccepted(600, 600));
}

TEST(RowSizeTest, StoredRowAboveTheLimitCanGrow) { EXPECT_TRUE(IsUpdateAccepted(2000, 10)); }

}  // namespace
}  // namespace nyala::tserver
