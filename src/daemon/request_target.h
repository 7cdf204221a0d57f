// Parses the target of an HTTP request.
#pragma once

#include <optional>
#include <string_view>

#include "base/http_message.h"

namespace nyala::daemon {

// Unset unless `target` is a valid path with an optional query.
std::optional<HttpRequest> ParseRequestTarget(std::string_view target);

}  // namespace nyala::daemon
