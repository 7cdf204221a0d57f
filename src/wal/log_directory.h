// The files of a log.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/file_system.h"
#include "wal/log_format.h"

namespace nyala::wal {

// After any crash, the log files have consecutive sequence numbers and valid headers: a file gets
// its name after its header is synced, and each change of names is synced before the next.
// All methods block, and those that change the directory run one at a time.
class LogDirectory {
 public:
  LogDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Creates the directory, removes an unfinished file, and returns the sorted sequence numbers.
  absl::StatusOr<std::vector<uint64_t>> RecoverFiles() const;

  // Returns the same, and changes nothing.
  absl::StatusOr<std::vector<uint64_t>> ListFiles() const;

  std::string GetFilePath(uint64_t sequence) const;
  absl::StatusOr<std::unique_ptr<File>> OpenFile(uint64_t sequence, OpenMode mode) const;

  // See annotation_archive.h. May run beside the methods below.
  absl::StatusOr<std::unique_ptr<File>> OpenArchiveFile(int file_index, OpenMode mode) const;

  // Opens the spare `file` for its first batch, and restores it if it is missing or truncated. The
  // sync of that batch makes the header durable. May run beside the methods below.
  absl::StatusOr<std::unique_ptr<File>> OpenSpareFile(const LogFile& file) const;

  // Adds `file` as the newest file, without batches.
  absl::Status CreateFile(const LogFile& file) const;

  // The same, with the blocks of the oldest file.
  absl::Status RecycleFile(uint64_t oldest_sequence, const LogFile& file) const;

  // Removes the oldest or the newest file, which may be missing.
  absl::Status RemoveFile(uint64_t sequence) const;

  // Removes the newest file, and what a failed CreateFile() or RecycleFile() for it has left.
  absl::Status RemoveUnusedFile(uint64_t sequence) const;

  // Replaces the contents of an existing file atomically.
  absl::Status ReplaceFile(uint64_t sequence, std::string_view contents) const;

  // Stores a new salt in an existing file, which invalidates everything in it.
  absl::Status ResetFile(const LogFile& file) const;

 private:
  std::string GetUnfinishedPath() const;
  absl::Status RemoveIfPresent(const std::string& path) const;
  absl::Status WriteDurably(const std::string& path, OpenMode mode, std::string_view bytes) const;
  absl::Status RenameDurably(const std::string& old_path, const std::string& new_path) const;

  FileSystem& file_system_;
  const std::string path_;
};

}  // namespace nyala::wal
