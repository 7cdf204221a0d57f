// The durability of a tablet's records of task attempts.
#include "base/task_attempt.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class AttemptDurabilityTest : public TserverFixture {
 protected:
  WriteResult WriteAsAttempt(uint64_t attempt_number) {
    WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, attempt_number, "a"));
    write.request.mutable_task_attempt()->set_job_id(7);
    write.request.mutable_task_attempt()->set_attempt_number(attempt_number);
    return SendWrite(write);
  }

  void RaiseFeatureLevel(FeatureLevel level) {
    for (int server = 0; server < kServerCount; ++server) GetHost(server).RaiseFeatureLevel(level);
  }
};

TEST_F(AttemptDurabilityTest, FenceSurvivesALogReplayAndACheckpoint) {
  StartCluster();
  RaiseFeatureLevel(kFencingFeatureLevel);
  EXPECT_FALSE(WriteAsAttempt(1).has_error());
  RestartAllServers();
  EXPECT_EQ(WriteAsAttempt(0).error().code(), TabletError::INVALID_REQUEST);
  CheckpointAllReplicas();
  RestartAllServers();
  EXPECT_EQ(WriteAsAttempt(0).error().code(), TabletError::INVALID_REQUEST);
  EXPECT_EQ(GetRow(1), "1,a");
}

TEST_F(AttemptDurabilityTest, MethodOfTheRoleWriterRefusesAReplicatedWrite) {
  StartCluster();
  WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, "a"));
  write.request.mutable_task_attempt()->set_job_id(TaskAttempt::kReplicationJobId);
  EXPECT_EQ(WaitForCall(StartWrite(WaitForLeader(), write)).status,
            absl::InvalidArgumentError("a replicated write needs METHOD_WRITE_REPLICATED"));
}

TEST_F(AttemptDurabilityTest, NothingIsRecordedBeforeTheUpgradeIsFinalized) {
  StartCluster();
  RaiseFeatureLevel(kRangeOptionsFeatureLevel);
  EXPECT_FALSE(WriteAsAttempt(1).has_error());
  EXPECT_FALSE(WriteAsAttempt(0).has_error());
}

}  // namespace
}  // namespace nyala::tserver
