// Serves PurgeServer: this server's part of a table's purge. See docs/purge.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "proto/purge.pb.h"
#include "replication/data_eraser.h"
#include "rpc/rpc_server.h"
#include "storage/tablet_store.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

// It stores nothing. After a restart, the replicas' snapshots tell which of them are purged.
class PurgeService {
 public:
  PurgeService(ServerContext& context, rpc::RpcServer& rpc_server);

  void OnReplicaChanged(TabletId tablet_id);

 private:
  struct Purge {
    TableId table_id;
    storage::PurgeBounds bounds;
    schema::SchemaRef schema;  // Null if that of the request is malformed.
    uint64_t generation = 0;   // See PurgeServerResponse.
    MonotonicTime expiry_time;
    uint64_t round = 0;
    uint64_t download_count = 0;  // At the start of `round`.
    std::unique_ptr<replication::Erasure> erasure;
  };

  void HandlePurgeServer(const proto::PurgeServerRequest& request, rpc::ServerCallPtr call);
  Purge& GetPurge(const proto::PurgeServerRequest& request);
  void AdvancePurge(const proto::PurgeServerRequest& request, proto::PurgeServerResponse& response);
  // Returns the remaining work, which is empty if all of the table's replicas are purged.
  std::string PurgeReplicas(const Purge& purge);
  void RemoveExpiredPurges();

  ServerContext& context_;
  std::map<uint64_t, Purge> purges_;  // By purge ID.
};

}  // namespace nyala::tserver
