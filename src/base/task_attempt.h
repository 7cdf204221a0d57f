// The fencing token of a write from a job that runs its tasks again after a failure.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"

namespace nyala {

// One execution of a task. See docs/flink.md#superseded-attempts.
struct TaskAttempt {
  // The connectors' jobs without a writer name are the schedulers of this job.
  static constexpr uint64_t kSharedJobId = 1;
  // Each task is a Flink sink's sequence of checkpoints, and its attempt is the last written one.
  static constexpr uint64_t kProgressJobId = 2;
  static constexpr uint64_t kReplicationJobId = UINT64_MAX;

  // Marks the writes of a standby table's session. A tablet accepts them only while it has the
  // read-only schema version `schema_version`, and logs their rows without an evaluation.
  static TaskAttempt MakeReplicated(uint32_t schema_version) {
    return {.job_id = kReplicationJobId, .attempt_number = schema_version};
  }
  bool IsReplicated() const { return job_id == kReplicationJobId; }

  // Whether a tablet that has applied a write of this attempt refuses the writes of `other`.
  // With equal start timestamps the first write wins, and the other scheduler's task restarts.
  bool Supersedes(const TaskAttempt& other) const {
    if (job_id != other.job_id) return false;
    if (scheduler_id != other.scheduler_id) {
      return start_timestamp >= std::max(other.start_timestamp, other.confirmation_timestamp);
    }
    return task_index == other.task_index && attempt_number > other.attempt_number;
  }

  friend bool operator==(const TaskAttempt&, const TaskAttempt&) = default;

  uint64_t job_id = 0;  // 0 if the writes belong to no job.
  // Changes whenever the job's tasks or attempts are numbered anew.
  uint64_t scheduler_id = 0;
  // A snapshot timestamp of the table from before the attempt read any input. Orders the attempts
  // of different schedulers. 0 if the job has only one scheduler.
  Timestamp start_timestamp = 0;
  uint64_t task_index = 0;
  uint64_t attempt_number = 0;  // Starts at 0.
  // A snapshot timestamp after which the scheduler has confirmed that the attempt still runs. The
  // schedulers that started before it do not supersede the attempt. No record stores it.
  Timestamp confirmation_timestamp = 0;
};

}  // namespace nyala
