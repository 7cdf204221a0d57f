#include "runtime/posix/stderr_logger.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <string>
#include <system_error>
#include <thread>

#include "base/units.h"

namespace nyala::posix {
namespace {

constexpr size_t kMaxQueuedBytes = 1 * kMiB;
// Callers wait for their lines, so that a crash rarely loses one, but only for this long in each
// kWaitPeriod.
constexpr Duration kMaxWaitPerPeriod = 2ms;
constexpr Duration kWaitPeriod = 100ms;
// The destructor waits until no line has been written for this long.
constexpr Duration kDrainTimeout = 2s;

void WriteToStderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = write(STDERR_FILENO, text.data(), text.size());
    if (byte_count >= 0) {
      text.remove_prefix(byte_count);
    } else if (errno == EAGAIN) {
      pollfd descriptor{STDERR_FILENO, POLLOUT, 0};
      poll(&descriptor, 1, /*timeout=*/-1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// Shared with the writer thread, which outlives the sink if standard error stays blocked.
struct LineQueue {
  void WriteLines() {
    pthread_setname_np(pthread_self(), "nyala-stderr");
    std::unique_lock lock(mutex);
    while (true) {
      line_added.wait(lock, [this] { return is_closed || !lines.empty(); });
      if (lines.empty()) return;
      const std::string& line = lines.front();  // A push_back() keeps the reference valid.
      lock.unlock();
      WriteToStderr(line);
      lock.lock();
      byte_count -= line.size();
      lines.pop_front();
      line_written.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable line_added;
  std::condition_variable line_written;
  std::deque<std::string> lines;
  size_t byte_count = 0;
  bool is_closed = false;
};

// Standard error may be a pipe that nothing reads, or a file on a stalled disk.
class QueuedStderrSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  ~QueuedStderrSink() override {
    std::unique_lock lock(queue_->mutex);
    QueueDropNotice();
    queue_->is_closed = true;
    queue_->line_added.notify_one();
    if (!thread_.joinable()) return;
    while (!queue_->lines.empty()) {
      if (queue_->line_written.wait_for(lock, kDrainTimeout) == std::cv_status::timeout) {
        thread_.detach();
        return;
      }
    }
    lock.unlock();
    thread_.join();
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::string line = FormatLine(message);
    if (!thread_.joinable() && !StartThread()) return WriteToStderr(line);
    std::unique_lock lock(queue_->mutex);
    // The lower limit makes the dropped lines one range, with one notice.
    if (queue_->byte_count >= (dropped_line_count_ == 0 ? kMaxQueuedBytes : kMaxQueuedBytes / 2)) {
      ++dropped_line_count_;
      return;
    }
    QueueDropNotice();
    QueueLine(std::move(line));
    WaitUntilWritten(lock);
  }

  void flush_() override {}

  std::string FormatLine(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t buffer;
    formatter_->format(message, buffer);
    return {buffer.data(), buffer.size()};
  }

  // The thread blocks all signals, since the process may later handle some through a descriptor.
  bool StartThread() {
    sigset_t all_signals;
    sigset_t blocked_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &blocked_signals);
    try {
      thread_ = std::thread([queue = queue_] { queue->WriteLines(); });
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next line retries.
    }
    pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
    return thread_.joinable();
  }

  void QueueLine(std::string line) {
    queue_->byte_count += line.size();
    queue_->lines.push_back(std::move(line));
    queue_->line_added.notify_one();
  }

  void QueueDropNotice() {
    if (dropped_line_count_ == 0) return;
    const std::string text =
        absl::StrFormat("%d log lines were dropped, because standard error did not accept them",
                        std::exchange(dropped_line_count_, 0));
    QueueLine(FormatLine({/*logger_name=*/"", spdlog::level::warn, text}));
  }

  void WaitUntilWritten(std::unique_lock<std::mutex>& lock) {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    if (start_time >= wait_period_end_time_) {
      wait_period_end_time_ = start_time + kWaitPeriod;
      remaining_wait_ = kMaxWaitPerPeriod;
    }
    if (remaining_wait_ <= Duration::zero()) return;
    queue_->line_written.wait_for(lock, remaining_wait_, [this] { return queue_->lines.empty(); });
    remaining_wait_ -= std::chrono::steady_clock::now() - start_time;
  }

  const std::shared_ptr<LineQueue> queue_ = std::make_shared<LineQueue>();
  std::thread thread_;  // Starts with the first line.
  uint64_t dropped_line_count_ = 0;
  MonotonicTime wait_period_end_time_;
  Duration remaining_wait_{};
};

class StderrLogger final : public Logger {
 public:
  explicit StderrLogger(LogLevel minimum_level)
      : Logger(minimum_level), logger_("nyala", std::make_shared<QueuedStderrSink>()) {
    logger_.set_level(spdlog::level::debug);
    logger_.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  }

 private:
  void WriteLine(LogLevel level, std::string_view line) override {
    constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                    spdlog::level::err};
    logger_.log(kLevels.at(static_cast<size_t>(level)), spdlog::string_view_t(line));
  }

  spdlog::logger logger_;
};

}  // namespace

std::unique_ptr<Logger> CreateStderrLogger(LogLevel minimum_level) {
  return std::make_unique<StderrLogger>(minimum_level);
}

}  // namespace nyala::posix
