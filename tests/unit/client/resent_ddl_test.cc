// DDL requests that are resent after the catalog has evicted their outcome.
#include "master/catalog/catalog.h"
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

}  // namespace
}  // namespace nyala::client
