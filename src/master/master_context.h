// What the components of one master share.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/callback_guard.h"
#include "master/catalog/catalog.h"
#include "master/master_options.h"
#include "master/view/cluster_view.h"
#include "replication/host.h"
#include "rpc/relay.h"
#include "rpc/rpc_client.h"
#include "runtime/runtime.h"

namespace nyala::master {

struct MasterContext {
  // Null until the cluster is initialized or the catalog has been copied to this master.
  replication::Replica* FindCatalogReplica() const { return host.FindReplica(kCatalogTabletId); }

  proto::TabletError MakeNotLeaderError() const;
  proto::TabletError MakeOverloadedError() const;

  // The catalog's committed configuration, which is empty without a replica, and its members.
  Configuration GetMasterConfiguration() const;
  std::vector<proto::ServerAddress> ListMasters() const;
  proto::MasterList GetMasterList() const;

  proto::ServerAddress GetTabletServerAddress(ServerId server_id) const;
  // For operators, and not for calls: the last known address of a master or tablet server, also one
  // from before a relocation. Without any, its ID.
  std::string GetServerName(ServerId server_id) const;

  // Returns the command's index, or 0 if leadership is lost. A caller needs no callback: it
  // compares the index with `applied_index` in its next step, and reads the outcome from `catalog`.
  LogIndex ProposeCommand(proto::CatalogCommand command) const;

  // For every request for which rpc::IsMasterCommand() holds.
  rpc::CallOptions MakeCommandOptions(const proto::ServerAddress& server, Duration timeout) const;

  // `on_reply` is as in RpcClient::Call().
  template <typename Response, typename OnReply>
  void CallTabletServer(ServerId server_id, proto::Method method,
                        const google::protobuf::MessageLite& request, OnReply on_reply) const {
    command_client.Call<Response>(
        MakeCommandOptions(GetTabletServerAddress(server_id), options.rpc_timeout), method, request,
        std::move(on_reply));
  }

  // Asks whichever server listens at `address` for its status. `on_done` takes an
  // absl::StatusOr<rpc::Reply<proto::GetServerStatusResponse>>.
  template <typename OnDone>
  void IdentifyServer(const std::string& address, OnDone on_done) const {
    proto::GetServerStatusRequest request;
    request.set_include_replicas(true);
    request.set_include_masters(true);
    rpc_client.Call<proto::GetServerStatusResponse>(
        {.address = address, .timeout = options.rpc_timeout}, proto::METHOD_GET_SERVER_STATUS,
        request, {}, [this, on_done = std::move(on_done)](auto reply) mutable {
          if (reply.ok() && ClusterId(reply->message.cluster_id()) == host.GetClusterId()) {
            host.RaiseMasterEpoch(reply->message.master_epoch());
          }
          on_done(std::move(reply));
        });
  }

  // Answers `call` with NOT_LEADER.
  template <typename Response>
  void RedirectCall(rpc::ServerCall& call) const {
    Response response;
    *response.mutable_error() = MakeNotLeaderError();
    call.Respond(response);
  }

  const Runtime& runtime;
  const MasterOptions& options;
  replication::Host& host;
  rpc::RpcClient& rpc_client;
  rpc::RelayingClient& command_client;
  const Catalog& catalog;
  ClusterView& view;
  Task request_step;           // Makes the leader's components run soon.
  LogIndex applied_index = 0;  // Of the last command that this process applied.
  // Set while this master leads and every tablet has a leader and all its voters on live servers.
  std::optional<Duration> healthy_since_time;
  // By address: the tablet servers that sent heartbeats while this master had no cluster.
  std::map<std::string, ServerId> unregistered_servers;
  std::map<ServerId, proto::ServerStatus> master_statuses;  // From MasterMonitor, with this master.
};

absl::Status MakeUnknownAddressError(const std::string& address);

}  // namespace nyala::master
