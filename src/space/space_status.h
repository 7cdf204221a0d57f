// Classifies a server's disk space. Has no I/O. See journal/decisions/disk-space.md.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "proto/common.pb.h"

namespace nyala::space {

struct SpaceOptions {
  // The reserve is the minimum plus a share of the stored bytes.
  uint64_t min_reserve_bytes = 4 * kMiB;
  uint64_t max_reserve_bytes = 4 * kGiB;
  // The disk is full below this many available bytes, and low below four times as many, however
  // little the server stores.
  uint64_t min_available_bytes = 8 * kMiB;
};

// The values are those of proto::DiskStatus::Level.
enum class SpaceLevel : uint8_t {
  kNormal,
  kLow,   // The server takes no new replica, and the masters move its leaderships and replicas.
  kFull,  // The server also stores no new rows.
};

struct SpaceUsage {
  uint64_t log_bytes = 0;
  uint64_t data_bytes = 0;
  uint64_t garbage_bytes = 0;     // The part of `data_bytes` that no replica needs.
  uint64_t unflushed_bytes = 0;   // In memory, and still to be written to data files.
  uint64_t checkpoint_bytes = 0;  // What the log must write again before it releases a file.
  uint64_t merge_bytes = 0;       // What merges must still write before they free their inputs.
  bool is_flush_stalled = false;  // Data files cannot be written, whatever the free space.
};

struct SpaceStatus {
  SpaceLevel level = SpaceLevel::kNormal;
  uint64_t stored_bytes = 0;  // The log and the data files.
  uint64_t garbage_bytes = 0;
  uint64_t free_bytes = 0;       // In the file system.
  uint64_t available_bytes = 0;  // What remains of that after all flushes and due merges.
  // What the server may add before its space is low. Negative: what it must free to be normal.
  int64_t spare_bytes = 0;
};

proto::DiskStatus ToProto(const SpaceStatus& status);

// Stays at `current_bytes` while that is close, so that the file is rarely resized.
uint64_t ComputeReserveBytes(const SpaceOptions& options, const SpaceUsage& usage,
                             uint64_t current_bytes);

// The thresholds are shares of what the server stores plus what is free, and not of the disk, so a
// small server works on a large disk that other programs have nearly filled.
SpaceStatus ComputeSpaceStatus(const SpaceOptions& options, const SpaceUsage& usage,
                               uint64_t free_bytes, SpaceLevel previous_level);

}  // namespace nyala::space
