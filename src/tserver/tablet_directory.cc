#include "tserver/tablet_directory.h"

#include <utility>

#include "storage/pod_buffer.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

// A client that suspects no server may have reached a replica that is cut off from the majority,
// so its request is held for only this fraction of the timeout.
constexpr int kShortHoldDivisor = 10;
constexpr int kTimeoutChecksPerHold = 40;

}  // namespace

TabletDirectory::TabletDirectory(const Runtime& runtime, Duration hold_timeout)
    : runtime_(runtime),
      hold_timeout_(hold_timeout),
      timeout_timer_(runtime.executor),
      held_counter_(runtime.metrics.GetMetric("requests_held_for_election_total")) {}

void TabletDirectory::AddTablet(TabletId tablet_id, Tablet& tablet) {
  tablets_[tablet_id] = &tablet;
}

void TabletDirectory::RemoveTablet(TabletId tablet_id, const Tablet& tablet) {
  if (FindTablet(tablet_id) == &tablet) tablets_.erase(tablet_id);
}

void TabletDirectory::OnLeadershipChanged(TabletId tablet_id) {
  if (!held_requests_.contains(tablet_id)) return;
  runtime_.executor.Post([this, tablet_id] { ReleaseRequests(tablet_id); });
}

void TabletDirectory::SetExpected(TabletId tablet_id, bool is_expected) {
  if (is_expected) {
    expected_tablet_ids_.insert(tablet_id);
  } else {
    expected_tablet_ids_.erase(tablet_id);
  }
}

Tablet* TabletDirectory::FindTablet(TabletId tablet_id) const {
  const auto entry = tablets_.find(tablet_id);
  return entry == tablets_.end() ? nullptr : entry->second;
}

Tablet* TabletDirectory::FindReadyLeader(TabletId tablet_id) const {
  Tablet* tablet = FindTablet(tablet_id);
  return tablet != nullptr && (tablet->replica().IsReadyLeader() || tablet->is_split()) ? tablet
                                                                                        : nullptr;
}

void TabletDirectory::PrefetchTablet(TabletId tablet_id) const {
  Tablet* tablet = FindTablet(tablet_id);
  if (tablet == nullptr) return;
  storage::PrefetchBytes(tablet, sizeof(Tablet));
  tablet->replica().PrefetchState();
}

void TabletDirectory::VisitTablets(absl::FunctionRef<void(Tablet&)> visitor) const {
  for (const auto& [tablet_id, tablet] : tablets_) visitor(*tablet);
}

bool TabletDirectory::AdoptRecoveredCatalog(std::vector<uint64_t> unknown_tablet_id_bounds) {
  if (unknown_tablet_id_bounds.empty() || unknown_tablet_id_bounds.back() <= last_adopted_bound_) {
    return false;
  }
  last_adopted_bound_ = unknown_tablet_id_bounds.back();
  unknown_tablet_id_bounds_ = std::move(unknown_tablet_id_bounds);
  // The lost masters may have created these replicas without starting their elections.
  std::vector<TabletId> new_ids;
  for (const auto& [tablet_id, tablet] : tablets_) {
    if (!tablet->replica().GetTerm()) new_ids.push_back(tablet_id);
  }
  std::ranges::sort(new_ids);
  for (const TabletId tablet_id : new_ids)
    FindTablet(tablet_id)->replica().ScheduleFirstElection({});
  return true;
}

void TabletDirectory::RestoreOmittedTablets(const absl::btree_set<TabletId>& tablet_ids) {
  for (const TabletId tablet_id : tablet_ids) {
    unknown_tablet_id_bounds_.push_back(tablet_id.value());
    unknown_tablet_id_bounds_.push_back(tablet_id.value() + 1);
  }
}

absl::btree_set<TabletId> TabletDirectory::ListOmittedTablets() const {
  absl::btree_set<TabletId> tablet_ids;
  for (const auto& [tablet_id, tablet] : tablets_) {
    if (IsUnknownToCatalog(tablet_id)) tablet_ids.insert(tablet_id);
  }
  return tablet_ids;
}

