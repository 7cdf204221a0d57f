// A request for one of a server's pages, and its response.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "absl/functional/any_invocable.h"

namespace nyala {

// Percent-encoding is removed.
struct HttpRequest {
  // Empty if the query lacks it.
  std::string GetParameter(const std::string& name) const {
    const auto entry = parameters.find(name);
    return entry == parameters.end() ? "" : entry->second;
  }

  std::string path;
  std::map<std::string, std::string> parameters;
  std::optional<std::string> user_name;  // Set if the caller's certificate has the role `user`.
};

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// Called at most once, on the loop.
using HttpResponder = absl::AnyInvocable<void(HttpResponse)>;

}  // namespace nyala
