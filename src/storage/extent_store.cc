#include "storage/extent_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/strip.h"
#include "base/check.h"
#include "base/checksum.h"
#include "runtime/file_errors.h"
#include "runtime/read_retry.h"
#include "runtime/scheduler.h"
#include "storage/open_file_cache.h"

namespace nyala::storage {
namespace {

// Full buffers of large extents bypass the page cache. See journal/decisions/page-cache.md.
constexpr size_t kWriteBufferBytes = 1 * kMiB;
// A file system that discards freed blocks at once delays log syncs for as long as a removal takes.
// So removals alternate with pauses that are this many times as long, up to a limit.
constexpr Duration kRemovalBatchDuration = 5ms;
constexpr int kRemovalPauseFactor = 3;
constexpr Duration kMaxRemovalPause = 50ms;
constexpr Duration kRemovalRetryDelay = 1s;
constexpr absl::string_view kFileSuffix = ".extents";

struct PackedFile;

// The state that files share with the store, which they may outlive.
class Directory : public std::enable_shared_from_this<Directory> {
 public:
  Directory(const Runtime& runtime, std::string path) : runtime_(runtime), path_(std::move(path)) {}

  FileSystem& file_system() const { return runtime_.file_system; }
  Scheduler& scheduler() const { return runtime_.scheduler; }
  const std::string& path() const { return path_; }

  std::string GetFilePath(uint64_t file_id) const { return GetExtentFilePath(path_, file_id); }

  absl::StatusOr<std::shared_ptr<File>> OpenForReading(uint64_t file_id, CacheMode mode) {
    if (std::shared_ptr<File> file = open_files_.FindFile(file_id, mode)) return file;
    auto opened = file_system().OpenFile(GetFilePath(file_id), OpenMode::kReadOnly);
    // A descriptor for another mode would still read the missing file, and so pass a verification.
    if (absl::IsNotFound(opened.status())) open_files_.EraseFile(file_id);
    NYALA_ASSIGN_OR_RETURN(std::shared_ptr<File> file, std::move(opened));
    file->SetCacheMode(mode);
    open_files_.InsertFile(file_id, mode, file);
    return file;
  }

  // Called on any thread, when nothing refers to the file any more.
  void ReleaseFile(uint64_t file_id) {
    {
      const std::lock_guard lock(mutex_);
      released_file_ids_.push_back(file_id);
    }
    ScheduleRemoval();
  }

  void SetRemovalEnabled(bool is_enabled) {
    {
      const std::lock_guard lock(mutex_);
      is_removal_enabled_ = is_enabled;
    }
    ScheduleRemoval();
  }

  void AddFileId(uint64_t file_id) {
    const std::lock_guard lock(files_mutex);
    file_ids.insert(file_id);
  }

  void RemoveFileId(uint64_t file_id) {
    const std::lock_guard lock(files_mutex);
    file_ids.erase(file_id);
    evacuated_file_count -= evacuated_file_ids.erase(file_id);
  }

  bool IsEvacuated(uint64_t file_id) {
    if (evacuated_file_count == 0) return false;
    const std::lock_guard lock(files_mutex);
    return evacuated_file_ids.contains(file_id);
  }

  std::mutex files_mutex;
  std::map<uint64_t, PackedFile*> files;  // The finished ones.
  std::set<uint64_t> file_ids;  // From the creation of a file's writer until the file's removal.
  std::set<uint64_t> evacuated_file_ids;
  std::atomic<size_t> evacuated_file_count = 0;

  // The sums of the PackedFile members.
  std::atomic<uint64_t> total_file_bytes = 0;
  std::atomic<uint64_t> total_referenced_bytes = 0;

  std::atomic<bool> is_space_low = false;

 private:
  void ScheduleRemoval() {
    {
      const std::lock_guard lock(mutex_);
      if (!is_removal_enabled_ || is_removal_scheduled_ || released_file_ids_.empty()) return;
      is_removal_scheduled_ = true;
    }
    runtime_.executor.Post([self = shared_from_this()] { self->StartRemovalBatch(); });
  }

