// Blocking calls from Python: they release the GIL, handle signals, and raise for a Status.
#pragma once

#include <nanobind/nanobind.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include "absl/status/statusor.h"
#include "nyala/future.h"
#include "nyala/row_batch.h"

namespace nyala::python {

namespace nb = nanobind;

inline constexpr Duration kSignalCheckInterval = 50ms;

// Returns the nyala.Error that corresponds to `status`.
nb::object CreateException(const absl::Status& status);
void RaiseIfError(const absl::Status& status);

// Raises for a negative number or NaN. Infinity becomes a duration that no process outlives.
Duration ConvertSeconds(double seconds);

template <typename T>
T GetValueOrRaise(absl::StatusOr<T> result) {
  RaiseIfError(result.status());
  return *std::move(result);
}

// Unlike nanobind's gil_scoped_release, it lets the interpreter exit while a daemon thread is here.
class ScopedGilRelease {
 public:
  ScopedGilRelease() : thread_state_(PyEval_SaveThread()) {}
  ScopedGilRelease(const ScopedGilRelease&) = delete;
  ScopedGilRelease& operator=(const ScopedGilRelease&) = delete;
  ~ScopedGilRelease();

 private:
  PyThreadState* thread_state_;
};

template <typename Function>
auto CallWithoutGil(Function function) {
  const ScopedGilRelease release;
  return function();
}

// Repeats `wait_for(duration)` until it returns true, or returns false after `timeout`. Raises what
// a signal handler raises, such as KeyboardInterrupt.
template <typename WaitFor>
bool WaitInterruptibly(WaitFor wait_for, Duration timeout = Duration::max()) {
  while (true) {
    const Duration interval = std::min(timeout, kSignalCheckInterval);
    if (CallWithoutGil([&] { return wait_for(interval); })) return true;
    if (PyErr_CheckSignals() != 0) throw nb::python_error();
    timeout -= interval;
    if (timeout == Duration::zero()) return false;
  }
}

template <typename T>
T AwaitResult(Future<T> future) {
  WaitInterruptibly([&](Duration interval) { return future.WaitFor(interval); });
  return future.Get();
}

// Owns a client object on behalf of Python. Destruction can wait for the client's thread, so it
// runs without the GIL. A forked child has no such
// thread: there the object refuses calls and is never destroyed.
template <typename T>
class Handle {
 public:
  explicit Handle(T object) : object_(std::make_unique<T>(std::move(object))) {}
  Handle(Handle&&) noexcept = default;

  ~Handle() {
    if (object_ == nullptr) return;
    T* object = object_.release();
    if (getpid() != owner_pid_) return;
    if constexpr (std::is_same_v<T, RowBatch>) {
      delete object;
    } else {
      CallWithoutGil([object] { delete object; });
    }
  }

  T& get() const {
    if (getpid() != owner_pid_) {
      RaiseIfError(absl::FailedPreconditionError(
          "a client cannot be used after fork(); call nyala.connect() in the child process"));
    }
    return *object_;
  }

 private:
  std::unique_ptr<T> object_;
  pid_t owner_pid_ = getpid();
};

}  // namespace nyala::python
