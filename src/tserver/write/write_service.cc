#include "tserver/write/write_service.h"

#include <algorithm>
#include <limits>

#include "absl/container/inlined_vector.h"
#include "absl/strings/str_cat.h"
#include "base/coding.h"
#include "storage/pod_buffer.h"
#include "tserver/memory_budget.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"
#include "tserver/write/write_call.h"

namespace nyala::tserver {
namespace {

constexpr uint64_t kOverheadBytesPerWrite = 256;
// Validating and compressing a byte takes this many times as long as applying it.
constexpr uint64_t kPreparationCostFactor = 2;
constexpr size_t kPrefetchedTabletCount = 16;
constexpr Duration kStallCheckInterval = 500ms;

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

TaskAttempt DecodeTaskAttempt(const proto::WriteRequest::TaskAttempt& message) {
  return {message.job_id(),     message.scheduler_id(),   message.start_timestamp(),
          message.task_index(), message.attempt_number(), message.confirmation_timestamp()};
}

}  // namespace

WriteService::WriteService(ServerContext& context, rpc::RpcServer& rpc_server)
    : context_(context),
      admission_(context),
      stall_timer_(context.runtime.executor),
      request_counter_(context.runtime.metrics.GetMetric("write_requests_total")) {
  rpc_server.RegisterMethod<proto::WriteRequest>(
      proto::METHOD_WRITE, [this](proto::WriteRequest request, rpc::ServerCallPtr call) {
        if (DecodeTaskAttempt(request.task_attempt()).IsReplicated()) {
          return call->RespondWithError(
              absl::InvalidArgumentError("a replicated write needs METHOD_WRITE_REPLICATED"));
        }
        ScheduleWrite(std::move(request), std::move(call));
      });
  // The method decides the required role, which a relay checks too.
  rpc_server.RegisterMethod<proto::WriteRequest>(
      proto::METHOD_WRITE_REPLICATED, [this](proto::WriteRequest request, rpc::ServerCallPtr call) {
        ScheduleWrite(std::move(request), std::move(call));
      });
}

void WriteService::ScheduleWrite(proto::WriteRequest request, rpc::ServerCallPtr call) {
  replication::RoundScheduler& rounds = context_.host->GetRoundScheduler();
  if (!rounds.RecordWrite({.tablet_count = static_cast<uint64_t>(request.writes_size()),
                           .byte_count = call->attachment().size(),
                           .is_deferrable = request.is_deferrable()})) {
    return HandleWrite(request, std::move(call));
  }
  rounds.RunInNextRound([this, request = std::move(request), call = std::move(call)]() mutable {
    HandleWrite(request, std::move(call));
  });
}

void WriteService::HandleWrite(const proto::WriteRequest& request, rpc::ServerCallPtr rpc_call) {
  request_counter_.Add();
  context_.activity->TrackRequest(RequestKind::kWrite, *rpc_call, request.writes());
  const std::string_view attachment = rpc_call->attachment().view();
  if (const absl::Status status = ValidateRequest(request, attachment.size()); !status.ok()) {
    return rpc_call->RespondWithError(status);
  }
  const auto call =
      std::make_shared<WriteCall>(context_, std::move(rpc_call), request, active_writers_);
  if (request.writes().empty()) return AdoptWatermark(request);
  std::vector<TabletWrite> writes;
  writes.reserve(request.writes_size());
  ByteReader rows(attachment);
  const TaskAttempt task_attempt = DecodeTaskAttempt(request.task_attempt());
  for (const auto& write : request.writes()) {
    const WriteIdentity identity{WriterId(request.writer_id()), write.sequence_number(),
                                 request.watermark(), write.issue_timestamp()};
    // A client that takes deferred rows for rejected ones keeps the limit of release 0.1.0.
    const uint64_t max_merged_bytes =
        request.resends_deferred_rows()
            ? context_.options.max_merged_bytes * write.rows_size() / (attachment.size() + 1)
            : kMaxWriteBytes;
    writes.push_back({TabletId(write.tablet_id()),
                      {call, static_cast<uint32_t>(writes.size()), write.schema_version(), identity,
                       rows.ReadBytes(write.rows_size()), max_merged_bytes, task_attempt,
                       write.bounds_checksum()}});
  }
  if (const std::optional<proto::TabletError> error = CheckRequest(request)) {
    return RefuseWrites(writes, *error);
  }
  const uint64_t byte_count = attachment.size() + kOverheadBytesPerWrite * writes.size();
  const ServerId suspect_server_id = context_.GetSuspectServerId(request.header());
  Timestamp issue_timestamp = std::numeric_limits<Timestamp>::max();
  for (const TabletWrite& write : writes) {
    issue_timestamp = std::min(issue_timestamp, write.attempt.identity.issue_timestamp);
  }
  if (admission_.TryAdmit(byte_count, issue_timestamp)) {
    call->CountBytesInFlight(admission_.bytes_in_flight(), byte_count);
    return SubmitWrites(writes, suspect_server_id);
  }
  // A server that does not lead says so even when it is busy, or the client would stay with it.
  RedirectWrites(writes);
  if (writes.empty()) return;
  ScheduleStallCheck();
  admission_.WaitForAdmission(
      byte_count, issue_timestamp,
      [this, call, byte_count, suspect_server_id,
       writes = std::move(writes)](const proto::TabletError* refusal) mutable {
        if (refusal != nullptr) return RefuseWrites(writes, *refusal);
        call->CountBytesInFlight(admission_.bytes_in_flight(), byte_count);
        SubmitWrites(writes, suspect_server_id);
      });
}

// Needs no log entry, because the writer never sends a write below its watermark again.
void WriteService::AdoptWatermark(const proto::WriteRequest& request) {
  const Timestamp timestamp = request.header().observed_timestamp();
  if (CheckRequest(request)) return;
  context_.writers.NoteWrite({.writer_id = WriterId(request.writer_id()),
                              .watermark = request.watermark(),
                              .issue_timestamp = timestamp});
}

std::optional<proto::TabletError> WriteService::CheckRequest(const proto::WriteRequest& request) {
  Timestamp timestamp = request.header().observed_timestamp();
  for (const auto& write : request.writes()) {
    timestamp = std::max(timestamp, write.issue_timestamp());
  }
  if (const absl::Status status = context_.GetHybridClock().ObserveClientTimestamp(timestamp);
      !status.ok()) {
    return MakeTabletError(proto::TabletError::TIMESTAMP_IN_FUTURE, status.message());
  }
  if (context_.writers.GetMemoryBytes() > 2 * GetRetryRecordBudgetBytes(context_.options) &&
      !context_.writers.HasWriter(WriterId(request.writer_id()))) {
    context_.runtime.metrics.CountEvent("new_writers_refused_total");
    return MakeOverloadedError("the retry records of other writers fill their memory budget",
                               context_.runtime.random.AddJitter(500ms));
  }
  return std::nullopt;
}

// Otherwise the writes to a tablet that cannot commit would keep all others from being admitted.
void WriteService::ScheduleStallCheck() {
  if (stall_timer_.is_pending() || GetBytesInFlight() < GetWriteBudgetBytes(context_.options) / 2)
    return;
  stall_timer_.Start(context_.runtime.clock.GetMonotonicTime() + kStallCheckInterval, [this] {
    ReleaseStalledCalls();
    ScheduleStallCheck();
  });
}

void WriteService::ReleaseStalledCalls() {
  std::vector<Tablet*> stalled_tablets;
  context_.tablets.VisitTablets([&](Tablet& tablet) {
    if (tablet.pipeline().DetectStall()) stalled_tablets.push_back(&tablet);
  });
  std::ranges::sort(stalled_tablets, {}, &Tablet::id);
  for (Tablet* tablet : stalled_tablets) tablet->pipeline().ReleaseStalledCalls();
}

void WriteService::RedirectWrites(std::vector<TabletWrite>& writes) {
  std::erase_if(writes, [&](const TabletWrite& write) {
    if (context_.tablets.FindReadyLeader(write.tablet_id) != nullptr) return false;
    write.attempt.call->AddRefusal(write.attempt.write_index,
                                   context_.tablets.MakeRoutingError(write.tablet_id));
    return true;
  });
}

void WriteService::RefuseWrites(std::vector<TabletWrite>& writes, const proto::TabletError& error) {
  RedirectWrites(writes);
  for (const auto& [tablet_id, attempt] : writes)
    attempt.call->AddRefusal(attempt.write_index, error);
}

void WriteService::PrepareWritesInParallel(std::vector<TabletWrite>& writes) {
  if (!context_.runtime.executor.IsSaturated()) return;
  uint64_t row_bytes = 0;
  for (const TabletWrite& write : writes) row_bytes += write.attempt.rows.size();
  const uint32_t thread_count =
      context_.options.host.GetParallelThreadCount(kPreparationCostFactor * row_bytes);
  if (thread_count < 2 || writes.size() < 2) return;
  context_.runtime.metrics.CountEvent("parallel_preparations_total");
  context_.runtime.executor.RunInParallel(writes.size(), thread_count, [&](size_t index) {
    if (Tablet* tablet = context_.tablets.FindReadyLeader(writes[index].tablet_id)) {
      tablet->pipeline().PrepareWrite(writes[index].attempt);
    }
  });
}

// Each step is done for all tablets before the next, so that their cache misses overlap.
void WriteService::PrefetchTablets(std::span<const TabletWrite> writes) const {
  absl::InlinedVector<Tablet*, kPrefetchedTabletCount> tablets;
  for (const TabletWrite& write : writes) {
    if (Tablet* tablet = context_.tablets.FindTablet(write.tablet_id)) {
      storage::PrefetchBytes(tablets.emplace_back(tablet), sizeof(Tablet));
    }
  }
  for (Tablet* tablet : tablets) {
    tablet->replica().PrefetchState();
    tablet->retry_records().PrefetchRecord(writes.front().attempt.identity.writer_id);
    storage::PrefetchBytes(&tablet->store(), storage::TabletStore::kPrefetchedBytes);
  }
  for (Tablet* tablet : tablets) tablet->replica().PrefetchGroup();
}

void WriteService::SubmitWrites(std::vector<TabletWrite>& writes, ServerId suspect_server_id) {
  ScheduleStallCheck();
  PrepareWritesInParallel(writes);
  TabletDirectory& tablets = context_.tablets;
  for (size_t index = 0; index < writes.size(); ++index) {
    if (index % kPrefetchedTabletCount == 0 && index + 1 < writes.size()) {
      PrefetchTablets(std::span(writes).subspan(
          index, std::min(kPrefetchedTabletCount, writes.size() - index)));
    }
    TabletWrite& write = writes[index];
    const TabletId tablet_id = write.tablet_id;
    if (Tablet* tablet = tablets.FindReadyLeader(tablet_id)) {
      if (tablet->replica().IsThrottled()) {
        write.attempt.call->AddRefusal(
            write.attempt.write_index,
            MakeOverloadedError("a new replica of the tablet is catching up",
                                context_.runtime.random.AddJitter(20ms)));
      } else {
        tablet->pipeline().SubmitWrite(std::move(write.attempt));
      }
      continue;
    }
    tablets.WaitForLeader(
        tablet_id, suspect_server_id,
        [&tablets, tablet_id, attempt = std::move(write.attempt)](Tablet* leader) mutable {
          if (leader != nullptr) {
            leader->pipeline().SubmitWrite(std::move(attempt));
          } else {
            attempt.call->AddRefusal(attempt.write_index, tablets.MakeRoutingError(tablet_id));
          }
        });
  }
}

}  // namespace nyala::tserver
