// A recovery of the catalog from a copy that lacks a change of the grants.
#include "unit/recovery/master_recovery_fixture.h"

namespace nyala::client {
namespace {

TEST_F(MasterRecoveryTest, LaterGrantsAndRevocationsSurvive) {
  CreateTable(DefineHashTable(5), MakePairs(0, 10));
  ClientCore& core = client().core();
  const Grant revoked{"alice", "events", Privilege::kRead};
  const Grant added{"bob", "ev*", Privilege::kRead};
  const auto run_change = [&](auto start) {
    ASSERT_THAT(client().Run<absl::Status>(start), IsOk());
  };
  run_change([&](auto on_done) { core.AddGrant(revoked, 60s, on_done); });
  const DiskImage backup = BackUpMaster();
  run_change([&](auto on_done) { core.RevokeGrants(revoked, 60s, on_done); });
  run_change([&](auto on_done) { core.AddGrant(added, 60s, on_done); });
  run_change([&](auto on_done) { core.RevokeCertificate("00:AB:12", 60s, on_done); });
  world().RunFor(2s);

  RecoverFromBackup(backup);
  TestClient& admin = AddClient();
  const auto policy = admin.Run<absl::StatusOr<AccessPolicy>>(
      [&](auto on_done) { admin.core().GetAccessPolicy(60s, on_done); });
  EXPECT_THAT(policy.value().grants, testing::ElementsAre(added));
  EXPECT_THAT(policy.value().revoked_serial_numbers, testing::ElementsAre("ab12"));
  CoreOptions options;
  options.rpc.user_name = "bob";
  EXPECT_EQ(OpenOtherClient(options).ScanSorted().value(), MakePairs(0, 10));
}

TEST_F(MasterRecoveryTest, RenamedTableDoesNotReturnToTheUsersOfItsFormerName) {
  CreateTable(DefineHashTable(5), MakePairs(0, 10));
  CreateNamedTable("even", MakePairs(0, 3));
  ASSERT_THAT(client().Run<absl::Status>([&](auto on_done) {
    client().core().AddGrant({"alice", "ev*", Privilege::kRead}, 60s, on_done);
  }),
              IsOk());
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.new_name = "secret"}), IsOk());

  EXPECT_THAT(RecoverFromBackup(backup), testing::Contains(testing::HasSubstr("'recovered_1'")));
  CoreOptions options;
  options.rpc.user_name = "alice";
  TestClient& user = AddClient(options);
  EXPECT_TRUE(absl::IsNotFound(user.OpenTable("events")));
  EXPECT_THAT(user.OpenTable("even"), IsOk());
  EXPECT_EQ(ScanByName("recovered_1").value(), MakePairs(0, 10));
}

}  // namespace
}  // namespace nyala::client
