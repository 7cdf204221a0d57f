// A small HTTP server for read-only pages. It uses the runtime's network, and thereby its TLS.
#pragma once

#include <memory>
#include <string>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/http_message.h"
#include "runtime/runtime.h"

namespace nyala::daemon {

struct HttpServerOptions {
  size_t max_connection_count = 64;  // A further connection replaces the oldest.
  uint32_t max_header_bytes = 16 * kKiB;
  Duration connection_timeout = 10s;  // For the request and the response together.
};

// Used on the loop only. Answers one GET or HEAD request per connection, from any role.
class HttpServer {
 public:
  using Handler = absl::AnyInvocable<void(const HttpRequest&, const PeerIdentity&, HttpResponder)>;

  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(const Runtime& runtime,
                                                            const std::string& address,
                                                            Handler handler,
                                                            HttpServerOptions options = {});

  virtual ~HttpServer() = default;

  virtual std::string GetAddress() const = 0;
};

}  // namespace nyala::daemon
