#include "tserver/write/attempt_records.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace nyala::tserver {
namespace {

constexpr Timestamp kRecordLifetimeNanos = std::chrono::nanoseconds(std::chrono::weeks(1)).count();

// Each kind has a limit of its own, so that many records of one do not evict those of another.
enum class RecordKind : uint8_t { kShared, kProgress, kOther };

RecordKind GetRecordKind(const TaskAttempt& attempt) {
  if (attempt.job_id == TaskAttempt::kSharedJobId) return RecordKind::kShared;
  return attempt.job_id == TaskAttempt::kProgressJobId ? RecordKind::kProgress : RecordKind::kOther;
}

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

// A first attempt supersedes only other schedulers, as any record of its own scheduler does, or of
// a later one.
bool AttemptRecords::NeedsRecord(const TaskAttempt& attempt) const {
  const bool is_first_attempt = attempt.attempt_number == 0;
  if (is_first_attempt && attempt.start_timestamp == 0) return false;
  return std::ranges::none_of(records_, [&](const Record& record) {
    if (!is_first_attempt) return record.attempt == attempt;
    return record.attempt.job_id == attempt.job_id &&
           (record.attempt.scheduler_id == attempt.scheduler_id ||
            record.attempt.start_timestamp >= attempt.start_timestamp);
  });
}

void AttemptRecords::AddRecord(const TaskAttempt& attempt, Timestamp timestamp) {
  if (!NeedsRecord(attempt)) return;
  std::erase_if(records_, [&](const Record& record) {
    return attempt.Supersedes(record.attempt) ||
           (record.timestamp + kRecordLifetimeNanos < timestamp &&
            GetRecordKind(record.attempt) != RecordKind::kProgress);
  });
  const auto has_same_kind = [&](const Record& record) {
    return GetRecordKind(record.attempt) == GetRecordKind(attempt);
  };
  if (std::cmp_greater_equal(std::ranges::count_if(records_, has_same_kind), kMaxRecordCount)) {
    records_.erase(std::ranges::find_if(records_, has_same_kind));
  }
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
