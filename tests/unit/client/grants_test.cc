// Grants on simulated servers. Without TLS, a client gets a user's limits by acting for that user.
#include "absl/strings/str_cat.h"
#include "simulation/runtime/seeded_random.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kPolicyPath = "/data/current/access-policy";
constexpr Duration kRevocationTimeout = 5s;
constexpr int kServerCount = 5;
constexpr int kRowCount = 60;

class GrantsTest : public SimulatedClusterFixture, public testing::WithParamInterface<int> {
 protected:
  GrantsTest() : SimulatedClusterFixture(kServerCount, /*seed=*/GetParam()) {}

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(10), MakePairs(0, kRowCount));
  }

  TestClient& AddUser(const std::string& name = "alice") {
    CoreOptions options;
    options.rpc.user_name = name;
    return AddClient(std::move(options));
  }

  TestClient& OpenAsUser(const std::string& pattern, Privilege privilege) {
    EXPECT_THAT(AddGrant(pattern, privilege), IsOk());
    TestClient& user = AddUser();
    EXPECT_THAT(user.OpenTable(), IsOk());
    return user;
  }

  absl::Status AddGrant(const std::string& pattern, Privilege privilege) {
    return client().Run<absl::Status>([&](auto on_done) {
      client().core().AddGrant({"alice", pattern, privilege}, 5min, on_done);
    });
  }

  absl::Status RevokeGrants(const std::string& pattern = "",
                            Privilege privilege = Privilege::kAny) {
    return client().Run<absl::Status>([&](auto on_done) {
      client().core().RevokeGrants({"alice", pattern, privilege}, 5min, on_done);
    });
  }

  static std::vector<std::string> ListTableNames(TestClient& user) {
    return user
        .Run<absl::StatusOr<std::vector<std::string>>>(
            [&](auto on_done) { user.core().ListTableNames(60s, on_done); })
        .value();
  }

  static TableDefinition DefineTable(const std::string& name) {
    TableDefinition definition = DefineHashTable(10);
    definition.name = name;
    return definition;
  }

  static void ExpectPrivilege(TestClient& user, Privilege privilege) {
    const auto get_code = [&](Privilege needed) {
      return privilege >= needed ? absl::StatusCode::kOk : absl::StatusCode::kUnauthenticated;
    };
    EXPECT_EQ(user.GetRows({1, 2, 3}).status().code(), get_code(Privilege::kRead));
    EXPECT_EQ(user.ScanSorted().status().code(), get_code(Privilege::kRead));
    const WriteResult result = user.Write(Operation::kUpsert, MakePairs(0, kRowCount));
    EXPECT_EQ(result.status.code(), get_code(Privilege::kWrite)) << result.status;
  }

  void RestartTabletServers() {
    for (int index = 0; index < kServerCount; ++index) {
      simulation::SimulatedNode& node = GetNode(absl::StrCat("tserver", index));
      node.Crash(CrashKind::kPowerLoss);
      node.Start();
      world().RunFor(5s);
    }
  }
};

