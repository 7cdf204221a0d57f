#include "replication/witness/position_publisher.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/host_name.h"
#include "base/witness_selection.h"

namespace nyala::replication {
namespace {

// Positions that no quorum waits for are published at this interval. That exposes the rollback of a
// group with one voter.
constexpr Duration kTickInterval = 500ms;
// An unchanged position is repeated, since a witness that was rolled back has forgotten it.
constexpr Duration kRepetitionInterval = 2s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kCallTimeout = 5s;
// A second call lets a new position pass one that waits for the witness's sync.
constexpr int kMaxOpenCallCount = 2;
// After this multiple of the median witness's mean latency, a call is repeated at another witness.
constexpr int kHedgeDelayPerLatency = 2;
constexpr Duration kMinHedgeDelay = 2ms;
constexpr int kLatencySampleCount = 4;  // The time constant of Link::mean_latency.

}  // namespace

PositionPublisher::PositionPublisher(HostEnvironment& environment, SharedLog& log,
                                     ServerState& server_state, HistoryChecker& history_checker,
                                     Callbacks callbacks)
    : environment_(environment),
      log_(log),
      server_state_(server_state),
      history_checker_(history_checker),
      callbacks_(std::move(callbacks)),
      tick_timer_(environment.runtime.executor) {}

void PositionPublisher::Start() {
  if (configuration().spans_kernels()) environment_.hybrid_clock.estimator().RecordOtherKernel();
  UseConfiguration();
  tick_timer_.Start(environment_.GetTime(), [this] { Tick(); });
}

void PositionPublisher::UseConfiguration() {
  configuration_ticket_ = log_.GetSyncTicket();
  auto previous_links = std::exchange(links_, {});
  for (const MemberList* members :
       {&configuration().members(), &configuration().previous_members()}) {
    for (const proto::WitnessConfiguration::Member& member : *members) {
      const ServerId server_id(member.server_id());
      links_[server_id] =
          previous_links.try_emplace(server_id, std::make_shared<Link>()).first->second;
    }
  }
  log_.RunAfterSync([this] { PublishPosition(); });
}

void PositionPublisher::StoreConfiguration(proto::WitnessConfiguration configuration) {
  server_state_.SetWitnessConfiguration(std::move(configuration));
  UseConfiguration();
}

// An older disk names the previous witnesses, so they must sync a position that it lacks. They have
// synced every position of an unfinished change, so that one can be abandoned.
void PositionPublisher::ChangeWitnesses(MemberList members) {
  environment_.runtime.metrics.CountEvent("witness_changes_total");
  proto::WitnessConfiguration joint = configuration();
  if (!IsChangingWitnesses()) *joint.mutable_previous_members() = joint.members();
  *joint.mutable_members() = std::move(members);
  StoreConfiguration(std::move(joint));
}

bool PositionPublisher::IsBanned(ServerId server_id) const {
  return history_checker_.lost_server_ids().contains(server_id) ||
         history_checker_.IsBanned(server_id);
}

bool PositionPublisher::IsDeclaredLost(ServerId server_id) const {
  return IsBanned(server_id) ||
         std::ranges::count(environment_.options.lost_witness_ids, server_id) != 0;
}

bool PositionPublisher::IsLost(ServerId server_id) const {
  const auto link = links_.find(server_id);
  return IsDeclaredLost(server_id) || (link != links_.end() && link->second->is_replaced);
}

bool PositionPublisher::IsDecommissioned(ServerId server_id) const {
  return std::ranges::count(drained_server_ids_, server_id) != 0 &&
         (!links_.contains(server_id) || GetFailureDuration(server_id) >= kWitnessReplacementDelay);
}

bool PositionPublisher::IsLeaving(ServerId server_id) const {
  const auto link = links_.find(server_id);
  return IsLost(server_id) || std::ranges::count(draining_server_ids_, server_id) != 0 ||
         (link != links_.end() && link->second->is_leaving);
}

Duration PositionPublisher::GetFailureDuration(ServerId witness_id) const {
  const MonotonicTime now = environment_.GetTime();
  return now - links_.at(witness_id)->failure_start_time.value_or(now);
}

absl::InlinedVector<WitnessState, 8> PositionPublisher::GetStates(const MemberList& members,
                                                                  uint64_t Link::*answer) const {
  absl::InlinedVector<WitnessState, 8> states;
  for (const proto::WitnessConfiguration::Member& member : members) {
    const ServerId server_id(member.server_id());
    const Link& link = *links_.at(server_id);
    states.push_back({.answered_offset = link.*answer,
                      .has_same_role = member.is_master() == server_state_.is_master(),
                      .is_declared_lost = IsDecommissioned(server_id) || link.has_new_successor ||
                                          IsDeclaredLost(server_id),
                      .is_banned = IsBanned(server_id),
                      .is_replaced = link.is_replaced});
  }
  return states;
}

bool PositionPublisher::HasConfirmation() const {
  return HasConfirmationQuorum(GetStates(configuration().members())) &&
         (!IsChangingWitnesses() ||
          HasConfirmationQuorum(GetStates(configuration().previous_members())));
}

bool PositionPublisher::IsMissingAtMostOneWitness() const {
  const auto count_missing = [&](const MemberList& members) {
    return std::ranges::count(GetStates(members), 0, &WitnessState::answered_offset);
  };
  return !links_.empty() && count_missing(configuration().members()) <= 1 &&
         count_missing(configuration().previous_members()) <= 1;
}

absl::InlinedVector<WitnessState, 8> PositionPublisher::GetStatesOfResponders(
    const MemberList& members, const absl::btree_set<ServerId>& responder_ids) const {
  absl::InlinedVector<WitnessState, 8> states = GetStates(members);
  for (int index = 0; index < members.size(); ++index) {
    states[index].answered_offset = responder_ids.count(ServerId(members[index].server_id()));
  }
  return states;
}

bool PositionPublisher::CanCompleteChange(const absl::btree_set<ServerId>& responder_ids) const {
  const MemberList& members =
      IsChangingWitnesses() ? configuration().previous_members() : configuration().members();
  return members.empty() || GetWitnessedOffset(GetStatesOfResponders(members, responder_ids)) != 0;
}

absl::btree_set<ServerId> PositionPublisher::ListLateWitnesses(Duration delay) const {
  const MonotonicTime max_call_time = environment_.GetTime() - delay;
  absl::btree_set<ServerId> witness_ids;
  for (const auto& [witness_id, link] : links_) {
    if (link->failure_start_time ||
        (link->has_open_call() && link->wait_start_time <= max_call_time)) {
      witness_ids.insert(witness_id);
    }
  }
  return witness_ids;
}

bool PositionPublisher::HasQuorumWithout(const absl::btree_set<ServerId>& witness_ids) const {
  absl::btree_set<ServerId> responder_ids;
  for (const auto& [witness_id, link] : links_) {
    if (!witness_ids.contains(witness_id)) responder_ids.insert(witness_id);
  }
  const auto has_quorum = [&](const MemberList& members) {
    return members.empty() ||
           GetWitnessedOffset(GetStatesOfResponders(members, responder_ids)) != 0;
  };
  return has_quorum(configuration().members()) && has_quorum(configuration().previous_members());
}

std::string PositionPublisher::DescribeMissingQuorum() const {
  absl::btree_set<ServerId> responder_ids;
  absl::btree_set<ServerId> missing_ids;
  for (const auto& [witness_id, link] : links_) {
    if (GetFailureDuration(witness_id) < kCallTimeout) {
      responder_ids.insert(witness_id);
    } else if (!IsDeclaredLost(witness_id)) {
      missing_ids.insert(witness_id);
    }
  }
  const auto has_quorum = [&](const MemberList& members) {
    const auto states = GetStatesOfResponders(members, responder_ids);
    return members.empty() || (server_state_.is_boot_confirmed() ? GetWitnessedOffset(states) != 0
                                                                 : HasConfirmationQuorum(states));
  };
  return has_quorum(configuration().members()) && has_quorum(configuration().previous_members())
             ? ""
             : FormatServers(missing_ids);
}

std::string PositionPublisher::DescribeMissingConfirmation() const {
  for (const auto& [witness_id, link] : links_) {
    if (!link->has_diverged) continue;
    return absl::StrFormat(
        "%s runs on a disk that is older than this server has seen. If the cluster was restored "
        "from a backup, start this server with an empty --data-dir",
        server_state_.GetAddress(witness_id));
  }
  return "waiting for more of its witnesses to confirm that this disk is current: " +
         DescribeSilentWitnesses();
}

bool PositionPublisher::IsSilent(const Link& link) const {
  return !link.last_answer_time ||
         environment_.GetTime() - *link.last_answer_time > kWitnessReplacementDelay;
}

std::string PositionPublisher::DescribeSilentWitnesses() const {
  absl::btree_set<ServerId> witness_ids;
  for (const auto& [id, link] : links_) {
    if (IsSilent(*link) && !IsDeclaredLost(id)) witness_ids.insert(id);
  }
  return DescribeAwaitedServers(witness_ids);
}

std::string PositionPublisher::FormatServers(const absl::btree_set<ServerId>& server_ids) const {
  const auto append_server = [&](std::string* text, ServerId id) {
    absl::StrAppendFormat(text, "%016x at %s", id.value(), server_state_.GetAddress(id));
  };
  return absl::StrJoin(server_ids, ", ", append_server);
}

std::string PositionPublisher::DescribeAwaitedServers(
    const absl::btree_set<ServerId>& server_ids) const {
  return FormatServers(server_ids) +
         ". Start them. If they are lost for good, and this disk was not restored, pass their IDs "
         "in --lost-witnesses";
}

void PositionPublisher::ReportSilentWitnesses() {
  const int64_t silent_count =
      std::ranges::count_if(links_, [&](const auto& entry) { return IsSilent(*entry.second); });
  Metrics& metrics = environment_.runtime.metrics;
  metrics.GetMetric("witnesses").Set(std::ssize(links_));
  metrics.GetMetric("silent_witnesses").Set(silent_count);

  const bool lacks_quorum = server_state_.is_boot_confirmed() && !DescribeMissingQuorum().empty();
  if (!std::exchange(has_reported_lost_quorum_, lacks_quorum) && lacks_quorum) {
    environment_.runtime.logger.LogWarning(
        "Groups that lack a replica cannot commit, because these witnesses are silent: %s",
        DescribeSilentWitnesses());
  }
}

void PositionPublisher::CheckForSuspension() {
  const std::optional<Duration> gap = suspension_detector_.CheckClock(environment_.runtime.clock);
  if (!gap || links_.empty() || !server_state_.is_boot_confirmed() || GetPosition() == 0) return;
  environment_.runtime.metrics.CountEvent("boot_reconfirmations_total");
  environment_.runtime.logger.LogWarning(
      "Not serving until witnesses confirm this server, after a pause or clock jump of %d ms",
      *gap / 1ms);
  resumption_ = Resumption{GetPosition(), environment_.GetTime()};
  for (auto& [witness_id, link] : links_) link = std::make_shared<Link>();
  callbacks_.on_progress();
  PublishPosition();
}

bool PositionPublisher::AwaitsReconfirmation() const {
  return resumption_ && environment_.GetTime() - resumption_->time < kCallTimeout;
}

// A pause must not stop a server that could commit before it, such as the second of three.
bool PositionPublisher::HasReconfirmation() const {
  return HasConfirmation() || (environment_.GetTime() - resumption_->time >= kTickInterval &&
                               GetQuorumValue(&Link::answered_offset) != 0);
}

void PositionPublisher::Tick() {
  CheckForSuspension();
  const MonotonicTime now = environment_.GetTime();
  // Its calls then share the wake-ups and syncs of a round.
  tick_timer_.Start(
      environment_.rounds.GetNextStartTime(now + kTickInterval - environment_.rounds.interval()),
      [this] { Tick(); });
  for (const auto& [witness_id, link] : links_) {
    if (now - link->last_call_time >= kRepetitionInterval) link->sent_offset = 0;
  }
  if (environment_.hybrid_clock.estimator().spans_kernels() && !configuration().spans_kernels()) {
    proto::WitnessConfiguration updated = configuration();
    updated.set_spans_kernels(true);
    server_state_.SetWitnessConfiguration(std::move(updated));
  }
  PublishPosition(/*is_deferrable=*/environment_.rounds.interval() > 0s);
  UpdateWitnessedOffset();
  ReportSilentWitnesses();
}

void PositionPublisher::PublishPosition(bool is_deferrable) {
  for (const auto& [witness_id, link] : links_) {
    if (IsCallDue(*link, GetPosition())) CallWitness(witness_id, *link, is_deferrable);
  }
}

bool PositionPublisher::IsCallDue(const Link& link, wal::LogOffset min_offset) const {
  const int open_count =
      link.sent_offset < GetPosition() ? link.open_call_count : link.open_check_count;
  return (link.sent_offset < std::min(min_offset, GetPosition()) ||
          link.sent_check < requested_check_) &&
         open_count < kMaxOpenCallCount &&
         (!link.failure_start_time ||
          environment_.GetTime() - link.last_call_time >= kRetryInterval);
}

// Those that already have the request come first, and those whose last call has failed come last.
std::vector<ServerId> PositionPublisher::RankWitnesses() const {
  std::vector<ServerId> witness_ids;
  for (const auto& [witness_id, link] : links_) witness_ids.push_back(witness_id);
  std::ranges::sort(witness_ids, {}, [&](ServerId witness_id) {
    const Link& link = *links_.at(witness_id);
    return std::tuple(link.failure_start_time.has_value(),
                      link.sent_offset < requested_offset_ || link.sent_check < requested_check_,
                      link.mean_latency, witness_id);
  });
  return witness_ids;
}

Duration PositionPublisher::GetHedgeDelay() const {
  absl::InlinedVector<Duration, 8> latencies;
  for (const auto& [witness_id, link] : links_) latencies.push_back(link->mean_latency);
  if (latencies.empty()) return kMinHedgeDelay;
  std::ranges::sort(latencies);
  return std::max(kMinHedgeDelay, kHedgeDelayPerLatency * latencies[latencies.size() / 2]);
}

// Only calls that may still be answered in time count towards the quorum.
void PositionPublisher::PublishToFastestQuorum(wal::LogOffset ticket, bool is_deferrable) {
  requested_offset_ = std::max(requested_offset_, ticket + 1);
  const MonotonicTime now = environment_.GetTime();
  const Duration hedge_delay = GetHedgeDelay();
  const std::vector<ServerId> witness_ids = RankWitnesses();
  absl::btree_set<ServerId> unused_ids(witness_ids.begin(), witness_ids.end());
  MonotonicTime hedge_time = MonotonicTime::max();
  for (const ServerId witness_id : witness_ids) {
    Link& link = *links_.at(witness_id);
    const bool has_answered =
        link.answered_offset >= requested_offset_ && link.answered_check >= requested_check_;
    if (!has_answered) {
      if (link.has_open_call() && now >= link.wait_start_time + hedge_delay) continue;
      if (IsCallDue(link, requested_offset_)) CallWitness(witness_id, link, is_deferrable);
      if (link.failure_start_time || !link.has_open_call()) continue;
      hedge_time = std::min(hedge_time, link.wait_start_time + hedge_delay);
    }
    unused_ids.erase(witness_id);
    if (HasQuorumWithout(unused_ids)) break;
  }
  // Progress makes the caller repeat its request.
  if (hedge_time == MonotonicTime::max()) return hedge_timer_.Cancel();
  if (hedge_timer_.is_pending() && hedge_timer_.deadline() == hedge_time) return;
  hedge_timer_.Start(hedge_time, [this] { callbacks_.on_progress(); });
}

// The call names no server, so that a new server at the address can identify itself.
void PositionPublisher::CallWitness(ServerId witness_id, Link& link, bool is_deferrable) {
  environment_.runtime.metrics.CountEvent("witness_calls_total");
  proto::WitnessRequest request;
  request.set_sender_id(server_state_.server_id().value());
  request.set_witness_id(witness_id.value());
  if (!server_state_.is_master()) {
    request.set_tablet_server_address(environment_.options.advertised_address);
  }
  *request.mutable_boot_history() = server_state_.GetBootHistory();
  request.set_is_deferrable(is_deferrable);
  // A new server has just reached a master, and may not know of the other machines yet.
  request.set_needs_wall_time(request.boot_history().positions_size() > 1 &&
                              environment_.hybrid_clock.estimator().NeedsFallback());
  int& open_count = link.sent_offset < GetPosition() ? link.open_call_count : link.open_check_count;
  link.sent_offset = GetPosition();
  request.mutable_boot_history()->mutable_positions()->rbegin()->set_offset(link.sent_offset);
  link.sent_check = requested_check_;
  link.last_call_time = environment_.GetTime();
  if (!link.has_open_call()) link.wait_start_time = link.last_call_time;
  ++open_count;
  environment_.rpc_client.Call<proto::WitnessResponse>(
      {.address = server_state_.GetAddress(witness_id),
       .cluster_id = server_state_.cluster_id(),
       .timeout = kCallTimeout},
      proto::METHOD_WITNESS, request, {},
      [this, witness_id, &open_count, offset = link.sent_offset, check = link.sent_check,
       link = links_.at(witness_id), call_time = link.last_call_time,
       was_confirmed = server_state_.is_boot_confirmed()](const auto& reply) {
        --open_count;
        const MonotonicTime now = environment_.GetTime();
        link->wait_start_time = now;
        if (reply.ok() && AcceptResponse(witness_id, *link, reply->message, was_confirmed)) {
          link->answered_offset = std::max(link->answered_offset, offset);
          link->answered_check = std::max(link->answered_check, check);
          link->mean_latency += (now - call_time - link->mean_latency) / kLatencySampleCount;
          link->last_answer_time = now;
          link->failure_start_time.reset();
          link->site = {reply->message.location(), reply->message.machine_id()};
          RecordClock(*link, reply->message);
          // kMaxOpenCallCount may have held back the position that completes the change.
          if (IsChangingWitnesses() && link->sent_offset <= configuration_ticket_)
            PublishPosition();
        } else {
          link->sent_offset = 0;
          link->failure_start_time = link->failure_start_time.value_or(now);
          if (offset > server_state_.witnessed_offset() || !HasPassedBootCheck(check)) {
            tick_timer_.Start(std::min(tick_timer_.deadline(), now + kRetryInterval),
                              [this] { Tick(); });
          }
        }
        UpdateWitnessedOffset();
      });
}

// Two servers of one list have run at the same time, so they have only exchanged their addresses.
bool PositionPublisher::IsSuccessor(ServerId responder_id, ServerId witness_id) const {
  const auto contains_both = [&](const MemberList& members) {
    using Member = proto::WitnessConfiguration::Member;
    return std::ranges::count(members, responder_id.value(), &Member::server_id) != 0 &&
           std::ranges::count(members, witness_id.value(), &Member::server_id) != 0;
  };
  return responder_id != server_state_.server_id() && !contains_both(configuration().members()) &&
         !contains_both(configuration().previous_members());
}

bool PositionPublisher::AcceptResponse(ServerId witness_id, Link& link,
                                       const proto::WitnessResponse& response, bool was_confirmed) {
  const ServerId responder_id(response.server_id());
  // An outdated answer of a name server has led the call to a server with another address.
  const bool is_misrouted =
      !response.address().empty() && response.address() != server_state_.GetAddress(witness_id);
  // The successor of a witness confirms nothing, but has usually seen a later position too.
  link.has_diverged = responder_id != server_state_.server_id() &&
                      history_checker_.CheckBootHistory(responder_id, response.boot_history()) ==
                          proto::HISTORY_DIVERGED;
  link.is_replaced = !link.has_diverged && response.verdict() == proto::HISTORY_ACCEPTED &&
                     !is_misrouted && IsSuccessor(responder_id, witness_id);
  if (link.has_diverged) return false;
  server_state_.RaiseMasterEpoch(response.master_epoch());
  if (response.verdict() == proto::HISTORY_DIVERGED) {
    refusing_ids_.insert(responder_id);
  } else {
    refusing_ids_.erase(responder_id);
  }
  link.has_new_successor = link.is_replaced && response.is_at_first_address();
  link.is_leaving = responder_id == witness_id && response.is_leaving();
  for (const uint64_t lost_id : response.lost_server_ids()) {
    history_checker_.DeclareServerLost(ServerId(lost_id));
  }

  // Only a process that was resumed from an old memory image finds a position ahead of its own.
  // Its log may have overtaken that position, but its witnessed offset rises only with answers.
  if (response.recorded_offset() > GetPosition() ||
      response.announced_offset() > server_state_.witnessed_offset() ||
      (response.verdict() == proto::HISTORY_ROLLED_BACK &&
       was_confirmed == server_state_.is_boot_confirmed())) {
    callbacks_.on_rollback_detected(
        absl::StrFormat("%s has witnessed a log position that this disk lacks",
                        server_state_.GetAddress(witness_id)));
    return false;
  }
  return responder_id == witness_id && response.verdict() == proto::HISTORY_ACCEPTED;
}

// A master counts only under another kernel, since it may share this machine under another name.
void PositionPublisher::RecordClock(Link& link, const proto::WitnessResponse& response) {
  const HostOptions& options = environment_.options;
  link.clock_offset.reset();
  if (response.wall_time() == 0 ||
      (response.is_master() && response.machine_id() == options.machine_id)) {
    return;
  }
  const Duration now = environment_.GetTime().time_since_epoch();
  link.clock_offset = Duration(response.wall_time()) - now;
  link.machine_id = response.machine_id();
  ServerValues<std::optional<Duration>> servers = {
      {GetHostName(options.advertised_address), options.machine_id,
       Duration(environment_.runtime.clock.GetWallTimeNanos()) - now}};
  for (const auto& [witness_id, other] : links_) {
    servers.push_back({GetHostName(server_state_.GetAddress(witness_id)), other->machine_id,
                       IsSilent(*other) ? std::nullopt : other->clock_offset});
  }
  ClockEstimator& estimator = environment_.hybrid_clock.estimator();
  estimator.SetWitnessOffsets(SelectOffsetPerMachine(servers, estimator.spans_kernels()));
}

uint64_t PositionPublisher::GetQuorumValue(uint64_t Link::*answer) const {
  const uint64_t value = GetWitnessedOffset(GetStates(configuration().members(), answer));
  if (!IsChangingWitnesses()) return value;
  return std::min(value, GetWitnessedOffset(GetStates(configuration().previous_members(), answer)));
}

void PositionPublisher::UpdateWitnessedOffset() {
  if (resumption_ && HasReconfirmation()) resumption_.reset();
  hedge_timer_.Cancel();
  callbacks_.on_progress();
  if (!server_state_.is_boot_confirmed() || resumption_) return;
  server_state_.AdvanceWitnessedOffset(
      std::min(log_.GetPosition(), GetQuorumValue(&Link::answered_offset)));
  passed_check_ =
      std::max(passed_check_, std::min(requested_check_, GetQuorumValue(&Link::answered_check)));
  if (IsChangingWitnesses() && IsWitnessed(configuration_ticket_)) {
    proto::WitnessConfiguration completed = configuration();
    replaced_members_ = completed.previous_members();
    completed.clear_previous_members();
    StoreConfiguration(std::move(completed));
  }
}

}  // namespace nyala::replication
