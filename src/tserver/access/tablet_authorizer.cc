#include "tserver/access/tablet_authorizer.h"

#include <limits>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "proto/tserver_changes.pb.h"
#include "proto/tserver_read.pb.h"
#include "proto/tserver_scan.pb.h"
#include "proto/tserver_write.pb.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

constexpr Duration kRefreshInterval = 20ms;
constexpr Duration kMaxWaitDuration = 500ms;
// Beyond this, a request is refused by the policy that the server has.
constexpr uint64_t kMaxWaitingBytes = 16 * kMiB;
constexpr uint64_t kOverheadBytesPerCall = 1 * kKiB;
constexpr uint64_t kUnassignedTabletId = std::numeric_limits<uint64_t>::max();

// Each replaces every tablet ID of `request` by `map_id(tablet_id)`.
template <typename Entries, typename MapId>
void MapEntryIds(Entries& entries, MapId map_id) {
  for (auto& entry : entries) entry.set_tablet_id(map_id(entry.tablet_id()));
}
void MapTabletIds(proto::WriteRequest& request, auto map_id) {
  MapEntryIds(*request.mutable_writes(), map_id);
}
void MapTabletIds(proto::GetRequest& request, auto map_id) {
  MapEntryIds(*request.mutable_reads(), map_id);
}
void MapTabletIds(proto::ScanRequest& request, auto map_id) {
  MapEntryIds(*request.mutable_scans(), map_id);
}
void MapTabletIds(proto::ReadChangesRequest& request, auto map_id) {
  MapEntryIds(*request.mutable_reads(), map_id);
}
void MapTabletIds(proto::GetTimestampRequest& request, auto map_id) {
  for (uint64_t& tablet_id : *request.mutable_tablet_ids()) tablet_id = map_id(tablet_id);
}

uint64_t GetWaitingBytes(std::string_view request, const rpc::ServerCall& call) {
  return kOverheadBytesPerCall + request.size() + call.attachment().size();
}

}  // namespace

TabletAuthorizer::TabletAuthorizer(const Runtime& runtime, std::string directory,
                                   const TabletDirectory& tablets,
                                   absl::AnyInvocable<bool()> send_heartbeats)
    : runtime_(runtime),
      tablets_(tablets),
      send_heartbeats_(std::move(send_heartbeats)),
      store_(runtime, std::move(directory)) {}

void TabletAuthorizer::AttachToServer(rpc::RpcServer& rpc_server) {
  rpc_server.SetAuthorizer(*this);
  rpc_server.RegisterMethod<proto::StoreAccessPolicyRequest>(
      proto::METHOD_STORE_ACCESS_POLICY, [this](const auto& request, rpc::ServerCallPtr call) {
        store_.AdoptPolicy(request.policy());
        ServePermittedCalls();
        store_.RunAfterWrite(
            [call = std::move(call)] { call->Respond(proto::StoreAccessPolicyResponse()); });
      });
}

void TabletAuthorizer::AuthorizeUserCall(proto::Method method, std::string_view request,
                                         rpc::ServerCallPtr call, rpc::RawHandler& handler) {
  absl::Status refusal = TryServeCall(method, request, call, handler);
  if (refusal.ok()) return;
  if (waiting_bytes_ >= kMaxWaitingBytes) return call->RespondWithError(refusal);
  waiting_bytes_ += GetWaitingBytes(request, *call);
  waiting_calls_.push_back({method, std::string(request), std::move(call), &handler,
                            runtime_.clock.GetMonotonicTime(), std::move(refusal)});
  if (!refresh_timer_.is_pending()) RefreshPolicy();
}

