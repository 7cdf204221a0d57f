#include "simulation/runtime/simulated_disk.h"

#include <algorithm>
#include <array>
#include <utility>

#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/check.h"
#include "base/checksum.h"

namespace nyala::simulation {
namespace {

std::vector<std::string> SplitPath(const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  return names;
}

absl::Status MakeNotFoundError(const std::string& path) {
  return absl::NotFoundError(absl::StrCat(path, ": no such file or directory"));
}

absl::Status MakeDiskFullError(const std::string& path) {
  return absl::ResourceExhaustedError(absl::StrCat(path, ": no space left on device"));
}

absl::Status MakeSyncError(const std::string& path) {
  return absl::InternalError(absl::StrCat(path, ": sync failed with an input/output error"));
}

}  // namespace

class SimulatedDisk::OpenedFile final : public File {
 public:
  OpenedFile(SimulatedDisk& disk, InodePointer inode, std::string path, OpenMode mode)
      : disk_(disk), inode_(std::move(inode)), path_(std::move(path)), mode_(mode) {
    if (inode_->file_id == 0) inode_->file_id = ++disk_.last_file_id_;
  }

  absl::Status Read(uint64_t offset, std::span<char> target) override {
    NYALA_RETURN_IF_ERROR(disk_.CheckAttached());
    NYALA_RETURN_IF_ERROR(disk_.read_status_);
    const uint64_t alignment = cache_mode_ == CacheMode::kBypass ? 1 : disk_.folio_bytes_;
    const uint64_t begin = offset / alignment * alignment;
    const uint64_t end = (offset + target.size() + alignment - 1) / alignment * alignment;
    if (disk_.is_read_failing_ && disk_.is_read_failing_(path_, begin, end - begin)) {
      return absl::DataLossError(absl::StrCat(path_, ": input/output error"));
    }
    const std::string& bytes = inode_->contents.bytes();
    if (offset > bytes.size() || target.size() > bytes.size() - offset) {
      return absl::OutOfRangeError(absl::StrCat(path_, ": cannot read ", target.size(),
                                                " bytes at offset ", offset, " of ", bytes.size()));
    }
    bytes.copy(target.data(), target.size(), offset);
    if (cache_mode_ == CacheMode::kBypass && disk_.is_direct_io_supported_) {
      inode_->contents.RevertStaleSectors(offset, target);
    }
    ChargeAccess(&SimulatedPageCache::ReadRange, offset, target.size());
    return absl::OkStatus();
  }

  absl::Status Write(uint64_t offset, std::span<const std::string_view> pieces) override {
    NYALA_CHECK(mode_ != OpenMode::kReadOnly, path_, " was opened read-only");
    NYALA_RETURN_IF_ERROR(disk_.BeginOperation());
    std::string data;
    for (const std::string_view piece : pieces) data.append(piece);
    ChargeAccess(&SimulatedPageCache::WriteRange, offset, data.size());
    NYALA_CHECK(
        cache_mode_ != CacheMode::kBypass || (offset | data.size()) % kDeviceBlockBytes == 0, path_,
        ": unaligned direct write of ", data.size(), " bytes at offset ", offset);
    disk_.events_.AddToTrace(ComputeChecksum(data, offset));
    const uint64_t size = inode_->contents.bytes().size();
    if (disk_.is_full_ && offset + data.size() > size) {
      data.resize(disk_.random_.GenerateBelow(data.size() + 1) / 2);
      inode_->contents.Write(offset, data);
      return MakeDiskFullError(path_);
    }
    if (disk_.capacity_bytes_ != kDefaultCapacityBytes) {
      const uint64_t max_size = size + disk_.GetFreeBytes();
      if (offset + data.size() > max_size) {
        if (offset < max_size) inode_->contents.Write(offset, data.substr(0, max_size - offset));
        return MakeDiskFullError(path_);
      }
    }
    inode_->contents.Write(offset, data);
    return absl::OkStatus();
  }

  void SetCacheMode(CacheMode mode) override { cache_mode_ = mode; }

  void EvictCachedPages() override {
    if (!disk_.is_attached_) return;
    inode_->contents.EvictCleanSectors();
    if (disk_.page_cache_) disk_.page_cache_->EvictCleanPages(inode_->file_id);
  }

  absl::Status Sync() override {
    NYALA_RETURN_IF_ERROR(disk_.BeginOperation());
    ++disk_.sync_count_;
    if (disk_.is_sync_failing_) {
      inode_->contents.FailSync(disk_.random_);
      return MakeSyncError(path_);
    }
    inode_->contents.Sync();
    if (disk_.page_cache_) ChargeTransfer(disk_.page_cache_->SyncFile(inode_->file_id));
    return absl::OkStatus();
  }

