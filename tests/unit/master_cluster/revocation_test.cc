// A revocation stays in effect on a master that restarts without a quorum.
#include <gtest/gtest.h>

#include "proto/access.pb.h"
#include "rpc/access_policy.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

class RevocationTest : public testing::Test {
 protected:
  // The commands of the cluster's start must not follow the revocation.
  void SetUp() override {
    cluster_.InitializeCluster();
    cluster_.world.RunFor(1min);
  }

  void ChangeAccess(proto::ChangeAccessRequest request) {
    request.set_request_id(++last_request_id_);
    ASSERT_TRUE(
        cluster_.CallLeader<proto::ChangeAccessResponse>(proto::METHOD_CHANGE_ACCESS, request)
            .ok());
    cluster_.world.RunFor(10s);
  }

  // Starts one master at a time.
  std::vector<proto::AccessPolicy> ListPoliciesAfterRestart() {
    for (TestServer& server : cluster_.masters)
      server.node.Crash(simulation::CrashKind::kPowerLoss);
    std::vector<proto::AccessPolicy> policies;
    for (TestServer& server : cluster_.masters) {
      server.node.Start();
      cluster_.world.RunFor(5s);
      policies.push_back(server.master->GetAuthorizer().FindPolicy()->message());
      server.node.Crash(simulation::CrashKind::kPowerLoss);
    }
    return policies;
  }

  TestCluster cluster_{/*tserver_count=*/3};
  uint64_t last_request_id_ = 0;
};

TEST_F(RevocationTest, CertificateStaysRevoked) {
  proto::ChangeAccessRequest request;
  request.set_revoke_serial_number("7f");
  ChangeAccess(request);
  for (const proto::AccessPolicy& policy : ListPoliciesAfterRestart()) {
    EXPECT_EQ(policy.revoked_serial_numbers_size(), 1);
  }
}

TEST_F(RevocationTest, GrantStaysRevoked) {
  proto::ChangeAccessRequest request;
  request.mutable_grant()->set_user_name("alice");
  request.mutable_grant()->set_table_pattern("*");
  request.mutable_grant()->set_privilege(proto::PRIVILEGE_READ);
  ChangeAccess(request);
  request.mutable_revoke()->set_user_name("alice");
  ChangeAccess(request);
  for (const proto::AccessPolicy& policy : ListPoliciesAfterRestart()) {
    EXPECT_EQ(policy.grants_size(), 0);
  }
}

}  // namespace
}  // namespace nyala::master
