#include "runtime/posix/posix_runtime.h"

#include <sys/random.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <optional>

#include "base/check.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/posix_file_system.h"
#include "runtime/posix/stderr_logger.h"
#include "runtime/posix/tcp_network.h"
#include "runtime/posix/tls_network.h"
#include "runtime/scheduler.h"

namespace nyala::posix {
namespace {

class SystemClock final : public Clock {
 public:
  MonotonicTime GetMonotonicTime() const override { return std::chrono::steady_clock::now(); }

  uint64_t GetWallTimeNanos() const override {
    return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
  }
};

// IDs and checksum salts must be unpredictable, so every value comes from the kernel.
class SystemRandom final : public Random {
 public:
  uint64_t GenerateUint64() override {
    if (remaining_count_ == 0) {
      NYALA_CHECK(getentropy(values_.data(), sizeof(values_)) == 0, "errno ", errno);
      remaining_count_ = values_.size();
    }
    return values_[--remaining_count_];
  }

 private:
  std::array<uint64_t, 32> values_{};  // getentropy() returns at most 256 bytes.
  size_t remaining_count_ = 0;
};

class EpollRuntime final : public PosixRuntime, private Process {
 public:
  explicit EpollRuntime(const PosixRuntimeOptions& options)
      : logger_(CreateStderrLogger(options.log_level)), loop_(options, *logger_, metrics_) {}

  ~EpollRuntime() override { DestroyTasks(); }

  absl::Status CreateNetwork(const std::string& certificate_directory, bool discards_unsent_bytes) {
    NYALA_RETURN_IF_ERROR(loop_.poller().status());
    network_ = CreateTcpNetwork(loop_, *logger_, metrics_, discards_unsent_bytes);
    if (!certificate_directory.empty()) {
      NYALA_ASSIGN_OR_RETURN(network_, CreateTlsNetwork(std::move(network_), certificate_directory,
                                                        loop_, *logger_, metrics_));
    }
    runtime_.emplace(Runtime{clock_, loop_, *network_, *file_system_, random_, *this, *logger_,
                             metrics_, *scheduler_});
    return absl::OkStatus();
  }

  const Runtime& GetRuntime() override { return *runtime_; }

  RunResult Run() override {
    loop_.Run();
    DestroyTasks();
    return result_;
  }

  void RunOrPost(Task task) override { loop_.RunOrPost(std::move(task)); }

  void Stop() override { loop_.Stop(); }

  void HandleTerminationSignals(Task on_signal) override {
    on_signal_ = std::move(on_signal);
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigaddset(&signals, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    signals_.Exchange(Descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC)));
    NYALA_CHECK(signals_.is_valid() && signals_.Watch(EPOLLIN), "signalfd: errno ", errno);
  }

 private:
  // The destructor of a task of either may queue a task in the other.
  void DestroyTasks() {
    loop_.Shutdown();
    scheduler_->Reset();
    loop_.Shutdown();
  }

  void Terminate(absl::Status reason) override {
    result_.status.Update(std::move(reason));
    Stop();
  }

  void Restart() override {
    result_.is_restart_requested = true;
    Stop();
  }

  // Only this task consumes a signal, so a loop that stops first leaves it pending.
  void ReadSignals() {
    signalfd_siginfo signal{};
    while (read(signals_.number(), &signal, sizeof(signal)) > 0) on_signal_();
  }

  SystemClock clock_;
  SystemRandom random_;
  Metrics metrics_;
  const std::unique_ptr<Logger> logger_;
  const std::unique_ptr<FileSystem> file_system_ = CreatePosixFileSystem();
  EventLoop loop_;
  const std::unique_ptr<Scheduler> scheduler_ = Scheduler::Create(clock_, loop_, metrics_);
  std::unique_ptr<Network> network_;
  std::optional<Runtime> runtime_;
  WatchedDescriptor signals_{loop_.poller(), [this](uint32_t) { ReadSignals(); }};
  Task on_signal_;
  RunResult result_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<PosixRuntime>> PosixRuntime::Create(
    const PosixRuntimeOptions& options) {
  auto runtime = std::make_unique<EpollRuntime>(options);
  NYALA_RETURN_IF_ERROR(
      runtime->CreateNetwork(options.certificate_directory, options.discards_unsent_bytes));
  return runtime;
}

}  // namespace nyala::posix
