#include "daemon/process_resources.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <iostream>

#include "runtime/posix/descriptor_limit.h"
#include "unit/posix_runtime/test_support.h"

namespace nyala::daemon {
namespace {

TEST(DirectoryLockTest, ExcludesASecondHolderUntilItIsReleased) {
  const posix::TemporaryDirectory directory;
  auto lock = DirectoryLock::Acquire(directory.path(), 0s);
  ASSERT_TRUE(lock.ok());
  EXPECT_THAT(DirectoryLock::Acquire(directory.path(), 20ms).status().ToString(),
              testing::HasSubstr(directory.path() + " is in use by another process"));
  lock->reset();
  EXPECT_TRUE(DirectoryLock::Acquire(directory.path(), 0s).ok());
}

// Runs in a child process, because a hard limit cannot be raised again.
void ReportDescriptorLimit(rlimit limit) {
  setrlimit(RLIMIT_NOFILE, &limit);
  const absl::Status status = posix::RaiseDescriptorLimit();
  getrlimit(RLIMIT_NOFILE, &limit);
  std::cerr << status << ", soft limit " << limit.rlim_cur << std::endl;
  std::_Exit(0);
}

TEST(DescriptorLimitDeathTest, RaisesTheSoftLimitAndRefusesALowHardLimit) {
  EXPECT_EXIT(ReportDescriptorLimit({100, 1024}), testing::ExitedWithCode(0),
              "OK, soft limit 1024");
  EXPECT_EXIT(ReportDescriptorLimit({100, 200}), testing::ExitedWithCode(0), "is 200.*LimitNOFILE");
}

}  // namespace
}  // namespace nyala::daemon
