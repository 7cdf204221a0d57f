#include "client/write/write_dispatcher.h"

#include <algorithm>
#include <cstring>

#include "rpc/row_errors.h"

namespace nyala::client {
namespace {

constexpr uint64_t kBytesPerRetryRecord = 80;
// Fewer records are not worth a request.
constexpr uint64_t kMinReleasedRecordBytes = 32 * kBytesPerRetryRecord;

}  // namespace

WriteDispatcher::WriteDispatcher(CoreContext& context, ServerDirectory& servers)
    : TabletDispatcher(context, servers,
                       {.request_bytes = context.options().max_request_bytes,
                        .request_call_count = context.options().request_tablet_count,
                        .server_bytes = context.options().max_server_bytes}),
      writer_id_(context.runtime().random.GenerateId<WriterId>()) {}

void WriteDispatcher::IssueBatch(WriteBatch& batch) {
  batch.sequence_number = ++last_sequence_number_;
  batch.issue_timestamp = context().observed_timestamp();
  if (unresolved_numbers_.empty()) idle_time_.EndIdlePeriod(context().scheduler().GetTime());
  batch.outcome_deadline =
      context().scheduler().ComputeDeadline(context().options().unresolved_write_lifetime);
  unresolved_numbers_.insert(unresolved_numbers_.end(), batch.sequence_number);
}

void WriteDispatcher::ResolveBatch(const WriteBatch& batch) {
  unresolved_numbers_.erase(batch.sequence_number);
  if (!unresolved_numbers_.empty()) return;
  idle_time_.BeginIdlePeriod(context().scheduler().GetTime());
  SendWatermarks();
}

// There may be no later write to carry the watermark, and a process can end without closing its
// client. These requests are therefore queued before the last write's result is reported. If one is
// lost, the server keeps the records for their lifetime.
void WriteDispatcher::SendWatermarks() {
  std::vector<const Server*> servers;
  for (const auto& [server, byte_count] : record_bytes_) {
    if (byte_count >= kMinReleasedRecordBytes && !server->is_suspect) servers.push_back(server);
  }
  record_bytes_.clear();
  if (servers.empty()) return;
  std::ranges::sort(servers, {}, &Server::id);
  proto::WriteRequest message;
  message.mutable_header()->set_observed_timestamp(context().observed_timestamp());
  message.set_writer_id(writer_id_.value());
  message.set_watermark(last_sequence_number_ + 1);
  for (const Server* server : servers) {
    context().rpc_client().Call<proto::WriteResponse>(
        {.address = server->address, .cluster_id = context().cluster_id(), .server_id = server->id},
        proto::METHOD_WRITE, message, {}, [](const auto& /*reply*/) {});
  }
}

void WriteDispatcher::SendRequest(const RequestRef& request) {
  proto::WriteRequest message;
  message.set_writer_id(writer_id_.value());
  message.set_watermark(*unresolved_numbers_.begin());
  message.set_resends_deferred_rows(true);
  message.set_accepts_encoded_row_errors(true);
  message.set_accepts_ignored_rows(true);
  message.set_is_deferrable(idle_time_.AllowsDeferral(context().scheduler().GetTime()) &&
                            !request->is_hedge && request->calls.front()->last_server == nullptr);
  if (task_attempt_.job_id != 0) {
    proto::WriteRequest::TaskAttempt& attempt = *message.mutable_task_attempt();
    attempt.set_job_id(task_attempt_.job_id);
    attempt.set_scheduler_id(task_attempt_.scheduler_id);
    attempt.set_start_timestamp(task_attempt_.start_timestamp);
    attempt.set_task_index(task_attempt_.task_index);
    attempt.set_attempt_number(task_attempt_.attempt_number);
    attempt.set_confirmation_timestamp(task_attempt_.confirmation_timestamp);
  }
  message.mutable_writes()->Reserve(static_cast<int>(request->calls.size()));
  schema::ByteBuffer rows;
  char* target = rows.Extend(request->byte_count);
  for (const TabletCallRef& call : request->calls) {
    const auto& batch = static_cast<const WriteBatch&>(*call);
    proto::WriteRequest::TabletWrite& write = *message.add_writes();
    write.set_tablet_id(batch.tablet->id.value());
    write.set_bounds_checksum(batch.ComputeBoundsChecksum());
    write.set_sequence_number(batch.sequence_number);
    write.set_issue_timestamp(batch.issue_timestamp);
    write.set_schema_version(batch.schema_version);
    write.set_rows_size(batch.byte_count);
    for (const RowRun& run : batch.runs) {
      for (const uint32_t row_index : run.row_indexes) {
        const std::string_view row = run.encoded_rows->GetRow(row_index);
        target += row.copy(target, row.size());
      }
    }
  }
  Send<proto::WriteResponse>(
      request, task_attempt_.IsReplicated() ? proto::METHOD_WRITE_REPLICATED : proto::METHOD_WRITE,
      rpc::Lane::kInteractive, message, {rows.Release()},
      [this, &request = *request](const auto& result, ByteReader&, const SharedBuffer&) {
        if (result.error().is_disk_full() && result.write_index() < request.calls.size()) {
          if (const TabletCallRef& call = request.calls[result.write_index()]) {
            static_cast<WriteBatch&>(*call).OnDiskFull();
          }
        }
        const auto batch = AcceptResult<WriteBatch>(request, result.write_index(), result,
                                                    result.was_not_logged());
        if (batch) HandleApplied(request, batch, result);
      });
}

void WriteDispatcher::HandleApplied(const Request& request, std::shared_ptr<WriteBatch> batch,
                                    const proto::WriteResponse::TabletResult& result) {
  context().ObserveTimestamp(result.timestamp());
  const std::string& encoded_errors = result.encoded_row_errors();
  for (const Server* server : batch->tablet->voters) {
    record_bytes_[server] += kBytesPerRetryRecord + encoded_errors.size();
  }
  if (encoded_errors.empty()) return batch->OnApplied(result);
  uint32_t row_count = 0;
  for (const RowRun& run : batch->runs) row_count += run.row_indexes.size();
  proto::WriteResponse::TabletResult decoded_result;
  decoded_result.set_timestamp(result.timestamp());
  decoded_result.set_was_contended(result.was_contended());
  if (!rpc::DecodeRowErrors(encoded_errors, row_count, decoded_result)) {
    return RetryMalformedResult(request, std::move(batch));
  }
  batch->OnApplied(decoded_result);
}

}  // namespace nyala::client
