// The Runtime of a real process: an Asio event loop, worker threads, TCP and the file system.
#pragma once

#include <memory>
#include <string>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "runtime/runtime.h"

namespace nyala::posix {

struct PosixRuntimeOptions {
  // Upper bounds. A worker thread starts when work needs it, and exits after `worker_idle_timeout`.
  int read_thread_count = 2;
  int bulk_read_thread_count = 2;
  int scan_thread_count = 1;
  int background_thread_count = 2;
  int transfer_thread_count = 2;  // For each of WorkQueue::kFlush and WorkQueue::kCopy.
  int offload_thread_count = 0;   // For Executor::RunInParallel(), and for socket writes.
  Duration worker_idle_timeout = 5s;

  // For Executor::IsSaturated(). At 50, a loop that is 76% busy spends 7 to 15% more CPU per row.
  // See journal/decisions/one-event-loop.md.
  int min_offload_busy_percent = 90;

  // For Executor::ExpectReply(). Zero never polls. See journal/decisions/point-reads.md.
  Duration reply_poll_timeout = 300us;

  // Log lines go to standard error.
  LogLevel log_level = LogLevel::kWarning;

  // If not empty, every connection uses mutual TLS with ca.crt, tls.crt and tls.key from here.
  std::string certificate_directory;

  // Closing an outgoing connection, or the end of the process, resets it. Otherwise the kernel
  // retransmits its bytes for minutes, so an abandoned write could follow that of a successor.
  bool discards_unsent_bytes = false;
};

// Why PosixRuntime::Run() returned.
struct RunResult {
  absl::Status status;  // The argument of Process::Terminate(); otherwise OK.
  bool is_restart_requested = false;
};

// Starts no thread and installs no signal handler by itself. Before Run() and after it, one thread
// at a time may use the runtime as if it were the loop. Components are destroyed before it.
class PosixRuntime {
 public:
  static absl::StatusOr<std::unique_ptr<PosixRuntime>> Create(const PosixRuntimeOptions& options);

  virtual ~PosixRuntime() = default;

  // Several components may share the loop. One that needs its own Metrics or Logger builds another
  // Runtime from these references.
  virtual const Runtime& GetRuntime() = 0;

  // Runs the loop on the calling thread, at most once, until Stop(), Process::Terminate() or
  // Process::Restart(). Then waits for running work, and destroys the tasks that have not run.
  virtual RunResult Run() = 0;

  // Thread-safe. Like Executor::Post(), but if the loop is asleep, the calling thread runs `task`
  // and the RunAfterIo() tasks that follow from it, without waiting for the loop's wake-up. The
  // loop runs no task meanwhile.
  virtual void RunOrPost(Task task) = 0;

  // Thread-safe. No task starts after the current one.
  virtual void Stop() = 0;

  // Runs `on_signal` on the loop for each SIGTERM and SIGINT. It blocks those signals for good, so
  // one that arrives as the loop stops waits for the next runtime. Must precede the creation of
  // every other thread, which inherits that mask.
  virtual void HandleTerminationSignals(Task on_signal) = 0;
};

}  // namespace nyala::posix
