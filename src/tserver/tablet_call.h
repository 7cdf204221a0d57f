// A call that names many tablets, and gets one result for each.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/shared_buffer.h"
#include "proto/common.pb.h"
#include "rpc/rpc_server.h"
#include "tserver/server_context.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {

// Merges the results of one loop iteration into one response. Always owned by a shared_ptr.
template <typename Response>
class TabletCall : public std::enable_shared_from_this<TabletCall<Response>> {
 public:
  using Result = typename Response::TabletResult;

  TabletCall(ServerContext& context, rpc::ServerCallPtr call, size_t result_count)
      : server_(context),
        call_(std::move(call)),
        deadline_(call_->deadline()),
        remaining_count_(result_count) {
    if (result_count == 0) SendResponse();
  }

  // For a client's call.
  TabletCall(ServerContext& context, rpc::ServerCallPtr call, size_t result_count,
             const proto::RequestHeader& header)
      : TabletCall(context, std::move(call), result_count) {
    supports_splits_ = header.supports_splits();
  }

  MonotonicTime deadline() const { return deadline_; }

  // The caller fills the result, appends its attachment, and then calls FinishResult().
  Result& StartResult() { return *response_.add_results(); }

  void AppendAttachment(SharedBuffer piece) {
    attachment_bytes_ += piece.size();
    attachment_.push_back(std::move(piece));
  }

  void FinishResult() {
    CountResults(1);
    if (!supports_splits_) ReplaceSplitError(*response_.mutable_results()->rbegin());
    if (remaining_count_ == 0 || attachment_bytes_ >= kMaxMergedBytes) {
      SendResponse();
    } else if (response_.results().rbegin()->has_error()) {
      // A redirect is followed by another attempt, so it does not wait for the other results.
      if (!std::exchange(is_immediate_send_scheduled_, true)) SchedulePartialResponse({});
    } else if (!std::exchange(is_send_scheduled_, true)) {
      // While frames are paced, the other results usually follow within a few intervals.
      SchedulePartialResponse(server_.host->GetFrameInterval() * kMergedFrameIntervalCount +
                              server_.host->GetRoundScheduler().GetRemainingRoundTime());
    }
  }

 protected:
  static constexpr size_t kMaxMergedBytes = 4 * kMiB;
  static constexpr int kMergedFrameIntervalCount = 3;

  void SchedulePartialResponse(Duration delay) {
    auto send = [self = this->shared_from_this()] {
      self->is_send_scheduled_ = self->is_immediate_send_scheduled_ = false;
      if (self->response_.results_size() > 0) self->SendResponse();
    };
    const Runtime& runtime = server_.runtime;
    if (delay == Duration::zero()) {
      runtime.executor.RunAfterIo(std::move(send));
    } else {
      runtime.executor.ScheduleTimer(runtime.clock.GetMonotonicTime() + delay, std::move(send));
    }
  }

  // Thread-safe. `response` has had SetServerFields().
  rpc::EncodedResponse PrepareResponse(const Response& response,
                                       std::vector<SharedBuffer> attachment) const {
    return call_->PrepareResponse(response, std::move(attachment));
  }

  // `response` has the results of `tablet_count` tablets.
  void SendPreparedResponse(rpc::EncodedResponse response, size_t tablet_count) {
    if (response_.results_size() > 0) SendResponse();
    CountResults(tablet_count);
    call_->SendResponse(std::move(response), /*is_last=*/remaining_count_ == 0);
  }

  // Ends the call. Later results are dropped.
  void RespondWithError(const absl::Status& status) { call_->RespondWithError(status); }

  void SetServerFields(Response& response) {
    if constexpr (requires { response.server_timestamp(); }) {
      response.set_server_timestamp(server_.GetHybridClock().GetTimestamp());
    }
    if constexpr (requires { response.durable_timestamp(); }) {
      response.set_durable_timestamp(server_.GetHybridClock().GetDurableTimestamp());
      server_.suspects.AppendServerIds(*server_.host, *response.mutable_suspect_server_ids());
    }
  }

 private:
  // Release 0.5.0 would retry an unknown code until its timeout.
  static void ReplaceSplitError(Result& result) {
    if (result.error().code() != proto::TabletError::TABLET_SPLIT) return;
    *result.mutable_error() = MakeTabletError(
        proto::TabletError::INVALID_REQUEST,
        result.error().message() + ", so its table needs a client of release 0.6.0 or later");
  }

  void CountResults(size_t tablet_count) {
    NYALA_CHECK(remaining_count_ >= tablet_count, "a call got more results than it has tablets");
    remaining_count_ -= tablet_count;
  }

  void SendResponse() {
    SetServerFields(response_);
    if (remaining_count_ == 0) {
      call_->Respond(response_, std::exchange(attachment_, {}));
    } else {
      call_->RespondPartially(response_, std::exchange(attachment_, {}));
    }
    response_.Clear();
    attachment_bytes_ = 0;
  }

  ServerContext& server_;
  rpc::ServerCallPtr call_;
  MonotonicTime deadline_;
  size_t remaining_count_;
  Response response_;
  std::vector<SharedBuffer> attachment_;
  size_t attachment_bytes_ = 0;
  bool supports_splits_ = true;
  bool is_send_scheduled_ = false;
  bool is_immediate_send_scheduled_ = false;
};

}  // namespace nyala::tserver