TEST_P(GrantsTest, EachGrantAppliesAtOnceAndIncludesTheLowerPrivileges) {
  EXPECT_THAT(AddUser().OpenTable().message(), HasSubstr("lacks the privilege read"));
  TestClient& user = OpenAsUser("events", Privilege::kRead);
  ExpectPrivilege(user, Privilege::kRead);
  const WriteResult refused = user.Write(Operation::kUpsert, {{1, -1}});
  EXPECT_EQ(refused.outcome, WriteOutcome::kNotApplied);
  EXPECT_NE(client().GetAmount(1), -1);

  ASSERT_THAT(AddGrant("ev*", Privilege::kWrite), IsOk());
  ExpectPrivilege(user, Privilege::kWrite);
  EXPECT_TRUE(absl::IsUnauthenticated(user.SplitTablets({5})));
  const auto purge = [&](auto on_done) { user.core().PurgeTable(user.table(), {}, on_done); };
  EXPECT_TRUE(absl::IsUnauthenticated(user.Run<absl::Status>(purge)));
  EXPECT_TRUE(absl::IsUnauthenticated(user.AlterTable({.new_name = "ev2"})));
  EXPECT_TRUE(absl::IsUnauthenticated(user.DropTable()));
  EXPECT_TRUE(absl::IsUnauthenticated(user.CreateTable(DefineTable("ev3"))));
  EXPECT_TRUE(absl::IsUnauthenticated(AddUser("bob").OpenTable()));
  EXPECT_TRUE(absl::IsUnauthenticated(user.Run<absl::Status>([&](auto on_done) {
    user.core().AddGrant({"alice", "*", Privilege::kManage}, 60s, on_done);
  })));

  ASSERT_THAT(AddGrant("*", Privilege::kManage), IsOk());
  EXPECT_THAT(user.SplitTablets({5}), IsOk());
  EXPECT_THAT(user.Run<absl::Status>(purge), IsOk());
  ExpectPrivilege(user, Privilege::kManage);
  EXPECT_THAT(user.DropTable(), IsOk());
}

TEST_P(GrantsTest, UserWorksInANamespaceAndCannotLeaveIt) {
  ASSERT_THAT(AddGrant("billing.*", Privilege::kManage), IsOk());
  TestClient& user = AddUser();
  ASSERT_THAT(user.CreateTable(DefineTable("billing.a")), IsOk());
  ExpectPrivilege(user, Privilege::kManage);
  EXPECT_THAT(ListTableNames(user), ElementsAre("billing.a"));
  EXPECT_TRUE(absl::IsUnauthenticated(user.AlterTable({.new_name = "public"})));
  ASSERT_THAT(user.AlterTable({.new_name = "billing.b"}), IsOk());

  TestClient& admin = AddClient();
  ASSERT_THAT(admin.OpenTable("billing.b"), IsOk());
  ASSERT_THAT(admin.AlterTable({.new_name = "archive"}), IsOk());
  world().RunFor(kRevocationTimeout);
  ExpectPrivilege(user, Privilege::kAny);
  EXPECT_TRUE(absl::IsUnauthenticated(user.AlterTable({.new_name = "billing.c"})));
  EXPECT_THAT(ListTableNames(user), ElementsAre());
}

TEST_P(GrantsTest, HandleOfAReplacedTableGivesNotFound) {
  TestClient& writer = OpenAsUser("events", Privilege::kWrite);
  TestClient& getter = OpenAsUser("events", Privilege::kWrite);
  TestClient& scanner = OpenAsUser("events", Privilege::kWrite);
  for (TestClient* user : {&writer, &getter, &scanner}) ExpectPrivilege(*user, Privilege::kWrite);
  ASSERT_THAT(client().DropTable(), IsOk());
  ASSERT_THAT(client().CreateTable(DefineTable("events")), IsOk());
  const auto is_not_found = testing::Property(&absl::Status::code, absl::StatusCode::kNotFound);
  EXPECT_THAT(writer.Write(Operation::kUpsert, MakePairs(0, kRowCount)).status, is_not_found);
  EXPECT_THAT(getter.GetRows({1, 2, 3}).status(), is_not_found);
  EXPECT_THAT(scanner.ScanSorted().status(), is_not_found);
}

TEST_P(GrantsTest, TemporaryTableOfARestoreNeedsItsWholeNamespace) {
  for (const char* name : {"_restore_0123456789ab_1", "billing._restore_0123456789ab_1"}) {
    ASSERT_THAT(AddClient().CreateTable(DefineTable(name)), IsOk());
  }
  for (const char* pattern : {"_*", "_restore_0123456789ab_1", "billing._restore_*", "billing."}) {
    ASSERT_THAT(AddGrant(pattern, Privilege::kManage), IsOk());
  }
  TestClient& user = AddUser();
  EXPECT_THAT(ListTableNames(user), ElementsAre());
  ASSERT_THAT(AddGrant("billing.*", Privilege::kManage), IsOk());
  EXPECT_THAT(ListTableNames(user), ElementsAre("billing._restore_0123456789ab_1"));
}

