// The task attempts that have written to a tablet, which fence the attempts that they supersede.
#pragma once

#include <string>
#include <vector>

#include "base/coding.h"
#include "base/task_attempt.h"

namespace nyala::tserver {

void AppendTaskAttempt(std::string& output, const TaskAttempt& attempt);
TaskAttempt ReadTaskAttempt(ByteReader& reader);

// Replicated state: it depends only on the applied entries and their timestamps. Only a leader
// reads it, so replicas of different releases may differ in which records they have dropped.
class AttemptRecords {
 public:
  static constexpr size_t kMaxRecordCount = 4096;

  bool IsSuperseded(const TaskAttempt& attempt) const;

  // Whether `attempt` supersedes attempts that no record does, so that its write must log it.
  bool NeedsRecord(const TaskAttempt& attempt) const;

  // Also drops the records that `attempt` supersedes, those from more than a week before
  // `timestamp` except of kProgressJobId, and the oldest one beyond kMaxRecordCount. The shared
  // job, the progress job and all others together have that limit each.
  void AddRecord(const TaskAttempt& attempt, Timestamp timestamp);

  void AppendTo(std::string& output) const;
  void ReadFrom(ByteReader& reader);

  bool empty() const { return records_.empty(); }

 private:
  struct Record {
    TaskAttempt attempt;
    Timestamp timestamp = 0;
  };

  std::vector<Record> records_;  // Oldest first.
};

}  // namespace nyala::tserver