  void StartRemovalBatch() {
    ComputeOnWorker(
        runtime_.executor, WorkQueue::kBackground, [this] { return RemoveReleasedFiles(); },
        [self = shared_from_this()](std::optional<Duration> pause) {
          if (!pause) return;
          self->runtime_.executor.ScheduleTimer(self->runtime_.clock.GetMonotonicTime() + *pause,
                                                [self] { self->StartRemovalBatch(); });
        });
  }

  // Returns the pause before the next batch, or nullopt if no file remains. The removals need no
  // sync: a file that reappears is unreferenced at the next start.
  std::optional<Duration> RemoveReleasedFiles() {
    const MonotonicTime start_time = runtime_.clock.GetMonotonicTime();
    while (const std::optional<uint64_t> file_id = TakeNextReleasedFile()) {
      open_files_.EraseFile(*file_id);
      const absl::Status status = file_system().Remove(GetFilePath(*file_id));
      if (status.ok() || absl::IsNotFound(status)) {
        RemoveFileId(*file_id);
      } else if (IsResourceShortage(status)) {
        ReleaseFile(*file_id);
        return kRemovalRetryDelay;
      } else {
        runtime_.logger.LogWarning("Cannot remove %s before the next start: %s",
                                   GetFilePath(*file_id), status.ToString());
      }
      const Duration duration = runtime_.clock.GetMonotonicTime() - start_time;
      if (duration >= kRemovalBatchDuration && !is_space_low) {
        return std::min(kRemovalPauseFactor * duration, kMaxRemovalPause);
      }
    }
    return std::nullopt;
  }

  // Without such a file, ends the scheduled removal.
  std::optional<uint64_t> TakeNextReleasedFile() {
    const std::lock_guard lock(mutex_);
    is_removal_scheduled_ = is_removal_enabled_ && !released_file_ids_.empty();
    if (!is_removal_scheduled_) return std::nullopt;
    const uint64_t file_id = released_file_ids_.front();
    released_file_ids_.pop_front();
    return file_id;
  }

  const Runtime runtime_;
  const std::string path_;
  OpenFileCache open_files_{file_system().GetMaxCachedFileCount()};
  std::mutex mutex_;
  std::deque<uint64_t> released_file_ids_;
  bool is_removal_enabled_ = false;
  bool is_removal_scheduled_ = false;
};

// Owned by the file's extents, and by its writer.
struct PackedFile {
  PackedFile(std::shared_ptr<Directory> parent, uint64_t id)
      : directory(std::move(parent)), file_id(id) {}
  ~PackedFile() {
    {
      const std::lock_guard lock(directory->files_mutex);
      directory->files.erase(file_id);
    }
    directory->total_file_bytes -= size.value_or(0);
    directory->ReleaseFile(file_id);
  }

  void SetSize(uint64_t byte_count) {
    size = byte_count;
    directory->total_file_bytes += byte_count;
    const std::lock_guard lock(directory->files_mutex);
    directory->files[file_id] = this;
  }

  const std::shared_ptr<Directory> directory;
  const uint64_t file_id;
  std::optional<uint64_t> size;  // Set before the first extent is created.
  std::atomic<uint64_t> referenced_bytes = 0;
  std::atomic<bool> is_selected_for_relocation = false;
};

// Selects the sparsest files, among those of which at least an eighth is unreferenced.
// Returns whether any file is selected.
bool SelectFilesForRelocation(Directory& directory, uint64_t budget_bytes) {
  const std::lock_guard lock(directory.files_mutex);
  std::multimap<double, PackedFile*> files_by_referenced_share;
  for (const auto& [file_id, file] : directory.files) {
    file->is_selected_for_relocation = false;
    const double share = static_cast<double>(file->referenced_bytes + 1) /
                         static_cast<double>(file->size.value_or(0) + 1);
    if (share <= 7.0 / 8) files_by_referenced_share.emplace(share, file);
  }
  bool has_selected_file = false;
  for (const auto& [share, file] : files_by_referenced_share) {
    const uint64_t byte_count = file->referenced_bytes;
    if (byte_count > budget_bytes) continue;
    budget_bytes -= byte_count;
    file->is_selected_for_relocation = has_selected_file = true;
  }
  return has_selected_file;
}

class PackedExtent final : public Extent {
 public:
  PackedExtent(std::shared_ptr<PackedFile> file, const ExtentLocation& location)
      : file_(std::move(file)), location_(location) {
    if (!has_file_) return;
    file_->referenced_bytes += location_.size;
    file_->directory->total_referenced_bytes += location_.size;
  }
  ~PackedExtent() override {
    if (!has_file_) return;
    file_->referenced_bytes -= location_.size;
    file_->directory->total_referenced_bytes -= location_.size;
  }

