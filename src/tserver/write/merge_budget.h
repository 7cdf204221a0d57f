// Bounds the existing cells that all partial rows and increments of a server hold in memory.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "absl/status/status.h"

namespace nyala::tserver {

// Admission knows only the size of a request, and a request of a few bytes may change a large row.
// Thread-safe. Copies share one count.
class MergeBudget {
  using Counter = std::atomic<uint64_t>;

  struct Releaser {
    void operator()(Counter* used_bytes) const { *used_bytes -= byte_count; }

    std::shared_ptr<Counter> owner;
    uint64_t byte_count;
  };

 public:
  // Counts against the budget until it is destroyed.
  using Reservation = std::unique_ptr<Counter, Releaser>;

  explicit MergeBudget(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  bool IsExhausted() const { return *used_bytes_ >= max_bytes_; }

  static absl::Status MakeExhaustedError() {
    return absl::ResourceExhaustedError("too many bytes of existing rows are being updated");
  }

  // Succeeds even if the budget is exhausted, since the bytes are already allocated.
  Reservation ReserveBytes(uint64_t byte_count) const {
    *used_bytes_ += byte_count;
    return {used_bytes_.get(), Releaser{used_bytes_, byte_count}};
  }

 private:
  uint64_t max_bytes_;
  std::shared_ptr<Counter> used_bytes_ = std::make_shared<Counter>(0);
};

}  // namespace nyala::tserver
