// The state that all traffic sources of one process share.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string_view>

#include "generator/ledger.h"
#include "generator/recorder.h"
#include "generator/store.h"
#include "generator/table_model.h"
#include "generator/workload.h"

namespace nyala::bench {

// Seconds since the start of the run. Thread-safe after SetStartTime().
class RunClock {
 public:
  // Processes agree on the start by the wall clock, and measure by the monotonic clock.
  void SetStartTime(double unix_seconds);
  // Is negative until the start.
  double GetTime() const;
  // The time at which this process's traffic begins: 0, unless the process was late.
  double first_request_time() const { return first_request_time_; }

  // Returns false, without waiting any longer, if the run stops before `time`.
  bool WaitUntil(double time);
  void Stop();

 private:
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::time_point::max();
  double first_request_time_ = 0;
  std::mutex mutex_;
  std::condition_variable stopped_;
  std::optional<double> stop_time_;
};

// Counts requests whose callbacks have not finished. Thread-safe.
class PendingCounter {
 public:
  void Increment();
  void Decrement();
  void WaitUntilBelow(uint64_t limit);

 private:
  std::mutex mutex_;
  std::condition_variable decremented_;
  uint64_t count_ = 0;
};

struct TableState {
  TableState(const Workload& workload, const TableSpec& spec)
      : model(workload, spec), ledger(model.GetOwnerCount()) {}

  TableModel model;
  TableLedger ledger;
};

struct RunContext {
  RunContext(Workload workload, uint32_t process_index, Store& store);

  // Writers, small clients and analysts are each assigned to the processes in rotation.
  bool IsLocal(uint32_t index) const { return index % workload.process_count == process_index; }
  TableState& GetTable(std::string_view name);
  // A separate random sequence for each (purpose, index).
  uint64_t DeriveSeed(std::string_view purpose, uint64_t index) const;
  // Records a request as failed, and returns true, if it is too late to send it.
  bool DropIfExpired(RequestKind operation, double start_time);

  const Workload workload;
  const uint32_t process_index;
  Store& store;
  std::deque<TableState> tables;
  RunClock clock;
  LatencyRecorder latencies;
  ViolationLog violations;
};

// A thread's worth of traffic.
class TrafficSource {
 public:
  virtual ~TrafficSource() = default;

  // Sends every request that is due before the clock stops, and waits for their callbacks.
  virtual void Run() = 0;
};

}  // namespace nyala::bench
