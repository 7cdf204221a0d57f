// Checks users' requests against the grants. See journal/decisions/grants.md.
#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "proto/master.pb.h"
#include "rpc/authorizer.h"
#include "tserver/access/access_policy_store.h"
#include "tserver/tablet_directory.h"

namespace nyala::tserver {

// The server's policy may lack a new grant or table, so a request is refused only after the leader
// master has answered a later heartbeat, or has not answered in time. Used on the loop only.
class TabletAuthorizer final : public rpc::Authorizer {
 public:
  // Reads the policy's file in `directory`, which blocks. `send_heartbeats` returns whether any
  // master is reachable.
  TabletAuthorizer(const Runtime& runtime, std::string directory, const TabletDirectory& tablets,
                   absl::AnyInvocable<bool()> send_heartbeats);

  const rpc::AccessPolicy* FindPolicy() const override { return store_.FindPolicy(); }
  void AuthorizeUserCall(proto::Method method, std::string_view request, rpc::ServerCallPtr call,
                         rpc::RawHandler& handler) override;

  // Also handles StoreAccessPolicy.
  void AttachToServer(rpc::RpcServer& rpc_server);

  Timestamp GetPolicyVersion() const { return store_.GetVersion(); }
  void OnHeartbeatResponse(const proto::HeartbeatResponse& response, MonotonicTime send_time);

 private:
  struct WaitingCall {
    proto::Method method;
    std::string request;
    rpc::ServerCallPtr call;
    rpc::RawHandler* handler;
    MonotonicTime arrival_time;
    absl::Status refusal;
  };

  // Takes `call` unless a grant is missing.
  absl::Status TryServeCall(proto::Method method, std::string_view request,
                            rpc::ServerCallPtr& call, rpc::RawHandler& handler) const;
  template <typename Request>
  absl::Status TryServeTabletCall(proto::Privilege privilege, std::string_view bytes,
                                  rpc::ServerCallPtr& call, rpc::RawHandler& handler) const;
  absl::Status CheckTable(const rpc::ServerCall& call, proto::Privilege privilege,
                          TableId table_id) const;
  void RefreshPolicy();
  void ServePermittedCalls();
  void RefuseCallsUntil(MonotonicTime max_arrival_time);

  const Runtime runtime_;
  const TabletDirectory& tablets_;
  absl::AnyInvocable<bool()> send_heartbeats_;
  AccessPolicyStore store_;
  std::deque<WaitingCall> waiting_calls_;  // Oldest first.
  uint64_t waiting_bytes_ = 0;
  Timer refresh_timer_{runtime_.executor};
};

}  // namespace nyala::tserver
