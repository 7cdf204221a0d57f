#include "daemon/cgroup_limits.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <vector>

#include "daemon/daemon_options.h"

namespace nyala::daemon {
namespace {

class CgroupLimitsTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root_directory_); }

  void WriteFile(const std::string& relative_path, const std::string& text) {
    const std::filesystem::path path = root_directory_ + "/" + relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }

  const std::string root_directory_ = testing::TempDir() + "cgroup-" + std::to_string(getpid());
};

TEST_F(CgroupLimitsTest, Version2UsesTheLowestLimitOfAllAncestors) {
  WriteFile("proc/self/cgroup", "0::/system.slice/nyala.service");
  WriteFile("sys/fs/cgroup/system.slice/memory.max", "1073741824");
  WriteFile("sys/fs/cgroup/system.slice/cpu.max", "max 100000");
  WriteFile("sys/fs/cgroup/system.slice/nyala.service/memory.max", "2147483648");
  WriteFile("sys/fs/cgroup/system.slice/nyala.service/memory.high", "max");
  WriteFile("sys/fs/cgroup/system.slice/nyala.service/cpu.max", "150000 100000");
  const CgroupLimits limits = ReadCgroupLimits(root_directory_);
  EXPECT_EQ(limits.core_count, 2);
  EXPECT_EQ(limits.memory_bytes, 1 * kGiB);
}

TEST_F(CgroupLimitsTest, Version1ContainerHasItsGroupAtTheRoot) {
  WriteFile("proc/self/cgroup", "5:memory:/docker/abc\n3:cpu,cpuacct:/docker/abc");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "536870912");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  EXPECT_EQ(ReadCgroupLimits(root_directory_).memory_bytes, 512 * kMiB);
  EXPECT_EQ(ReadCgroupLimits(root_directory_).core_count, std::nullopt);
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "300000");
  EXPECT_EQ(ReadCgroupLimits(root_directory_).core_count, 3);
}

TEST(CgroupDefaultsTest, LimitsLowerTheDefaultsButNotTheFlags) {
  std::vector<const char*> arguments = {"nyalad", "tserver", "--data-dir=data",
                                        "--masters=127.0.0.1:7051"};
  const auto parse_arguments = [&] {
    return std::get<DaemonOptions>(ParseCommandLine(static_cast<int>(arguments.size()),
                                                    arguments.data(),
                                                    {.core_count = 1, .memory_bytes = 1 * kGiB})
                                       .value());
  };
  EXPECT_EQ(parse_arguments().core_count, 1);
  EXPECT_EQ(std::get<tserver::TabletServerOptions>(parse_arguments().role).memory_limit_bytes,
            768 * kMiB);
  arguments.insert(arguments.end(), {"--threads=3", "--memory-limit=2GiB"});
  EXPECT_EQ(parse_arguments().core_count, 3);
  EXPECT_EQ(std::get<tserver::TabletServerOptions>(parse_arguments().role).memory_limit_bytes,
            2 * kGiB);
}

}  // namespace
}  // namespace nyala::daemon
