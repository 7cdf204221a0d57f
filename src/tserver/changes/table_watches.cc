#include "tserver/changes/table_watches.h"

#include <algorithm>
#include <utility>

#include "tserver/tablet.h"
#include "tserver/tablet_directory.h"

namespace nyala::tserver {
namespace {

constexpr Duration kMaxWaitDuration = 1s;
constexpr Duration kIdleWatchLifetime = 10s;
constexpr size_t kMaxWatchCount = 4096;
constexpr size_t kMaxWaitingCallCount = 1024;  // Of one table.

}  // namespace

void TableWatches::HandleWatch(const proto::WatchTableRequest& request, rpc::ServerCallPtr call) {
  const TableId table_id(request.table_id());
  if (watches_.size() >= kMaxWatchCount && !watches_.contains(table_id)) {
    return call->RespondWithError(absl::ResourceExhaustedError("too many tables are watched"));
  }
  const auto [entry, is_new] = watches_.try_emplace(table_id);
  Watch& watch = entry->second;
  if (is_new) {
    watch.id = runtime_.random.GenerateUint64() | 1;
    std::vector<TabletId> tablet_ids;
    tablets_.VisitTablets([&](const Tablet& tablet) {
      if (tablet.table().table_id() == table_id && tablet.replica().IsReadyLeader()) {
        tablet_ids.push_back(tablet.id());
      }
    });
    std::ranges::sort(tablet_ids);
    for (const TabletId tablet_id : tablet_ids) AddChange(watch, tablet_id);
  }
  watch.expiry_time = runtime_.clock.GetMonotonicTime() + kIdleWatchLifetime;
  ScheduleExpiry();
  const uint64_t sequence_number = request.watch_id() == watch.id ? request.sequence_number() : 0;
  if (sequence_number < watch.sequence_number ||
      watch.waiting_calls.size() >= kMaxWaitingCallCount) {
    return call->Respond(ListChanges(watch, sequence_number));
  }
  if (watch.waiting_calls.empty()) watch.waiting_sequence_number = watch.sequence_number;
  watch.waiting_calls.push_back(std::move(call));
}

void TableWatches::RecordWatchedChange(TableId table_id, TabletId tablet_id) {
  const auto entry = watches_.find(table_id);
  if (entry == watches_.end()) return;
  Watch& watch = entry->second;
  if (!watch.waiting_calls.empty() && watch.waiting_sequence_number == watch.sequence_number) {
    // One answer covers all changes of this loop iteration.
    runtime_.executor.Post([this, table_id] {
      if (const auto found = watches_.find(table_id); found != watches_.end()) {
        AnswerWaitingCalls(found->second);
      }
    });
  }
  AddChange(watch, tablet_id);
}

void TableWatches::AddChange(Watch& watch, TabletId tablet_id) {
  const auto [entry, is_new] = watch.changes_by_tablet.try_emplace(tablet_id);
  if (is_new) {
    entry->second = watch.changes.insert(watch.changes.end(), {tablet_id});
  } else {
    watch.changes.splice(watch.changes.end(), watch.changes, entry->second);
  }
  entry->second->sequence_number = ++watch.sequence_number;
}

proto::WatchTableResponse TableWatches::ListChanges(const Watch& watch, uint64_t sequence_number) {
  proto::WatchTableResponse response;
  response.set_watch_id(watch.id);
  response.set_sequence_number(watch.sequence_number);
  for (auto change = watch.changes.rbegin();
       change != watch.changes.rend() && change->sequence_number > sequence_number; ++change) {
    response.add_tablet_ids(change->tablet_id.value());
  }
  return response;
}

void TableWatches::AnswerWaitingCalls(Watch& watch) {
  if (watch.waiting_calls.empty()) return;
  const proto::WatchTableResponse response = ListChanges(watch, watch.waiting_sequence_number);
  for (const rpc::ServerCallPtr& call : std::exchange(watch.waiting_calls, {})) {
    call->Respond(response);
  }
}

void TableWatches::ScheduleExpiry() {
  if (watches_.empty() || timer_.is_pending()) return;
  timer_.Start(runtime_.clock.GetMonotonicTime() + kMaxWaitDuration, [this] {
    const MonotonicTime now = runtime_.clock.GetMonotonicTime();
    for (auto& [table_id, watch] : watches_) AnswerWaitingCalls(watch);
    std::erase_if(watches_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    ScheduleExpiry();
  });
}

}  // namespace nyala::tserver
