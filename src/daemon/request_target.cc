#include "daemon/request_target.h"

// Compiles Boost.URL into this object file, so that the build needs only Boost's headers.
#include <boost/url/src.hpp>

namespace nyala::daemon {

std::optional<HttpRequest> ParseRequestTarget(std::string_view target) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return std::nullopt;
  HttpRequest request{url->path()};
  const boost::urls::encoding_opts form_encoding(/*space_as_plus_=*/true);
  for (const auto& parameter : url->encoded_params()) {
    request.parameters[parameter.key.decode(form_encoding)] = parameter.value.decode(form_encoding);
  }
  return request;
}

}  // namespace nyala::daemon