  const ExtentLocation& location() const override { return location_; }

  absl::Status Read(uint64_t offset, std::span<char> target, CacheMode mode) const override {
    if (offset > location_.size || target.size() > location_.size - offset) {
      return absl::OutOfRangeError(
          absl::StrFormat("Read of %d bytes at offset %d exceeds extent size %d", target.size(),
                          offset, location_.size));
    }
    if (mode == CacheMode::kBypass) {
      file_->directory->scheduler().WaitForBytes(PacedResource::kDiskReads, target.size());
    }
    const auto file = file_->directory->OpenForReading(location_.file_id, mode);
    absl::Status status =
        file.ok() ? ReadWithRetries(**file, location_.offset + offset, target) : file.status();
    if (absl::IsNotFound(status) || absl::IsOutOfRange(status)) {
      status = absl::DataLossError(absl::StrCat(file_->directory->GetFilePath(location_.file_id),
                                                " is missing or truncated: ", status.message()));
    }
    if (absl::IsDataLoss(status) && location_.IsDerived()) {
      std::ranges::fill(target, 0);
      return absl::OkStatus();
    }
    return status;
  }

  bool ReadOrPrefetch(uint64_t offset, std::span<char> target) const override {
    if (offset > location_.size || target.size() > location_.size - offset) return false;
    const auto file = file_->directory->OpenForReading(location_.file_id, CacheMode::kRandom);
    return file.ok() && (*file)->ReadOrPrefetch(location_.offset + offset, target);
  }

  // Most extents of a half-empty file are about to be merged anyway, so copying them is worthwhile
  // only once a third of all files' bytes is unreferenced. See
  // journal/decisions/sustained-ingest.md.
  bool IsInSparseFile() const {
    Directory& directory = *file_->directory;
    if (directory.IsEvacuated(file_->file_id)) return true;
    if (directory.is_space_low) return file_->is_selected_for_relocation;
    const bool has_much_garbage =
        directory.total_referenced_bytes * 3 < directory.total_file_bytes * 2;
    return file_->referenced_bytes * (has_much_garbage ? 2 : 8) < file_->size.value_or(0);
  }

 private:
  const std::shared_ptr<PackedFile> file_;
  const ExtentLocation location_;
  const bool has_file_ = file_->size.has_value();  // A lost extent would hide other files' garbage.
};

class PackedFileWriter final : public ExtentFileWriter {
 public:
  PackedFileWriter(std::shared_ptr<Directory> directory, uint64_t file_id, PacedResource resource)
      : directory_(std::move(directory)), file_id_(file_id), paced_resource_(resource) {
    directory_->AddFileId(file_id_);
  }
  ~PackedFileWriter() override {
    if (!has_created_file_) directory_->RemoveFileId(file_id_);
  }

  absl::Status Append(std::string_view bytes) override {
    NYALA_RETURN_IF_ERROR(status_);
    checksum_.Append(bytes);
    appended_bytes_ += bytes.size();
    if (buffer_.size() + bytes.size() < kWriteBufferBytes) {
      buffer_.reserve(kWriteBufferBytes);
      buffer_.append(bytes);
      return absl::OkStatus();
    }
    const size_t count = bytes.size() - (buffer_.size() + bytes.size()) % kDeviceBlockBytes;
    const bool are_extents_small = appended_bytes_ < locations_.size() * kMinUncachedExtentBytes;
    status_ = WriteBuffer(bytes.substr(0, count),
                          are_extents_small ? CacheMode::kSequential : CacheMode::kBypass);
    buffer_.assign(bytes.substr(count));
    return status_;
  }

