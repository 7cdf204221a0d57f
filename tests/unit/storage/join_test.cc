// Joins of damaged snapshots that the random operations of model_test.cc rarely reach.
#include <gtest/gtest.h>

#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

void CheckJoinFailsAfterADroppedTombstone(Duration history_retention) {
  SeededRandom random(1);
  TestServer server({});
  const schema::SchemaRef schema = GenerateSchema(random);
  TestTablet& base = server.AddTablet(schema, history_retention);
  TestTablet& lagging = server.AddTablet(schema);
  std::map<std::string, ModelRow> rows;
  for (int count = 0; count < 20; ++count) {
    ModelRow row;
    for (const schema::Column& column : schema->columns()) {
      row[column.id] = GenerateCellBytes(random, column.type);
    }
    const Timestamp timestamp = server.IssueTimestamp();
    for (TestTablet* replica : {&base, &lagging}) replica->WriteRow(timestamp, row);
    rows[base.EncodeKey(row)] = row;
  }
  ASSERT_GE(rows.size(), 3);
  base.WriteRow(server.IssueTimestamp(), std::next(rows.begin())->second, /*is_delete=*/true);
  base.store->ConfirmHistoryRetention(history_retention, server.IssueTimestamp());
  server.CheckpointAll();
  ASSERT_EQ(base.checkpoint.snapshot.extents.size(), history_retention == 0s ? 1 : 2);
  const Extent& extent = *base.checkpoint.snapshot.extents.at(0);
  server.node().disk().FlipBit(server.extent_store().GetFilePath(extent),
                               8 * extent.location().offset);

  const auto joined =
      base.store->PrepareReconstruction({base.checkpoint.snapshot, lagging.checkpoint.snapshot})();
  EXPECT_TRUE(absl::IsDataLoss(joined.status())) << joined.status();
}

TEST(JoinTest, LaggingReplicaIsNotUsedAfterATombstoneWasDropped) {
  CheckJoinFailsAfterADroppedTombstone(/*history_retention=*/0s);
}

TEST(JoinTest, LaggingReplicaIsNotUsedIfTheHistoryHasALaterDelete) {
  CheckJoinFailsAfterADroppedTombstone(/*history_retention=*/24h);
}

}  // namespace
}  // namespace nyala::storage
