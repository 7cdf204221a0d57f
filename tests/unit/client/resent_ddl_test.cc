// DDL requests that are resent after the catalog has evicted their outcome.
#include "gtest/gtest-spi.h"
#include "master/catalog/catalog.h"
#include "proto/master.pb.h"
#include "rpc/rpc_client.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;

class ResentDdlTest : public SimulatedClusterFixture {
 protected:
  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable());
    sender_ = &OpenOtherClient();
    ASSERT_THAT(sender_->AlterTable({.history_retention = 1h}), IsOk());
  }

  // The masters execute the request that `sender_` has just started, and their response is lost.
  void LoseResponse() {
    for (const char* name : {"master0", "master1", "master2"}) {
      world().network().SetLinkBlocked(name, sender_->name(), true);
    }
    world().RunFor(300ms);
    world().network().Partition({sender_->name()});
    world().RunFor(2s);
  }

  void EvictOutcomes() {
    for (size_t count = 0; count < master::kMaxRequestRecordCount; ++count) {
      ASSERT_THAT(client().DropTable("missing"), HasError(StatusCode::kNotFound, ""));
    }
  }

  void ExpectUnknownOutcome() {
    EvictOutcomes();
    world().network().Heal();
    EXPECT_THAT(outcome_.Await(world()),
                HasError(StatusCode::kUnavailable, "may have taken effect"));
  }

  TestClient* sender_ = nullptr;
  Pending<absl::Status> outcome_;
};

TEST_F(ResentDdlTest, DropSparesTheTableThatHasTakenTheName) {
  sender_->core().DropTable("events", 1h, outcome_.MakeCallback());
  LoseResponse();
  CreateTable(DefineHashTable(), {{1, 1}});
  ExpectUnknownOutcome();
  EXPECT_EQ(OpenOtherClient().GetAmount(1), 1);
}

TEST_F(ResentDdlTest, AlterationSparesTheColumnThatHasTakenTheName) {
  ASSERT_THAT(sender_->AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  sender_->core().AlterTable(sender_->table(), {.columns = {.drop_columns = {"extra"}}}, 1h,
                             outcome_.MakeCallback());
  LoseResponse();
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  ExpectUnknownOutcome();
  EXPECT_EQ(OpenOtherClient().table().GetDescription()->schema->column(2).name, "extra");
}

TEST_F(ResentDdlTest, RequestWithAKeptOutcomeGetsIt) {
  EvictOutcomes();
  ASSERT_THAT(sender_->AlterTable({.history_retention = 2h}), IsOk());
  sender_->core().DropTable("events", 1h, outcome_.MakeCallback());
  LoseResponse();
  CreateTable(DefineHashTable(), {{1, 1}});
  world().network().Heal();
  EXPECT_THAT(outcome_.Await(world()), IsOk());
  EXPECT_EQ(OpenOtherClient().GetAmount(1), 1);
}

// An expected failure: a client of release 0.5.0 sets no `issue_timestamp`.
TEST_F(ResentDdlTest, KnownIssueDropWithoutATimestampTakesEffectAgain) {
  simulation::SimulatedNode& node = world().AddNode("previous-client");
  rpc::RpcClient& rpc_client = node.Own(rpc::RpcClient::Create(node.runtime()));
  proto::DropTableRequest request;
  request.set_request_id(7);
  request.set_name("events");
  // Only the leader executes it.
  const auto send_to_all_masters = [&] {
    for (const std::string& address : master_addresses()) {
      const Pending<bool> completion;
      rpc_client.Call<proto::DropTableResponse>(
          {.address = address, .timeout = 60s}, proto::METHOD_DROP_TABLE, request, {},
          [on_done = completion.MakeCallback()](const auto& reply) {
            if (!reply.ok() || reply->is_last) on_done(true);
          });
      completion.Await(world());
    }
  };
  send_to_all_masters();
  CreateTable(DefineHashTable(), {{1, 1}});
  send_to_all_masters();
  ASSERT_THAT(AddClient().OpenTable(), IsOk());

  EvictOutcomes();
  send_to_all_masters();
  const bool is_table_dropped = absl::IsNotFound(AddClient().OpenTable());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_table_dropped), "is_table_dropped");
}

}  // namespace
}  // namespace nyala::client
