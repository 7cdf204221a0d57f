// Immutable byte ranges (extents), packed into files so that many tablets share one file and one
// sync. A replica's durable data is a list of extents, which replication records and copies without
// interpreting them.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/runtime.h"

namespace nyala::storage {

// The checksum of a *derived* extent, which its owner verifies and can recompute from other
// extents. Its loss or damage fails nothing: a read that includes a lost byte gives zeros.
inline constexpr uint64_t kDerivedExtentChecksum = UINT64_MAX;

struct ExtentLocation {
  bool IsDerived() const { return checksum == kDerivedExtentChecksum; }

  uint64_t file_id = 0;  // Never reused.
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;  // ComputeChecksum() of the whole extent, taken when it was written.
};

std::string GetExtentFilePath(const std::string& directory, uint64_t file_id);

// Thread-safe. A file is removed, in the background, once no Extent in it is referenced.
class Extent {
 public:
  virtual ~Extent() = default;

  virtual const ExtentLocation& location() const = 0;

  // Fills `target` from `offset` within the extent. Blocks, and verifies no checksum.
  virtual absl::Status Read(uint64_t offset, std::span<char> target, CacheMode mode) const = 0;

  // Like File::ReadOrPrefetch().
  virtual bool ReadOrPrefetch(uint64_t /*offset*/, std::span<char> /*target*/) const {
    return false;
  }
};

// A device request for each smaller extent would cost more than its pages in the page cache.
inline constexpr uint64_t kMinUncachedExtentBytes = 128 * kKiB;

// For a compaction or a copy, which reads each byte of `extent` once.
inline CacheMode GetSinglePassCacheMode(const Extent& extent) {
  return extent.location().size < kMinUncachedExtentBytes ? CacheMode::kRandom : CacheMode::kBypass;
}

using ExtentRef = std::shared_ptr<const Extent>;

// Writes one file of consecutive extents. Its methods block; any one thread may use it at a time.
// If it is destroyed before Finish() succeeds, the file is removed.
class ExtentFileWriter {
 public:
  virtual ~ExtentFileWriter() = default;

  // Appends to the current extent.
  virtual absl::Status Append(std::string_view bytes) = 0;

  // Ends the current extent, and starts the next.
  virtual ExtentLocation EndExtent() = 0;

  // Ends a derived extent, or a copy of a damaged one, which then fails the original's `checksum`.
  virtual void EndExtentWithChecksum(uint64_t checksum) = 0;

  // Makes the file durable, and returns the ended extents in order.
  virtual absl::StatusOr<std::vector<ExtentRef>> Finish() = 0;
};

// What the storage engine has yet to write, other than its memtables.
struct PendingWrites {
  uint64_t merge_bytes = 0;  // The output of merges that will free more than they write.
  bool is_flush_stalled = false;
};

struct ExtentUsage {
  uint64_t file_bytes = 0;
  uint64_t referenced_bytes = 0;
  PendingWrites pending_writes;
  bool has_relocatable_file = false;  // Space is low, and a sparse file's extents fit elsewhere.
};

struct SpaceBudget {
  uint64_t writable_bytes = UINT64_MAX;   // For compactions that free space.
  uint64_t available_bytes = UINT64_MAX;  // For those that only speed up reads.
  bool is_low = false;
};

// Thread-safe. The number of open descriptors is bounded, whatever the number of files. Destroying
// the store, or an Extent after the executor has stopped, removes no file.
class ExtentStore {
 public:
  // Creates `directory` if it is missing. Blocks, and must be called on the loop.
  static absl::StatusOr<std::unique_ptr<ExtentStore>> Open(const Runtime& runtime,
                                                           std::string directory);

  // Like Open(), but on any thread. The caller must create no writer.
  static absl::StatusOr<std::unique_ptr<ExtentStore>> OpenForReading(const Runtime& runtime,
                                                                     std::string directory);

  virtual ~ExtentStore() = default;

  // Does not block: the writer creates its file on first use.
  virtual std::unique_ptr<ExtentFileWriter> CreateFileWriter() = 0;

  // Likewise, but the writer does not wait for the paced writes of the other kind.
  virtual std::unique_ptr<ExtentFileWriter> CreateFlushFileWriter() = 0;

  // References an extent that was written before this start. Gives DataLoss if its file is missing
  // or too short, unless the extent is derived. Only allowed before FinishRecovery().
  virtual absl::StatusOr<ExtentRef> RecoverExtent(const ExtentLocation& location) = 0;

  // Stands in for an extent for which RecoverExtent() gave DataLoss. So do reads of its lost bytes.
  virtual ExtentRef ReferenceLostExtent(const ExtentLocation& location) = 0;

  // Keeps every file that existed at the start until the result is destroyed. Only allowed before
  // FinishRecovery().
  virtual std::shared_ptr<void> RetainExistingFiles() = 0;

  // Removes the files in which no extent is referenced. No file is removed before this call.
  // Those that have no extent now stay until the result is destroyed.
  virtual std::shared_ptr<void> FinishRecovery() = 0;

  // Whether the file of `extent` should be rewritten, because little of it is still referenced or
  // because of EvacuateFiles().
  virtual bool IsInSparseFile(const Extent& extent) const = 0;

  // Makes every file sparse that has, or may get, a byte outside of `kept_extents`. That includes
  // those of the existing writers. Returns their IDs.
  virtual std::vector<uint64_t> EvacuateFiles(std::span<const ExtentRef> kept_extents) = 0;
  // False once the file was removed. The removal is not synced.
  virtual bool HasFile(uint64_t file_id) const = 0;

  virtual std::string GetFilePath(const Extent& extent) const = 0;

  virtual ExtentUsage GetUsage() const = 0;
  virtual void SetPendingWrites(PendingWrites pending_writes) = 0;

  // Compactions stay within the budget. While it is low, the sparse files are the sparsest ones
  // whose extents fit in it, because a file frees its space only once all of them have moved.
  virtual void SetSpaceBudget(SpaceBudget budget) = 0;
  virtual SpaceBudget GetSpaceBudget() const = 0;
};

}  // namespace nyala::storage
