// Serves Write: admits requests, and hands each tablet's rows to its WritePipeline.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "proto/tserver_write.pb.h"
#include "rpc/rpc_server.h"
#include "tserver/server_context.h"
#include "tserver/write/write_admission.h"
#include "tserver/write/write_pipeline.h"

namespace nyala::tserver {

class WriteService {
 public:
  WriteService(ServerContext& context, rpc::RpcServer& rpc_server);

  uint64_t GetBytesInFlight() const { return admission_.bytes_in_flight()->byte_count; }

  // Called once the storage engine exists.
  void Start() { admission_.WatchMemtables(); }

 private:
  struct TabletWrite {
    TabletId tablet_id;
    WriteAttempt attempt;
  };

  void ScheduleWrite(proto::WriteRequest request, rpc::ServerCallPtr call);
  void HandleWrite(const proto::WriteRequest& request, rpc::ServerCallPtr rpc_call);
  void AdoptWatermark(const proto::WriteRequest& request);

  // Returns the error for a request that waiting cannot help.
  std::optional<proto::TabletError> CheckRequest(const proto::WriteRequest& request);

  // Answers and removes the writes to tablets that this server does not lead.
  void RedirectWrites(std::vector<TabletWrite>& writes);
  void RefuseWrites(std::vector<TabletWrite>& writes, const proto::TabletError& error);
  void PrepareWritesInParallel(std::vector<TabletWrite>& writes);
  void PrefetchTablets(std::span<const TabletWrite> writes) const;
  void SubmitWrites(std::vector<TabletWrite>& writes, ServerId suspect_server_id);

  void ScheduleStallCheck();
  void ReleaseStalledCalls();

  ServerContext& context_;
  WriteAdmission admission_;
  const std::shared_ptr<ActiveWriters> active_writers_ = std::make_shared<ActiveWriters>();
  Timer stall_timer_;
  Metric& request_counter_;
};

}  // namespace nyala::tserver
