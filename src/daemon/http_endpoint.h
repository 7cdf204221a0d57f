// The paths of a server's HTTP endpoint.
#pragma once

#include <memory>
#include <string>

#include "base/http_message.h"
#include "master/master.h"
#include "rpc/refusal_log.h"
#include "tserver/tablet_server.h"

namespace nyala::daemon {

// Exactly one member is set.
struct Server {
  replication::Host& GetHost() const {
    return master ? master->GetHost() : tablet_server->GetHost();
  }
  const rpc::Authorizer& GetAuthorizer() const {
    return master ? master->GetAuthorizer() : tablet_server->GetAuthorizer();
  }
  std::string GetAddress() const {
    return master ? master->GetAddress() : tablet_server->GetAddress();
  }

  std::unique_ptr<master::Master> master;
  std::unique_ptr<tserver::TabletServer> tablet_server;
};

class HttpEndpoint {
 public:
  HttpEndpoint(const Runtime& runtime, const Server& server) : runtime_(runtime), server_(server) {}

  void HandleRequest(HttpRequest request, const PeerIdentity& identity, HttpResponder respond);

 private:
  void ServeRequest(const HttpRequest& request, HttpResponder respond) const;
  HttpResponse CheckReadiness() const;
  HttpResponse RenderMetrics(MetricValues role_values) const;

  const Runtime& runtime_;
  const Server& server_;
  rpc::RefusalLog refusal_log_{runtime_};
  const uint64_t start_wall_time_nanos_ = runtime_.clock.GetWallTimeNanos();
};

}  // namespace nyala::daemon
