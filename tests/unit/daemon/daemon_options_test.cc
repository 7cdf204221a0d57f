#include "daemon/daemon_options.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/check.h"

namespace nyala::daemon {
namespace {

using testing::HasSubstr;

absl::StatusOr<DaemonOptions> ParseFlags(const char* role, std::vector<const char*> arguments) {
  arguments.insert(arguments.begin(),
                   {"nyalad", role, "--data-dir", "data", "--masters", "a:1, b:2,"});
  NYALA_ASSIGN_OR_RETURN(auto command,
                         ParseCommandLine(static_cast<int>(arguments.size()), arguments.data()));
  return std::get<DaemonOptions>(std::move(command));
}

std::string GetError(const char* role, std::vector<const char*> arguments) {
  return ParseFlags(role, std::move(arguments)).status().ToString();
}

TEST(DaemonOptionsTest, ParsesSizes) {
  EXPECT_EQ(*ParseByteSize("4096"), 4096);
  EXPECT_EQ(*ParseByteSize("4GiB"), 4 * kGiB);
  EXPECT_EQ(*ParseByteSize("1.5 gib"), 1536 * kMiB);
  EXPECT_EQ(*ParseByteSize("200MB"), 200'000'000);
  EXPECT_EQ(*ParseByteSize("512M"), 512 * kMiB);
  for (const char* text : {"", "GiB", "0", "-1MiB", "4 parsecs", "1.2.3MiB", "99999TiB"}) {
    EXPECT_FALSE(ParseByteSize(text).ok()) << text;
  }
}

TEST(DaemonOptionsTest, ParsesDurations) {
  EXPECT_EQ(*ParseDuration("30s"), 30s);
  EXPECT_EQ(*ParseDuration("1m30s"), 90s);
  EXPECT_EQ(*ParseDuration("0.5S"), 500ms);
  EXPECT_EQ(*ParseDuration("20MS"), 20ms);
  for (const char* text : {"", "30", "0s", "-1s", "inf", "soon", "1M", "1M30S"}) {
    EXPECT_FALSE(ParseDuration(text).ok()) << text;
  }
}

TEST(DaemonOptionsTest, PassesFlagsToATabletServer) {
  const auto options =
      ParseFlags("tserver", {"--location=rack-1", "--memory-limit", "1GiB", "--copy-rate", "50MiB",
                             "--threads", "6", "--advertise", "host:9", "--heartbeat-interval",
                             "1s", "--log-level", "DEBUG"});
  ASSERT_TRUE(options.ok()) << options.status();
  const auto& tserver = std::get<tserver::TabletServerOptions>(options->role);
  EXPECT_EQ(tserver.listen_address, "127.0.0.1:7050");
  EXPECT_THAT(tserver.master_addresses, testing::ElementsAre("a:1", "b:2"));
  EXPECT_EQ(tserver.location, "rack-1");
  EXPECT_EQ(tserver.memory_limit_bytes, kGiB);
  EXPECT_EQ(tserver.host.data_directory, "data");
  EXPECT_EQ(tserver.host.advertised_address, "host:9");
  EXPECT_EQ(tserver.host.copy_bytes_per_second, 50 * kMiB);
  EXPECT_EQ(tserver.host.suspicion_timeout, 200ms);
  EXPECT_EQ(tserver.host.down_timeout, 3s);
  EXPECT_EQ(options->runtime.scan_thread_count, 6);
  EXPECT_EQ(options->runtime.offload_thread_count, 5);
  EXPECT_EQ(tserver.host.max_parallel_thread_count, 6);
  EXPECT_EQ(options->runtime.log_level, LogLevel::kDebug);
}

TEST(DaemonOptionsTest, WriteRoundIntervalIsZeroOrWithinItsBounds) {
  const auto options = ParseFlags("tserver", {"--write-round-interval=0s"});
  ASSERT_TRUE(options.ok()) << options.status();
  EXPECT_EQ(std::get<tserver::TabletServerOptions>(options->role).host.rounds.interval, 0s);
  for (const char* flag : {"--write-round-interval=9ms", "--write-round-interval=1s"}) {
    EXPECT_THAT(GetError("tserver", {flag}), testing::HasSubstr("between 10ms and 100ms"));
  }
}

TEST(DaemonOptionsTest, OffloadThreadCountFollowsTheCoresUnlessItIsGiven) {
  EXPECT_EQ(ParseFlags("tserver", {"--threads=2"})->runtime.offload_thread_count, 0);
  EXPECT_EQ(ParseFlags("tserver", {"--threads=64"})->runtime.offload_thread_count, 7);
  EXPECT_EQ(
      ParseFlags("tserver", {"--threads=8", "--offload-threads=0"})->runtime.offload_thread_count,
      0);
  EXPECT_FALSE(ParseFlags("tserver", {"--offload-threads=8"}).ok());
}

TEST(DaemonOptionsTest, MemoryLimitBoundsTheThreadCounts) {
  const auto options = ParseFlags("tserver", {"--threads=32", "--memory-limit=64MiB"});
  EXPECT_EQ(options->runtime.scan_thread_count, 1);
  EXPECT_EQ(options->runtime.offload_thread_count, 0);
  EXPECT_EQ(
      ParseFlags("tserver", {"--threads=32", "--memory-limit=128MiB"})->runtime.scan_thread_count,
      3);
}

TEST(DaemonOptionsTest, DefaultsAreThoseOfTheComponents) {
  const auto master = std::get<master::MasterOptions>(ParseFlags("master", {})->role);
  const master::MasterOptions expected;
  EXPECT_EQ(master.repair_delay, expected.repair_delay);
  EXPECT_EQ(master.host.heartbeat_interval, expected.host.heartbeat_interval);
  EXPECT_EQ(master.host.suspicion_timeout, expected.host.suspicion_timeout);
  EXPECT_EQ(master.host.max_suspicion_timeout, expected.host.max_suspicion_timeout);
  EXPECT_EQ(master.host.copy_bytes_per_second, expected.host.copy_bytes_per_second);
}

TEST(DaemonOptionsTest, AddressOffLoopbackNeedsCertificatesOrInsecure) {
  for (const char* flag : {"--listen=192.0.2.1:7051", "--http-listen=0.0.0.0:8051"}) {
    EXPECT_THAT(GetError("master", {flag}), HasSubstr("--certs-dir"));
    EXPECT_EQ(GetError("master", {flag, "--insecure"}), "OK");
    EXPECT_EQ(GetError("master", {flag, "--certs-dir=certs"}), "OK");
    EXPECT_NE(GetError("master", {flag, "--certs-dir", ""}), "OK");
  }
  EXPECT_THAT(GetError("master", {"--listen=0.0.0.0:7051", "--insecure"}),
              HasSubstr("--advertise"));
  EXPECT_THAT(GetError("master", {"--certs-dir=certs", "--insecure"}), HasSubstr("excludes"));
}

TEST(DaemonOptionsTest, ErrorNamesTheFlagAndTheValue) {
  EXPECT_THAT(GetError("master", {"--repair-delay=30"}), HasSubstr("--repair-delay: \"30\""));
  EXPECT_THAT(GetError("tserver", {"--memory-limit=4"}), HasSubstr("--memory-limit: 4 is below"));
  EXPECT_THAT(GetError("tserver", {"--suspicion-timeout=1ms"}), HasSubstr("at least 5ms"));
  EXPECT_THAT(GetError("tserver", {"--listen=7050"}), HasSubstr("--listen: address \"7050\""));
  EXPECT_THAT(GetError("tserver", {"--repair-delay=1s"}), HasSubstr("--repair-delay"));
}

TEST(DaemonOptionsTest, HelpListsTheFlagsOfTheRole) {
  const char* const arguments[] = {"nyalad", "tserver", "--help"};
  EXPECT_THAT(std::get<HelpText>(*ParseCommandLine(3, arguments)).text, HasSubstr("--location"));
}

}  // namespace
}  // namespace nyala::daemon
