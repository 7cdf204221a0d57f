// Writes that pass through WritePipeline::PrepareWrite() and StateMachine::StageCommand().
#include <gmock/gmock.h>

#include "proto/tserver_admin.pb.h"
#include "proto/tserver_write.pb.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class ParallelApplyTest : public TserverFixture {
 protected:
  static constexpr uint64_t kOtherTabletCount = 6;  // At least one shares a leader with kTabletId.
  static constexpr int64_t kMaxVersionCount = 20;

  void SetUp() override {
    options_.storage.max_memtable_version_count = kMaxVersionCount;
    options_.host.max_parallel_thread_count = 4;
    options_.host.parallel_bytes_per_thread = 1;
    StartCluster();
    for (uint64_t index = 1; index <= kOtherTabletCount; ++index) {
      for (int server = 0; server < kServerCount; ++server) {
        const auto call = StartCall<proto::CreateReplicasResponse>(
            server, proto::METHOD_CREATE_REPLICAS,
            MakeCreateRequest(server, TabletId(kTabletId.value() + index)));
        ASSERT_EQ(WaitForCall(call).status, absl::OkStatus());
      }
    }
    world_.RunFor(2s);
  }

  // Sends the rows to every tablet in one request, so that they commit together. Returns the result
  // for kTabletId.
  WriteResult WriteToAllTablets(const WriteMessage& write) {
    WriteMessage widened = write;
    for (uint64_t index = 1; index <= kOtherTabletCount; ++index) {
      auto& tablet_write = *widened.request.add_writes();
      tablet_write = write.request.writes(0);
      tablet_write.set_tablet_id(kTabletId.value() + index);
      widened.rows += write.rows;
    }
    const auto call = WaitForCall(StartWrite(WaitForLeader(), widened));
    return *std::ranges::find(call.response.results(), 0, &WriteResult::write_index);
  }
};

TEST_F(ParallelApplyTest, KeepsRowsAndRetryRecordsOnEveryReplica) {
  const std::string compressible_note(5000, 'x');
  const WriteMessage write =
      MakeWrite(EncodeRow(Operation::kInsert, 1, 10, compressible_note) +
                EncodeRow(Operation::kInsert, 1, 20) + EncodeRow(Operation::kIncrement, 1, 3) +
                EncodeRow(Operation::kUpsert, 2, 1) + EncodeRow(Operation::kDelete, 2));
  const WriteResult result = WriteToAllTablets(write);
  ASSERT_EQ(result.row_errors_size(), 1);
  EXPECT_EQ(result.row_errors(0).code(), proto::RowError::KEY_EXISTS);
  world_.RunFor(1s);
  for (int server = 0; server < kServerCount; ++server) {
    EXPECT_GT(GetMetric(server, "parallel_applies_total"), 0) << "server " << server;
  }
  ExpectEqualChecksums(1);

  const int old_leader = WaitForLeader();
  IsolateServer(old_leader);
  const WriteResult retried = WaitForResult(StartWrite(WaitForLeader(old_leader), write));
  EXPECT_EQ(retried.SerializeAsString(), result.SerializeAsString());
  world_.RunFor(2s);
  EXPECT_EQ(GetRow(1), "13," + compressible_note);
  EXPECT_EQ(GetRow(2), "absent");
}

TEST_F(ParallelApplyTest, PreparedWritesAreValidatedLikeOthers) {
  const std::string compressible_note(5000, 'x');
  const std::string valid_row = EncodeRow(Operation::kUpsert, 1, 1, compressible_note);
  const WriteResult misrouted =
      WriteToAllTablets(MakeWrite(valid_row + EncodeRow(Operation::kUpsert, -1, 1, "")));
  EXPECT_THAT(misrouted.error().message(), testing::HasSubstr("row 1: the primary key belongs"));
  WriteMessage from_later_schema = MakeWrite(valid_row);
  from_later_schema.request.mutable_writes(0)->set_schema_version(schema_->version() + 1);
  EXPECT_EQ(WriteToAllTablets(from_later_schema).error().code(),
            TabletError::SCHEMA_NOT_YET_APPLIED);
  EXPECT_EQ(GetRow(1), "absent");

  std::string invalid_utf8 = EncodeRow(Operation::kUpsert, 2, 1, "x");
  invalid_utf8.back() = '\xff';
  EXPECT_EQ(WriteToAllTablets(MakeWrite(invalid_utf8)).row_errors_size(), 1);
  EXPECT_EQ(WriteToAllTablets(MakeWrite(valid_row)).row_errors_size(), 0);
  EXPECT_EQ(GetMetric(WaitForLeader(), "parallel_preparations_total"), 4);
  EXPECT_EQ(GetRow(1), "1," + compressible_note);
  ExpectEqualChecksums(1);
}

TEST_F(ParallelApplyTest, StagedRowsFillTheMemtable) {
  std::string rows;
  for (int64_t id = 0; id < kMaxVersionCount; ++id) rows += EncodeRow(Operation::kUpsert, id, id);
  WriteToAllTablets(MakeWrite(rows));
  world_.RunFor(1s);
  for (int server = 0; server < kServerCount; ++server) {
    EXPECT_GT(GetMetric(server, "parallel_applies_total"), 0) << "server " << server;
    EXPECT_GT(GetMetric(server, "storage_flushed_tablets_total"), 1) << "server " << server;
  }
  RestartAllServers();
  ExpectEqualChecksums(kMaxVersionCount);
}

}  // namespace
}  // namespace nyala::tserver