proto::TabletError TabletDirectory::MakeRoutingError(TabletId tablet_id) const {
  const Tablet* tablet = FindTablet(tablet_id);
  return tablet != nullptr ? tablet->replica().MakeNotLeaderError()
                           : MakeReplicaNotFoundError(tablet_id);
}

bool TabletDirectory::IsElectionExpected(TabletId tablet_id, ServerId suspect_server_id) const {
  const Tablet* tablet = FindTablet(tablet_id);
  if (tablet == nullptr) return expected_tablet_ids_.contains(tablet_id);
  if (tablet->replica().IsReadyLeader() || tablet->is_split()) return false;
  const ServerId leader_id = tablet->replica().GetLeaderId();
  return !leader_id || leader_id == server_id_ || leader_id == suspect_server_id;
}

void TabletDirectory::WaitForLeader(TabletId tablet_id, ServerId suspect_server_id,
                                    LeaderCallback on_done) {
  if (Tablet* tablet = FindTablet(tablet_id)) tablet->replica().RecordRequest();
  if (!IsElectionExpected(tablet_id, suspect_server_id)) {
    on_done(FindReadyLeader(tablet_id));
    return;
  }
  if (Tablet* tablet = FindTablet(tablet_id); tablet != nullptr && suspect_server_id) {
    tablet->replica().ProbeLeader();
  }
  const Duration timeout = suspect_server_id ? hold_timeout_ : hold_timeout_ / kShortHoldDivisor;
  held_requests_[tablet_id].push_back(
      {suspect_server_id, runtime_.clock.GetMonotonicTime() + timeout, std::move(on_done)});
  held_counter_.Add();
  ScheduleTimeoutCheck();
}

void TabletDirectory::ConfirmLeader(TabletId tablet_id, ServerId suspect_server_id,
                                    Timestamp fence_timestamp, ConfirmationCallback on_done) {
  if (Tablet* tablet = FindReadyLeader(tablet_id)) {
    ConfirmReadyLeader(*tablet, fence_timestamp, std::move(on_done));
    return;
  }
  WaitForLeader(tablet_id, suspect_server_id,
                [this, fence_timestamp, on_done = std::move(on_done)](Tablet* tablet) mutable {
                  if (tablet == nullptr) {
                    on_done(nullptr, 0);
                  } else {
                    ConfirmReadyLeader(*tablet, fence_timestamp, std::move(on_done));
                  }
                });
}

void TabletDirectory::ConfirmReadyLeader(Tablet& tablet, Timestamp fence_timestamp,
                                         ConfirmationCallback on_done) {
  if (tablet.is_split()) return on_done(&tablet, tablet.replica().GetAppliedEntry().index);
  // The host fails this callback before it destroys the tablet.
  auto on_confirmed = [&tablet,
                       on_done = std::move(on_done)](absl::StatusOr<LogIndex> index) mutable {
    on_done(index.ok() ? &tablet : nullptr, index.value_or(0));
  };
  if (fence_timestamp == 0) {
    tablet.replica().ConfirmRead(std::move(on_confirmed));
  } else {
    tablet.replica().FenceTimestamp(fence_timestamp, std::move(on_confirmed));
  }
}

void TabletDirectory::ReleaseRequests(TabletId tablet_id) {
  auto node = held_requests_.extract(tablet_id);
  if (node.empty()) return;
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  for (HeldRequest& request : node.mapped()) {
    if (now < request.deadline && IsElectionExpected(tablet_id, request.suspect_server_id)) {
      held_requests_[tablet_id].push_back(std::move(request));
    } else {
      request.on_done(FindReadyLeader(tablet_id));
    }
  }
}

void TabletDirectory::ScheduleTimeoutCheck() {
  if (held_requests_.empty() || timeout_timer_.is_pending()) return;
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  timeout_timer_.Start(now + hold_timeout_ / kTimeoutChecksPerHold, [this] {
    std::vector<TabletId> tablet_ids;
    tablet_ids.reserve(held_requests_.size());
    for (const auto& [tablet_id, requests] : held_requests_) tablet_ids.push_back(tablet_id);
    for (const TabletId tablet_id : tablet_ids) ReleaseRequests(tablet_id);
    ScheduleTimeoutCheck();
  });
}

}  // namespace nyala::tserver
