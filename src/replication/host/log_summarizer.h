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
  void AppendSummary();

  ReplicaSet& replicas_;
  const ReplicaDependencies& dependencies_;
  Timer timer_;
  // Of the last summary, with the server's state before it.
  wal::LogOffset summary_ticket_;
  uint64_t summary_bytes_ = 0;
};

}  // namespace nyala::replication
