// Writes and reads that are small as requests, but concern many large rows.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

class LargeRowTest : public SimulatedClusterFixture {
 protected:
  static constexpr int64_t kRowCount = 140;
  static constexpr size_t kBlobBytes = 1 * kMiB;

  static std::string MakeBlob(int64_t id) { return std::to_string(id).append(kBlobBytes, 'x'); }

  // One tablet, in which every amount is 0.
  void CreateLargeRows() {
    TableDefinition definition = DefineHashTable(1);
    definition.columns.push_back(MakeColumn("blob", TypeKind::kBinary));
    CreateTable(definition);
    RowBatchBuilder rows({"id", "amount", "blob"});
    for (int64_t id = 0; id < kRowCount; ++id) rows.AddRow({id, 0, MakeBlob(id)});
    ASSERT_THAT(client().StartWrite(Operation::kUpsert, rows.Finish()).Await(world()), IsOk());
  }

  Pairs ScanAmounts() { return client().ScanSorted({.columns = {{"id", "amount"}}}).value(); }
};

TEST_F(LargeRowTest, PartialRowsApplyOnceAndInOrder) {
  CreateLargeRows();
  const auto update = client().StartWrite(Operation::kUpdate, MakeRows(MakePairs(0, kRowCount, 5)));
  const auto increment =
      client().StartWrite(Operation::kIncrement, MakeRows(MakePairs(0, kRowCount + 1, 2)));
  EXPECT_THAT(update.Await(world()), IsOk());
  const WriteResult result = increment.Await(world());
  ASSERT_EQ(result.row_errors.size(), 1);
  EXPECT_EQ(result.row_errors[0].index, kRowCount);
  EXPECT_EQ(result.row_errors[0].code, RowError::Code::kKeyNotFound);
  EXPECT_EQ(ScanAmounts(), MakePairs(0, kRowCount, 7));
  EXPECT_EQ(client().GetRows({kRowCount - 1})->rows[0]->back(), Value(MakeBlob(kRowCount - 1)));
}

TEST_F(LargeRowTest, GetReturnsMoreThanOneResponseHolds) {
  CreateLargeRows();
  std::vector<int64_t> ids;
  for (int64_t id = kRowCount; id >= 0; --id) ids.push_back(id);
  const absl::StatusOr<GetResult> result = client().GetRows(ids);
  ASSERT_THAT(result.status(), IsOk());
  EXPECT_EQ(result->rows.front(), std::nullopt);
  for (size_t index = 1; index < ids.size(); ++index) {
    EXPECT_TRUE(result->rows[index] == (Row{ids[index], int64_t{0}, MakeBlob(ids[index])}))
        << index;
  }
}

}  // namespace
}  // namespace nyala::client
