#include "rpc/cluster_vote.h"

#include <algorithm>
#include <set>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"

namespace nyala::rpc {

ClusterVote::ClusterVote(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) results_.try_emplace(address);
}

void ClusterVote::RecordMaster(const std::string& address, ClusterId cluster_id,
                               const proto::MasterList& master_list) {
  if (results_.contains(address)) results_[address] = {State::kAnswered, cluster_id, master_list};
}

void ClusterVote::RecordFailure(const std::string& address) {
  if (results_.contains(address)) results_[address] = {.state = State::kFailed};
}

bool ClusterVote::HasMajority(ClusterId cluster_id) const {
  std::set<std::string> member_addresses;
  std::set<std::string> configured_addresses;
  for (const auto& [address, result] : results_) {
    if (result.cluster_id != cluster_id) continue;
    const proto::MasterList& list = result.master_list;
    member_addresses.insert(list.member_addresses().begin(), list.member_addresses().end());
    configured_addresses.insert(list.configured_addresses().begin(),
                                list.configured_addresses().end());
  }
  // Masters without a cluster abstain if they are about to extend a group that the list names.
  const size_t listed_member_count = std::ranges::count_if(
      member_addresses, [&](const std::string& address) { return results_.contains(address); });
  const bool is_group_listed =
      member_addresses.size() <= 1 || listed_member_count > member_addresses.size() / 2;
  size_t vote_count = 0;
  size_t voter_count = results_.size();
  for (const auto& [address, result] : results_) {
    if (result.cluster_id) {
      if (result.cluster_id == cluster_id) ++vote_count;
    } else if (member_addresses.contains(address) ||
               (result.state != State::kPending && configured_addresses.contains(address))) {
      ++vote_count;
    } else if (result.state == State::kAnswered && is_group_listed) {
      --voter_count;
    }
  }
  return vote_count > voter_count / 2;
}

ClusterId ClusterVote::FindMajority() const {
  std::set<ClusterId> cluster_ids;
  for (const auto& [address, result] : results_) {
    if (result.cluster_id && HasMajority(result.cluster_id)) cluster_ids.insert(result.cluster_id);
  }
  return cluster_ids.size() == 1 ? *cluster_ids.begin() : ClusterId();
}

bool ClusterVote::IsUndecided() const {
  return !FindMajority() && std::ranges::any_of(results_, [](const auto& entry) {
    return static_cast<bool>(entry.second.cluster_id);
  });
}

bool ClusterVote::IsTied() const {
  return !FindMajority() && std::ranges::all_of(results_, [](const auto& entry) {
    return static_cast<bool>(entry.second.cluster_id);
  });
}

std::string ClusterVote::DescribeResults() const {
  const auto append_result = [](std::string* text, const auto& entry) {
    const auto& [address, result] = entry;
    if (result.cluster_id) {
      absl::StrAppendFormat(text, "%s belongs to cluster %016x", address,
                            result.cluster_id.value());
    } else {
      absl::StrAppendFormat(text, "%s %s", address,
                            result.state == State::kAnswered ? "belongs to no cluster"
                                                             : "has not answered as a master");
    }
  };
  return absl::StrFormat(
      "no cluster has a majority of the listed masters (%s); list the current masters of one "
      "cluster",
      absl::StrJoin(results_, ", ", append_result));
}

}  // namespace nyala::rpc
