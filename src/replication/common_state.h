// State that many replicas have in common, such as a table's schema.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "base/checksum.h"

namespace nyala::replication {

// The host stores it once per server, and sends it once per copy.
struct CommonState {
  explicit CommonState(std::string contents)
      : bytes(std::move(contents)), id(ComputeChecksum(bytes) | 1) {}

  std::string bytes;
  uint64_t id;
};

using CommonStateRef = std::shared_ptr<const CommonState>;

}  // namespace nyala::replication
