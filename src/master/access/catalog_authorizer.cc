#include "master/access/catalog_authorizer.h"

#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "master/ddl/ddl_validation.h"

namespace nyala::master {
namespace {

absl::Status CheckName(const Catalog& catalog, const rpc::ServerCall& call,
                       proto::Privilege privilege, std::string_view table_name) {
  if (!call.user_name()) return absl::OkStatus();
  return catalog.access_policy().CheckPrivilege(*call.user_name(), privilege, table_name);
}

// A user who guesses IDs does not learn the names.
absl::Status CheckTable(const Catalog& catalog, const rpc::ServerCall& call,
                        proto::Privilege privilege, const proto::TableInfo& info) {
  if (!call.user_name() ||
      catalog.access_policy().HasPrivilege(*call.user_name(), privilege, info.name())) {
    return absl::OkStatus();
  }
  return rpc::MakeMissingPrivilegeError(*call.user_name(), privilege,
                                        absl::StrCat("the table with ID ", info.table_id()));
}

// The request waits for a rename in progress, so it also needs the privilege for that name.
absl::Status CheckManageAccess(const Catalog& catalog, const rpc::ServerCall& call,
                               TableId table_id) {
  if (!call.user_name()) return absl::OkStatus();
  const proto::TableInfo* info = catalog.FindLastTableInfo(table_id);
  if (info == nullptr) return MakeTableNotFoundError(table_id);
  NYALA_RETURN_IF_ERROR(CheckTable(catalog, call, proto::PRIVILEGE_MANAGE, *info));
  const Table* table = catalog.FindVisibleTable(table_id);
  return table != nullptr
             ? CheckTable(catalog, call, proto::PRIVILEGE_MANAGE, table->GetLatestInfo())
             : absl::OkStatus();
}

// A replicator would read any table of the source for the user.
absl::Status MakeStandbyRoleError() {
  return absl::UnauthenticatedError("standby and read-only tables need the role admin");
}

}  // namespace

void CatalogAuthorizer::AuthorizeUserCall(proto::Method method, std::string_view request,
                                          rpc::ServerCallPtr call, rpc::RawHandler& handler) {
  switch (method) {
    case proto::METHOD_LIST_TABLES:
    case proto::METHOD_GET_TABLE:
    case proto::METHOD_GET_LOCATIONS:
    case proto::METHOD_CREATE_TABLE:
    case proto::METHOD_ALTER_TABLE:
    case proto::METHOD_DROP_TABLE:
    case proto::METHOD_SPLIT_TABLE:
    case proto::METHOD_PURGE_TABLE:
    case proto::METHOD_GET_CLUSTER_STATUS:
    case proto::METHOD_GET_ACCESS_POLICY:
      return handler(request, std::move(call));
    default:
      return AuthorizeOtherCall(method, request, std::move(call), handler);
  }
}

absl::Status CheckReadAccess(const Catalog& catalog, const rpc::ServerCall& call,
                             std::string_view table_name) {
  return CheckName(catalog, call, proto::PRIVILEGE_READ, table_name);
}

absl::Status CheckReadAccess(const Catalog& catalog, const rpc::ServerCall& call,
                             const Table& table) {
  return CheckTable(catalog, call, proto::PRIVILEGE_READ, table.info);
}

absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::CreateTableRequest& request) {
  if (call.user_name() && request.has_standby()) return MakeStandbyRoleError();
  return CheckName(catalog, call, proto::PRIVILEGE_MANAGE, request.name());
}

absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::AlterTableRequest& request) {
  if (call.user_name() && (request.has_standby_change() || request.has_is_read_only())) {
    return MakeStandbyRoleError();
  }
  NYALA_RETURN_IF_ERROR(CheckManageAccess(catalog, call, TableId(request.table_id())));
  return request.new_name().empty()
             ? absl::OkStatus()
             : CheckName(catalog, call, proto::PRIVILEGE_MANAGE, request.new_name());
}

absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::DropTableRequest& request) {
  return CheckName(catalog, call, proto::PRIVILEGE_MANAGE, request.name());
}

absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::SplitTableRequest& request) {
  return CheckManageAccess(catalog, call, TableId(request.table_id()));
}

absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::PurgeTableRequest& request) {
  return CheckManageAccess(catalog, call, TableId(request.table_id()));
}

absl::Status CheckRequestAccess(const Catalog& /*catalog*/, const rpc::ServerCall& call,
                                const google::protobuf::MessageLite& /*request*/) {
  return call.user_name() ? absl::UnauthenticatedError("no grant permits this request")
                          : absl::OkStatus();
}

}  // namespace nyala::master