  ExtentLocation EndExtent() override {
    const uint64_t offset =
        locations_.empty() ? 0 : locations_.back().offset + locations_.back().size;
    locations_.push_back({file_id_, offset, appended_bytes_ - offset, checksum_.GetChecksum()});
    checksum_ = ChecksumBuilder();
    return locations_.back();
  }

  void EndExtentWithChecksum(uint64_t checksum) override {
    EndExtent();
    locations_.back().checksum = checksum;
  }

  absl::StatusOr<std::vector<ExtentRef>> Finish() override {
    NYALA_RETURN_IF_ERROR(status_);
    status_ = absl::FailedPreconditionError("Finish() was already called on this extent file");
    std::vector<ExtentRef> extents;
    if (locations_.empty()) return extents;
    NYALA_RETURN_IF_ERROR(WriteBuffer({}, CacheMode::kSequential));
    NYALA_RETURN_IF_ERROR(file_->Sync());
    file_.reset();
    NYALA_RETURN_IF_ERROR(directory_->file_system().SyncDirectory(directory_->path()));
    packed_file_->SetSize(written_bytes_);
    extents.reserve(locations_.size());
    for (const ExtentLocation& location : locations_) {
      extents.push_back(std::make_shared<PackedExtent>(packed_file_, location));
    }
    packed_file_.reset();
    return extents;
  }

 private:
  // Writes the buffer, followed by `suffix`.
  absl::Status WriteBuffer(std::string_view suffix, CacheMode mode) {
    if (!file_) {
      NYALA_ASSIGN_OR_RETURN(file_, directory_->file_system().OpenFile(
                                        directory_->GetFilePath(file_id_), OpenMode::kCreateNew));
      packed_file_ = std::make_shared<PackedFile>(directory_, file_id_);
      has_created_file_ = true;
    }
    if (buffer_.empty() && suffix.empty()) return absl::OkStatus();
    directory_->scheduler().WaitForBytes(paced_resource_, buffer_.size() + suffix.size());
    file_->SetCacheMode(mode);
    const std::string_view pieces[] = {buffer_, suffix};
    NYALA_RETURN_IF_ERROR(file_->Write(written_bytes_, pieces));
    written_bytes_ += buffer_.size() + suffix.size();
    buffer_.clear();
    return absl::OkStatus();
  }

  const std::shared_ptr<Directory> directory_;
  const uint64_t file_id_;
  const PacedResource paced_resource_;
  std::shared_ptr<PackedFile> packed_file_;
  std::unique_ptr<File> file_;
  bool has_created_file_ = false;
  absl::Status status_;  // The first error is permanent.
  std::string buffer_;
  uint64_t appended_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  ChecksumBuilder checksum_;
  std::vector<ExtentLocation> locations_;
};

// Returns, by file ID, the offset of the first byte that none of `extents` has.
std::map<uint64_t, uint64_t> MeasureCoveredPrefixes(std::span<const ExtentRef> extents) {
  std::vector<std::array<uint64_t, 3>> ranges;
  ranges.reserve(extents.size());
  for (const ExtentRef& extent : extents) {
    const ExtentLocation& location = extent->location();
    ranges.push_back({location.file_id, location.offset, location.size});
  }
  std::ranges::sort(ranges);
  std::map<uint64_t, uint64_t> prefix_sizes;
  for (const auto& [file_id, offset, size] : ranges) {
    uint64_t& prefix_size = prefix_sizes[file_id];
    if (offset <= prefix_size) prefix_size = std::max(prefix_size, offset + size);
  }
  return prefix_sizes;
}

class PackedExtentStore final : public ExtentStore {
 public:
  PackedExtentStore(const Runtime& runtime, std::string path, uint64_t first_file_id)
      : directory_(std::make_shared<Directory>(runtime, std::move(path))),
        next_file_id_(first_file_id) {}
  ~PackedExtentStore() override { directory_->SetRemovalEnabled(false); }

