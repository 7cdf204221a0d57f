// Turns the byte stream of a copy back into checkpoints with local extents.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "proto/replica_storage.pb.h"
#include "replication/replicas/checkpointer.h"
#include "storage/extent_store.h"

namespace nyala::replication {

struct DownloadedCopy {
  std::vector<StoredCheckpoint> checkpoints;  // Verified, with durable local extents.
  std::string shared_state;
  std::vector<CommonStateRef> common_states;
  std::set<TabletId> damaged_tablet_ids;     // Their extents are not verified.
  std::vector<TabletId> corrupt_tablet_ids;  // Left out, because an extent failed its checksum.
};

// The local extents that a copy need not transfer, by tablet ID and checksum.
using HeldExtents = std::map<std::pair<uint64_t, uint64_t>, storage::ExtentRef>;

using ExtentsByTablet = std::map<TabletId, std::vector<storage::ExtentRef>>;

// Any one thread may use it at a time.
class CopyAssembler {
 public:
  // A file ends with the first extent that takes it to `min_file_bytes`.
  CopyAssembler(storage::ExtentStore& extent_store, proto::BeginCopyResponse manifest,
                const HeldExtents& held_extents, uint64_t min_file_bytes);

  // The length of the stream, and the part of each tablet.
  uint64_t total_bytes() const { return total_bytes_; }
  const std::map<TabletId, uint64_t>& bytes_by_tablet() const { return bytes_by_tablet_; }

  // Takes the next bytes of the stream, and blocks. The last ones make all extents durable.
  absl::Status WriteChunk(std::string_view chunk);

  // The extents of the manifest that are durable here and match their checksums.
  ExtentsByTablet ListIntactExtents() const;

  // Requires that WriteChunk() has taken the whole stream.
  DownloadedCopy TakeCopy();

 private:
  // A streamed state or an extent.
  struct Part {
    int checkpoint_index = 0;
    std::optional<int> extent_index;
    uint64_t missing_bytes = 0;
  };

  bool IsIntact(int checkpoint_index, int extent_index) const;
  void EndExtent(const Part& part);
  absl::Status FinishFile();

  storage::ExtentStore& extent_store_;
  proto::BeginCopyResponse manifest_;
  const uint64_t min_file_bytes_;
  std::set<TabletId> damaged_tablet_ids_;
  uint64_t total_bytes_ = 0;
  std::map<TabletId, uint64_t> bytes_by_tablet_;
  // As in the manifest. Null until the extent is durable.
  std::vector<std::vector<storage::ExtentRef>> extents_;
  std::vector<Part> parts_;
  size_t next_part_index_ = 0;
  std::unique_ptr<storage::ExtentFileWriter> writer_;
  std::vector<Part> file_parts_;  // The extents that `writer_` has ended.
  uint64_t file_bytes_ = 0;
};

}  // namespace nyala::replication
