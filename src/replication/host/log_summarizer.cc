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
      full_schedule_(dependencies_),
      brief_schedule_(dependencies_) {}

void LogSummarizer::OnLogSynced() {
  UpdateSchedule(full_schedule_, /*is_full=*/true);
  if (full_schedule_.byte_count > 2 * brief_schedule_.byte_count + kMaxSummaryBytesPerSecond) {
    UpdateSchedule(brief_schedule_, /*is_full=*/false);
  }
}

void LogSummarizer::UpdateSchedule(Schedule& schedule, bool is_full) {
  const wal::LogOffset ticket = dependencies_.log.GetSyncTicket();
  if (ticket <= schedule.ticket) return;
  const bool is_due = ticket - schedule.ticket >= kLogBytesPerSummaryByte * schedule.byte_count;
  if (schedule.timer.is_pending() && !is_due) return;
  const Duration delay =
      std::max(kMinSummaryDelay, Duration(1s) * static_cast<int64_t>(schedule.byte_count) /
                                     kMaxSummaryBytesPerSecond);
  schedule.timer.Start(dependencies_.environment.GetTime() + (is_due ? 0s : delay),
                       [this, is_full] { AppendSummary(is_full); });
}

void LogSummarizer::AppendSummary(bool is_full) {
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
  const auto count_bytes = [&] {
    return log.file_log().GetAppendedOffset() - summary.start_offset();
  };
  uint64_t omissible_bytes = 0;
  log.AppendRedundantRecords([&] {
    ServerState& server_state = dependencies_.server_state;
    server_state.AppendOwnState();
    if (is_full) {
      const uint64_t own_bytes = count_bytes();
      server_state.AppendSharedState();
      server_state.common_states().AppendAllStates();
      omissible_bytes = count_bytes() - own_bytes;
    }
    dependencies_.witness_service.AppendFullRecord();
    log.AppendServerRecord(record);
  });
  const auto restart_schedule = [&](Schedule& schedule, uint64_t byte_count) {
    schedule.timer.Cancel();
    schedule.ticket = log.GetSyncTicket();
    schedule.byte_count = byte_count;
  };
  restart_schedule(brief_schedule_, count_bytes() - omissible_bytes);
  if (is_full) restart_schedule(full_schedule_, count_bytes());
  dependencies_.environment.runtime.metrics.GetMetric("log_summaries_bytes_total")
      .Add(static_cast<int64_t>(count_bytes()));
}

}  // namespace nyala::replication
