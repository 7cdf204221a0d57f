#include "rpc/refusal_log.h"

#include "absl/strings/str_cat.h"

namespace nyala::rpc {
namespace {

constexpr Duration kInterval = 10s;
constexpr size_t kMaxLineCount = 200;  // Per interval.

}  // namespace

void RefusalLog::RecordRefusal(const std::string& caller, const std::string& action,
                               const absl::Status& status) {
  runtime_.metrics.CountEvent("rpc_unauthorized_requests_total");
  if (const MonotonicTime now = runtime_.clock.GetMonotonicTime(); now >= interval_end_time_) {
    interval_end_time_ = now + kInterval;
    logged_lines_.clear();
  }
  if (logged_lines_.size() == kMaxLineCount) return;
  const auto [line, is_new] =
      logged_lines_.insert(absl::StrCat(caller, ": ", action, ": refused: ", status.message()));
  if (!is_new) return;
  runtime_.logger.LogInfo("Audit: %s", *line);
  if (logged_lines_.size() == kMaxLineCount) {
    runtime_.logger.LogInfo("Audit: further refusals within %d s are only counted", kInterval / 1s);
  }
}

}  // namespace nyala::rpc
