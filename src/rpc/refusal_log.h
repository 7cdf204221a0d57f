// Writes the audit lines of refused requests, at a bounded rate.
#pragma once

#include <string>

#include "absl/container/flat_hash_set.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

class RefusalLog {
 public:
  explicit RefusalLog(const Runtime& runtime) : runtime_(runtime) {}

  // Counts every refusal. Logs a line once per interval, and a bounded number of different ones.
  void RecordRefusal(const std::string& caller, const std::string& action,
                     const absl::Status& status);

 private:
  const Runtime runtime_;
  MonotonicTime interval_end_time_ = MonotonicTime::min();
  absl::flat_hash_set<std::string> logged_lines_;
};

}  // namespace nyala::rpc
