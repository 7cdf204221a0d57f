#include "rpc/authorization.h"

#include "absl/strings/str_format.h"
#include "rpc/envelope.h"

namespace nyala::rpc {

PeerRole GetRequiredRole(proto::Method method) {
  switch (method) {
    case proto::METHOD_GET:
    case proto::METHOD_GET_TIMESTAMP:
    case proto::METHOD_SCAN:
    case proto::METHOD_READ_CHANGES:
    case proto::METHOD_WATCH_TABLE:
    case proto::METHOD_LIST_TABLES:
    case proto::METHOD_GET_TABLE:
    case proto::METHOD_GET_LOCATIONS:
    case proto::METHOD_GET_CLUSTER_STATUS:
    case proto::METHOD_GET_SERVER_STATUS:
    case proto::METHOD_GET_ACTIVITY:
      return PeerRole::kReader;
    case proto::METHOD_WRITE:
      return PeerRole::kWriter;
    case proto::METHOD_INITIALIZE_CLUSTER:
    case proto::METHOD_CREATE_TABLE:
    case proto::METHOD_ALTER_TABLE:
    case proto::METHOD_DROP_TABLE:
    case proto::METHOD_SPLIT_TABLE:
    case proto::METHOD_WRITE_REPLICATED:
    case proto::METHOD_REPORT_STANDBY_PROGRESS:
    case proto::METHOD_ADVANCE_STANDBY_COUNTER:
    case proto::METHOD_PURGE_TABLE:
    case proto::METHOD_CHECKSUM_REPLICAS:
    case proto::METHOD_SET_SERVER_MODE:
    case proto::METHOD_CHANGE_MASTERS:
    case proto::METHOD_RECOVER_TABLETS:
    case proto::METHOD_RECOVER_CATALOG:
    case proto::METHOD_CANCEL_SCAN:
    case proto::METHOD_FINALIZE_UPGRADE:
    case proto::METHOD_CHANGE_ACCESS:
    case proto::METHOD_GET_ACCESS_POLICY:
      return PeerRole::kAdmin;
    default:  // Copies, reports, replica commands, and any method that is not listed above.
      return PeerRole::kNode;
  }
}

bool IsMasterCommand(proto::Method method) {
  switch (method) {
    case proto::METHOD_REPLACE_REPLICA:
    case proto::METHOD_TRANSFER_LEADERSHIP:
    case proto::METHOD_RECOVER_REPLICAS:
    case proto::METHOD_RENEW_IDENTITY:
    case proto::METHOD_CREATE_REPLICAS:
    case proto::METHOD_DELETE_REPLICAS:
    case proto::METHOD_ALTER_TABLETS:
    case proto::METHOD_SPLIT_TABLETS:
    case proto::METHOD_DERIVE_REPLICAS:
    case proto::METHOD_STORE_ACCESS_POLICY:
    case proto::METHOD_PURGE_SERVER:
      return true;
    default:
      return false;
  }
}

// PermissionDenied would tell the client that the address belongs to another cluster.
absl::Status MakeMissingRoleError(proto::Method method, PeerRole required_role, PeerRole role) {
  return absl::UnauthenticatedError(absl::StrFormat(
      "%s%s%s, but the caller's role is %s", proto::Method_Name(method),
      std::string(kMissingRoleMessageInfix), GetRoleName(required_role), GetRoleName(role)));
}

}  // namespace nyala::rpc
