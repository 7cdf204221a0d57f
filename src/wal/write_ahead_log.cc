#include "wal/write_ahead_log.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <optional>
#include <utility>

#include "absl/container/btree_set.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "runtime/file_errors.h"
#include "runtime/scheduler.h"
#include "runtime/slow_operation_log.h"
#include "wal/batch_writer.h"
#include "wal/log_directory.h"
#include "wal/log_replay.h"
#include "wal/record_reader.h"

namespace nyala::wal {
namespace {

// A batch buffer is reused if it is small, or if its last batch filled a good part of it.
constexpr size_t kMaxIdleBufferBytes = 64 * kKiB;
constexpr size_t kMaxBufferOversizeFactor = 8;
constexpr Duration kRetryInterval = 100ms;

absl::StatusOr<uint64_t> GetFileBytes(const LogDirectory& directory, uint64_t sequence) {
  NYALA_ASSIGN_OR_RETURN(const auto file, directory.OpenFile(sequence, OpenMode::kReadOnly));
  return file->GetSize();
}

class FileLog final : public WriteAheadLog {
 public:
  FileLog(const Runtime& runtime, LogOptions options, Task on_synced)
      : runtime_(runtime),
        options_(std::move(options)),
        on_synced_(std::move(on_synced)),
        directory_(runtime.file_system, options_.directory),
        writer_(directory_, options_),
        sync_count_(runtime.metrics.GetMetric("wal_syncs_total")),
        synced_byte_count_(runtime.metrics.GetMetric("wal_synced_bytes_total")),
        sync_microseconds_(runtime.metrics.GetMetric("wal_sync_microseconds_total")),
        sync_durations_(runtime.metrics.GetHistogram("wal_sync_duration_seconds")),
        retained_bytes_(runtime.metrics.GetMetric("wal_retained_bytes")),
        slow_sync_log_(runtime.logger, runtime.metrics.GetMetric("slow_log_syncs_total"),
                       "log sync") {}

  absl::Status Recover(RecordVisitor visit_record);

  RecordLocation Append(std::initializer_list<std::string_view> pieces) override;
  void RequestSync() override;
  void SetAnnotationEncoder(AnnotationEncoder encoder) override {
    encode_annotation_ = std::move(encoder);
  }
  void ReadRecords(std::vector<RecordLocation> locations, ReadCallback on_done) override;
  void ReleaseBefore(LogOffset offset) override;
  void EndFile() override { ended_sequence_ = files_.back().sequence; }
  void StartErasure() override;
  bool IsErasing() const override;
  std::optional<LogOffset> FindErasureEndOffset() const override;

  void SetFileLimits(uint64_t file_bytes, size_t max_spare_file_count) override {
    options_.file_bytes = file_bytes;
    options_.max_spare_file_count = max_spare_file_count;
  }

  LogOffset GetAppendedOffset() const override { return appended_offset_; }
  LogOffset GetSyncedOffset() const override { return synced_offset_; }
  LogOffset GetStartOffset() const override { return files_.front().start_offset; }
  size_t GetFileCount() const override { return files_.size(); }

  Duration GetSyncDuration() const override {
    return sync_start_time_ ? runtime_.clock.GetMonotonicTime() - *sync_start_time_ : Duration();
  }

 private:
  struct ReleasedFile {
    uint64_t sequence;
    LogOffset release_offset;  // The release is durable once this offset is synced.
    bool is_recyclable = true;
  };

  struct PendingRead {
    LogOffset last_offset;
    std::vector<LogFile> files;
    std::vector<RecordLocation> locations;
    ReadCallback on_done;
  };

  LogFile CreateIdentity(uint64_t sequence) { return {sequence, GenerateSalt(runtime_.random)}; }

  Batch& GetOpenBatch();
  void StartSync();
  void WriteSyncingBatches();
  absl::Status WriteBatchesToFiles();
  void FinishSync(Batch last_batch);
  void StartRead(PendingRead read);
  void MaintainFiles();
  void RemoveUnusedFile();
  void FinishMaintenanceStep(const absl::Status& status);
  uint64_t GetNextSpareSequence() const { return files_.back().sequence + spare_files_.size() + 1; }
  void Fail(const absl::Status& status);

