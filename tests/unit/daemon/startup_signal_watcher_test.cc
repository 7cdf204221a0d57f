#include "daemon/startup_signal_watcher.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace nyala::daemon {
namespace {

sigset_t BlockSignal(int signal) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

TEST(StartupSignalWatcherDeathTest, SignalEndsABlockedStart) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto block_in_start = [](int signal) {
    BlockSignal(signal);
    const StartupSignalWatcher watcher;
    kill(getpid(), signal);
    pause();
  };
  EXPECT_EXIT(block_in_start(SIGTERM), testing::ExitedWithCode(0), "during the start");
  EXPECT_EXIT(block_in_start(SIGINT), testing::ExitedWithCode(0), "during the start");
}

TEST(StartupSignalWatcherDeathTest, LaterSignalStaysPendingForTheEventLoop) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto signal_after_start = [] {
    const sigset_t signals = BlockSignal(SIGTERM);
    { const StartupSignalWatcher watcher; }
    kill(getpid(), SIGTERM);
    std::_Exit(sigwaitinfo(&signals, nullptr));
  };
  EXPECT_EXIT(signal_after_start(), testing::ExitedWithCode(SIGTERM), "");
}

}  // namespace
}  // namespace nyala::daemon
