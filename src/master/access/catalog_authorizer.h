// Checks users' requests to a master against the grants in its catalog.
#pragma once

#include <string_view>

#include "master/catalog/catalog.h"
#include "proto/master.pb.h"
#include "proto/purge.pb.h"
#include "rpc/authorizer.h"

namespace nyala::master {

// A follower's catalog may lack a new grant, so the handlers call the functions below where they
// have established that the catalog is current. This class only selects those handlers.
class CatalogAuthorizer final : public rpc::Authorizer {
 public:
  explicit CatalogAuthorizer(const Catalog& catalog) : catalog_(catalog) {}

  const rpc::AccessPolicy* FindPolicy() const override { return &catalog_.access_policy(); }
  void AuthorizeUserCall(proto::Method method, std::string_view request, rpc::ServerCallPtr call,
                         rpc::RawHandler& handler) override;

 private:
  const Catalog& catalog_;
};

// Each is OK for a call without a user name.
absl::Status CheckReadAccess(const Catalog& catalog, const rpc::ServerCall& call,
                             std::string_view table_name);
// Does not name the table in its error.
absl::Status CheckReadAccess(const Catalog& catalog, const rpc::ServerCall& call,
                             const Table& table);

absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::CreateTableRequest& request);
absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::AlterTableRequest& request);
absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::DropTableRequest& request);
absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::SplitTableRequest& request);
absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const proto::PurgeTableRequest& request);
inline absl::Status CheckRequestAccess(const Catalog& /*catalog*/, const rpc::ServerCall& /*call*/,
                                       const proto::GetClusterStatusRequest& /*request*/) {
  return absl::OkStatus();
}
// Refuses a user any other request.
absl::Status CheckRequestAccess(const Catalog& catalog, const rpc::ServerCall& call,
                                const google::protobuf::MessageLite& request);

}  // namespace nyala::master
