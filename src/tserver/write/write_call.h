// One Write call in progress.
#pragma once

#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "proto/tserver_write.pb.h"
#include "rpc/row_errors.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_command.h"
#include "tserver/write/bytes_in_flight.h"

namespace nyala::tserver {

class WriteCall : public TabletCall<proto::WriteResponse> {
 public:
  WriteCall(ServerContext& context, rpc::ServerCallPtr call, const proto::WriteRequest& request)
      : TabletCall(context, std::move(call), request.writes_size()),
        accepts_encoded_row_errors_(request.accepts_encoded_row_errors()) {}
  WriteCall(const WriteCall&) = delete;
  WriteCall& operator=(const WriteCall&) = delete;
  ~WriteCall() {
    if (bytes_in_flight_) bytes_in_flight_->Release(byte_count_);
  }

  // Adds `byte_count` to `*bytes_in_flight` until the call is destroyed. Called at most once.
  void CountBytesInFlight(std::shared_ptr<BytesInFlight> bytes_in_flight, uint64_t byte_count) {
    bytes_in_flight_ = std::move(bytes_in_flight);
    byte_count_ = byte_count;
    bytes_in_flight_->byte_count += byte_count;
  }

  // For what evaluation adds to the rows of an admitted call.
  void AddBytesInFlight(uint64_t byte_count) {
    byte_count_ += byte_count;
    bytes_in_flight_->byte_count += byte_count;
  }

  uint64_t bytes_in_flight() const { return byte_count_; }

  void AddOutcome(uint32_t write_index, Timestamp timestamp, std::string_view row_errors) {
    Result& result = StartResult();
    result.set_write_index(write_index);
    result.set_timestamp(timestamp);
    if (!row_errors.empty() && accepts_encoded_row_errors_) {
      result.set_encoded_row_errors(std::string(row_errors));
    } else if (!row_errors.empty()) {
      rpc::DecodeRowErrors(row_errors, std::numeric_limits<uint32_t>::max(), result);
    }
    FinishResult();
  }

  // This attempt was not logged, and never will be.
  void AddRefusal(uint32_t write_index, proto::TabletError error) {
    AddError(write_index, std::move(error), /*was_not_logged=*/true);
  }

  void AddError(uint32_t write_index, proto::TabletError error, bool was_not_logged) {
    Result& result = StartResult();
    result.set_write_index(write_index);
    *result.mutable_error() = std::move(error);
    result.set_was_not_logged(was_not_logged);
    FinishResult();
  }

 private:
  std::shared_ptr<BytesInFlight> bytes_in_flight_;
  uint64_t byte_count_ = 0;
  bool accepts_encoded_row_errors_;
};

}  // namespace nyala::tserver
