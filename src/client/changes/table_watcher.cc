#include "client/changes/table_watcher.h"

namespace nyala::client {
namespace {

constexpr Duration kWatchTimeout = 3s;  // A server answers within a second.

}  // namespace

void TableWatcher::AddServer(Server& server) {
  std::unique_ptr<Watch>& watch = watches_[server.id];
  if (!watch) {
    watch = std::make_unique<Watch>(server);
    watch->request.set_table_id(table_id_.value());
    SendRequest(*watch);
  }
  watch->is_used = true;
}

void TableWatcher::RemoveUnusedServers() {
  absl::erase_if(watches_,
                 [](const auto& entry) { return !std::exchange(entry.second->is_used, false); });
}

void TableWatcher::SendRequest(Watch& watch) {
  const MonotonicTime next_time =
      context_.scheduler().GetTime() + context_.options().change_poll_interval;
  context_.rpc_client().Call<proto::WatchTableResponse>(
      servers_.prober().PrepareRequest(watch.server, kWatchTimeout), proto::METHOD_WATCH_TABLE,
      watch.request, {},
      watch.guard.Wrap([this, &watch, next_time](
                           const absl::StatusOr<rpc::Reply<proto::WatchTableResponse>>& reply) {
        TaskScheduler& scheduler = context_.scheduler();
        auto send_again = watch.guard.Wrap([this, &watch] { SendRequest(watch); });
        if (!reply.ok()) {
          scheduler.RecordFailure(watch.retry);
          return scheduler.ScheduleRetry(watch.retry, std::move(send_again),
                                         context_.options().change_poll_interval);
        }
        watch.retry = {};
        watch.request.set_watch_id(reply->message.watch_id());
        watch.request.set_sequence_number(reply->message.sequence_number());
        scheduler.ScheduleTimer(next_time, std::move(send_again));
        on_change_(reply->message);
      }));
}

}  // namespace nyala::client
