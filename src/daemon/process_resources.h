// The operating system's resources that a server process claims.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/units.h"

namespace nyala::daemon {

// Keeps other processes out of a directory until it is destroyed. It locks the directory itself, so
// there is no lock file to delete or restore by mistake.
class DirectoryLock {
 public:
  enum class Mode { kExclusive, kShared };

  // Waits up to `timeout` for a previous holder that is still exiting.
  static absl::StatusOr<std::unique_ptr<DirectoryLock>> Acquire(const std::string& path,
                                                                Duration timeout,
                                                                Mode mode = Mode::kExclusive);

  explicit DirectoryLock(int descriptor) : descriptor_(descriptor) {}
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

 private:
  const int descriptor_;
};

}  // namespace nyala::daemon