  absl::Status ListFiles() {
    FileSystem& file_system = directory_->file_system();
    NYALA_RETURN_IF_ERROR(file_system.CreateDirectories(directory_->path()));
    NYALA_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory_->path()));
    for (absl::string_view name : names) {
      uint64_t file_id = 0;
      if (absl::ConsumeSuffix(&name, kFileSuffix) && absl::SimpleHexAtoi(name, &file_id) &&
          !listed_files_.contains(file_id)) {
        listed_files_[file_id] = std::make_shared<PackedFile>(directory_, file_id);
        directory_->AddFileId(file_id);
      }
    }
    return absl::OkStatus();
  }

  std::unique_ptr<ExtentFileWriter> CreateFileWriter() override {
    return std::make_unique<PackedFileWriter>(directory_, next_file_id_++,
                                              PacedResource::kDiskWrites);
  }

  std::unique_ptr<ExtentFileWriter> CreateFlushFileWriter() override {
    return std::make_unique<PackedFileWriter>(directory_, next_file_id_++,
                                              PacedResource::kFlushWrites);
  }

  absl::StatusOr<ExtentRef> RecoverExtent(const ExtentLocation& location) override {
    absl::StatusOr<ExtentRef> extent = ReferenceExistingExtent(location);
    if (absl::IsDataLoss(extent.status()) && location.IsDerived()) {
      return ReferenceLostExtent(location);
    }
    return extent;
  }

  ExtentRef ReferenceLostExtent(const ExtentLocation& location) override {
    const std::lock_guard lock(mutex_);
    const auto found = listed_files_.find(location.file_id);
    return std::make_shared<PackedExtent>(
        found != listed_files_.end() ? found->second
                                     : std::make_shared<PackedFile>(directory_, location.file_id),
        location);
  }

  std::shared_ptr<void> RetainExistingFiles() override {
    const std::lock_guard lock(mutex_);
    return std::make_shared<decltype(listed_files_)>(listed_files_);
  }

  std::shared_ptr<void> FinishRecovery() override {
    const std::lock_guard lock(mutex_);
    std::erase_if(listed_files_, [](const auto& entry) { return entry.second.use_count() > 1; });
    recovered_extents_.clear();
    directory_->SetRemovalEnabled(true);
    return std::make_shared<decltype(listed_files_)>(std::exchange(listed_files_, {}));
  }

  bool IsInSparseFile(const Extent& extent) const override {
    return static_cast<const PackedExtent&>(extent).IsInSparseFile();
  }

  std::vector<uint64_t> EvacuateFiles(std::span<const ExtentRef> kept_extents) override {
    const std::map<uint64_t, uint64_t> kept_sizes = MeasureCoveredPrefixes(kept_extents);
    std::vector<uint64_t> evacuated_ids;
    const std::lock_guard lock(directory_->files_mutex);
    for (const uint64_t file_id : directory_->file_ids) {
      const auto file = directory_->files.find(file_id);
      const auto kept = kept_sizes.find(file_id);
      if (file == directory_->files.end() || kept == kept_sizes.end() ||
          file->second->size > kept->second) {
        evacuated_ids.push_back(file_id);
      }
    }
    directory_->evacuated_file_ids.insert(evacuated_ids.begin(), evacuated_ids.end());
    directory_->evacuated_file_count = directory_->evacuated_file_ids.size();
    return evacuated_ids;
  }

  bool HasFile(uint64_t file_id) const override {
    const std::lock_guard lock(directory_->files_mutex);
    return directory_->file_ids.contains(file_id);
  }

  std::string GetFilePath(const Extent& extent) const override {
    return directory_->GetFilePath(extent.location().file_id);
  }

