#include "replication/host/host_eraser.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/strings/str_cat.h"
#include "base/callback_guard.h"
#include "base/check.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/data_directory.h"
#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"

namespace nyala::replication {
namespace {

// A member that still lacks an old entry after this long needs a copy instead.
constexpr Duration kCatchUpTimeout = 10s;

// Of the directories beside `current` that have rows. See docs/formats/replication.md.
constexpr std::array<std::string_view, 5> kSkippedPrefixes = {
    "discarded-", "superseded-", "retained-", "incomplete-retained-", "damaged-replica-"};

// Blocks. Makes the removals so far durable, and returns ErasureProgress::skipped_paths.
absl::StatusOr<std::vector<std::string>> SyncRemovals(FileSystem& file_system,
                                                      const HostOptions& options) {
  const std::string& root = options.data_directory;
  const std::string state_directory = GetStateDirectory(options);
  NYALA_ASSIGN_OR_RETURN(std::vector<std::string> paths,
                         ListDamagedLogs(file_system, state_directory));
  NYALA_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(root));
  for (const std::string& name : names) {
    if (std::ranges::any_of(kSkippedPrefixes,
                            [&](std::string_view prefix) { return name.starts_with(prefix); })) {
      paths.push_back(absl::StrCat(root, "/", name));
    }
  }
  for (const std::string& directory : {state_directory + "/extents", state_directory, root}) {
    NYALA_RETURN_IF_ERROR(file_system.SyncDirectory(directory));
  }
  return paths;
}

class HostErasure final : public Erasure {
 public:
  HostErasure(ReplicaSet& replicas, storage::ExtentStore& extent_store)
      : replicas_(replicas),
        environment_(replicas.dependencies().environment),
        log_(replicas.dependencies().log.file_log()),
        extent_store_(extent_store) {
    log_.StartErasure();
  }

  // The log comes first: its checkpoints refer to the outputs of recent compactions, which then
  // need not be moved.
  ErasureProgress Advance() override {
    if (!file_ids_) {
      if (log_.IsErasing()) return {ReleaseLog()};
      // A release logs the schemas of the released checkpoints again, with any dropped defaults.
      if (!std::exchange(has_released_log_, true) &&
          replicas_.dependencies().server_state.common_states().MayHaveUnusedState()) {
        log_.StartErasure();
        return {ReleaseLog()};
      }
      EvacuateExtentFiles();
    }
    std::erase_if(*file_ids_, [&](uint64_t file_id) { return !extent_store_.HasFile(file_id); });
    if (!file_ids_->empty()) {
      return {absl::StrCat(
          "rewriting ", file_ids_->size(), " extent files, such as ",
          storage::GetExtentFilePath(GetStateDirectory(environment_.options) + "/extents",
                                     file_ids_->front()))};
    }
    if (!progress_.remaining_work.empty() && !is_syncing_) StartSync();
    return progress_;
  }

 private:
  std::string ReleaseLog() {
    const std::optional<wal::LogOffset> end_offset = log_.FindErasureEndOffset();
    if (!end_offset) {
      // An idle log continues in the next file only with a record.
      SharedLog& shared_log = replicas_.dependencies().log;
      shared_log.AppendRedundantRecords([&] { shared_log.AppendServerRecord({}); });
      return "starting a new log file";
    }
    const MonotonicTime now = environment_.GetTime();
    if (!drop_time_) drop_time_ = now + kCatchUpTimeout;
    replicas_.checkpointer().ForceRelease(*end_offset, /*drops_entries=*/now >= *drop_time_);
    return "replacing its log files by checkpoints";
  }

  void EvacuateExtentFiles() {
    std::vector<storage::ExtentRef> extents;
    for (const auto& [tablet_id, replica] : replicas_.replicas()) {
      const std::vector<storage::ExtentRef>& recorded = replica->recovery().extents;
      extents.insert(extents.end(), recorded.begin(), recorded.end());
    }
    file_ids_ = extent_store_.EvacuateFiles(extents);
    environment_.runtime.metrics.GetMetric("purge_evacuated_files_total")
        .Add(std::ssize(*file_ids_));
  }

  void StartSync() {
    is_syncing_ = true;
    ComputeOnWorker(
        environment_.runtime.executor, WorkQueue::kBackground,
        [&file_system = environment_.runtime.file_system, options = environment_.options] {
          return SyncRemovals(file_system, options);
        },
        guard_.Wrap([this](const absl::StatusOr<std::vector<std::string>>& paths) {
          is_syncing_ = false;
          if (paths.ok()) {
            progress_ = {.skipped_paths = *paths};
          } else {
            progress_ = {absl::StrCat("syncing its directories: ", paths.status().message())};
          }
        }));
  }

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  wal::WriteAheadLog& log_;
  storage::ExtentStore& extent_store_;
  std::optional<MonotonicTime> drop_time_;
  std::optional<std::vector<uint64_t>> file_ids_;  // The evacuated ones that still exist.
  ErasureProgress progress_{"syncing its directories"};
  bool has_released_log_ = false;
  bool is_syncing_ = false;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<Erasure> HostEraser::StartErasure() {
  return std::make_unique<HostErasure>(replicas_, extent_store_);
}

}  // namespace nyala::replication
