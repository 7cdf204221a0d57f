// The checksum comparison, against servers that give scripted digests.
#include "client/admin/checksum_verifier.h"

#include "proto/tserver_admin.pb.h"
#include "proto/tserver_read.pb.h"
#include "rpc/rpc_server.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using testing::HasSubstr;

// Server 3 differs on tablet 11, and cannot read tablet 12.
void ServeChecksums(uint64_t server_id, const proto::ChecksumReplicasRequest& request,
                    rpc::ServerCall& call) {
  proto::ChecksumReplicasResponse response;
  for (const auto& replica : request.replicas()) {
    auto& result = *response.add_results();
    result.set_tablet_id(replica.tablet_id());
    result.set_fence_index(1);
    result.set_checksum(server_id == 3 && replica.tablet_id() == 11 ? 2 : 1);
    if (server_id == 3 && replica.tablet_id() == 12) {
      result.mutable_error()->set_code(proto::TabletError::REPLICA_NOT_FOUND);
    }
  }
  call.Respond(response);
}

class ChecksumVerifierTest : public testing::Test {
 protected:
  // `serve` takes the server's ID, a request and its call.
  template <typename Serve>
  void AddServers(uint64_t count, Serve serve) {
    for (uint64_t id = 1; id <= count; ++id) {
      simulation::SimulatedNode& node = world_.AddNode(absl::StrCat("tserver", id));
      const std::string address = node.name() + ":7051";
      rpc::RpcServer& server = node.Own(rpc::RpcServer::Listen(node.runtime(), address).value());
      server.RegisterMethod<proto::GetTimestampRequest>(
          proto::METHOD_GET_TIMESTAMP,
          [](const auto& /*request*/, auto call) { call->Respond(proto::GetTimestampResponse()); });
      server.RegisterMethod<proto::ChecksumReplicasRequest>(
          proto::METHOD_CHECKSUM_REPLICAS,
          [id, serve](const auto& request, auto call) { serve(id, request, *call); });
      survey_.AddServer(ServerId(id), address);
    }
  }

  std::vector<ChecksumOutcome> VerifyTargets(std::vector<ChecksumTarget> targets) {
    simulation::SimulatedNode& node = world_.AddNode("client");
    CoreContext& context = node.Own(std::make_unique<CoreContext>(node.runtime(), CoreOptions{}));
    const Pending<std::vector<ChecksumOutcome>> pending;
    VerifyChecksums(context, survey_, std::move(targets), 10s, pending.MakeCallback());
    return pending.Await(world_);
  }

  simulation::SimulatedWorld world_{/*seed=*/1};
  ReplicaSurvey survey_;
};

TEST_F(ChecksumVerifierTest, BoundsTheRequestsAndTheTabletsInProgress) {
  constexpr uint64_t kServerCount = 100;
  constexpr uint64_t kTabletCount = kServerCount * 1500;
  size_t request_count = 0;
  int64_t running_tablet_count = 0;
  int64_t max_running_tablet_count = 0;
  AddServers(kServerCount, [&](uint64_t /*server_id*/, const auto& request, rpc::ServerCall& call) {
    ++request_count;
    const bool is_for_leader = request.replicas(0).fence_index() == 0;
    running_tablet_count += (is_for_leader ? 1 : -1) * request.replicas_size();
    max_running_tablet_count = std::max(max_running_tablet_count, running_tablet_count);
    ServeChecksums(/*server_id=*/1, request, call);
  });
  std::vector<ChecksumTarget> targets;
  for (uint64_t id = 1; id <= kTabletCount; ++id) {
    targets.push_back(
        {TabletId(id), {ServerId(id % kServerCount + 1), ServerId((id + 1) % kServerCount + 1)}});
  }
  EXPECT_THAT(VerifyTargets(std::move(targets)),
              testing::Each(testing::Field(&ChecksumOutcome::problem, "")));
  EXPECT_LE(max_running_tablet_count, 32 * 1024);
  // Two batches for each leader, and one follower for each batch.
  EXPECT_EQ(request_count, 4 * kServerCount);
}

TEST_F(ChecksumVerifierTest, ReportsAMismatchAndAMissingDigest) {
  AddServers(3, ServeChecksums);
  const ServerIds servers = {ServerId(1), ServerId(2), ServerId(3)};
  const std::vector<ChecksumOutcome> outcomes =
      VerifyTargets({{TabletId(10), servers}, {TabletId(11), servers}, {TabletId(12), servers}});
  EXPECT_EQ(outcomes[0].problem, "");
  EXPECT_TRUE(outcomes[1].is_mismatch);
  EXPECT_THAT(outcomes[1].problem, HasSubstr("tserver3:7051 has 0 rows with checksum 2"));
  EXPECT_FALSE(outcomes[2].is_mismatch);
  EXPECT_THAT(outcomes[2].problem, HasSubstr("tserver3:7051 gave no checksum"));
}

}  // namespace
}  // namespace nyala::client
