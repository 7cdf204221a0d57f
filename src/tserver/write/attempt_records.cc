#include "tserver/write/attempt_records.h"

#include <algorithm>
#include <chrono>

namespace nyala::tserver {
namespace {

constexpr Timestamp kRecordLifetimeNanos = std::chrono::nanoseconds(std::chrono::weeks(1)).count();

}  // namespace

void AppendTaskAttempt(std::string& output, const TaskAttempt& attempt) {
  AppendVarint(output, attempt.job_id, attempt.scheduler_id, attempt.start_timestamp,
               attempt.task_index, attempt.attempt_number);
}

TaskAttempt ReadTaskAttempt(ByteReader& reader) {
  return {.job_id = reader.ReadVarint(),
          .scheduler_id = reader.ReadVarint(),
          .start_timestamp = reader.ReadVarint(),
          .task_index = reader.ReadVarint(),
          .attempt_number = reader.ReadVarint()};
}

bool AttemptRecords::IsSuperseded(const TaskAttempt& attempt) const {
  return std::ranges::any_of(
      records_, [&](const Record& record) { return record.attempt.Supersedes(attempt); });
}

// A first attempt supersedes only other schedulers, as any record of its own scheduler does.
bool AttemptRecords::NeedsRecord(const TaskAttempt& attempt) const {
  const bool is_first_attempt = attempt.attempt_number == 0;
  if (is_first_attempt && attempt.start_timestamp == 0) return false;
  return std::ranges::none_of(records_, [&](const Record& record) {
    return is_first_attempt ? record.attempt.job_id == attempt.job_id &&
                                  record.attempt.scheduler_id == attempt.scheduler_id
                            : record.attempt == attempt;
  });
}

void AttemptRecords::AddRecord(const TaskAttempt& attempt, Timestamp timestamp) {
  if (!NeedsRecord(attempt)) return;
  std::erase_if(records_, [&](const Record& record) {
    return attempt.Supersedes(record.attempt) ||
           record.timestamp + kRecordLifetimeNanos < timestamp;
  });
  if (records_.size() >= kMaxRecordCount) records_.erase(records_.begin());
  records_.push_back({attempt, timestamp});
}

void AttemptRecords::AppendTo(std::string& output) const {
  AppendVarint(output, records_.size());
  for (const Record& record : records_) {
    AppendTaskAttempt(output, record.attempt);
    AppendFixed(output, record.timestamp);
  }
}

void AttemptRecords::ReadFrom(ByteReader& reader) {
  records_.resize(reader.ReadCount());
  for (Record& record : records_) {
    record.attempt = ReadTaskAttempt(reader);
    record.timestamp = reader.ReadFixed<uint64_t>();
  }
}

}  // namespace nyala::tserver
