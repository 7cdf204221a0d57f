#include "tserver/table_info_cache.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "base/check.h"
#include "base/coding.h"
#include "runtime/scheduler.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

constexpr Duration kCleanupInterval = 30s;
constexpr Duration kRetryDelay = 1min;
// Each write replaces the whole file, so the pause after it limits their rate to 1 MB/s.
constexpr Duration kPausePerByte = 1us;

// Returns whether `info` had a schema that `should_omit` accepts.
bool OmitSchema(proto::TableInfo& info,
                absl::FunctionRef<bool(const schema::Schema&)> should_omit) {
  if (info.schema().empty()) return false;
  const absl::StatusOr<schema::SchemaRef> schema = schema::Schema::Decode(info.schema());
  if (!schema.ok() || !should_omit(**schema)) return false;
  info.set_omitted_schema_version((*schema)->version());
  // clear_schema() would keep the memory.
  const std::unique_ptr<std::string> bytes(info.release_schema());
  return true;
}

bool HasDefault(const schema::Schema& schema) {
  return std::ranges::any_of(schema.columns(), [](const schema::Column& column) {
    return column.default_bytes.has_value();
  });
}

}  // namespace

TableInfoCache::TableInfoCache(const Runtime& runtime, std::string directory,
                               const TabletDirectory& tablets)
    : runtime_(runtime),
      file_(runtime.file_system, std::move(directory), "table-descriptions"),
      tablets_(tablets),
      pause_timer_(runtime.executor),
      cleanup_timer_(runtime.executor) {
  if (const absl::Status status = ReadFile(); !status.ok() && !absl::IsNotFound(status)) {
    runtime_.logger.LogWarning("Ignoring %s: %s", file_.path(), status.message());
    is_file_outdated_ = true;
  }
  ScheduleCleanup();
  // The file of an earlier release may have defaults.
  if (!tables_.empty()) StartFileWrite();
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
  NYALA_ASSIGN_OR_RETURN(const std::string contents, file_.ReadContents(2 * kMaxBytes));
  ByteReader reader(contents);
  while (!reader.empty()) InsertTable(reader.ReadLengthPrefixed());
  return absl::OkStatus();
}

void TableInfoCache::StartFileWrite() {
  is_writing_ = std::exchange(is_file_outdated_, false);
  if (!is_writing_) return;
  std::string bytes;
  for (const proto::TableInfo& info : tables_)
    AppendLengthPrefixed(bytes, info.SerializeAsString());
  const Duration pause = kPausePerByte * std::ssize(bytes);
  const auto status = std::make_shared<absl::Status>();
  runtime_.scheduler.RunOnWorker(
      SchedulingGroup::kControl,
      [file = file_, bytes = std::move(bytes), status] { *status = file.ReplaceContents(bytes); },
      guard_.Wrap([this, status, pause] {
        if (!status->ok()) {
          runtime_.logger.LogWarning("Cannot write %s: %s", file_.path(), status->message());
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
  if (const auto entry = tables_by_id_.find(table_id); entry != tables_by_id_.end()) {
    const auto cached = entry->second;
    // The end of an alteration raises only the timestamp.
    if (std::pair(cached->version(), cached->timestamp()) >=
        std::pair(info.version(), info.timestamp())) {
      return false;
    }
    RemoveTable(table_id);
  }
  is_file_outdated_ |= OmitSchema(info, HasDefault);
  byte_count_ += info.ByteSizeLong();
  tables_by_id_[table_id] = tables_.insert(tables_.end(), std::move(info));
  EnforceSizeLimit();
  return true;
}

void TableInfoCache::EnforceSizeLimit() {
  for (auto info = tables_.begin(); info != tables_.end() && byte_count_ > kMaxBytes; ++info) {
    byte_count_ -= info->ByteSizeLong();
    OmitSchema(*info, [](const schema::Schema& /*schema*/) { return true; });
    byte_count_ += info->ByteSizeLong();
  }
  while (byte_count_ > kMaxBytes) RemoveTable(tables_.front().table_id());
}

std::optional<proto::TableInfo> TableInfoCache::FindTable(uint64_t table_id) const {
  const auto entry = tables_by_id_.find(table_id);
  if (entry == tables_by_id_.end()) return std::nullopt;
  proto::TableInfo info = *entry->second;
  if (!info.schema().empty()) return info;
  tablets_.VisitTablets([&](Tablet& tablet) {
    const TableMetadata& table = tablet.table();
    if (info.schema().empty() && table.table_id().value() == table_id &&
        table.schema()->version() == info.omitted_schema_version()) {
      info.set_schema(table.schema()->encoded());
    }
  });
  info.clear_omitted_schema_version();
  return info.schema().empty() ? std::nullopt : std::optional(std::move(info));
}

void TableInfoCache::RemoveTable(uint64_t table_id) {
  const auto table = tables_by_id_.extract(table_id).mapped();
  byte_count_ -= table->ByteSizeLong();
  tables_.erase(table);
}

}  // namespace nyala::tserver
