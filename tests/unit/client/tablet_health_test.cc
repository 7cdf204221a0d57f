// The assessment of a tablet from its servers' answers.
#include "client/admin/tablet_health.h"

#include <gtest/gtest.h>

namespace nyala::client {
namespace {

// Of a server with one replica of tablet 1.
proto::GetServerStatusResponse MakeStatus(uint64_t term, bool is_leader,
                                          std::initializer_list<uint64_t> voter_ids = {}) {
  proto::GetServerStatusResponse status;
  status.set_is_active(true);
  proto::ReplicaStatus& replica = *status.add_replicas();
  replica.set_tablet_id(1);
  replica.set_term(term);
  replica.set_is_leader(is_leader);
  for (const uint64_t server_id : voter_ids) {
    proto::Member& member = *replica.mutable_committed_configuration()->add_members();
    member.set_server_id(server_id);
    member.set_role(proto::Member::VOTER);
  }
  return status;
}

TEST(ReplicaSurveyTest, RepetitionForAnotherTabletDoesNotMixOldAndNewStates) {
  ReplicaSurvey survey;
  survey.AddReplicas(ServerId(1), MakeStatus(1, /*is_leader=*/true, {1, 2, 3}));
  survey.AddReplicas(ServerId(2), MakeStatus(1, /*is_leader=*/false));
  survey.AddReplicas(ServerId(3), MakeStatus(1, /*is_leader=*/false));
  survey.RestartTablets({TabletId(2)});
  // Meanwhile, the leader of tablet 1 was moved to server 4.
  survey.AddReplicas(ServerId(2), MakeStatus(2, /*is_leader=*/false));
  survey.AddReplicas(ServerId(3), MakeStatus(2, /*is_leader=*/false));
  survey.AddReplicas(ServerId(4), MakeStatus(2, /*is_leader=*/true, {2, 3, 4}));
  EXPECT_EQ(survey.AssessTablet(TabletId(1), 3).reason, "");
}

}  // namespace
}  // namespace nyala::client
