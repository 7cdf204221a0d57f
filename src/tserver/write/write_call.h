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
#include "tserver/write/active_writers.h"
#include "tserver/write/bytes_in_flight.h"

namespace nyala::tserver {

class WriteCall : public TabletCall<proto::WriteResponse> {
 public:
  WriteCall(ServerContext& context, rpc::ServerCallPtr call, const proto::WriteRequest& request,
            std::shared_ptr<ActiveWriters> active_writers)
      : TabletCall(context, std::move(call), request.writes_size(), request.header()),
        clock_(context.runtime.clock),
        active_writers_(std::move(active_writers)),
        writer_id_(request.writer_id()),
        accepts_encoded_row_errors_(request.accepts_encoded_row_errors()),
        accepts_ignored_rows_(request.accepts_ignored_rows()) {
    active_writers_->AddCall(writer_id_);
    was_contended_on_arrival_ = active_writers_->IsContended();
  }
  WriteCall(const WriteCall&) = delete;
  WriteCall& operator=(const WriteCall&) = delete;
  ~WriteCall() {
    active_writers_->RemoveCall(writer_id_);
    if (bytes_in_flight_) bytes_in_flight_->Release(byte_count_);
  }

  // Or from an earlier one. Such a client assumes that schema versions never fall.
  bool IsFromRelease03() const { return !accepts_encoded_row_errors_; }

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
  bool accepts_ignored_rows() const { return accepts_ignored_rows_; }

  void AddOutcome(uint32_t write_index, Timestamp timestamp, std::string_view row_errors) {
    Result& result = StartResult();
    result.set_write_index(write_index);
    result.set_timestamp(timestamp);
    result.set_was_contended((was_contended_on_arrival_ || active_writers_->IsContended()) &&
                             clock_.GetMonotonicTime() - arrival_time_ >= kMinContendedLatency);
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
  static constexpr Duration kMinContendedLatency = 100ms;

  const Clock& clock_;
  const MonotonicTime arrival_time_ = clock_.GetMonotonicTime();
  const std::shared_ptr<ActiveWriters> active_writers_;
  const WriterId writer_id_;
  bool was_contended_on_arrival_ = false;
  std::shared_ptr<BytesInFlight> bytes_in_flight_;
  uint64_t byte_count_ = 0;
  bool accepts_encoded_row_errors_;
  bool accepts_ignored_rows_;
};

}  // namespace nyala::tserver
