#include "tserver/table_info_cache.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"
#include "runtime/scheduler.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr const char* kFileName = "/table-descriptions";
constexpr const char* kTemporaryFileName = "/table-descriptions.new";
constexpr Duration kCleanupInterval = 30s;
constexpr Duration kRetryDelay = 1min;
// Each write replaces the whole file, so the pause after it limits their rate to 1 MB/s.
constexpr Duration kPausePerByte = 1us;

absl::Status WriteNewFile(FileSystem& file_system, const std::string& path,
                          std::string_view bytes) {
  NYALA_ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kCreateNew));
  NYALA_RETURN_IF_ERROR(file->Write(0, {&bytes, 1}));
  return file->Sync();
}

// Removes the file if `bytes` is empty.
absl::Status ReplaceFile(FileSystem& file_system, const std::string& directory,
                         std::string_view bytes) {
  const std::string path = directory + kFileName;
  const std::string temporary_path = directory + kTemporaryFileName;
  file_system.Remove(temporary_path).IgnoreError();
  if (bytes.empty()) {
    const absl::Status status = file_system.Remove(path);
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }
  absl::Status status = WriteNewFile(file_system, temporary_path, bytes);
  if (status.ok()) status = file_system.Rename(temporary_path, path);
  if (status.ok()) return file_system.SyncDirectory(directory);
  file_system.Remove(temporary_path).IgnoreError();
  return status;
}

}  // namespace

TableInfoCache::TableInfoCache(const Runtime& runtime, std::string directory,
                               const TabletDirectory& tablets)
    : runtime_(runtime),
      directory_(std::move(directory)),
      tablets_(tablets),
      pause_timer_(runtime.executor),
      cleanup_timer_(runtime.executor) {
  runtime_.file_system.Remove(directory_ + kTemporaryFileName).IgnoreError();
  if (const absl::Status status = ReadFile(); !status.ok() && !absl::IsNotFound(status)) {
    runtime_.logger.LogWarning("Ignoring %s%s: %s", directory_, kFileName, status.message());
    is_file_outdated_ = true;
  }
  ScheduleCleanup();
}

void TableInfoCache::ScheduleCleanup() {
  if (cleanup_timer_.is_pending() || (tables_.empty() && !is_file_outdated_)) return;
  cleanup_timer_.Start(runtime_.clock.GetMonotonicTime() + kCleanupInterval, [this] {
    ScheduleCleanup();
    absl::flat_hash_set<uint64_t> unused_ids;
    for (const proto::TableInfo& info : tables_) unused_ids.insert(info.table_id());
    if (!unused_ids.empty()) {
      tablets_.VisitTablets(
          [&](Tablet& tablet) { unused_ids.erase(tablet.table().table_id().value()); });
    }
    for (const uint64_t table_id : unused_ids) RemoveTable(table_id);
    is_file_outdated_ |= !unused_ids.empty();
    if (!is_writing_) StartFileWrite();
  });
}

absl::Status TableInfoCache::ReadFile() {
  NYALA_ASSIGN_OR_RETURN(
      const auto file, runtime_.file_system.OpenFile(directory_ + kFileName, OpenMode::kReadOnly));
  NYALA_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string bytes(std::min(size, 2 * kMaxBytes), '\0');
  NYALA_RETURN_IF_ERROR(file->Read(0, bytes));
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (checksum != ComputeChecksum(reader.remaining()) || reader.ReadVarint() != kFormatVersion) {
    return absl::DataLossError("it is damaged, or has an unknown format version");
  }
  while (!reader.empty()) InsertTable(reader.ReadLengthPrefixed());
  return absl::OkStatus();
}

void TableInfoCache::StartFileWrite() {
  is_writing_ = std::exchange(is_file_outdated_, false);
  if (!is_writing_) return;
  std::string bytes(sizeof(uint64_t), '\0');
  AppendVarint(bytes, kFormatVersion);
  for (const proto::TableInfo& info : tables_)
    AppendLengthPrefixed(bytes, info.SerializeAsString());
  const Duration pause = kPausePerByte * std::ssize(bytes);
  const auto status = std::make_shared<absl::Status>();
  runtime_.scheduler.RunOnWorker(
      SchedulingGroup::kControl,
      [&file_system = runtime_.file_system, directory = directory_, bytes = std::move(bytes),
       is_empty = tables_.empty(), status]() mutable {
        StoreFixed(bytes.data(), ComputeChecksum(std::string_view(bytes).substr(sizeof(uint64_t))));
        *status = ReplaceFile(file_system, directory, is_empty ? std::string_view() : bytes);
      },
      guard_.Wrap([this, status, pause] {
        if (!status->ok()) {
          runtime_.logger.LogWarning("Cannot write %s%s: %s", directory_, kFileName,
                                     status->message());
        }
        is_file_outdated_ |= !status->ok();
        pause_timer_.Start(runtime_.clock.GetMonotonicTime() + (status->ok() ? pause : kRetryDelay),
                           [this] { StartFileWrite(); });
      }));
}

void TableInfoCache::AddTable(const std::string& encoded_info) {
  is_file_outdated_ |= InsertTable(encoded_info);
  ScheduleCleanup();
  if (!is_writing_) StartFileWrite();
}

bool TableInfoCache::InsertTable(std::string_view encoded_info) {
  proto::TableInfo info;
  if (!info.ParseFromArray(encoded_info.data(), static_cast<int>(encoded_info.size())) ||
      info.table_id() == 0) {
    return false;
  }
  const uint64_t table_id = info.table_id();
  if (const proto::TableInfo* cached = FindTable(table_id)) {
    // The end of an alteration raises only the timestamp.
    if (std::pair(cached->version(), cached->timestamp()) >=
        std::pair(info.version(), info.timestamp())) {
      return false;
    }
    RemoveTable(table_id);
  }
  byte_count_ += info.ByteSizeLong();
  tables_by_id_[table_id] = tables_.insert(tables_.end(), std::move(info));
  while (byte_count_ > kMaxBytes) RemoveTable(tables_.front().table_id());
  return true;
}

const proto::TableInfo* TableInfoCache::FindTable(uint64_t table_id) const {
  const auto entry = tables_by_id_.find(table_id);
  return entry == tables_by_id_.end() ? nullptr : &*entry->second;
}

void TableInfoCache::RemoveTable(uint64_t table_id) {
  const auto table = tables_by_id_.extract(table_id).mapped();
  byte_count_ -= table->ByteSizeLong();
  tables_.erase(table);
}

}  // namespace nyala::tserver
