#include "daemon/http_endpoint.h"

#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "daemon/prometheus_text.h"

namespace nyala::daemon {

void HttpEndpoint::HandleRequest(HttpRequest request, const PeerIdentity& identity,
                                 HttpResponder respond) {
  constexpr size_t kMaxLoggedPathBytes = 64;
  HttpResponder audit = [this, identity, path = request.path.substr(0, kMaxLoggedPathBytes),
                         respond = std::move(respond)](HttpResponse response) mutable {
    if (response.status_code == 403) {
      refusal_log_.RecordRefusal(
          "HTTP client " + DescribeIdentity(identity), absl::CEscape(path),
          absl::UnauthenticatedError(absl::StripTrailingAsciiWhitespace(response.body)));
    }
    respond(std::move(response));
  };
  if (const absl::Status status = server_.GetAuthorizer().CheckCertificate(identity);
      !status.ok()) {
    return audit({absl::IsUnavailable(status) ? 503U : 403U, absl::StrCat(status.message(), "\n")});
  }
  if (identity.role == PeerRole::kUser) request.user_name = identity.name;
  ServeRequest(request, std::move(audit));
}

void HttpEndpoint::ServeRequest(const HttpRequest& request, HttpResponder respond) const {
  if (request.path == "/healthz") return respond({200, "ok\n"});
  if (request.path == "/readyz") return respond(CheckReadiness());
  if (request.path == "/metrics") {
    if (request.user_name) return respond({403, "the metrics need the role reader\n"});
    if (server_.master) return respond(RenderMetrics(server_.master->GetLeaderMetrics()));
    return server_.tablet_server->CollectTableMetrics(
        [this, respond = std::move(respond)](MetricValues values) mutable {
          respond(RenderMetrics(std::move(values)));
        });
  }
  if (server_.master && server_.master->ServePage(request, respond)) return;
  respond({404, "the pages are /metrics, /healthz, /readyz and, on a master, /\n"});
}

HttpResponse HttpEndpoint::CheckReadiness() const {
  const replication::Host& host = server_.GetHost();
  if (!host.GetClusterId()) return {503, "not yet a member of a cluster\n"};
  if (!host.IsActive()) return {503, host.DescribeInactivity() + "\n"};
  return {200, "ok\n"};
}

HttpResponse HttpEndpoint::RenderMetrics(MetricValues role_values) const {
  MetricValues values = runtime_.metrics.GetValues();
  values.merge(std::move(role_values));
  const char* role = server_.master ? "master" : "tserver";
  values["build_info" + FormatLabels({{"role", role}, {"version", GetRelease().version}})] = 1;
  values["feature_level"] = server_.GetHost().GetFeatureLevel();
  // A rejoin restarts the server, which resets every counter, so alerts need this gauge.
  values["has_discarded_data"] = server_.GetHost().HasQuarantinedData() ? 1 : 0;
  return {200,
          FormatMetrics(values, role) + FormatHistograms(runtime_.metrics.ListHistograms()) +
              FormatProcessMetrics(start_wall_time_nanos_),
          "text/plain; version=0.0.4; charset=utf-8"};
}

}  // namespace nyala::daemon
