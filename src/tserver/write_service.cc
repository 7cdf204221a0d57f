#include "tserver/write_service.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/coding.h"
#include "tserver/memory_budget.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"
#include "tserver/write_call.h"

namespace nyala::tserver {
namespace {

constexpr uint64_t kOverheadBytesPerWrite = 256;

absl::Status ValidateRequest(const proto::WriteRequest& request, size_t attachment_size) {
  uint64_t rows_size = 0;
  for (const auto& write : request.writes()) rows_size += write.rows_size();
  if (rows_size != attachment_size) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the writes list ", rows_size, " bytes of rows, but the attachment has ", attachment_size));
  }
  if (request.writer_id() == 0) return absl::InvalidArgumentError("writer_id must not be 0");
  return absl::OkStatus();
}

}  // namespace

WriteService::WriteService(ServerContext& context, rpc::RpcServer& rpc_server)
    : context_(context),
      request_counter_(context.runtime.metrics.GetMetric("write_requests_total")),
      overloaded_counter_(context.runtime.metrics.GetMetric("write_requests_overloaded_total")) {
  rpc_server.RegisterMethod<proto::WriteRequest>(
      proto::METHOD_WRITE, [this](const proto::WriteRequest& request, rpc::ServerCallPtr call) {
        HandleWrite(request, std::move(call));
      });
}

std::optional<proto::TabletError> WriteService::CheckAdmission(const proto::WriteRequest& request) {
  Timestamp timestamp = request.header().observed_timestamp();
  for (const auto& write : request.writes()) {
    timestamp = std::max(timestamp, write.issue_timestamp());
  }
  if (const absl::Status status = context_.GetHybridClock().ObserveClientTimestamp(timestamp);
      !status.ok()) {
    return MakeTabletError(proto::TabletError::TIMESTAMP_IN_FUTURE, status.message());
  }
  const auto refuse = [&](absl::string_view reason, Duration retry_after) {
    overloaded_counter_.Add();
    return MakeOverloadedError(reason, context_.runtime.random.AddJitter(retry_after));
  };
  if (context_.storage->IsOverMemoryBudget()) return refuse("the memtables are full", 20ms);
  // A request of any size is admitted below the budget, so that large ones do not starve.
  if (*bytes_in_flight_ >= GetWriteBudgetBytes(context_.options)) {
    return refuse("too many bytes of writes are in flight", 10ms);
  }
  if (context_.writers.GetMemoryBytes() > 2 * GetRetryRecordBudgetBytes(context_.options) &&
      !context_.writers.HasWriter(WriterId(request.writer_id()))) {
    return refuse("the retry records of other writers fill their memory budget", 500ms);
  }
  return std::nullopt;
}

void WriteService::HandleWrite(const proto::WriteRequest& request, rpc::ServerCallPtr rpc_call) {
  request_counter_.Add();
  const std::string_view attachment = rpc_call->attachment().view();
  if (const absl::Status status = ValidateRequest(request, attachment.size()); !status.ok()) {
    rpc_call->RespondWithError(status);
    return;
  }
  const std::optional<proto::TabletError> refusal = CheckAdmission(request);
  const auto write_count = static_cast<uint32_t>(request.writes_size());
  const auto call = std::make_shared<WriteCall>(
      context_.runtime.executor, context_.GetHybridClock(), std::move(rpc_call), write_count,
      bytes_in_flight_, attachment.size() + kOverheadBytesPerWrite * write_count);
  TabletDirectory& tablets = context_.tablets;
  ByteReader rows(attachment);
  for (uint32_t index = 0; index < write_count; ++index) {
    const auto& write = request.writes(static_cast<int>(index));
    const TabletId tablet_id(write.tablet_id());
    Tablet* tablet = tablets.FindReadyLeader(tablet_id);
    if (refusal) {
      // A server that does not lead says so even when it is busy, or the client would stay.
      call->AddRefusal(index, tablet != nullptr ? *refusal : tablets.MakeRoutingError(tablet_id));
      continue;
    }
    WriteAttempt attempt{call,
                         index,
                         write.schema_version(),
                         {WriterId(request.writer_id()), write.sequence_number(),
                          request.watermark(), write.issue_timestamp()},
                         rows.ReadBytes(write.rows_size())};
    if (tablet != nullptr) {
      tablet->pipeline().SubmitWrite(std::move(attempt));
      continue;
    }
    tablets.WaitForLeader(
        tablet_id, ServerId(request.header().suspect_server_id()),
        [&tablets, tablet_id, attempt = std::move(attempt)](Tablet* leader) mutable {
          if (leader != nullptr) {
            leader->pipeline().SubmitWrite(std::move(attempt));
          } else {
            attempt.call->AddRefusal(attempt.write_index, tablets.MakeRoutingError(tablet_id));
          }
        });
  }
}

}  // namespace nyala::tserver
