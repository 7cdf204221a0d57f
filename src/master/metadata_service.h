// Serves ListTables, GetTable and GetLocations.
#pragma once

#include "master/master_context.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// Answers are linearizable: they follow a quorum round that started after the request arrived. Only
// locations that the caller allows to be stale come from any master, and those never report
// absence.
class MetadataService {
 public:
  MetadataService(MasterContext& context, rpc::RpcServer& rpc_server);

 private:
  // Answers `call` with the absl::StatusOr<Response> that `read_catalog` returns once leadership is
  // confirmed. `fence_timestamp` may be zero.
  template <typename Response, typename ReadCatalog>
  void AnswerAsLeader(Timestamp fence_timestamp, rpc::ServerCallPtr call, ReadCatalog read_catalog);

  void HandleListTables(rpc::ServerCallPtr call);
  void HandleGetTable(proto::GetTableRequest request, rpc::ServerCallPtr call);
  void HandleGetLocations(proto::GetLocationsRequest request, rpc::ServerCallPtr call);

  MasterContext& context_;
};

}  // namespace nyala::master
