// Logs summaries, with which RebuildLog() limits the loss of earlier records to their replicas.
// See journal/decisions/log-repair.md.
#pragma once

#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class LogSummarizer {
 public:
  explicit LogSummarizer(ReplicaSet& replicas);

  // Schedules a summary if records follow the last one.
  void OnLogSynced();

 private:
  struct Schedule {
    explicit Schedule(const ReplicaDependencies& dependencies)
        : timer(dependencies.environment.runtime.executor),
          ticket(dependencies.log.file_log().GetAppendedOffset()) {}

    Timer timer;
    // Of the last such summary, with the server's state before it.
    wal::LogOffset ticket;
    uint64_t byte_count = 0;
  };

  void UpdateSchedule(Schedule& schedule, bool is_full);
  void AppendSummary(bool is_full);

  ReplicaSet& replicas_;
  const ReplicaDependencies& dependencies_;
  // Only a *full* summary repeats the shared state and the common states. Their loss affects no
  // vote, so they must not postpone the rest.
  Schedule full_schedule_;
  Schedule brief_schedule_;
};

}  // namespace nyala::replication
