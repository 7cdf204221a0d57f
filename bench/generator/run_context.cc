#include "generator/run_context.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "generator/random.h"

namespace nyala::bench {
namespace {

using Seconds = std::chrono::duration<double>;

std::chrono::nanoseconds ToDuration(double seconds) {
  return std::chrono::ceil<std::chrono::nanoseconds>(Seconds(seconds));
}

}  // namespace

void RunClock::SetStartTime(double unix_seconds) {
  const Seconds now = std::chrono::system_clock::now().time_since_epoch();
  start_time_ = std::chrono::steady_clock::now() + ToDuration(unix_seconds - now.count());
  first_request_time_ = std::max(now.count() - unix_seconds, 0.0);
}

double RunClock::GetTime() const {
  return Seconds(std::chrono::steady_clock::now() - start_time_).count();
}

bool RunClock::WaitUntil(double time) {
  std::unique_lock lock(mutex_);
  stopped_.wait_until(lock, start_time_ + ToDuration(time), [&] { return stop_time_.has_value(); });
  return !stop_time_ || time < *stop_time_;
}

void RunClock::Stop() {
  const std::scoped_lock lock(mutex_);
  if (!stop_time_) stop_time_ = GetTime();
  stopped_.notify_all();
}

void PendingCounter::Increment() {
  const std::scoped_lock lock(mutex_);
  ++count_;
}

void PendingCounter::Decrement() {
  const std::scoped_lock lock(mutex_);
  --count_;
  decremented_.notify_all();
}

void PendingCounter::WaitUntilBelow(uint64_t limit) {
  std::unique_lock lock(mutex_);
  decremented_.wait(lock, [&] { return count_ < limit; });
}

RunContext::RunContext(Workload workload, uint32_t process_index, Store& store)
    : workload(std::move(workload)),
      process_index(process_index),
      store(store),
      latencies(this->workload.timeline_interval) {
  for (const TableSpec& spec : this->workload.tables) tables.emplace_back(this->workload, spec);
}

TableState& RunContext::GetTable(std::string_view name) {
  const auto table = std::ranges::find_if(
      tables, [&](const TableState& state) { return state.model.spec().name == name; });
  NYALA_CHECK(table != tables.end(), "the workload has no table named ", std::string(name));
  return *table;
}

uint64_t RunContext::DeriveSeed(std::string_view purpose, uint64_t index) const {
  return MixBits(ComputeChecksum(purpose, workload.seed), index);
}

bool RunContext::DropIfExpired(RequestKind operation, double start_time) {
  const double now = clock.GetTime();
  if (now < start_time + workload.request_timeout) return false;
  latencies.RecordRequest(
      operation, start_time, now, 0,
      absl::DeadlineExceededError("request_timeout passed before the request could be sent"));
  return true;
}

}  // namespace nyala::bench
