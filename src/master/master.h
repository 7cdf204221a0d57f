// The master role: owns the catalog, runs DDL, serves locations and keeps tablets replicated.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/http_message.h"
#include "master/master_options.h"
#include "replication/host.h"
#include "rpc/authorizer.h"
#include "runtime/runtime.h"

namespace nyala::master {

// Used on the loop only. The executor is stopped before a master is destroyed.
class Master {
 public:
  // Opens the data directory and starts listening. Called before the loop runs, and may block.
  static absl::StatusOr<std::unique_ptr<Master>> Start(const Runtime& runtime,
                                                       MasterOptions options);

  virtual ~Master() = default;

  // The listening address, with the actual port.
  virtual std::string GetAddress() const = 0;

  virtual replication::Host& GetHost() = 0;
  virtual const rpc::Authorizer& GetAuthorizer() const = 0;

  // Returns false, and leaves `respond` as it is, if the path is not that of a status page.
  virtual bool ServePage(const HttpRequest& request, HttpResponder& respond) = 0;

  // Empty unless this master leads, so that a sum over the masters is right.
  virtual MetricValues GetLeaderMetrics() = 0;
};

}  // namespace nyala::master
