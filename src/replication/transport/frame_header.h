// The fixed part of the peer protocol's frames. See docs/formats/replication.md.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace nyala::replication {

// Precedes the body of every frame. A heartbeat is a frame of Channel::kRaft without messages.
struct FrameHeader {
  static constexpr uint32_t kIsServing = 1;
  static constexpr uint32_t kHasDroppedMessages = 2;
  static constexpr uint32_t kNeedsConnection = 4;
  static constexpr uint32_t kIsBusy = 8;
  static constexpr uint32_t kIsDiskFull = 16;
  static constexpr uint32_t kHasTraffic = 32;
  static constexpr uint32_t kIsSaturated = 1024;
  static constexpr uint32_t kIsOutOfService = 2048;
  static constexpr uint32_t kIsDeferrable = 8192;  // See RoundScheduler.

  uint16_t flags = 0;
  uint8_t channel = 0;
  uint8_t frame_interval_millis = 0;
  uint32_t heartbeat_interval_millis = 0;
  uint32_t min_timeout_millis = 0;
  uint32_t sync_latency_micros = 0;
  uint64_t send_time_nanos = 0;  // By the sender's monotonic clock.
  uint64_t echo_time_nanos = 0;  // `send_time_nanos` plus Session::echo_offset, or zero.
  Timestamp timestamp = 0;
  uint64_t wall_time_nanos = 0;
  uint64_t witnessed_offset = 0;
  uint64_t synced_bytes = 0;
};

}  // namespace nyala::replication
