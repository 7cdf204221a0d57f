// Changes of `auto_split` under a scripted master, which ignores them as release 0.5.0 does.
#include "base/release.h"
#include "client/table_description.h"
#include "proto/master.pb.h"
#include "proto/replication.pb.h"
#include "rpc/rpc_server.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

constexpr absl::StatusCode kRefusal = absl::StatusCode::kFailedPrecondition;

class EarlierMasterTest : public testing::Test {
 protected:
  void SetUp() override {
    const proto::CreateTableRequest creation = MakeCreateTableRequest(DefineHashTable(1)).value();
    proto::TableInfo& table = *table_response_.mutable_table();
    table.set_table_id(1);
    table.set_version(1);
    table.set_name(creation.name());
    table.set_schema(creation.schema());
    table.set_partition_schema(creation.partition_schema());
    StartMaster();
    client_.emplace(world_, world_.AddNode("client"),
                    CoreOptions{.master_addresses = {"master:7051"}});
    ASSERT_THAT(client_->OpenTable(), IsOk());
  }

  void StartMaster() {
    simulation::SimulatedNode& node = world_.AddNode("master");
    master_node_ = &node;
    rpc::RpcServer& server =
        node.Own(rpc::RpcServer::Listen(node.runtime(), "master:7051").value());
    server.SetIdentity(ClusterId(1), ServerId(1));
    server.RegisterMethod<proto::GetServerStatusRequest>(
        proto::METHOD_GET_SERVER_STATUS, [](const auto& /*request*/, auto call) {
          proto::GetServerStatusResponse response;
          response.set_is_master(true);
          response.set_cluster_id(1);
          response.mutable_info()->set_min_feature_level(kInitialFeatureLevel);
          response.mutable_info()->set_max_feature_level(kRelease06FeatureLevel - 1);
          call->Respond(response);
        });
    server.RegisterMethod<proto::GetTableRequest>(
        proto::METHOD_GET_TABLE,
        [this](const auto& /*request*/, auto call) { call->Respond(table_response_); });
    server.RegisterMethod<proto::GetLocationsRequest>(
        proto::METHOD_GET_LOCATIONS,
        [](const auto& /*request*/, auto call) { call->Respond(proto::GetLocationsResponse()); });
    server.RegisterMethod<proto::AlterTableRequest>(
        proto::METHOD_ALTER_TABLE, [this](const auto& /*request*/, auto call) {
          ++alteration_count_;
          proto::AlterTableResponse response;
          *response.mutable_table() = table_response_.table();
          call->Respond(response);
        });
  }

  proto::GetTableResponse table_response_;
  int alteration_count_ = 0;
  simulation::SimulatedWorld world_{/*seed=*/1};
  simulation::SimulatedNode* master_node_ = nullptr;
  std::optional<TestClient> client_;
};

TEST_F(EarlierMasterTest, ChangeOfAutoSplitIsRefusedWithoutEffect) {
  for (const bool is_enabled : {false, true}) {
    table_response_.mutable_table()->set_auto_split(is_enabled);
    EXPECT_THAT(client_->AlterTable({.auto_split = !is_enabled}),
                HasError(kRefusal, "the table is unchanged"));
  }
  EXPECT_EQ(alteration_count_, 0);
  EXPECT_THAT(client_->AlterTable({.auto_split = true}), IsOk());
}

// The upgrade may have been finalized since the last answer.
TEST_F(EarlierMasterTest, CachedFeatureLevelRefusesNoConditionalWrite) {
  const auto write_conditionally = [&] {
    const RowBatch expected = RowBatchBuilder({"amount"}).AddRow({int64_t{0}}).Finish();
    return client_
        ->Run<WriteResult>([&](auto on_done) {
          client_->core().Write(
              PrepareWrite(client_->table(), {Operation::kUpdate, MakeRows({{1, 5}}), expected}),
              5s, on_done);
        })
        .status;
  };
  table_response_.set_feature_level(kRelease06FeatureLevel - 1);
  EXPECT_THAT(write_conditionally(), HasError(kRefusal, "need feature level"));
  master_node_->Crash(simulation::CrashKind::kKill);
  EXPECT_TRUE(absl::IsUnavailable(write_conditionally()));
}

TEST_F(EarlierMasterTest, ChangeOfAutoSplitFailsIfTheLeaderChangesAfterTheCheck) {
  table_response_.mutable_table()->set_auto_split(true);
  table_response_.set_feature_level(kRelease06FeatureLevel - 1);
  EXPECT_THAT(client_->AlterTable({.auto_split = false}),
              HasError(kRefusal, "any other changes were applied"));
}

}  // namespace
}  // namespace nyala::client
