// Tells operators what a tablet server stores and serves: proto/activity.proto, and table metrics.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "google/protobuf/repeated_ptr_field.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace nyala::tserver {

struct ServerContext;

enum class RequestKind : uint8_t { kWrite, kGet, kScan };
inline constexpr size_t kRequestKindCount = 3;

// Used on the loop only.
class ActivityService {
 public:
  static std::unique_ptr<ActivityService> Create(ServerContext& context, rpc::RpcServer& rpc_server,
                                                 rpc::RpcClient& rpc_client);

  virtual ~ActivityService() = default;

  // Counts `call` for its client, for the tablet of each of its `parts`, and for the table of the
  // first.
  template <typename Parts>
  void TrackRequest(RequestKind kind, rpc::ServerCall& call, const Parts& parts) {
    for (const auto& part : parts) {
      if constexpr (requires { part.encoded_keys(); }) {
        CountGet(TabletId(part.tablet_id()), part.encoded_keys());
      } else {
        CountPart(kind, TabletId(part.tablet_id()));
      }
    }
    if (!parts.empty()) TrackTabletRequest(kind, call, TabletId(parts[0].tablet_id()));
  }

  // Likewise. Returns a flag that any thread may read, and that tells whether an operator has
  // cancelled the scan. If that has already happened, answers `call` and returns null.
  template <typename Parts>
  std::shared_ptr<const std::atomic<bool>> TrackScan(rpc::ServerCall& call, uint32_t scan_number,
                                                     const Parts& parts) {
    for (const auto& part : parts) CountPart(RequestKind::kScan, TabletId(part.tablet_id()));
    return TrackTabletScan(call, scan_number, TabletId(parts.empty() ? 0 : parts[0].tablet_id()));
  }

  // Called every few seconds.
  virtual void PerformMaintenance() = 0;

  // Sums over the replicas of each table. Only the masters know the tables' names, so this first
  // asks `master_address`, unless that is empty. Without an answer it uses the last known names.
  virtual void CollectTableMetrics(const std::string& master_address,
                                   absl::AnyInvocable<void(MetricValues)> on_done) = 0;

 private:
  virtual void CountPart(RequestKind kind, TabletId tablet_id) = 0;
  virtual void CountGet(TabletId tablet_id,
                        const google::protobuf::RepeatedPtrField<std::string>& keys) = 0;
  virtual void TrackTabletRequest(RequestKind kind, rpc::ServerCall& call, TabletId tablet_id) = 0;
  virtual std::shared_ptr<const std::atomic<bool>> TrackTabletScan(rpc::ServerCall& call,
                                                                   uint32_t scan_number,
                                                                   TabletId tablet_id) = 0;
};

}  // namespace nyala::tserver
