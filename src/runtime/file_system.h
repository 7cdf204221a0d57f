// The file system interface.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

namespace nyala {

// How a file uses the operating system's page cache. It affects only speed.
enum class CacheMode {
  kSequential,  // The default. Reads may load what follows them.
  kRandom,      // Reads load only what they ask for.
  // Reads and writes go to the device, and add no page. The offset and the size of a write must be
  // multiples of kDeviceBlockBytes.
  kBypass,
};
inline constexpr uint64_t kDeviceBlockBytes = 4096;

// All methods of File and FileSystem block and are thread-safe. They are called on worker threads,
// or at start-up before the loop runs. A full disk gives ResourceExhausted, and a missing file
// NotFound.
//
// After a power loss, any subset of the 512-byte sectors written since the file's last Sync() may
// be lost, and so may any creation, rename or removal since the last SyncDirectory().
class File {
 public:
  virtual ~File() = default;

  // Fills all of `target`. Gives OutOfRange if the file ends first, and DataLoss if it is damaged.
  virtual absl::Status Read(uint64_t offset, std::span<char> target) = 0;

  // Fills `target` and returns true if the page cache has its bytes. Otherwise starts to load them,
  // so that the device works on many ranges at once. A later Read() reports any error.
  virtual bool ReadOrPrefetch(uint64_t /*offset*/, std::span<char> /*target*/) { return false; }

  // Writes the concatenation of `pieces`.
  virtual absl::Status Write(uint64_t offset, std::span<const std::string_view> pieces) = 0;

  // Makes the data and size durable. After a failure, the state of the unsynced data is unknown
  // even if a later call succeeds.
  virtual absl::Status Sync() = 0;

  virtual absl::StatusOr<uint64_t> GetSize() = 0;

  // Not thread-safe.
  virtual void SetCacheMode(CacheMode mode) = 0;

  // Removes the file's clean pages from the page cache, including those of a failed Sync().
  virtual void EvictCachedPages() = 0;
};

enum class OpenMode { kReadOnly, kReadWrite, kCreateNew };

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;  // For an unprivileged process.
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path,
                                                         OpenMode mode) = 0;

  // Creates `path` and its missing parents, durably.
  virtual absl::Status CreateDirectories(const std::string& path) = 0;

  // Returns the sorted names of the files and directories in `path`.
  virtual absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) = 0;

  // Renames a file or a directory atomically.
  virtual absl::Status Rename(const std::string& old_path, const std::string& new_path) = 0;

  // Gives an existing file a second path, which must not exist.
  virtual absl::Status CreateHardLink(const std::string& path, const std::string& link_path) = 0;

  // Removes a file, or a directory with its contents. Open files stay readable.
  virtual absl::Status Remove(const std::string& path) = 0;

  virtual absl::Status SyncDirectory(const std::string& path) = 0;

  // How many files a cache may keep open, beside those that are in use.
  virtual size_t GetMaxCachedFileCount() const { return 64; }

  // Of the file system that holds `path`.
  virtual absl::StatusOr<DiskSpace> GetDiskSpace(const std::string& path) = 0;

  // Resizes a file that only occupies space, and creates it if it is missing. Returns its new size,
  // which is below the requested one if the disk is full. The change is not synced.
  virtual absl::StatusOr<uint64_t> ResizeReserveFile(const std::string& path,
                                                     int64_t delta_bytes) = 0;
};

}  // namespace nyala