TEST_P(GrantsTest, RefusalOfOneTableDoesNotFailAnotherInTheSameRequest) {
  TestClient& user = OpenAsUser("*", Privilege::kManage);
  const auto forbidden_table = user.table().shared_from_this();
  ASSERT_THAT(user.CreateTable(DefineTable("own")), IsOk());
  ASSERT_THAT(AddGrant("own", Privilege::kRead), IsOk());
  ASSERT_THAT(RevokeGrants("*"), IsOk());
  world().RunFor(kRevocationTimeout);

  std::vector<PrimaryKey> keys;
  keys.reserve(kRowCount);
  for (int64_t id = 0; id < kRowCount; ++id) keys.push_back({id});
  const Pending<absl::StatusOr<GetResult>> forbidden;
  const Pending<absl::StatusOr<GetResult>> permitted;
  user.core().GetRows(*forbidden_table, keys, 60s, forbidden.MakeCallback());
  user.core().GetRows(user.table(), keys, 60s, permitted.MakeCallback());
  EXPECT_TRUE(absl::IsUnauthenticated(forbidden.Await(world()).status()));
  EXPECT_THAT(permitted.Await(world()).status(), IsOk());
}

TEST_P(GrantsTest, ChangeStreamWorksUntilItsGrantIsRevoked) {
  TestClient& user = OpenAsUser("events", Privilege::kRead);
  const auto open_stream = [&](Duration resolved_interval) {
    const auto open = [&](auto on_done) {
      user.core().OpenChangeStream(user.table(), {.resolved_interval = resolved_interval}, on_done);
    };
    return user.Run<absl::StatusOr<std::shared_ptr<ChangeSource>>>(open).value();
  };
  const auto wait_for_rows = [&](ChangeSource& source) {
    while (true) {
      const auto batch = user.Run<absl::StatusOr<ChangeBatch>>(
          [&](auto on_done) { source.ReadBatch(10s, on_done); });
      if (!batch.ok() || batch->rows.row_count() != 0) return batch.status();
    }
  };
  const std::shared_ptr<ChangeSource> watching_source = open_stream(1h);
  world().RunFor(5s);
  ASSERT_THAT(client().Write(Operation::kUpsert, {{1, 1}}), IsOk());
  EXPECT_THAT(wait_for_rows(*watching_source), IsOk());

  const std::shared_ptr<ChangeSource> source = open_stream(200ms);
  ASSERT_THAT(RevokeGrants(), IsOk());
  world().RunFor(kRevocationTimeout);
  ASSERT_THAT(client().Write(Operation::kUpsert, {{1, 2}}), IsOk());
  EXPECT_TRUE(absl::IsUnauthenticated(wait_for_rows(*source)));
  EXPECT_FALSE(wait_for_rows(*watching_source).ok());
}

TEST_P(GrantsTest, RelayKeepsTheLimitsOfTheUser) {
  TestClient& user = OpenAsUser("events", Privilege::kRead);
  world().RunFor(1s);
  const std::string leader = GetNode(LocateId(1).leader_address).name();
  world().network().SetLinkBlocked(user.name(), leader, true);
  EXPECT_THAT(user.GetRows({1}).status(), IsOk());
  ASSERT_GT(user.GetCounter("relays_selected_total"), 0);
  EXPECT_FALSE(user.Write(Operation::kUpsert, {{1, -1}}, 5s).status.ok());
  world().RunFor(10s);
  EXPECT_NE(client().GetAmount(1), -1);
}

TEST_P(GrantsTest, RestartedServersEnforceTheGrantsWithoutMasters) {
  TestClient& user = OpenAsUser("events", Privilege::kWrite);
  ASSERT_THAT(AddGrant("events", Privilege::kRead), IsOk());
  ASSERT_THAT(RevokeGrants("events", Privilege::kWrite), IsOk());
  world().RunFor(10s);
  CrashMasters();
  RestartTabletServers();
  EXPECT_THAT(user.GetRows({1, 2, 3}).status(), IsOk());
  EXPECT_TRUE(absl::IsUnauthenticated(user.Write(Operation::kUpsert, {{1, -1}}).status));
}