  ExtentUsage GetUsage() const override {
    const uint64_t file_bytes = directory_->total_file_bytes;
    return {file_bytes,
            std::min(file_bytes, directory_->total_referenced_bytes.load()),
            {pending_merge_bytes_, is_flush_stalled_},
            has_relocatable_file_};
  }

  void SetPendingWrites(PendingWrites pending_writes) override {
    pending_merge_bytes_ = pending_writes.merge_bytes;
    is_flush_stalled_ = pending_writes.is_flush_stalled;
  }

  void SetSpaceBudget(SpaceBudget budget) override {
    has_relocatable_file_ =
        budget.is_low && SelectFilesForRelocation(*directory_, budget.writable_bytes);
    writable_bytes_ = budget.writable_bytes;
    available_bytes_ = budget.available_bytes;
    directory_->is_space_low = budget.is_low;
  }

  SpaceBudget GetSpaceBudget() const override {
    return {writable_bytes_, available_bytes_, directory_->is_space_low};
  }

 private:
  absl::StatusOr<ExtentRef> ReferenceExistingExtent(const ExtentLocation& location) {
    const std::lock_guard lock(mutex_);
    const auto found = listed_files_.find(location.file_id);
    if (found == listed_files_.end()) {
      return absl::DataLossError(directory_->GetFilePath(location.file_id) + " is missing");
    }
    const std::optional<uint64_t>& size = found->second->size;
    if (!size) {
      NYALA_ASSIGN_OR_RETURN(const auto file,
                             directory_->OpenForReading(location.file_id, CacheMode::kRandom));
      NYALA_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->GetSize());
      found->second->SetSize(file_bytes);
    }
    if (location.offset > *size || location.size > *size - location.offset) {
      return absl::DataLossError(absl::StrFormat(
          "%s has %d bytes, too few for an extent of %d bytes at offset %d",
          directory_->GetFilePath(location.file_id), *size, location.size, location.offset));
    }
    // The tablets of a split share extents, whose bytes must count as referenced only once.
    auto& known =
        recovered_extents_[{location.file_id, location.offset, location.size, location.checksum}];
    ExtentRef extent = known.lock();
    if (!extent) known = extent = std::make_shared<PackedExtent>(found->second, location);
    return extent;
  }

  const std::shared_ptr<Directory> directory_;
  std::atomic<uint64_t> next_file_id_;
  std::atomic<bool> has_relocatable_file_ = false;
  std::atomic<uint64_t> writable_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> available_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> pending_merge_bytes_ = 0;
  std::atomic<bool> is_flush_stalled_ = false;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<PackedFile>> listed_files_;  // Until FinishRecovery().
  std::map<std::array<uint64_t, 4>, std::weak_ptr<const Extent>> recovered_extents_;  // Likewise.
};

absl::StatusOr<std::unique_ptr<ExtentStore>> OpenPackedStore(const Runtime& runtime,
                                                             std::string directory,
                                                             uint64_t first_file_id) {
  auto store = std::make_unique<PackedExtentStore>(runtime, std::move(directory), first_file_id);
  NYALA_RETURN_IF_ERROR(store->ListFiles());
  return store;
}

}  // namespace

std::string GetExtentFilePath(const std::string& directory, uint64_t file_id) {
  return absl::StrFormat("%s/%016x%s", directory, file_id, kFileSuffix);
}

absl::StatusOr<std::unique_ptr<ExtentStore>> ExtentStore::Open(const Runtime& runtime,
                                                               std::string directory) {
  // Each start numbers its files from a random 62-bit value, so no counter has to be durable.
  return OpenPackedStore(runtime, std::move(directory), (runtime.random.GenerateUint64() >> 2) + 1);
}

absl::StatusOr<std::unique_ptr<ExtentStore>> ExtentStore::OpenForReading(const Runtime& runtime,
                                                                         std::string directory) {
  return OpenPackedStore(runtime, std::move(directory), /*first_file_id=*/0);
}

}  // namespace nyala::storage