  const Runtime runtime_;
  LogOptions options_;
  Task on_synced_;
  AnnotationEncoder encode_annotation_;
  const LogDirectory directory_;
  BatchWriter writer_;  // Writes on the log thread only.

  // The files on disk are these three runs, in this order. `files_.back()` takes the appends.
  std::deque<ReleasedFile> released_files_;
  std::deque<LogFile> files_;
  std::deque<LogFile> spare_files_;
  bool is_maintaining_files_ = false;  // Also while a failed step waits for its retry.
  bool has_unused_file_ = false;       // A file with GetNextSpareSequence() may exist.
  bool is_maintenance_failing_ = false;
  Timer maintenance_timer_{runtime_.executor};
  uint64_t ended_sequence_ = 0;
  // See StartErasure(). The sequence is that of the last such file, once no such spare is left.
  bool is_removing_spare_files_ = false;
  uint64_t erased_sequence_ = 0;
  uint64_t removed_sequence_ = 0;  // No file up to it exists.
  // The disk had no space for this start's file. The first sync creates it, before any spare file.
  std::atomic<bool> is_file_missing_ = false;

  std::vector<Batch> unsynced_batches_;  // One per file. Without those of the running sync.
  std::vector<Batch> syncing_batches_;
  std::string reusable_buffer_;
  LogOffset appended_offset_ = 0;
  LogOffset synced_offset_ = 0;
  std::optional<MonotonicTime> sync_start_time_;  // Stays set after a failure.
  bool is_sync_requested_ = false;
  Timer retry_timer_{runtime_.executor};

  std::vector<PendingRead> waiting_reads_;
  absl::btree_multiset<uint64_t> pinned_sequences_;  // The oldest file of each unfinished read.

