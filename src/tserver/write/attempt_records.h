// The task attempts that have written to a tablet, which fence the attempts that they supersede.
#pragma once

#include <string>
#include <vector>

#include "base/coding.h"
#include "base/task_attempt.h"

namespace nyala::tserver {

void AppendTaskAttempt(std::string& output, const TaskAttempt& attempt);
TaskAttempt ReadTaskAttempt(ByteReader& reader);

// Replicated state: it depends only on the applied entries and their timestamps.
class AttemptRecords {
 public:
  static constexpr size_t kMaxRecordCount = 4096;

  bool IsSuperseded(const TaskAttempt& attempt) const;

  // Whether `attempt` supersedes attempts that no record does, so that its write must log it.
  bool NeedsRecord(const TaskAttempt& attempt) const;

  // Also drops the records that `attempt` supersedes, those from more than a week before
  // `timestamp`, and the oldest one beyond kMaxRecordCount.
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
