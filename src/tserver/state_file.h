// Small files that a tablet server replaces as a whole. Each starts with a checksum and a version.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "runtime/file_system.h"

namespace nyala::tserver {

// The methods block, and may run on any thread, one at a time.
class StateFile {
 public:
  StateFile(FileSystem& file_system, std::string directory, std::string_view name);

  const std::string& path() const { return path_; }

  // Gives NotFound without a file, and DataLoss for a damaged one. Removes what an interrupted
  // ReplaceContents() has left.
  absl::StatusOr<std::string> ReadContents(uint64_t max_bytes) const;

  // Atomic and synced. Removes the file if `contents` is empty.
  absl::Status ReplaceContents(std::string_view contents) const;

 private:
  std::string GetTemporaryPath() const { return path_ + ".new"; }

  FileSystem& file_system_;
  std::string directory_;
  std::string path_;
};

}  // namespace nyala::tserver
