// One node's file system, and its faults.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/seeded_random.h"
#include "simulation/runtime/simulated_file_contents.h"
#include "simulation/runtime/simulated_page_cache.h"

namespace nyala::simulation {

// A copy of everything that can be read from a disk. Paths are absolute.
struct DiskImage {
  std::set<std::string> directories;
  std::map<std::string, std::string> files;
};

// A relative path starts at the root directory.
class SimulatedDisk final : public FileSystem {
 public:
  SimulatedDisk(EventQueue& events, SeededRandom& random);

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override;
  absl::Status CreateDirectories(const std::string& path) override;
  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override;
  absl::Status Rename(const std::string& old_path, const std::string& new_path) override;
  absl::Status CreateHardLink(const std::string& path, const std::string& link_path) override;
  absl::Status Remove(const std::string& path) override;
  absl::Status SyncDirectory(const std::string& path) override;
  absl::StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override;
  // The disk has one reserve file, which is not listed and is not part of an image.
  absl::StatusOr<uint64_t> ResizeReserveFile(const std::string& path, int64_t delta_bytes) override;

  DiskImage SaveImage() const;
  // Replaces the contents, durably, as the rollback of a block device does. The node must be down.
  void RestoreImage(const DiskImage& image);
  void Wipe() { RestoreImage({}); }

  // Inverts one bit of an existing file, in the page cache and on the device.
  void FlipBit(const std::string& path, uint64_t bit_index);

  // While the disk is full, creating or extending a file gives ResourceExhausted. So does shrinking
  // the reserve, as on a copy-on-write file system.
  void SetFull(bool is_full) { is_full_ = is_full; }
  // A write that would make the files exceed the capacity gives ResourceExhausted.
  static constexpr uint64_t kDefaultCapacityBytes = uint64_t{1} << 40;
  void SetCapacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  uint64_t GetUsedBytes() const;
  // While set, each operation that needs a descriptor gives Unavailable. So does Remove().
  void SetDescriptorsExhausted(bool are_exhausted) { are_descriptors_exhausted_ = are_exhausted; }
  // While set, File::Sync() and SyncDirectory() fail.
  void SetSyncFailing(bool is_failing) { is_sync_failing_ = is_failing; }
  // Without direct I/O, a read in CacheMode::kBypass uses the page cache.
  void SetDirectIoSupported(bool is_supported) { is_direct_io_supported_ = is_supported; }
  // A read through the page cache fails if any part of an aligned range of this size does.
  void SetFolioBytes(uint64_t folio_bytes) { folio_bytes_ = folio_bytes; }
  // Unless `byte_count` is zero, a power loss destroys a sector of that size in each file that has
  // unsynced writes.
  void SetGarbledSectorBytes(uint64_t byte_count) { garbled_sector_bytes_ = byte_count; }
  // Unless `status` is OK, File::Read() returns it.
  void SetReadStatus(absl::Status status) { read_status_ = std::move(status); }
  // File::Read() gives DataLoss whenever `is_failing`, which may be null, returns true.
  using ReadFault = std::function<bool(const std::string& path, uint64_t offset, uint64_t size)>;
  void SetReadFault(ReadFault is_failing) { is_read_failing_ = std::move(is_failing); }

  // Runs `callback` just before the `operation_count`-th next write, sync, creation, rename or
  // removal; 1 means the next. A null `callback` cancels the previous one.
  void RunBeforeOperation(uint64_t operation_count, Task callback);

  // The number of writes, syncs, creations, renames and removals so far.
  uint64_t operation_count() const { return operation_count_; }
  uint64_t sync_count() const { return sync_count_; }

  // Without a page cache, each read and write is a transfer, and a sync is none.
  void EnablePageCache(uint64_t capacity_bytes) { page_cache_.emplace(capacity_bytes); }
  // `callback` gets the size of each transfer to or from the device.
  void SetTransferCallback(absl::AnyInvocable<void(uint64_t)> callback) {
    on_transfer_ = std::move(callback);
  }

  // For SimulatedNode. Every operation on a detached disk fails, so a dead process changes nothing.
  void SetAttached(bool is_attached) { is_attached_ = is_attached; }
  void LoseUnsyncedChanges();

 private:
  class OpenedFile;
  struct Inode;
  using InodePointer = std::shared_ptr<Inode>;

  struct Inode {
    bool is_directory = false;
    uint64_t file_id = 0;  // For the page cache. Assigned when the file is first opened.
    bool has_hard_link = false;
    SimulatedFileContents contents;
    std::map<std::string, InodePointer> entries;
    std::map<std::string, InodePointer> durable_entries;
  };

  struct DirectoryEntry {
    InodePointer directory;
    std::string name;
  };

  // A creation has no source, and a removal no target.
  struct DirectoryChange {
    InodePointer inode;
    std::optional<DirectoryEntry> source;
    std::optional<DirectoryEntry> target;
  };

  absl::Status CheckAttached() const;
  absl::Status CheckDescriptors() const;
  absl::Status BeginOperation();
  absl::StatusOr<InodePointer> FindInode(const std::string& path) const;
  // The parent directory of `path` must exist; the entry itself need not.
  absl::StatusOr<DirectoryEntry> FindEntry(const std::string& path) const;
  InodePointer CreateDurableDirectories(const std::string& path);
  void ApplyChange(DirectoryChange change);
  static void MakeDurable(const DirectoryChange& change);
  void RevertToDurableState(Inode& inode, uint64_t loss_percent);
  static uint64_t GetTreeBytes(const Inode& inode, std::set<const Inode*>& counted_links);
  uint64_t GetFreeBytes() const;
  static void AddToImage(const Inode& directory, const std::string& path, DiskImage& image);

  EventQueue& events_;
  SeededRandom& random_;
  InodePointer root_;
  std::vector<DirectoryChange> unsynced_changes_;
  bool is_attached_ = true;
  bool is_full_ = false;
  bool are_descriptors_exhausted_ = false;
  uint64_t capacity_bytes_ = kDefaultCapacityBytes;
  uint64_t reserve_bytes_ = 0;
  bool is_sync_failing_ = false;
  bool is_direct_io_supported_ = true;
  uint64_t folio_bytes_ = 1;
  uint64_t garbled_sector_bytes_ = 0;
  absl::Status read_status_;
  ReadFault is_read_failing_;
  std::optional<SimulatedPageCache> page_cache_;
  uint64_t last_file_id_ = 0;
  uint64_t operation_count_ = 0;
  uint64_t sync_count_ = 0;
  uint64_t callback_operation_number_ = 0;
  Task operation_callback_;
  absl::AnyInvocable<void(uint64_t)> on_transfer_ = [](uint64_t /*byte_count*/) {};
};

}  // namespace nyala::simulation