TEST_P(GrantsTest, RevocationThatHasReturnedOutlivesTheMasters) {
  TestClient& user = OpenAsUser("events", Privilege::kWrite);
  ExpectPrivilege(user, Privilege::kWrite);
  ASSERT_THAT(RevokeGrants(), IsOk());
  CrashMasters();
  ExpectPrivilege(user, Privilege::kAny);
}

TEST_P(GrantsTest, NewTableIsUsableIfTheMastersFailAtOnce) {
  ASSERT_THAT(AddGrant("billing.*", Privilege::kManage), IsOk());
  TestClient& user = AddUser();
  ASSERT_THAT(user.CreateTable(DefineTable("billing.a")), IsOk());
  CrashMasters();
  ExpectPrivilege(user, Privilege::kWrite);
}

TEST_P(GrantsTest, DamagedPolicyFileIsReplaced) {
  TestClient& user = OpenAsUser("events", Privilege::kRead);
  world().RunFor(2s);
  for (int index = 0; index < kServerCount; ++index) {
    GetNode(absl::StrCat("tserver", index)).disk().FlipBit(kPolicyPath, /*bit_index=*/150);
  }
  RestartTabletServers();
  ExpectPrivilege(user, Privilege::kRead);
}

TEST_P(GrantsTest, InvalidChangesAreRefused) {
  EXPECT_THAT(AddGrant("a*b", Privilege::kRead).message(), HasSubstr("last character"));
  EXPECT_TRUE(absl::IsInvalidArgument(AddGrant("", Privilege::kRead)));
  EXPECT_TRUE(absl::IsInvalidArgument(AddGrant("a", Privilege::kAny)));
  ASSERT_THAT(AddGrant("a*", Privilege::kRead), IsOk());
  EXPECT_TRUE(absl::IsNotFound(RevokeGrants("ab")));
  EXPECT_TRUE(absl::IsNotFound(RevokeGrants("a*", Privilege::kWrite)));
  EXPECT_THAT(RevokeGrants(), IsOk());
}

// One server or master fails at a random moment of each change, and restarts a little later.
TEST_P(GrantsTest, ChangesApplyWhileServersAndMastersCrash) {
  TestClient& user = OpenAsUser("events", Privilege::kRead);
  simulation::SeededRandom random(GetParam());
  for (int round = 0; round < 12; ++round) {
    const uint64_t index = random.GenerateBelow(kServerCount + 3);
    simulation::SimulatedNode& victim =
        GetNode(index < 3 ? absl::StrCat("master", index) : absl::StrCat("tserver", index - 3));
    const Grant grant{"alice", "ev*", Privilege::kWrite};
    const bool is_grant = round % 2 == 0;
    const Pending<absl::Status> change;
    is_grant ? client().core().AddGrant(grant, 60s, change.MakeCallback())
             : client().core().RevokeGrants(grant, 60s, change.MakeCallback());
    world().RunFor(random.GenerateDuration(10us, 3ms));
    victim.Crash(random.GenerateBool(50) ? CrashKind::kKill : CrashKind::kPowerLoss);
    ASSERT_THAT(change.Await(world()), IsOk());
    if (is_grant) ExpectPrivilege(user, Privilege::kWrite);
    world().RunFor(kRevocationTimeout);
    victim.Start();
    world().RunFor(random.GenerateDuration(1ms, 200ms));
    if (!is_grant) {
      EXPECT_FALSE(user.Write(Operation::kUpsert, MakePairs(kRowCount, 2 * kRowCount)).status.ok());
    }
    world().RunFor(10s);
    EXPECT_EQ(user.ScanSorted().value(), MakePairs(0, kRowCount));
  }
}

INSTANTIATE_TEST_SUITE_P(, GrantsTest, testing::Range(1, 4), testing::PrintToStringParamName());

}  // namespace
}  // namespace nyala::client
