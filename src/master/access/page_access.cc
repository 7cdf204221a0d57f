#include "master/access/page_access.h"

#include "master/status/page_documents.h"

namespace nyala::master {

bool IsTableShown(const Catalog& catalog, const HttpRequest& request, const Table& table) {
  return !request.user_name ||
         (table.IsVisible() && catalog.access_policy().HasPrivilege(
                                   *request.user_name, proto::PRIVILEGE_READ, table.info.name()));
}

std::optional<HttpResponse> FindPageRefusal(const Catalog& catalog, const HttpRequest& request) {
  if (!request.user_name || request.path == "/tables") return std::nullopt;
  const uint64_t id = ParseNumber(request.GetParameter("id"));
  const Table* table = nullptr;
  if (request.path == "/table") {
    table = catalog.FindVisibleTable(TableId(id));
  } else if (request.path != "/tablet") {
    return HttpResponse{403, "this page needs the role reader; /tables lists a user's tables\n"};
  } else if (const Tablet* tablet = catalog.tablets().Find(TabletId(id))) {
    table = &catalog.GetTable(tablet->table_id);
  }
  if (table != nullptr && IsTableShown(catalog, request, *table)) return std::nullopt;
  return HttpResponse{403, "the user has no grant for a table or tablet with this ID\n"};
}

}  // namespace nyala::master
