// The bytes of the admitted write requests that have not ended.
#pragma once

#include <cstdint>

#include "runtime/executor.h"

namespace nyala::tserver {

// Shared by WriteAdmission and the calls, which may outlive it. Used on the loop only.
struct BytesInFlight {
  void Release(uint64_t released_bytes) {
    byte_count -= released_bytes;
    if (on_released) on_released();
  }

  uint64_t byte_count = 0;
  Task on_released;
};

}  // namespace nyala::tserver
