// Everything through which a server or client reaches the world. The real implementation is in
// runtime/posix, and the simulated one in tests/simulation.
//
// A simulation must replay from its seed. Code that uses a Runtime therefore reads no other clock
// or random source, starts no thread, has no mutable global, and never lets the order of pointers
// or the iteration order of an Abseil hash container affect what it does.
#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "base/logger.h"
#include "base/metrics.h"
#include "base/units.h"
#include "runtime/executor.h"
#include "runtime/file_system.h"
#include "runtime/network.h"

namespace nyala {

// Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;

  virtual MonotonicTime GetMonotonicTime() const = 0;

  // Nanoseconds since the Unix epoch. May be skewed, and may jump in either direction.
  virtual uint64_t GetWallTimeNanos() const = 0;
};

// Used on the loop only.
class Random {
 public:
  virtual ~Random() = default;

  virtual uint64_t GenerateUint64() = 0;

  // Returns a value in [0, bound). `bound` must be positive.
  uint64_t GenerateBelow(uint64_t bound) { return GenerateUint64() % bound; }

  template <typename Id>
  Id GenerateId() {
    return Id(GenerateUint64() | 1);
  }

  // Returns a duration between half of `mean` and one and a half times `mean`.
  Duration AddJitter(Duration mean) {
    return mean / 2 + Duration(GenerateBelow(static_cast<uint64_t>(mean.count()) + 1));
  }
};

// Called on the loop. Both methods return, and no task runs after the current one.
class Process {
 public:
  virtual ~Process() = default;

  // Stops the server after an error that it cannot survive, such as a failed sync.
  virtual void Terminate(absl::Status reason) = 0;

  // Starts the server again on its data directory.
  virtual void Restart() = 0;
};

class Scheduler;

struct Runtime {
  Clock& clock;
  Executor& executor;
  Network& network;
  FileSystem& file_system;
  Random& random;
  Process& process;
  Logger& logger;
  Metrics& metrics;
  Scheduler& scheduler;
};

}  // namespace nyala
