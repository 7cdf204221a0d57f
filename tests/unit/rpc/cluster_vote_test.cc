#include "rpc/cluster_vote.h"

#include <gtest/gtest.h>

namespace nyala::rpc {
namespace {

constexpr ClusterId kOwnId(1);
constexpr ClusterId kForeignId(2);

proto::MasterList MakeList(const std::vector<std::string>& members,
                           const std::vector<std::string>& configured = {}) {
  proto::MasterList list;
  list.mutable_member_addresses()->Assign(members.begin(), members.end());
  list.mutable_configured_addresses()->Assign(configured.begin(), configured.end());
  return list;
}

TEST(ClusterVoteTest, OneMemberDecidesForACorrectList) {
  ClusterVote vote({"a", "b", "c"});
  vote.RecordMaster("b", kOwnId, MakeList({"a", "b", "c"}));
  EXPECT_EQ(vote.FindMajority(), kOwnId);
}

TEST(ClusterVoteTest, MastersWithoutAListNeedAPlainMajority) {
  ClusterVote vote({"a", "b", "c"});
  vote.RecordMaster("a", kForeignId);
  vote.RecordMaster("b", kOwnId);
  EXPECT_FALSE(vote.FindMajority());
  EXPECT_FALSE(vote.IsTied());
  vote.RecordMaster("c", kOwnId);
  EXPECT_EQ(vote.FindMajority(), kOwnId);
}

TEST(ClusterVoteTest, ForeignMasterWinsNeitherOverFailedNorOverEmptyMasters) {
  ClusterVote vote({"x", "x", "b", "c"});
  vote.RecordMaster("x", kForeignId, MakeList({"x", "y", "z"}, {"x", "y", "z"}));
  EXPECT_FALSE(vote.FindMajority());
  for (const char* address : {"b", "c"}) vote.RecordFailure(address);
  EXPECT_FALSE(vote.FindMajority());
  for (const char* address : {"b", "c"}) vote.RecordMaster(address, ClusterId());
  EXPECT_FALSE(vote.FindMajority());
}

TEST(ClusterVoteTest, FormerMembersCountOnlyAfterTheirCallsHaveFailed) {
  ClusterVote vote({"a", "b", "c"});
  vote.RecordMaster("a", kOwnId, MakeList({"a", "d", "e"}, {"a", "b", "c"}));
  EXPECT_FALSE(vote.FindMajority());
  vote.RecordFailure("b");
  EXPECT_EQ(vote.FindMajority(), kOwnId);
}

TEST(ClusterVoteTest, EmptyMastersMayExtendASoleMaster) {
  ClusterVote vote({"a", "b", "c"});
  vote.RecordMaster("a", kOwnId, MakeList({"a"}, {"a"}));
  for (const char* address : {"b", "c"}) vote.RecordMaster(address, ClusterId());
  EXPECT_EQ(vote.FindMajority(), kOwnId);
}

}  // namespace
}  // namespace nyala::rpc
