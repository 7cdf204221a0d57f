// A start holds the entries that no checkpoint covers, so their number must fit the memory limit.
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class RestartMemoryTest : public TserverFixture {
 protected:
  // The entries of that many rejected writes take about five times kMaxReplayBytes.
  static constexpr int kWriteCount = 1500;
  static constexpr uint64_t kMaxReplayBytes = 64 * kKiB;

  void SendRejectedWrites() {
    ASSERT_FALSE(WriteRows(EncodeRow(Operation::kInsert, 1, 1)).has_error());
    for (int index = 0; index < kWriteCount; ++index) {
      ASSERT_FALSE(WriteRows(EncodeRow(Operation::kInsert, 1, 2)).has_error());
    }
  }

  void ExpectShortReplay() {
    const int64_t applied_count = GetMetric(0, "tablet_writes_applied_total");
    ASSERT_GT(applied_count, kWriteCount);
    RestartAllServers();
    EXPECT_EQ(GetRow(1), "1,none");
    EXPECT_LT(GetMetric(0, "tablet_writes_applied_total") - applied_count, kWriteCount / 4);
  }
};

TEST_F(RestartMemoryTest, WritesThatStoreNoRowsAreCheckpointed) {
  options_.host.max_replay_bytes = kMaxReplayBytes;
  StartCluster();
  ASSERT_NO_FATAL_FAILURE(SendRejectedWrites());
  ExpectShortReplay();
}

TEST_F(RestartMemoryTest, StartCheckpointsAReplayAboveTheLimit) {
  StartCluster();
  ASSERT_NO_FATAL_FAILURE(SendRejectedWrites());
  options_.host.max_replay_bytes = kMaxReplayBytes;
  RestartAllServers();
  world_.RunFor(1s);
  ASSERT_GT(GetMetric(0, "tablet_writes_applied_total"), 2 * kWriteCount);
  ExpectShortReplay();
}

}  // namespace
}  // namespace nyala::tserver
