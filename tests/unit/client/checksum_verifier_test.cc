// The checksum comparison, against servers that give scripted digests.
#include "client/admin/checksum_verifier.h"

#include "proto/tserver.pb.h"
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

TEST(ChecksumVerifierTest, ReportsAMismatchAndAMissingDigest) {
  simulation::SimulatedWorld world(/*seed=*/1);
  ReplicaSurvey survey;
  std::vector<ServerId> servers;
  for (uint64_t id = 1; id <= 3; ++id) {
    simulation::SimulatedNode& node = world.AddNode(absl::StrCat("tserver", id));
    const std::string address = node.name() + ":7051";
    rpc::RpcServer& server = node.Own(rpc::RpcServer::Listen(node.runtime(), address).value());
    server.RegisterMethod<proto::GetTimestampRequest>(
        proto::METHOD_GET_TIMESTAMP,
        [](const auto& /*request*/, auto call) { call->Respond(proto::GetTimestampResponse()); });
    server.RegisterMethod<proto::ChecksumReplicasRequest>(
        proto::METHOD_CHECKSUM_REPLICAS,
        [id](const auto& request, auto call) { ServeChecksums(id, request, *call); });
    survey.AddServer(servers.emplace_back(id), address);
  }
  simulation::SimulatedNode& node = world.AddNode("client");
  CoreContext& context = node.Own(std::make_unique<CoreContext>(node.runtime(), CoreOptions{}));

  const Pending<std::vector<ChecksumOutcome>> pending;
  VerifyChecksums(context, survey,
                  {{TabletId(10), servers}, {TabletId(11), servers}, {TabletId(12), servers}},
                  context.scheduler().ComputeDeadline(10s), pending.MakeCallback());
  const std::vector<ChecksumOutcome> outcomes = pending.Await(world);
  EXPECT_EQ(outcomes[0].problem, "");
  EXPECT_TRUE(outcomes[1].is_mismatch);
  EXPECT_THAT(outcomes[1].problem, HasSubstr("tserver3:7051 has 0 rows with checksum 2"));
  EXPECT_FALSE(outcomes[2].is_mismatch);
  EXPECT_THAT(outcomes[2].problem, HasSubstr("tserver3:7051 gave no checksum"));
}

}  // namespace
}  // namespace nyala::client
