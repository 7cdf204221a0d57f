#include "nyala/writer.h"

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>

#include "client/api/client_host.h"
#include "client/write/write_operation.h"
#include "client/write/write_window.h"

namespace nyala {

using client::kBytesPerWrite;

struct Writer::State {
  // The writes between two flushes.
  struct Group {
    uint64_t pending_count = 0;
    absl::Status status;
    std::optional<client::Promise<absl::Status>> flush;
  };

  struct PendingWrite {
    uint64_t byte_count = 0;
    Duration timeout{};
    MonotonicTime start_time = std::chrono::steady_clock::now();
    std::optional<uint64_t> unavailable_bytes;  // Set once it is stalled.
  };

  explicit State(const WriterOptions& options)
      : options(options), window(options.max_pending_bytes, options.target_latency) {}

  bool HasCapacity() const {
    if (active_bytes + stalled_bytes == 0) return true;
    return (active_bytes < window.GetSizeBytes() || active_bytes == 0) &&
           active_bytes + unavailable_bytes < options.max_pending_bytes &&
           stalled_bytes <= options.max_stalled_bytes;
  }

  bool WaitForCapacity(std::unique_lock<std::mutex>& lock, Duration timeout) {
    return has_capacity.wait_for(lock, std::min(timeout, kMaxTimeout),
                                 [this] { return HasCapacity(); });
  }

  void LeaveWindow(const PendingWrite& write, uint64_t completed_bytes) {
    active_bytes -= write.byte_count;
    const MonotonicTime now = std::chrono::steady_clock::now();
    window.RecordResult({completed_bytes, now - write.start_time, write.timeout}, now);
  }

  void MarkStalled(PendingWrite& write, uint64_t unresolved_bytes) {
    const std::lock_guard lock(mutex);
    write.unavailable_bytes = unresolved_bytes + kBytesPerWrite;
    unavailable_bytes += *write.unavailable_bytes;
    stalled_bytes += write.byte_count;
    LeaveWindow(write, write.byte_count - *write.unavailable_bytes);
    has_capacity.notify_all();
  }

  void ReleaseCapacity(const PendingWrite& write, WriteOutcome outcome) {
    if (write.unavailable_bytes) {
      unavailable_bytes -= *write.unavailable_bytes;
      stalled_bytes -= write.byte_count;
      return;
    }
    const bool is_complete =
        outcome == WriteOutcome::kApplied || outcome == WriteOutcome::kRowErrors;
    LeaveWindow(write, is_complete ? write.byte_count : 0);
  }

  // Releases `lock` before it runs the callbacks of flushes.
  void CompleteFlushes(std::unique_lock<std::mutex> lock) {
    std::list<Group> finished;
    while (groups.front().flush && groups.front().pending_count == 0) {
      finished.splice(finished.end(), groups, groups.begin());
    }
    lock.unlock();
    for (Group& group : finished) (*group.flush)(group.status);
  }

  const WriterOptions options;
  client::WriteWindow window;
  std::mutex mutex;
  std::condition_variable has_capacity;
  uint64_t active_bytes = 0;  // Of the pending writes that are not stalled.
  uint64_t stalled_bytes = 0;
  uint64_t unavailable_bytes = 0;                 // The part of `stalled_bytes` that has no result.
  std::list<Group> groups = std::list<Group>(1);  // Only the last has no flush.
};

Writer::Writer(Table table, WriterOptions options)
    : table_(std::move(table)), state_(std::make_shared<State>(options)) {}

Future<WriteResult> Writer::WriteAsync(Operation operation, RowBatch rows, Duration timeout) {
  return StartWrite(PrepareWrite(operation, std::move(rows)), timeout);
}

Future<WriteResult> Writer::WriteAsync(RowOperation operation, Duration timeout) {
  return StartWrite(PrepareWrite(std::move(operation)), timeout);
}

Future<WriteResult> Writer::WriteAtomicallyAsync(std::vector<RowOperation> operations,
                                                 Duration timeout) {
  return StartWrite(PrepareAtomicWrite(std::move(operations)), timeout);
}

Future<WriteResult> Writer::StartWrite(const PreparedWrite& write, Duration timeout) {
  while (true) {
    if (auto future = TryWriteAsync(write, timeout, kMaxTimeout)) return *std::move(future);
  }
}

Writer::PreparedWrite Writer::PrepareWrite(Operation operation, RowBatch rows) const {
  return PrepareWrite(RowOperation{operation, std::move(rows)});
}

Writer::PreparedWrite Writer::PrepareWrite(RowOperation operation) const {
  PreparedWrite write = client::PrepareWrite(*table_.handle_, std::move(operation));
  write->SetDeletableColumns(state_->options.deletable_columns);
  return write;
}

Writer::PreparedWrite Writer::PrepareAtomicWrite(std::vector<RowOperation> operations) const {
  PreparedWrite write = client::PrepareAtomicWrite(*table_.handle_, std::move(operations));
  write->SetDeletableColumns(state_->options.deletable_columns);
  return write;
}

std::optional<Future<WriteResult>> Writer::TryWriteAsync(const PreparedWrite& write,
                                                         Duration timeout,
                                                         Duration capacity_timeout) {
  const uint64_t byte_count = write->byte_count() + kBytesPerWrite;
  std::unique_lock lock(state_->mutex);
  if (!state_->WaitForCapacity(lock, capacity_timeout)) return std::nullopt;
  state_->active_bytes += byte_count;
  State::Group& group = state_->groups.back();
  ++group.pending_count;
  lock.unlock();

  const auto pending =
      std::make_shared<State::PendingWrite>(State::PendingWrite{byte_count, timeout});
  write->on_stalled = [state = state_, pending](uint64_t unresolved_bytes) {
    state->MarkStalled(*pending, unresolved_bytes);
  };
  client::Promise<WriteResult> promise;
  Future<WriteResult> future = promise.GetFuture();
  table_.host_->StartWrite(write, timeout)
      .OnReady([state = state_, &group, pending,
                promise = std::move(promise)](WriteResult result) mutable {
        // A flush must find the results of its writes ready, and a callback its capacity released.
        std::unique_lock state_lock(state->mutex);
        state->ReleaseCapacity(*pending, result.outcome);
        group.status.Update(result.status);
        state_lock.unlock();
        state->has_capacity.notify_all();
        promise(std::move(result));
        state_lock.lock();
        --group.pending_count;
        state->CompleteFlushes(std::move(state_lock));
      });
  return future;
}

bool Writer::WaitForCapacity(Duration timeout) const {
  std::unique_lock lock(state_->mutex);
  return state_->WaitForCapacity(lock, timeout);
}

Future<absl::Status> Writer::FlushAsync() {
  std::unique_lock lock(state_->mutex);
  Future<absl::Status> future = state_->groups.back().flush.emplace().GetFuture();
  state_->groups.emplace_back();
  state_->CompleteFlushes(std::move(lock));
  return future;
}

}  // namespace nyala
