// Handles SIGTERM and SIGINT while the start of a server blocks the event loop's thread.
#pragma once

#include <thread>

namespace nyala::daemon {

// During its lifetime, either signal ends the process at once with status 0. That is safe because a
// start tolerates a crash at any point, and has no leadership to hand over. Every thread must block
// both signals.
class StartupSignalWatcher {
 public:
  StartupSignalWatcher();
  StartupSignalWatcher(const StartupSignalWatcher&) = delete;
  StartupSignalWatcher& operator=(const StartupSignalWatcher&) = delete;
  ~StartupSignalWatcher();

 private:
  void WaitForSignal() const;

  const int signal_descriptor_;
  const int stop_descriptor_;
  std::thread thread_;
};

}  // namespace nyala::daemon