  Metric& sync_count_;
  Metric& synced_byte_count_;
  Metric& sync_microseconds_;
  Histogram& sync_durations_;
  Metric& retained_bytes_;
  SlowOperationLog slow_sync_log_;
  Duration write_duration_{};  // The part of the last sync that ran on the log thread.
};

absl::Status FileLog::Recover(RecordVisitor visit_record) {
  NYALA_ASSIGN_OR_RETURN(const ReplayedLog log, ReplayLog(directory_, visit_record));
  if (log.has_torn_tail) {
    runtime_.metrics.CountEvent("wal_torn_tails_total");
    runtime_.logger.LogInfo("discarded an incomplete log write at offset %d", log.end_offset);
  }
  files_.assign(log.used_files.begin(), log.used_files.end());
  spare_files_.assign(log.spare_files.begin(), log.spare_files.end());
  appended_offset_ = synced_offset_ = log.end_offset;

  // Each start continues in the next file under a new salt, so the remains of a torn batch can
  // never combine with later writes into a valid one.
  LogFile file = CreateIdentity(files_.empty() ? kFirstFileSequence : files_.back().sequence + 1);
  file.start_offset = appended_offset_;
  if (spare_files_.empty()) {
    const absl::Status status = directory_.CreateFile(file);
    if (absl::IsResourceExhausted(status)) {
      runtime_.logger.LogWarning("The log waits for disk space: %s", status.message());
      is_file_missing_ = true;
    } else {
      NYALA_RETURN_IF_ERROR(status);
    }
  } else {
    file.sequence = spare_files_.front().sequence;
    spare_files_.pop_front();
    NYALA_RETURN_IF_ERROR(directory_.ResetFile(file));
  }
  files_.push_back(file);
  removed_sequence_ = files_.front().sequence - 1;
  return absl::OkStatus();
}

RecordLocation FileLog::Append(std::initializer_list<std::string_view> pieces) {
  const uint32_t size = GetOpenBatch().AppendRecord(pieces);
  const RecordLocation location{appended_offset_, size};
  appended_offset_ += kRecordHeaderBytes + size;
  return location;
}

Batch& FileLog::GetOpenBatch() {
  // Without a spare file the current one keeps growing, so a sync never waits for a new file.
  const uint64_t max_bytes = files_.back().sequence == ended_sequence_ ? 1 : options_.file_bytes;
  if (appended_offset_ - files_.back().start_offset >= max_bytes && !spare_files_.empty()) {
    if (!unsynced_batches_.empty()) appended_offset_ += writer_.PadBatch(unsynced_batches_.back());
    files_.push_back(spare_files_.front());
    files_.back().start_offset = appended_offset_;
    spare_files_.pop_front();
  } else if (!unsynced_batches_.empty()) {
    return unsynced_batches_.back();
  }
  Batch& batch =
      unsynced_batches_.emplace_back(Batch{files_.back(), appended_offset_, files_.front().sequence,
                                           std::exchange(reusable_buffer_, {})});
  batch.bytes.assign(kBatchHeaderBytes, '\0');
  appended_offset_ += kBatchHeaderBytes;
  MaintainFiles();
  return batch;
}

void FileLog::RequestSync() {
  if (unsynced_batches_.empty()) return;
  is_sync_requested_ = true;
  if (!sync_start_time_) StartSync();
}

void FileLog::StartSync() {
  is_sync_requested_ = false;
  sync_start_time_ = runtime_.clock.GetMonotonicTime();
  runtime_.scheduler.RecordLogSyncStart();
  appended_offset_ += writer_.PadBatch(unsynced_batches_.back());
  if (encode_annotation_) {
    unsynced_batches_.back().annotation = encode_annotation_(writer_.GetMaxAnnotationBytes());
  }
  syncing_batches_ = std::exchange(unsynced_batches_, {});
  WriteSyncingBatches();
}

void FileLog::WriteSyncingBatches() {
  ComputeOnWorker(
      runtime_.executor, WorkQueue::kLog,
      [this] {
        const MonotonicTime start_time = runtime_.clock.GetMonotonicTime();
        absl::Status status = WriteBatchesToFiles();
        write_duration_ = runtime_.clock.GetMonotonicTime() - start_time;
        return status;
      },
      [this](const absl::Status& status) {
        if (status.ok()) return FinishSync(std::move(syncing_batches_.front()));
        if (!IsResourceShortage(status)) return Fail(status);
        runtime_.metrics.CountEvent(absl::IsResourceExhausted(status)
                                        ? "wal_disk_full_retries_total"
                                        : "wal_write_retries_total");
        retry_timer_.Start(runtime_.clock.GetMonotonicTime() + kRetryInterval,
                           [this] { WriteSyncingBatches(); });
      });
}

// Runs on the log thread.
absl::Status FileLog::WriteBatchesToFiles() {
  if (is_file_missing_) {
    NYALA_RETURN_IF_ERROR(directory_.CreateFile(syncing_batches_.front().file));
    is_file_missing_ = false;
  }
  // A retry must not overwrite a synced batch.
  for (; syncing_batches_.size() > 1; syncing_batches_.erase(syncing_batches_.begin())) {
    NYALA_RETURN_IF_ERROR(writer_.WriteBatch(syncing_batches_.front()));
  }
  return writer_.WriteBatch(syncing_batches_.front());
}

void FileLog::FinishSync(Batch last_batch) {
  const LogOffset end_offset = last_batch.offset + last_batch.bytes.size();
  sync_count_.Add();
  runtime_.scheduler.RecordLogSync(GetSyncDuration(), write_duration_, end_offset - synced_offset_);
  synced_byte_count_.Add(static_cast<int64_t>(end_offset - synced_offset_));
  sync_microseconds_.Add(GetSyncDuration() / 1us);
  sync_durations_.RecordDuration(GetSyncDuration());
  slow_sync_log_.RecordOperation(GetSyncDuration(), runtime_.clock.GetMonotonicTime(), [&] {
    return absl::StrFormat("%d ms in the file system, for %d KiB", write_duration_ / 1ms,
                           (end_offset - synced_offset_) / kKiB);
  });
  retained_bytes_.Set(static_cast<int64_t>(end_offset - std::min(end_offset, GetStartOffset())));
  synced_offset_ = end_offset;
  sync_start_time_.reset();
  if (is_sync_requested_) StartSync();

  if (last_batch.bytes.capacity() <=
      std::max(kMaxIdleBufferBytes, kMaxBufferOversizeFactor * last_batch.bytes.size())) {
    reusable_buffer_ = std::move(last_batch.bytes);
  }
  for (PendingRead& read : std::exchange(waiting_reads_, {})) StartRead(std::move(read));
  MaintainFiles();
  on_synced_();
}

void FileLog::ReadRecords(std::vector<RecordLocation> locations, ReadCallback on_done) {
  LogOffset first_offset = appended_offset_;
  LogOffset last_offset = 0;
  for (const RecordLocation& location : locations) {
    if (location.offset < GetStartOffset() || location.offset >= appended_offset_) {
      absl::Status status = absl::OutOfRangeError(
          absl::StrFormat("log offset %d is outside the retained range [%d, %d)", location.offset,
                          GetStartOffset(), appended_offset_));
      runtime_.executor.Post([on_done = std::move(on_done), status]() mutable { on_done(status); });
      return;
    }
    first_offset = std::min(first_offset, location.offset);
    last_offset = std::max(last_offset, location.offset);
  }
  const auto find_next_file = [this](LogOffset offset) {
    return std::partition_point(files_.begin(), files_.end(),
                                [&](const LogFile& file) { return file.start_offset <= offset; });
  };
  std::vector<LogFile> files(find_next_file(first_offset) - 1,
                             find_next_file(std::max(first_offset, last_offset)));
  pinned_sequences_.insert(files.front().sequence);
  StartRead({last_offset, std::move(files), std::move(locations), std::move(on_done)});
}

void FileLog::StartRead(PendingRead read) {
  if (read.last_offset >= synced_offset_) {
    waiting_reads_.push_back(std::move(read));
    RequestSync();
    return;
  }
  const uint64_t pinned_sequence = read.files.front().sequence;
  ComputeOnWorker(
      runtime_.executor, WorkQueue::kRead,
      [this, files = std::move(read.files), locations = std::move(read.locations)] {
        return ReadRecordsFromFiles(directory_, files, locations);
      },
      [this, pinned_sequence, on_done = std::move(read.on_done)](
          absl::StatusOr<std::vector<SharedBuffer>> records) mutable {
        pinned_sequences_.erase(pinned_sequences_.find(pinned_sequence));
        MaintainFiles();
        on_done(std::move(records));
      });
}

void FileLog::ReleaseBefore(LogOffset offset) {
  if (files_.size() < 2 || files_[1].start_offset > offset) return;
  // Recovery learns from the last batch which files must exist, so a file stays until a batch that
  // records its release is durable.
  Batch& batch = GetOpenBatch();
  for (; files_.size() > 1 && files_[1].start_offset <= offset; files_.pop_front()) {
    released_files_.push_back({files_.front().sequence, appended_offset_});
  }
  batch.retained_sequence = files_.front().sequence;
  RequestSync();
}

void FileLog::StartErasure() {
  is_removing_spare_files_ = true;
  MaintainFiles();
}

bool FileLog::IsErasing() const {
  return is_removing_spare_files_ || removed_sequence_ < erased_sequence_;
}

std::optional<LogOffset> FileLog::FindErasureEndOffset() const {
  const auto file = std::ranges::upper_bound(files_, erased_sequence_, {}, &LogFile::sequence);
  if (is_removing_spare_files_ || file == files_.end()) return std::nullopt;
  return file->start_offset;
}

void FileLog::RemoveUnusedFile() {
  is_maintaining_files_ = true;
  ComputeOnWorker(
      runtime_.executor, WorkQueue::kRead,
      [this, sequence = GetNextSpareSequence()] { return directory_.RemoveUnusedFile(sequence); },
      [this](const absl::Status& status) {
        has_unused_file_ = !status.ok();
        FinishMaintenanceStep(status);
      });
}

// Runs one step at a time: recycles or removes the oldest released file, or creates a spare file.
// The steps use the read queue, since a flush or compaction would delay them for too long.
void FileLog::MaintainFiles() {
  if (is_maintaining_files_ || is_file_missing_) return;
  // Only the newest file can be removed without leaving a gap in the sequence numbers.
  if (is_removing_spare_files_ && !has_unused_file_ && !spare_files_.empty()) {
    spare_files_.pop_back();
    has_unused_file_ = true;
  }
  if (has_unused_file_) return RemoveUnusedFile();
  if (std::exchange(is_removing_spare_files_, false)) {
    erased_sequence_ = ended_sequence_ = files_.back().sequence;
  }
  std::optional<uint64_t> released_sequence;
  if (!released_files_.empty() && released_files_.front().release_offset <= synced_offset_ &&
      (pinned_sequences_.empty() ||
       *pinned_sequences_.begin() > released_files_.front().sequence)) {
    released_sequence = released_files_.front().sequence;
  } else if (!spare_files_.empty()) {
    return;
  }
  is_maintaining_files_ = true;
  const LogFile spare = CreateIdentity(GetNextSpareSequence());
  const bool may_recycle = spare_files_.size() < options_.max_spare_file_count &&
                           released_sequence > erased_sequence_ &&
                           released_files_.front().is_recyclable;
  ComputeOnWorker(
      runtime_.executor, WorkQueue::kRead,
      // Returns whether `spare` was added.
      [this, released_sequence, spare, may_recycle,
       max_file_bytes = 2 * options_.file_bytes]() -> absl::StatusOr<bool> {
        if (!released_sequence) {
          NYALA_RETURN_IF_ERROR(directory_.CreateFile(spare));
          return true;
        }
        // An oversized file would keep its space for ever.
        const bool is_recycled =
            may_recycle &&
            GetFileBytes(directory_, *released_sequence).value_or(UINT64_MAX) <= max_file_bytes;
        NYALA_RETURN_IF_ERROR(is_recycled ? directory_.RecycleFile(*released_sequence, spare)
                                          : directory_.RemoveFile(*released_sequence));
        runtime_.metrics.CountEvent(is_recycled ? "wal_recycled_files_total"
                                                : "wal_removed_files_total");
        return is_recycled;
      },
      [this, released_sequence, spare](const absl::StatusOr<bool>& is_spare_added) {
        if (is_spare_added.ok()) {
          is_maintenance_failing_ = false;
          if (*is_spare_added) spare_files_.push_back(spare);
          if (released_sequence) released_files_.pop_front();
          removed_sequence_ = released_sequence.value_or(removed_sequence_);
        } else {
          has_unused_file_ = true;
          if (released_sequence) released_files_.front().is_recyclable = false;
        }
        FinishMaintenanceStep(is_spare_added.status());
      });
}

// No record depends on a step, so a failed one is repeated. Meanwhile the current file grows.
void FileLog::FinishMaintenanceStep(const absl::Status& status) {
  const auto start_next_step = [this] {
    is_maintaining_files_ = false;
    MaintainFiles();
  };
  if (status.ok()) return start_next_step();
  runtime_.metrics.CountEvent("wal_maintenance_failures_total");
  if (!std::exchange(is_maintenance_failing_, true)) {
    runtime_.logger.LogWarning("Cannot add or remove a log file; retrying until it succeeds: %s",
                               status.message());
  }
  maintenance_timer_.Start(runtime_.clock.GetMonotonicTime() + kRetryInterval, start_next_step);
}

void FileLog::Fail(const absl::Status& status) {
  runtime_.metrics.CountEvent("wal_failures_total");
  runtime_.process.Terminate(
      {status.code(), absl::StrCat("the write-ahead log failed: ", status.message())});
}

}  // namespace

absl::StatusOr<std::unique_ptr<WriteAheadLog>> WriteAheadLog::Open(const Runtime& runtime,
                                                                   LogOptions options,
                                                                   RecordVisitor visit_record,
                                                                   Task on_synced) {
  NYALA_CHECK(options.file_bytes > 0, "LogOptions::file_bytes is zero");
  auto log = std::make_unique<FileLog>(runtime, std::move(options), std::move(on_synced));
  NYALA_RETURN_IF_ERROR(log->Recover(visit_record));
  return log;
}

}  // namespace nyala::wal
