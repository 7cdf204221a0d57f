#include "unit/wal/checked_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"

namespace nyala::wal {

CheckedLog::CheckedLog(uint64_t seed, uint64_t file_bytes, size_t max_spare_file_count)
    : world_(seed),
      node_(world_.AddNode("server")),
      options_{"/data/wal", file_bytes, max_spare_file_count} {}

absl::Status CheckedLog::Open() {
  if (!node_.is_running()) {
    Crash(simulation::CrashKind::kKill);
    node_.Start();
  }
  std::vector<Record> replayed_records;
  const auto visit_record = [&](RecordLocation location, std::string_view contents) {
    replayed_records.push_back({location, std::string(contents)});
    return absl::OkStatus();
  };
  NYALA_ASSIGN_OR_RETURN(log_, WriteAheadLog::Open(node_.runtime(), options_, visit_record, [this] {
                           EXPECT_GT(log_->GetSyncedOffset(), confirmed_offset_);
                           confirmed_offset_ = log_->GetSyncedOffset();
                         }));
  CheckReplayedRecords(replayed_records);
  EXPECT_GE(log_->GetSyncedOffset(), confirmed_offset_);
  EXPECT_EQ(log_->GetSyncedOffset(), log_->GetAppendedOffset());
  records_ = std::move(replayed_records);
  confirmed_offset_ = log_->GetSyncedOffset();
  return absl::OkStatus();
}

void CheckedLog::CheckReplayedRecords(const std::vector<Record>& replayed_records) const {
  auto replayed = replayed_records.begin();
  for (const Record& expected : records_) {
    const LogOffset offset = expected.location.offset;
    if (replayed == replayed_records.end()) {
      ASSERT_TRUE(offset < released_offset_ || offset >= confirmed_offset_) << "lost " << offset;
    } else if (replayed == replayed_records.begin() && offset < replayed->location.offset) {
      ASSERT_LT(offset, released_offset_);
    } else {
      ASSERT_EQ(replayed->location.offset, offset);
      ASSERT_EQ(replayed->location.size, expected.location.size);
      ASSERT_EQ(replayed->contents, expected.contents);
      ++replayed;
    }
  }
  ASSERT_TRUE(replayed == replayed_records.end()) << "not appended: " << replayed->location.offset;
}

void CheckedLog::Crash(simulation::CrashKind kind) {
  node_.Crash(kind);
  log_.reset();
}

RecordLocation CheckedLog::AppendRecord(size_t max_size) {
  const LogOffset previous_offset = log_->GetAppendedOffset();
  simulation::SeededRandom random(previous_offset);
  std::string contents(random.GenerateInRange(1, max_size), '\0');
  for (char& byte : contents) byte = static_cast<char>(random.GenerateUint64());
  const std::string_view view = contents;
  const RecordLocation location =
      log_->Append({view.substr(0, view.size() / 2), view.substr(view.size() / 2)});
  EXPECT_GE(location.offset, previous_offset);
  EXPECT_GT(log_->GetAppendedOffset(), location.offset);
  records_.push_back({location, std::move(contents)});
  return location;
}

void CheckedLog::ReleaseBefore(LogOffset offset) {
  released_offset_ = std::max(released_offset_, offset);
  log_->ReleaseBefore(offset);
}

bool CheckedLog::SyncAndWait() {
  log_->RequestSync();
  EXPECT_TRUE(world_.RunUntil(
      [&] { return !node_.is_running() || log_->GetSyncedOffset() == log_->GetAppendedOffset(); }));
  return node_.is_running();
}

absl::StatusOr<std::vector<SharedBuffer>> CheckedLog::ReadAndWait(
    std::vector<RecordLocation> locations) {
  std::optional<absl::StatusOr<std::vector<SharedBuffer>>> result;
  log_->ReadRecords(std::move(locations), [&](auto records) { result = std::move(records); });
  NYALA_CHECK(world_.RunUntil([&] { return result.has_value(); }));
  return *std::move(result);
}

std::vector<std::string> CheckedLog::ListFiles() {
  std::vector<std::string> paths;
  for (const auto& [path, contents] : node_.disk().SaveImage().files) paths.push_back(path);
  return paths;
}

}  // namespace nyala::wal
