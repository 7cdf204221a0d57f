// CreateReplicas for a tablet that the server already has.
#include "unit/tserver/tserver_fixture.h"

#include "proto/tserver_admin.pb.h"

namespace nyala::tserver {
namespace {

class CreationTest : public TserverFixture {
 protected:
  absl::Status SendCreation(const proto::CreateReplicasRequest& request) {
    return WaitForCall(
               StartCall<proto::CreateReplicasResponse>(0, proto::METHOD_CREATE_REPLICAS, request))
        .status;
  }
};

TEST_F(CreationTest, ExistingReplicaIsAcceptedOnlyAsTheResultOfTheSameCreation) {
  StartCluster();
  const proto::CreateReplicasRequest original = MakeCreateRequest(0, kTabletId);
  EXPECT_EQ(SendCreation(original), absl::OkStatus());

  proto::CreateReplicasRequest other_table = original;
  other_table.set_table_id(2);
  proto::CreateReplicasRequest other_range = original;
  other_range.mutable_groups(0)->clear_range_start();
  proto::CreateReplicasRequest other_schema = original;
  other_schema.set_schema(
      schema::Schema::Create({{.name = "id"}, {.name = "price"}}, {"id"}).value()->encoded());
  for (const auto& request : {other_table, other_range, other_schema}) {
    EXPECT_TRUE(absl::IsAlreadyExists(SendCreation(request)));
  }

  ASSERT_FALSE(WriteRows(EncodeRow(Operation::kInsert, 1, 1)).has_error());
  world_.RunFor(1s);
  EXPECT_TRUE(absl::IsAlreadyExists(SendCreation(original)));
}

}  // namespace
}  // namespace nyala::tserver
