#include "replication/host/log_summarizer.h"

#include <algorithm>

namespace nyala::replication {
namespace {

// Summaries take at most one in this many bytes of a busy log.
constexpr uint64_t kLogBytesPerSummaryByte = 256;
// In a log that grows slowly, they follow a record after this time, unless they exceed this rate.
constexpr Duration kMinSummaryDelay = 1s;
constexpr int64_t kMaxSummaryBytesPerSecond = 4 * kKiB;

}  // namespace

LogSummarizer::LogSummarizer(ReplicaSet& replicas)
    : replicas_(replicas),
      dependencies_(replicas.dependencies()),
      timer_(dependencies_.environment.runtime.executor),
      summary_ticket_(dependencies_.log.file_log().GetAppendedOffset()) {}

void LogSummarizer::OnLogSynced() {
  const wal::LogOffset ticket = dependencies_.log.GetSyncTicket();
  if (ticket <= summary_ticket_) return;
  const bool is_due = ticket - summary_ticket_ >= kLogBytesPerSummaryByte * summary_bytes_;
  if (timer_.is_pending() && !is_due) return;
  const Duration delay =
      std::max(kMinSummaryDelay,
               Duration(1s) * static_cast<int64_t>(summary_bytes_) / kMaxSummaryBytesPerSecond);
  timer_.Start(dependencies_.environment.GetTime() + (is_due ? 0s : delay),
               [this] { AppendSummary(); });
}

void LogSummarizer::AppendSummary() {
  // The reserve of a full disk is for the records that keep the groups working.
  if (dependencies_.environment.space->is_full()) return;
  SharedLog& log = dependencies_.log;
  proto::HostRecord record;
  proto::LogSummary& summary = *record.mutable_summary();
  summary.set_start_offset(log.file_log().GetAppendedOffset());
  summary.set_clock(dependencies_.environment.hybrid_clock.GetLatestTimestamp());
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    const raft::Group& group = replica->group();
    proto::VotingState& state = *summary.add_replicas();
    state.set_tablet_id(tablet_id.value());
    state.set_added_index(group.self().added_index);
    state.set_term(group.term().value());
    state.set_last_index(group.log().last_index());
    state.set_last_term(group.log().last_term().value());
  }
  log.AppendRedundantRecords([&] {
    dependencies_.server_state.AppendFullRecord();
    dependencies_.witness_service.AppendFullRecord();
    log.AppendServerRecord(record);
  });
  summary_ticket_ = log.GetSyncTicket();
  summary_bytes_ = log.file_log().GetAppendedOffset() - summary.start_offset();
  dependencies_.environment.runtime.metrics.GetMetric("log_summaries_bytes_total")
      .Add(static_cast<int64_t>(summary_bytes_));
}

}  // namespace nyala::replication
