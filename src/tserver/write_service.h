// Serves Write: admits requests, and hands each tablet's rows to its WritePipeline.
#pragma once

#include <memory>
#include <optional>

#include "proto/tserver.pb.h"
#include "rpc/rpc_server.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

class WriteService {
 public:
  WriteService(ServerContext& context, rpc::RpcServer& rpc_server);

  uint64_t GetBytesInFlight() const { return *bytes_in_flight_; }

 private:
  void HandleWrite(const proto::WriteRequest& request, rpc::ServerCallPtr rpc_call);

  // Returns the error for every tablet of `request` that this server leads, if there is one.
  std::optional<proto::TabletError> CheckAdmission(const proto::WriteRequest& request);

  ServerContext& context_;
  std::shared_ptr<uint64_t> bytes_in_flight_ = std::make_shared<uint64_t>(0);
  Metric& request_counter_;
  Metric& overloaded_counter_;
};

}  // namespace nyala::tserver
