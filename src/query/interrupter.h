// Stops the evaluation of a query within a batch, whose cost has no bound.
#pragma once

#include <cstddef>
#include <functional>
#include <utility>

namespace nyala::query {

// Loops report their work, in units of about one row or byte. Used by one thread at a time.
class Interrupter {
 public:
  // This much work takes at most a few milliseconds.
  static constexpr size_t kPollWorkUnits = size_t{256} * 1024;

  // `should_stop` is polled after each kPollWorkUnits, until it returns true. It may be null.
  explicit Interrupter(std::function<bool()> should_stop = nullptr)
      : should_stop_(std::move(should_stop)) {}

  // Returns is_interrupted(). The results of all work are invalid once that is true.
  bool AddWork(size_t unit_count) {
    unpolled_unit_count_ += unit_count;
    if (unpolled_unit_count_ >= kPollWorkUnits) {
      unpolled_unit_count_ = 0;
      is_interrupted_ = is_interrupted_ || (should_stop_ && should_stop_());
    }
    return is_interrupted_;
  }

  bool is_interrupted() const { return is_interrupted_; }

 private:
  const std::function<bool()> should_stop_;
  size_t unpolled_unit_count_ = 0;
  bool is_interrupted_ = false;
};

}  // namespace nyala::query
