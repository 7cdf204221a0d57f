#include "daemon/startup_signal_watcher.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <iterator>
#include <system_error>

#include "base/check.h"

namespace nyala::daemon {
namespace {

int OpenSignalDescriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signalfd(-1, &signals, SFD_CLOEXEC);
}

}  // namespace

StartupSignalWatcher::StartupSignalWatcher()
    : signal_descriptor_(OpenSignalDescriptor()), stop_descriptor_(eventfd(0, EFD_CLOEXEC)) {
  NYALA_CHECK(signal_descriptor_ >= 0 && stop_descriptor_ >= 0, "signalfd, eventfd: errno ", errno);
  try {
    thread_ = std::thread([this] { WaitForSignal(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // A signal then stays pending until the start has ended.
  }
}

StartupSignalWatcher::~StartupSignalWatcher() {
  eventfd_write(stop_descriptor_, 1);
  if (thread_.joinable()) thread_.join();
  close(signal_descriptor_);
  close(stop_descriptor_);
}

void StartupSignalWatcher::WaitForSignal() const {
  pollfd descriptors[] = {{signal_descriptor_, POLLIN, 0}, {stop_descriptor_, POLLIN, 0}};
  while (poll(descriptors, std::size(descriptors), /*timeout=*/-1) < 0 && errno == EINTR) {
  }
  if (descriptors[0].revents == 0) return;
  std::fputs("nyalad: received a termination signal during the start; exiting\n", stderr);
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace nyala::daemon
