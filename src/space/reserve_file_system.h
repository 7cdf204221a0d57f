// A file system whose writes fall back on a DiskReserve.
#pragma once

#include <memory>

#include "runtime/file_system.h"
#include "space/disk_reserve.h"

namespace nyala::space {

// Called on any thread.
class WriteObserver {
 public:
  virtual ~WriteObserver() = default;

  virtual void OnBytesWritten(uint64_t byte_count) = 0;
  virtual void OnDiskFull() = 0;
};

// An operation that finds the disk full releases about as much of `reserve` as it needs, and is
// repeated at once, so that another program has little time to take the space. The arguments
// outlive the result and the files that it opens for writing.
std::unique_ptr<FileSystem> CreateReserveFileSystem(FileSystem& file_system, DiskReserve& reserve,
                                                    WriteClass write_class,
                                                    WriteObserver& observer);

}  // namespace nyala::space
