// What all components of one client core share.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "base/release.h"
#include "client/core_options.h"
#include "client/task_scheduler.h"
#include "nyala/types.h"
#include "rpc/rpc_client.h"
#include "runtime/runtime.h"

namespace nyala::client {

template <typename T>
using ResultCallback = absl::AnyInvocable<void(absl::StatusOr<T>)>;
using StatusCallback = absl::AnyInvocable<void(absl::Status)>;
using WriteCallback = absl::AnyInvocable<void(WriteResult)>;

// Whether another attempt of a call that failed with `status` may succeed.
inline bool IsTransient(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

// Whether `status` says that no usable server is at the call's address: it is down, belongs to
// another cluster, or has failed the TLS handshake.
inline bool IsConnectionFailure(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsPermissionDenied(status) ||
         (absl::IsUnauthenticated(status) && rpc::WasNeverSent(status));
}

// Names the server in `cause`, unless the RPC layer has.
inline std::string AddAddress(const std::string& address, absl::string_view cause) {
  return absl::StartsWith(cause, address) ? std::string(cause) : absl::StrCat(address, ": ", cause);
}

class CoreContext {
 public:
  CoreContext(const Runtime& runtime, CoreOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        scheduler_(runtime_, options_),
        rpc_client_(rpc::RpcClient::Create(runtime_, options_.rpc)) {}

  const Runtime& runtime() const { return runtime_; }
  const CoreOptions& options() const { return options_; }
  TaskScheduler& scheduler() { return scheduler_; }
  rpc::RpcClient& rpc_client() { return *rpc_client_; }

  ClusterId cluster_id() const { return cluster_id_; }  // Zero until a master has named it.
  void set_cluster_id(ClusterId cluster_id) { cluster_id_ = cluster_id; }

  // The cluster has at least this level. It is 0 for the first moments of a new cluster.
  FeatureLevel feature_level() const { return feature_level_; }
  void ObserveFeatureLevel(FeatureLevel level) { feature_level_ = std::max(feature_level_, level); }

  // The highest durable timestamp from any server. Every request carries it. A server's bare clock
  // never enters it: if that had jumped, the other servers would refuse this client for good.
  Timestamp observed_timestamp() const { return observed_timestamp_; }

  void ObserveTimestamp(Timestamp timestamp) {
    observed_timestamp_ = std::max(observed_timestamp_, timestamp);
  }

  // Learns the age of the observed timestamp from a tablet server's current clock.
  void ObserveServerClock(Timestamp clock) {
    const Timestamp age = clock - std::min(clock, observed_timestamp_);
    const auto max_age = static_cast<Timestamp>(options_.max_issue_timestamp_age.count());
    if (clock == 0 || age >= max_age) return;
    timestamp_expiry_time_ = scheduler_.GetTime() + Duration(max_age - age);
  }

  bool HasRecentTimestamp() const { return scheduler_.GetTime() < timestamp_expiry_time_; }

 private:
  const Runtime runtime_;
  const CoreOptions options_;
  TaskScheduler scheduler_;
  std::unique_ptr<rpc::RpcClient> rpc_client_;
  ClusterId cluster_id_;
  FeatureLevel feature_level_ = 0;
  Timestamp observed_timestamp_ = 0;
  MonotonicTime timestamp_expiry_time_ = MonotonicTime::min();
};

}  // namespace nyala::client
