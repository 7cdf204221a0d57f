#include "rpc/authorization.h"

namespace nyala::rpc {

PeerRole GetRequiredRole(proto::Method method) {
  switch (method) {
    case proto::METHOD_GET:
    case proto::METHOD_GET_TIMESTAMP:
    case proto::METHOD_SCAN:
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
    case proto::METHOD_CHECKSUM_REPLICAS:
    case proto::METHOD_SET_SERVER_MODE:
    case proto::METHOD_CHANGE_MASTERS:
    case proto::METHOD_RECOVER_TABLETS:
    case proto::METHOD_RECOVER_CATALOG:
    case proto::METHOD_CANCEL_SCAN:
    case proto::METHOD_FINALIZE_UPGRADE:
      return PeerRole::kAdmin;
    default:  // Copies, reports, replica commands, and any method that is not listed above.
      return PeerRole::kNode;
  }
}

}  // namespace nyala::rpc
