#include "blocking.h"

#include <nanobind/stl/string.h>

#include "absl/strings/str_cat.h"
#include "values.h"

namespace nyala::python {
namespace {

constexpr double kMaxSeconds = 100.0 * 365 * 24 * 3600;

}  // namespace

ScopedGilRelease::~ScopedGilRelease() {
  try {
    PyEval_RestoreThread(thread_state_);
  } catch (...) {
    // An interpreter that is exiting ends this thread with pthread_exit(). Unwinding further would
    // abort the process, or release Python objects without the GIL.
    while (true) pause();
  }
}

nb::object CreateException(const absl::Status& status) {
  const absl::string_view message = status.message();
  return nb::module_::import_("nyala.errors")
      .attr("create_error")(absl::StatusCodeToString(status.code()),
                            DecodeMessage({message.data(), message.size()}));
}

void RaiseIfError(const absl::Status& status) {
  if (status.ok()) return;
  const nb::object exception = CreateException(status);
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

Duration ConvertSeconds(double seconds) {
  if (!(seconds >= 0)) {
    RaiseIfError(absl::InvalidArgumentError(
        absl::StrCat("a duration must be 0 or more seconds, not ", seconds)));
  }
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::min(seconds, kMaxSeconds)));
}

}  // namespace nyala::python