absl::Status TabletAuthorizer::TryServeCall(proto::Method method, std::string_view request,
                                            rpc::ServerCallPtr& call,
                                            rpc::RawHandler& handler) const {
  const auto try_serve_table_call = [&](auto message) -> absl::Status {
    if (!rpc::RpcServer::ParseRequest(request, message, *call)) return absl::OkStatus();
    NYALA_RETURN_IF_ERROR(CheckTable(*call, proto::PRIVILEGE_READ, TableId(message.table_id())));
    handler(request, std::move(call));
    return absl::OkStatus();
  };
  switch (method) {
    case proto::METHOD_WRITE:
      return TryServeTabletCall<proto::WriteRequest>(proto::PRIVILEGE_WRITE, request, call,
                                                     handler);
    case proto::METHOD_GET:
      return TryServeTabletCall<proto::GetRequest>(proto::PRIVILEGE_READ, request, call, handler);
    case proto::METHOD_SCAN:
      return TryServeTabletCall<proto::ScanRequest>(proto::PRIVILEGE_READ, request, call, handler);
    case proto::METHOD_GET_TIMESTAMP:
      return TryServeTabletCall<proto::GetTimestampRequest>(proto::PRIVILEGE_READ, request, call,
                                                            handler);
    case proto::METHOD_READ_CHANGES:
      return TryServeTabletCall<proto::ReadChangesRequest>(proto::PRIVILEGE_READ, request, call,
                                                           handler);
    case proto::METHOD_GET_TABLE:
      return try_serve_table_call(proto::GetTableRequest());
    case proto::METHOD_WATCH_TABLE:
      return try_serve_table_call(proto::WatchTableRequest());
    default:
      AuthorizeOtherCall(method, request, std::move(call), handler);
      return absl::OkStatus();
  }
}

// The table of an absent tablet is unknown, and a copy or a split may create the tablet while the
// handler holds the request. So the handler gets an ID that it can never find instead.
template <typename Request>
absl::Status TabletAuthorizer::TryServeTabletCall(proto::Privilege privilege,
                                                  std::string_view bytes, rpc::ServerCallPtr& call,
                                                  rpc::RawHandler& handler) const {
  Request request;
  if (!rpc::RpcServer::ParseRequest(bytes, request, *call)) return absl::OkStatus();
  absl::Status status;
  TableId checked_table_id;
  bool has_absent_tablet = false;
  MapTabletIds(request, [&](uint64_t tablet_id) {
    const Tablet* tablet = tablets_.FindTablet(TabletId(tablet_id));
    has_absent_tablet |= tablet == nullptr;
    if (tablet == nullptr) return kUnassignedTabletId;
    const TableId table_id = tablet->table().table_id();
    if (std::exchange(checked_table_id, table_id) != table_id) {
      status.Update(CheckTable(*call, privilege, table_id));
    }
    return tablet_id;
  });
  NYALA_RETURN_IF_ERROR(status);
  if (has_absent_tablet) {
    handler(request.SerializeAsString(), std::move(call));
  } else {
    handler(bytes, std::move(call));
  }
  return absl::OkStatus();
}

absl::Status TabletAuthorizer::CheckTable(const rpc::ServerCall& call, proto::Privilege privilege,
                                          TableId table_id) const {
  const std::string& user_name = *call.user_name();
  if (FindPolicy()->HasPrivilege(user_name, privilege, table_id)) return absl::OkStatus();
  return rpc::MakeMissingPrivilegeError(user_name, privilege,
                                        absl::StrCat("the table with ID ", table_id.value()));
}

void TabletAuthorizer::RefreshPolicy() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  RefuseCallsUntil(now - kMaxWaitDuration);
  if (waiting_calls_.empty()) return;
  if (!send_heartbeats_()) return RefuseCallsUntil(now);
  refresh_timer_.Start(now + kRefreshInterval, [this] { RefreshPolicy(); });
}

void TabletAuthorizer::OnHeartbeatResponse(const proto::HeartbeatResponse& response,
                                           MonotonicTime send_time) {
  // A leader that sends no policy to a server without one has none either.
  if (response.has_access_policy() || response.is_from_leader()) {
    store_.AdoptPolicy(response.access_policy());
  }
  if (response.has_access_policy()) ServePermittedCalls();
  if (response.is_from_leader()) RefuseCallsUntil(send_time);
}

void TabletAuthorizer::ServePermittedCalls() {
  for (WaitingCall& waiting : std::exchange(waiting_calls_, {})) {
    const uint64_t byte_count = GetWaitingBytes(waiting.request, *waiting.call);
    if (TryServeCall(waiting.method, waiting.request, waiting.call, *waiting.handler).ok()) {
      waiting_bytes_ -= byte_count;
    } else {
      waiting_calls_.push_back(std::move(waiting));
    }
  }
}

void TabletAuthorizer::RefuseCallsUntil(MonotonicTime max_arrival_time) {
  for (; !waiting_calls_.empty() && waiting_calls_.front().arrival_time <= max_arrival_time;
       waiting_calls_.pop_front()) {
    const WaitingCall& waiting = waiting_calls_.front();
    waiting_bytes_ -= GetWaitingBytes(waiting.request, *waiting.call);
    waiting.call->RespondWithError(waiting.refusal);
  }
}

}  // namespace nyala::tserver
