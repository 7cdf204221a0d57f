// Disk space that a server holds in a file, and returns to the file system when its own writes
// fail.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <utility>

#include "runtime/file_system.h"

namespace nyala::space {

// The log may use the whole reserve. Data files may use half of it.
enum class WriteClass { kLog, kData };

// Thread-safe. Refill() and Release() block.
class DiskReserve {
 public:
  DiskReserve(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  uint64_t size_bytes() const { return size_bytes_; }
  uint64_t target_bytes() const { return target_bytes_; }

  // The part of the reserve that writes of `write_class` may still use.
  uint64_t GetUsableBytes(WriteClass write_class) const;

  // Brings the file as close to `target_bytes` as the disk allows.
  absl::Status Refill(uint64_t target_bytes);

  // Frees up to `byte_count` bytes. Returns false if `write_class` has used its part.
  bool Release(WriteClass write_class, uint64_t byte_count);

 private:
  absl::Status ResizeFile(int64_t delta_bytes);

  FileSystem& file_system_;
  const std::string path_;
  std::mutex mutex_;  // Serializes the changes of the file.
  std::atomic<uint64_t> size_bytes_ = 0;
  std::atomic<uint64_t> target_bytes_ = 0;
};

}  // namespace nyala::space
