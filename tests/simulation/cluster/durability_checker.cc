#include "simulation/cluster/durability_checker.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "proto/catalog.pb.h"
#include "replication/replicas/hosted_replica.h"
#include "tserver/server_context.h"
#include "tserver/tablet.h"

namespace nyala::simulation {
namespace {

const raft::Group& GetGroup(replication::Replica& replica) {
  return dynamic_cast<replication::HostedReplica&>(replica).group();
}

absl::Status AddTablet(TabletId tablet_id, const absl::Status& status) {
  if (status.ok()) return status;
  return absl::InternalError(absl::StrCat("tablet ", tablet_id.value(), ": ", status.message()));
}

}  // namespace

absl::Status DurabilityChecker::RecordMessage(replication::Host& recipient, ServerId sender_id,
                                              const replication::MessageHeader& header,
                                              const raft::Message& message) {
  TabletRecord& tablet = tablets_[header.tablet_id];
  Acknowledgements& sender = tablet.replicas[{sender_id, header.sender_added_index}];
  if (const auto* ack = std::get_if<raft::AppendAck>(&message)) {
    if (std::pair(header.term, ack->match_index) >
        std::pair(sender.append_term, sender.match_index)) {
      sender.append_term = header.term;
      sender.match_index = ack->match_index;
    }
  } else if (const auto* witnessed = std::get_if<raft::WitnessAck>(&message)) {
    sender.witnessed_entry =
        std::max(sender.witnessed_entry, {header.term, witnessed->match_index});
    const auto fence = tablet.fences.find({header.term, witnessed->round});
    if (fence != tablet.fences.end() && fence->second > sender.witnessed_fence) {
      sender.witnessed_fence = fence->second;
      sender.witnessed_fence_term = std::max(sender.witnessed_fence_term, header.term);
    }
  } else if (const auto* request = std::get_if<raft::ConfirmRequest>(&message)) {
    if (request->fence != 0) tablet.fences[{header.term, request->round}] = request->fence;
  } else if (const auto* confirmation = std::get_if<raft::ConfirmAck>(&message)) {
    const auto fence = tablet.fences.find({header.term, confirmation->round});
    if (fence != tablet.fences.end() && fence->second > sender.fence) {
      sender.fence = fence->second;
      sender.fence_term = std::max(sender.fence_term, header.term);
    }
  } else if (const auto* vote_request = std::get_if<raft::VoteRequest>(&message);
             vote_request != nullptr && !vote_request->is_pre_vote) {
    replication::Replica* voter = recipient.FindReplica(header.tablet_id);
    if (voter != nullptr && (GetGroup(*voter).log().last_index() != vote_request->last_index ||
                             GetGroup(*voter).log().last_term() != vote_request->last_term)) {
      tablet.unequal_logs.emplace(header.term, recipient.GetServerId(), sender_id);
    }
  } else if (const auto* grant = std::get_if<raft::VoteGrant>(&message);
             grant != nullptr && !grant->is_pre_vote) {
    sender.vote_term = std::max(sender.vote_term, header.term);
    if (!tablet.unequal_logs.contains({header.term, sender_id, recipient.GetServerId()})) {
      Term& term = grant->is_witnessed ? sender.witnessed_equal_vote_term : sender.equal_vote_term;
      term = std::max(term, header.term);
    }
    const Timestamp clock = recipient.GetHybridClock().GetLatestTimestamp();
    const auto [fence, fence_term] =
        rolled_back_server_ids_.contains(sender_id)
            ? std::pair(sender.witnessed_fence, sender.witnessed_fence_term)
            : std::pair(sender.fence, sender.fence_term);
    if (fence_term < header.term && clock < fence && sender_id != recipient.GetServerId()) {
      return AddTablet(header.tablet_id,
                       absl::InternalError(absl::StrFormat(
                           "a candidate's clock %d is below the fence %d that its voter confirmed",
                           clock, fence)));
    }
  }
  return absl::OkStatus();
}

absl::Status DurabilityChecker::RecordAppliedEntry(replication::Host& host, TabletId tablet_id,
                                                   LogIndex index, const raft::Entry& entry) {
  TabletRecord& tablet = tablets_[tablet_id];
  tablet.has_command = tablet.has_command || entry.type == raft::EntryType::kCommand;
  if (tablet_id != kCatalogTabletId && entry.type == raft::EntryType::kCommand) {
    NYALA_ASSIGN_OR_RETURN(const auto command,
                           tserver::TabletCommand::Decode(entry.payload.view()));
    if (command.kind == tserver::TabletCommand::Kind::kSeal) {
      tablet.seal_index = tablet.seal_index.value_or(index);
    } else if (command.kind == tserver::TabletCommand::Kind::kWrite) {
      std::vector<AppliedWrite>& writes = tablet.writes[command.identity.writer_id];
      if (writes.empty() || writes.back().index < index)
        writes.push_back({index, command.identity});
    }
  } else if (proto::CatalogCommand catalog_command;
             entry.type == raft::EntryType::kCommand &&
             catalog_command.ParseFromString(std::string(entry.payload.view()))) {
    for (const auto& split : catalog_command.forget_splits().splits()) {
      tablets_.at(TabletId(split.parent_tablet_id())).is_forgotten_parent = true;
    }
  }
  const raft::Group& group = GetGroup(*host.FindReplica(tablet_id));
  if (group.commit_index() <= tablet.commit_index) return absl::OkStatus();
  tablet.commit_index = group.commit_index();
  return group.is_leader() ? AddTablet(tablet_id, CheckCommit(tablet_id, tablet, group))
                           : absl::OkStatus();
}

absl::Status DurabilityChecker::CheckCommit(TabletId tablet_id, const TabletRecord& tablet,
                                            const raft::Group& group) {
  const LogIndex index = group.commit_index();
  // Only votes with the leader's log commit an entry of the previous term, and never a master's.
  const uint64_t term_difference = group.term().value() - group.log().GetTerm(index).value();
  if (term_difference > (tablet_id == kCatalogTabletId ? 0 : 1)) {
    return absl::InternalError(
        absl::StrFormat("the leader of term %d committed entry %d of an earlier term",
                        group.term().value(), index));
  }
  const auto has_quorum = [&](const raft::Configuration& configuration) {
    const auto get_sent = [&](size_t position) {
      const raft::ReplicaId& id = configuration.members[position].id;
      const auto member = tablet.replicas.find({id.server_id, id.added_index});
      return member != tablet.replicas.end() ? member->second : Acknowledgements();
    };
    const std::pair entry(group.term(), index);
    const auto is_witnessed = [&](size_t member_index) {
      const Acknowledgements sent = get_sent(member_index);
      return term_difference == 0 ? sent.witnessed_entry >= entry
                                  : sent.witnessed_equal_vote_term >= group.term();
    };
    const auto is_synced = [&](size_t member_index) {
      const Acknowledgements sent = get_sent(member_index);
      return term_difference == 0
                 ? std::pair(sent.append_term, sent.match_index) >= entry
                 : std::max(sent.equal_vote_term, sent.witnessed_equal_vote_term) >= group.term();
    };
    return configuration.GetDurableQuorumValue(is_synced, is_witnessed) != 0;
  };
  // A configuration after `index` may have been appended after the commit.
  const raft::Configuration& active = group.GetActiveConfiguration();
  if (has_quorum(active) || (active.index > index && has_quorum(group.applied_configuration()))) {
    return absl::OkStatus();
  }
  return absl::InternalError(absl::StrFormat(
      "entry %d was committed without a quorum of configuration %d", index, active.index));
}

absl::Status DurabilityChecker::CheckServer(replication::Host& host) const {
  for (const TabletId tablet_id : host.ListTablets()) {
    const auto tablet = tablets_.find(tablet_id);
    if (tablet == tablets_.end()) continue;
    replication::Replica& replica = *host.FindReplica(tablet_id);
    absl::Status status =
        CheckReplica(tablet->second, GetGroup(replica), host.GetHybridClock().GetLatestTimestamp());
    if (tablet_id != kCatalogTabletId) status.Update(CheckTabletState(tablet->second, replica));
    NYALA_RETURN_IF_ERROR(AddTablet(tablet_id, status));
  }
  return absl::OkStatus();
}

absl::Status DurabilityChecker::CheckReplica(const TabletRecord& tablet, const raft::Group& group,
                                             Timestamp clock) {
  const raft::Log& log = group.log();
  if (log.size() > 0 && log.GetTerm(log.base_index() + 1) < log.GetTerm(log.base_index())) {
    return absl::InternalError(absl::StrCat("the log's terms fall after ", log.base_index()));
  }
  const auto found = tablet.replicas.find({group.self().server_id, group.self().added_index});
  const Acknowledgements sent = found == tablet.replicas.end() ? Acknowledgements() : found->second;
  if (const Timestamp minimum = std::max(sent.fence, group.applied_timestamp()); clock < minimum) {
    return absl::InternalError(absl::StrFormat(
        "the clock %d is below the confirmed fence or applied entry at %d", clock, minimum));
  }
  // The replica of a dropped tablet may be deleted, and after a restart copied again by its last
  // leader. So may that of a split parent that the catalog has forgotten, and of a tablet whose
  // creation was abandoned, which never gets a command.
  if (tablet.seal_index || tablet.is_forgotten_parent || !tablet.has_command)
    return absl::OkStatus();
  if (sent.vote_term &&
      std::pair(group.term(), group.hard_state().has_voted) < std::pair(sent.vote_term, true)) {
    return absl::InternalError(
        absl::StrCat("the vote in term ", sent.vote_term.value(), " is lost"));
  }
  if (std::pair(group.term(), log.last_index()) < std::pair(sent.append_term, sent.match_index)) {
    return absl::InternalError(
        absl::StrFormat("the entry %d that was acknowledged in term %d is lost", sent.match_index,
                        sent.append_term.value()));
  }
  return absl::OkStatus();
}

absl::Status DurabilityChecker::CheckTabletState(const TabletRecord& tablet,
                                                 replication::Replica& replica) {
  auto& state = dynamic_cast<tserver::Tablet&>(replica.GetStateMachine());
  const LogIndex applied_index = GetGroup(replica).applied_index();
  if (tablet.seal_index && *tablet.seal_index <= applied_index && !state.is_sealed()) {
    return absl::InternalError(absl::StrCat("the seal at entry ", *tablet.seal_index, " is lost"));
  }
  for (const auto& [writer_id, writes] : tablet.writes) {
    const auto end = std::ranges::upper_bound(writes, applied_index, {}, &AppliedWrite::index);
    if (end == writes.begin()) continue;
    const tserver::WriteIdentity& last = std::prev(end)->identity;
    const tserver::RetryRecord* record = state.retry_records().FindRecord(writer_id);
    if ((record == nullptr || record->sequence_number < last.sequence_number) &&
        !state.context().writers.IsExpired(writer_id, last.sequence_number, last.issue_timestamp)) {
      return absl::InternalError(
          absl::StrFormat("a retry of write %d of writer %d would be applied again",
                          last.sequence_number, writer_id.value()));
    }
  }
  return absl::OkStatus();
}

}  // namespace nyala::simulation
