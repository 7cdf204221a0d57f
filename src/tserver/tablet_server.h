// The tablet server role: serves proto/tserver.proto on top of a replication::Host.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "replication/host.h"
#include "rpc/authorizer.h"
#include "runtime/runtime.h"
#include "tserver/tablet_server_options.h"

namespace nyala::tserver {

// Used on the loop only. The executor is stopped before the server is destroyed.
class TabletServer {
 public:
  // Opens the data directory and starts to listen. Called before the loop runs, and blocks.
  static absl::StatusOr<std::unique_ptr<TabletServer>> Start(const Runtime& runtime,
                                                             TabletServerOptions options);

  virtual ~TabletServer() = default;

  virtual std::string GetAddress() const = 0;  // With the actual port.
  virtual replication::Host& GetHost() = 0;
  virtual const rpc::Authorizer& GetAuthorizer() const = 0;

  // Sums over the replicas of each table. May call `on_done` inside this call.
  virtual void CollectTableMetrics(absl::AnyInvocable<void(MetricValues)> on_done) = 0;

  // Shrinks the memtables and the cache to a share of their budgets, between 1 and 100.
  virtual void SetMemoryBudgetPercent(uint32_t percent) = 0;
};

}  // namespace nyala::tserver
