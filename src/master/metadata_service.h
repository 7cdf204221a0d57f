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
  struct Fence {
    Timestamp timestamp = 0;  // Zero for none.
    bool is_from_user = false;
  };

  // Answers `call` with the absl::StatusOr of a message that `read_catalog` returns once leadership
  // is confirmed.
  template <typename Response, typename ReadCatalog>
  void AnswerAsLeader(Fence fence, rpc::ServerCallPtr call, ReadCatalog read_catalog);

  // Answers with OVERLOADED, and returns true, if too many calls are waiting.
  template <typename Response>
  bool ShedCall(rpc::ServerCall& call);

  const Table* FindReadableTable(const rpc::ServerCall& call, TableId table_id) const;
  void HandleGetAccessPolicy(const proto::GetAccessPolicyRequest& request, rpc::ServerCallPtr call);
  void HandleListTables(const proto::ListTablesRequest& request, rpc::ServerCallPtr call);
  void HandleGetTable(proto::GetTableRequest request, rpc::ServerCallPtr call);
  void HandleGetLocations(proto::GetLocationsRequest request, rpc::ServerCallPtr call);

  MasterContext& context_;
};

}  // namespace nyala::master