  absl::StatusOr<uint64_t> GetSize() override {
    NYALA_RETURN_IF_ERROR(disk_.CheckAttached());
    return inode_->contents.bytes().size();
  }

 private:
  void ChargeTransfer(uint64_t byte_count) {
    if (byte_count > 0) disk_.on_transfer_(byte_count);
  }

  void ChargeAccess(decltype(&SimulatedPageCache::ReadRange) access_cache, uint64_t offset,
                    uint64_t size) {
    if (disk_.page_cache_ && cache_mode_ != CacheMode::kBypass) {
      ChargeTransfer(std::invoke(access_cache, *disk_.page_cache_, inode_->file_id, offset, size));
    } else {
      disk_.on_transfer_(size);
    }
  }

  SimulatedDisk& disk_;
  InodePointer inode_;
  std::string path_;
  OpenMode mode_;
  CacheMode cache_mode_ = CacheMode::kSequential;
};

SimulatedDisk::SimulatedDisk(EventQueue& events, SeededRandom& random)
    : events_(events), random_(random) {
  Wipe();
}

absl::StatusOr<std::unique_ptr<File>> SimulatedDisk::OpenFile(const std::string& path,
                                                              OpenMode mode) {
  NYALA_RETURN_IF_ERROR(CheckDescriptors());
  InodePointer inode;
  if (mode == OpenMode::kCreateNew) {
    NYALA_RETURN_IF_ERROR(BeginOperation());
    NYALA_ASSIGN_OR_RETURN(DirectoryEntry entry, FindEntry(path));
    if (entry.directory->entries.contains(entry.name)) {
      return absl::AlreadyExistsError(absl::StrCat(path, ": file exists"));
    }
    if (is_full_) return MakeDiskFullError(path);
    inode = std::make_shared<Inode>();
    ApplyChange({.inode = inode, .target = std::move(entry)});
  } else {
    NYALA_RETURN_IF_ERROR(CheckAttached());
    NYALA_ASSIGN_OR_RETURN(inode, FindInode(path));
    if (inode->is_directory) {
      return absl::FailedPreconditionError(absl::StrCat(path, ": is a directory"));
    }
  }
  return std::make_unique<OpenedFile>(*this, std::move(inode), path, mode);
}

absl::Status SimulatedDisk::CreateDirectories(const std::string& path) {
  NYALA_RETURN_IF_ERROR(BeginOperation());
  if (is_full_ && !FindInode(path).ok()) return MakeDiskFullError(path);
  if (CreateDurableDirectories(path)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(path, ": not a directory"));
}

absl::StatusOr<std::vector<std::string>> SimulatedDisk::ListDirectory(const std::string& path) {
  NYALA_RETURN_IF_ERROR(CheckDescriptors());
  NYALA_RETURN_IF_ERROR(CheckAttached());
  NYALA_ASSIGN_OR_RETURN(const InodePointer directory, FindInode(path));
  if (!directory->is_directory) {
    return absl::FailedPreconditionError(absl::StrCat(path, ": not a directory"));
  }
  std::vector<std::string> names;
  for (const auto& [name, inode] : directory->entries) names.push_back(name);
  return names;
}

absl::Status SimulatedDisk::Rename(const std::string& old_path, const std::string& new_path) {
  NYALA_RETURN_IF_ERROR(BeginOperation());
  NYALA_ASSIGN_OR_RETURN(InodePointer inode, FindInode(old_path));
  NYALA_ASSIGN_OR_RETURN(DirectoryEntry source, FindEntry(old_path));
  NYALA_ASSIGN_OR_RETURN(DirectoryEntry target, FindEntry(new_path));
  if (const auto replaced = FindInode(new_path); replaced.ok() && !(*replaced)->entries.empty()) {
    return absl::FailedPreconditionError(absl::StrCat(new_path, ": directory not empty"));
  }
  ApplyChange({std::move(inode), std::move(source), std::move(target)});
  return absl::OkStatus();
}

absl::Status SimulatedDisk::CreateHardLink(const std::string& path, const std::string& link_path) {
  NYALA_RETURN_IF_ERROR(BeginOperation());
  NYALA_ASSIGN_OR_RETURN(InodePointer inode, FindInode(path));
  NYALA_ASSIGN_OR_RETURN(DirectoryEntry target, FindEntry(link_path));
  if (target.directory->entries.contains(target.name)) {
    return absl::AlreadyExistsError(absl::StrCat(link_path, ": file exists"));
  }
  if (is_full_) return MakeDiskFullError(link_path);
  inode->has_hard_link = true;
  ApplyChange({.inode = std::move(inode), .target = std::move(target)});
  return absl::OkStatus();
}

absl::Status SimulatedDisk::Remove(const std::string& path) {
  NYALA_RETURN_IF_ERROR(CheckDescriptors());
  NYALA_RETURN_IF_ERROR(BeginOperation());
  NYALA_ASSIGN_OR_RETURN(InodePointer inode, FindInode(path));
  NYALA_ASSIGN_OR_RETURN(DirectoryEntry source, FindEntry(path));
  ApplyChange({.inode = std::move(inode), .source = std::move(source)});
  return absl::OkStatus();
}

absl::Status SimulatedDisk::SyncDirectory(const std::string& path) {
  NYALA_RETURN_IF_ERROR(CheckDescriptors());
  NYALA_RETURN_IF_ERROR(BeginOperation());
  NYALA_ASSIGN_OR_RETURN(const InodePointer directory, FindInode(path));
  ++sync_count_;
  if (is_sync_failing_) return MakeSyncError(path);

  // A rename between directories also makes the earlier changes of its inode durable.
  std::vector<bool> is_synced(unsynced_changes_.size());
  std::set<const Inode*> synced_inodes;
  for (size_t index = unsynced_changes_.size(); index-- > 0;) {
    const DirectoryChange& change = unsynced_changes_[index];
    is_synced[index] = (change.source && change.source->directory == directory) ||
                       (change.target && change.target->directory == directory) ||
                       synced_inodes.contains(change.inode.get());
    if (is_synced[index]) synced_inodes.insert(change.inode.get());
  }
  size_t index = 0;
  for (DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (is_synced[index++]) {
      MakeDurable(change);
    } else {
      unsynced_changes_.push_back(std::move(change));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<DiskSpace> SimulatedDisk::GetDiskSpace(const std::string& /*path*/) {
  NYALA_RETURN_IF_ERROR(CheckAttached());
  return DiskSpace{capacity_bytes_, GetFreeBytes()};
}

absl::StatusOr<uint64_t> SimulatedDisk::ResizeReserveFile(const std::string& path,
                                                          int64_t delta_bytes) {
  NYALA_RETURN_IF_ERROR(CheckDescriptors());
  NYALA_RETURN_IF_ERROR(CheckAttached());
  if (is_full_ && delta_bytes != 0) return MakeDiskFullError(path);
  return reserve_bytes_ += std::clamp(delta_bytes, -static_cast<int64_t>(reserve_bytes_),
                                      static_cast<int64_t>(GetFreeBytes()));
}

uint64_t SimulatedDisk::GetUsedBytes() const {
  std::set<const Inode*> counted_links;
  return GetTreeBytes(*root_, counted_links) + reserve_bytes_;
}

uint64_t SimulatedDisk::GetTreeBytes(const Inode& inode, std::set<const Inode*>& counted_links) {
  if (inode.has_hard_link && !counted_links.insert(&inode).second) return 0;
  uint64_t byte_count = inode.contents.bytes().size();
  for (const auto& [name, child] : inode.entries) byte_count += GetTreeBytes(*child, counted_links);
  return byte_count;
}

uint64_t SimulatedDisk::GetFreeBytes() const {
  return is_full_ ? 0 : capacity_bytes_ - std::min(capacity_bytes_, GetUsedBytes());
}

DiskImage SimulatedDisk::SaveImage() const {
  DiskImage image;
  AddToImage(*root_, "", image);
  return image;
}

void SimulatedDisk::RestoreImage(const DiskImage& image) {
  unsynced_changes_.clear();
  reserve_bytes_ = 0;
  root_ = std::make_shared<Inode>(Inode{.is_directory = true});
  for (const std::string& path : image.directories) CreateDurableDirectories(path);
  for (const auto& [path, bytes] : image.files) {
    const size_t separator_index = path.rfind('/');
    const InodePointer directory = CreateDurableDirectories(path.substr(0, separator_index));
    const std::string name = path.substr(separator_index + 1);
    directory->entries[name] = directory->durable_entries[name] =
        std::make_shared<Inode>(Inode{.contents = SimulatedFileContents(bytes)});
  }
}

void SimulatedDisk::FlipBit(const std::string& path, uint64_t bit_index) {
  const absl::StatusOr<InodePointer> inode = FindInode(path);
  NYALA_CHECK(inode.ok(), inode.status().ToString());
  (*inode)->contents.FlipBit(bit_index);
}

void SimulatedDisk::RunBeforeOperation(uint64_t operation_count, Task callback) {
  callback_operation_number_ = operation_count_ + operation_count;
  operation_callback_ = std::move(callback);
}

void SimulatedDisk::LoseUnsyncedChanges() {
  if (page_cache_) page_cache_->DiscardAllPages();
  static constexpr std::array<uint64_t, 5> kLossPercents = {0, 10, 50, 90, 100};
  const uint64_t change_loss_percent = random_.ChooseElement(kLossPercents);
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (random_.GenerateBool(change_loss_percent)) continue;
    if (change.source) {
      // A rename or a removal cannot outlive the change that created its source.
      const auto& entries = change.source->directory->durable_entries;
      const auto entry = entries.find(change.source->name);
      if (entry == entries.end() || entry->second != change.inode) continue;
    } else if (change.target->directory->durable_entries.contains(change.target->name)) {
      continue;  // A creation cannot outlive the change that freed its name.
    }
    MakeDurable(change);
  }
  RevertToDurableState(*root_, random_.ChooseElement(kLossPercents));
}

absl::Status SimulatedDisk::CheckAttached() const {
  return is_attached_ ? absl::OkStatus() : absl::AbortedError("the simulated process has ended");
}

absl::Status SimulatedDisk::CheckDescriptors() const {
  return are_descriptors_exhausted_ ? absl::UnavailableError("too many open files")
                                    : absl::OkStatus();
}

absl::Status SimulatedDisk::BeginOperation() {
  NYALA_RETURN_IF_ERROR(CheckAttached());
  if (++operation_count_ == callback_operation_number_ && operation_callback_) {
    std::exchange(operation_callback_, nullptr)();
  }
  return CheckAttached();
}

absl::StatusOr<SimulatedDisk::InodePointer> SimulatedDisk::FindInode(
    const std::string& path) const {
  InodePointer inode = root_;
  for (const std::string& name : SplitPath(path)) {
    const auto entry = inode->entries.find(name);
    if (entry == inode->entries.end()) return MakeNotFoundError(path);
    inode = entry->second;
  }
  return inode;
}

absl::StatusOr<SimulatedDisk::DirectoryEntry> SimulatedDisk::FindEntry(
    const std::string& path) const {
  std::vector<std::string> names = SplitPath(path);
  if (names.empty()) return MakeNotFoundError(path);
  std::string name = std::move(names.back());
  names.pop_back();
  const absl::StatusOr<InodePointer> directory = FindInode(absl::StrJoin(names, "/"));
  if (!directory.ok() || !(*directory)->is_directory) return MakeNotFoundError(path);
  return DirectoryEntry{*directory, std::move(name)};
}

SimulatedDisk::InodePointer SimulatedDisk::CreateDurableDirectories(const std::string& path) {
  InodePointer directory = root_;
  for (const std::string& name : SplitPath(path)) {
    InodePointer& child = directory->entries[name];
    if (!child) {
      // The creation syncs the parent, and with it the change that freed the name.
      std::erase_if(unsynced_changes_, [&](const DirectoryChange& change) {
        if (!change.source || change.source->directory != directory) return false;
        if (change.source->name != name) return false;
        MakeDurable(change);
        return true;
      });
      child = std::make_shared<Inode>(Inode{.is_directory = true});
      directory->durable_entries[name] = child;
    }
    if (!child->is_directory) return nullptr;
    directory = child;
  }
  return directory;
}

void SimulatedDisk::ApplyChange(DirectoryChange change) {
  if (change.source) change.source->directory->entries.erase(change.source->name);
  if (change.target) change.target->directory->entries[change.target->name] = change.inode;
  unsynced_changes_.push_back(std::move(change));
}

void SimulatedDisk::MakeDurable(const DirectoryChange& change) {
  if (change.source) change.source->directory->durable_entries.erase(change.source->name);
  if (change.target) change.target->directory->durable_entries[change.target->name] = change.inode;
}

void SimulatedDisk::RevertToDurableState(Inode& inode, uint64_t loss_percent) {
  inode.contents.LoseUnsyncedWrites(random_, loss_percent, garbled_sector_bytes_);
  inode.entries = inode.durable_entries;
  for (const auto& [name, child] : inode.entries) RevertToDurableState(*child, loss_percent);
}

void SimulatedDisk::AddToImage(const Inode& directory, const std::string& path, DiskImage& image) {
  for (const auto& [name, inode] : directory.entries) {
    const std::string child_path = absl::StrCat(path, "/", name);
    if (inode->is_directory) {
      image.directories.insert(child_path);
      AddToImage(*inode, child_path, image);
    } else {
      image.files.emplace(child_path, inode->contents.bytes());
    }
  }
}

}  // namespace nyala::simulation
