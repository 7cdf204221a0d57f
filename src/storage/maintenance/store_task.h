// What the flush and the compaction of one store have in common.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>

namespace nyala::storage {

// Set on the loop when the tablet store is destroyed, and polled by its jobs.
using CancellationFlag = std::shared_ptr<std::atomic<bool>>;

// A job has one task for each store. This bounds the work of its completion on the loop.
inline constexpr size_t kMaxTasksPerJob = 512;

}  // namespace nyala::storage
