// What a tablet server enforces for conditions and atomic groups, whatever a client sends.
#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "base/release.h"
#include "proto/tserver_split.pb.h"
#include "schema/row_condition.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

using schema::Cell;
using testing::HasSubstr;

class ConditionalWriteTest : public TserverFixture {
 protected:
  // `id` is the atomic key column, unless `is_atomic` is false.
  void StartAtLevel(FeatureLevel level, bool is_atomic = true) {
    schema_ = *schema::Schema::Create(schema_->columns(), {"id"}, "",
                                      std::vector<std::string>(is_atomic ? 1 : 0, "id"));
    heartbeat_response_.set_feature_level(level);
    StartCluster();
    ASSERT_FALSE(WriteRows(EncodeRow(Operation::kInsert, 1, 10)).has_error());
  }

  std::string EncodeId(int64_t id) const {
    return *schema::EncodeKey(*schema_, {{schema::Value(id)}});
  }

  std::string EncodeConditionalDelete(std::string_view condition) const {
    std::string row = EncodeRow(Operation::kDelete, 1);
    row[0] |= schema::WriteBatchReader::kConditionFlag;
    AppendLengthPrefixed(row, condition);
    return row;
  }

  std::string EncodeGroup(std::string_view rows) const {
    std::string group;
    schema::AppendEncodedRow(schema::kGroupOperation, EncodeId(1), {}, rows, group);
    return group;
  }

  void ExpectRefusal(const std::string& rows, TabletError::Code code, const char* message) {
    const WriteResult result = WriteRows(rows);
    EXPECT_EQ(result.error().code(), code);
    EXPECT_THAT(result.error().message(), HasSubstr(message));
    EXPECT_EQ(GetRow(1), "10,none");
  }
};

TEST_F(ConditionalWriteTest, WaitsForTheFeatureLevel) {
  StartAtLevel(kFencingFeatureLevel);
  std::string condition;
  const std::vector<Cell> cells = {{}, {}, Cell::FromBytes("none")};
  ASSERT_TRUE(schema::AppendCondition(*schema_, cells, condition).ok());
  ExpectRefusal(EncodeConditionalDelete(condition), TabletError::OVERLOADED, "feature level 5");
  ExpectRefusal(EncodeGroup(EncodeRow(Operation::kDelete, 1)), TabletError::OVERLOADED, "level 5");

  heartbeat_response_.set_feature_level(kRelease06FeatureLevel);
  world_.RunFor(2s);
  EXPECT_EQ(WriteRows(EncodeConditionalDelete(condition)).row_errors_size(), 0);
  EXPECT_EQ(GetRow(1), "absent");
}

TEST_F(ConditionalWriteTest, RejectsMalformedConditions) {
  StartAtLevel(kRelease06FeatureLevel);
  ExpectRefusal(EncodeConditionalDelete(""), TabletError::INVALID_REQUEST, "malformed");
  // An unknown column, a truncated cell, and a cell of the wrong size.
  for (const char* condition : {"\x06", "\x03\x04x", "\x03\x01x"}) {
    const WriteResult result = WriteRows(EncodeConditionalDelete(condition));
    ASSERT_EQ(result.row_errors_size(), 1);
    EXPECT_EQ(result.row_errors(0).code(), proto::RowError::INVALID_VALUE);
  }
  EXPECT_EQ(GetRow(1), "10,none");
}

TEST_F(ConditionalWriteTest, RefusesMalformedGroups) {
  StartAtLevel(kRelease06FeatureLevel);
  const std::string row = EncodeRow(Operation::kDelete, 1);
  ExpectRefusal(EncodeGroup(row + EncodeRow(Operation::kInsert, 2, 0)),
                TabletError::INVALID_REQUEST, "row 0 has (id=1) and row 1 has (id=2)");
  ExpectRefusal(EncodeGroup(row + EncodeGroup(row)), TabletError::INVALID_REQUEST, "malformed");
  ExpectRefusal(EncodeGroup(row + row.substr(1)), TabletError::INVALID_REQUEST, "malformed");
}

TEST_F(ConditionalWriteTest, RefusesGroupWithoutAtomicKeyColumns) {
  StartAtLevel(kRelease06FeatureLevel, /*is_atomic=*/false);
  ExpectRefusal(EncodeGroup(EncodeRow(Operation::kDelete, 1)), TabletError::INVALID_REQUEST,
                "created with atomic_key_columns");
}

TEST_F(ConditionalWriteTest, RefusesSplitWithinAPrefix) {
  StartAtLevel(kRelease06FeatureLevel);
  proto::SplitTabletsRequest request;
  auto& tablet = *request.add_tablets();
  tablet.set_tablet_id(tablet_id_.value());
  tablet.mutable_split()->set_split_key(EncodeId(1) + "x");
  tablet.mutable_split()->set_left_tablet_id(10);
  tablet.mutable_split()->set_right_tablet_id(11);
  const auto result = WaitForResult(StartCall<proto::SplitTabletsResponse>(
      WaitForLeader(), proto::METHOD_SPLIT_TABLETS, request));
  EXPECT_THAT(result.error().message(), HasSubstr("would divide the rows of an atomic key prefix"));
}

}  // namespace
}  // namespace nyala::tserver
