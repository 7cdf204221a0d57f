// Classifies the errors of File and FileSystem.
#pragma once

#include "absl/status/status.h"

namespace nyala {

// Whether the operation lacked disk space (ResourceExhausted), or descriptors or kernel memory
// (Unavailable). Neither says anything about the stored data.
inline bool IsResourceShortage(const absl::Status& status) {
  return absl::IsResourceExhausted(status) || absl::IsUnavailable(status);
}

}  // namespace nyala
