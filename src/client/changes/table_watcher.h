// Learns from the tablet servers which tablets of a table have changed, with one call per server.
#pragma once

#include <memory>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/functional/any_invocable.h"
#include "base/callback_guard.h"
#include "client/core_context.h"
#include "client/routing/server_directory.h"
#include "proto/tserver_changes.pb.h"

namespace nyala::client {

class TableWatcher {
 public:
  using ChangeCallback = absl::AnyInvocable<void(const proto::WatchTableResponse&)>;

  TableWatcher(CoreContext& context, ServerDirectory& servers, TableId table_id,
               ChangeCallback on_change)
      : context_(context),
        servers_(servers),
        table_id_(table_id),
        on_change_(std::move(on_change)) {}

  void AddServer(Server& server);

  // Stops watching the servers that were not added again since the last call.
  void RemoveUnusedServers();

 private:
  struct Watch {
    explicit Watch(Server& watched_server) : server(watched_server) {}

    Server& server;
    proto::WatchTableRequest request;
    RetryState retry;
    bool is_used = true;
    CallbackGuard guard;
  };

  void SendRequest(Watch& watch);

  CoreContext& context_;
  ServerDirectory& servers_;
  const TableId table_id_;
  ChangeCallback on_change_;
  absl::btree_map<ServerId, std::unique_ptr<Watch>> watches_;
};

}  // namespace nyala::client
