#include "unit/replication/list_cluster.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/hosted_replica.h"

namespace nyala::replication {
namespace {

std::string GetAddress(size_t server) { return absl::StrCat("server", server, ":7000"); }

}  // namespace

ListCluster::ListCluster(size_t server_count, HostOptions options, uint64_t seed)
    : options_(std::move(options)), servers_(server_count), world_(seed) {
  options_.data_directory = "/data";
  options_.observer = this;
  for (size_t server = 0; server < server_count; ++server) {
    world_.AddNode(absl::StrCat("server", server)).SetProgram([this, server] {
      StartServer(server);
    });
    StartServer(server);
  }
  world_.RunFor(100ms);
}

void ListCluster::StartServer(size_t server) {
  HostOptions options = options_;
  options.advertised_address = GetAddress(server);
  servers_[server] =
      &GetNode(server).Own(std::make_unique<ListServer>(GetNode(server).runtime(), options));
}

void ListCluster::CreateTablet(const std::vector<size_t>& servers) {
  const TabletId tablet_id = tablet_ids_.emplace_back(tablet_ids_.size() + 1);
  proto::Configuration configuration;
  for (const size_t server : servers) {
    configuration.add_members()->set_server_id(GetHost(server).GetServerId().value());
  }
  for (const size_t server : servers) {
    for (const size_t peer : servers) {
      GetHost(server).SetServerAddress(GetHost(peer).GetServerId(), GetAddress(peer));
    }
    ASSERT_TRUE(GetHost(server).CreateReplica(tablet_id, configuration, {}).ok());
  }
}

void ListCluster::CreateTablets(uint64_t tablet_count, bool spreads_leaders) {
  for (uint64_t number = 1; number <= tablet_count; ++number) {
    const size_t first = spreads_leaders ? number % 3 : 0;
    CreateTablet({first, (first + 1) % 3, (first + 2) % 3});
  }
  ASSERT_TRUE(world_.RunUntil([&] { return HasAllLeaders(); }));
}

std::optional<size_t> ListCluster::FindLeader(TabletId tablet_id) {
  std::optional<size_t> leader;
  Term term;
  for (size_t server = 0; server < server_count(); ++server) {
    if (!GetNode(server).is_running() || GetNode(server).is_paused()) continue;
    const Replica* replica = GetHost(server).FindReplica(tablet_id);
    if (replica != nullptr && replica->IsReadyLeader() && replica->GetTerm() > term) {
      leader = server;
      term = replica->GetTerm();
    }
  }
  return leader;
}

Replica& ListCluster::GetLeader(TabletId tablet_id) {
  return *GetHost(FindLeader(tablet_id).value()).FindReplica(tablet_id);
}

bool ListCluster::HasAllLeaders(std::optional<size_t> excluded_server) {
  return std::ranges::all_of(tablet_ids_, [&](TabletId tablet_id) {
    const std::optional<size_t> leader = FindLeader(tablet_id);
    return leader && leader != excluded_server;
  });
}

const ListStateMachine* ListCluster::FindList(size_t server, TabletId tablet_id) {
  return GetNode(server).is_running() ? servers_[server]->FindList(tablet_id) : nullptr;
}

void ListCluster::AppendToAll(size_t count) {
  for (size_t round = 0; round < count; ++round) {
    size_t pending_count = tablet_ids_.size();
    for (const TabletId tablet_id : tablet_ids_) {
      Replica& leader = GetLeader(tablet_id);
      const Proposal proposal =
          leader.Propose(SharedBuffer(absl::StrCat(++command_count_, std::string(200, 'x'))))
              .value();
      leader.WaitUntilApplied(proposal.index, [&](const auto& /*index*/) { --pending_count; });
    }
    NYALA_CHECK(world_.RunUntil([&] { return pending_count == 0; }), "commands did not commit");
  }
}

absl::Status ListCluster::ReplaceReplica(TabletId tablet_id, ServerId old_server_id,
                                         size_t new_server) {
  Replica& leader = GetLeader(tablet_id);
  proto::ReplaceReplicaRequest::Replacement replacement;
  replacement.set_expected_configuration_index(
      leader.GetStatus().committed_configuration().index());
  replacement.set_old_server_id(old_server_id.value());
  *replacement.mutable_new_server() =
      MakeServerAddress(GetHost(new_server).GetServerId(), GetAddress(new_server));
  return leader.ReplaceReplica(replacement);
}

bool ListCluster::HasConverged() {
  return HasAllLeaders() && std::ranges::all_of(tablet_ids_, [&](TabletId tablet_id) {
           const ListStateMachine& expected = *FindList(*FindLeader(tablet_id), tablet_id);
           size_t replica_count = 0;
           for (size_t server = 0; server < server_count(); ++server) {
             const ListStateMachine* list = FindList(server, tablet_id);
             if (list == nullptr) continue;
             const proto::Configuration configuration =
                 GetHost(server).FindReplica(tablet_id)->GetStatus().committed_configuration();
             if (configuration.members_size() != 3 || list->commands() != expected.commands()) {
               return false;
             }
             ++replica_count;
           }
           return replica_count == 3;
         });
}

std::string ListCluster::DescribeReplicas() {
  std::string text;
  for (const TabletId tablet_id : tablet_ids_) {
    for (size_t server = 0; server < server_count(); ++server) {
      if (FindList(server, tablet_id) == nullptr) continue;
      const raft::Group& group =
          dynamic_cast<HostedReplica&>(*GetHost(server).FindReplica(tablet_id)).group();
      absl::StrAppendFormat(
          &text,
          "tablet %d on %x@%d: term %d, leader %x, log (%d, %d], commit %d, configuration %d:",
          tablet_id.value(), group.self().server_id.value(), group.self().added_index,
          group.term().value(), group.leader_id().value(), group.log().base_index(),
          group.log().last_index(), group.commit_index(), group.GetActiveConfiguration().index);
      for (const raft::Member& member : group.GetActiveConfiguration().members) {
        absl::StrAppendFormat(&text, " %x@%d/%d", member.id.server_id.value(),
                              member.id.added_index, static_cast<int>(member.role));
      }
      text += "\n";
    }
  }
  return text;
}

int64_t ListCluster::GetCounter(std::string_view name) {
  int64_t total = 0;
  for (const auto& node : world_.nodes()) total += node->metrics().GetMetric(name).value();
  return total;
}

void ListCluster::OnLeaderElected(ServerId server_id, TabletId tablet_id, Term term) {
  EXPECT_EQ(checker_.RecordLeader(absl::StrCat(server_id.value()), tablet_id, term),
            absl::OkStatus());
}

void ListCluster::OnEntryApplied(ServerId server_id, TabletId tablet_id, LogIndex index,
                                 const raft::Entry& entry) {
  EXPECT_EQ(checker_.RecordAppliedEntry(absl::StrCat(server_id.value()), tablet_id, index,
                                        entry.term, entry.timestamp, entry.payload.view()),
            absl::OkStatus());
}

}  // namespace nyala::replication
