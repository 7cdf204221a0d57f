// What the status pages show to a caller with the role `user`: the tables that the user may read.
#pragma once

#include <optional>

#include "base/http_message.h"
#include "master/catalog/catalog.h"

namespace nyala::master {

bool IsTableShown(const Catalog& catalog, const HttpRequest& request, const Table& table);

// Unset if the caller may see the page.
std::optional<HttpResponse> FindPageRefusal(const Catalog& catalog, const HttpRequest& request);

}  // namespace nyala::master
