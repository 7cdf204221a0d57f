// Writes to flushed rows of a table with a version column, which read only what they need.
#include <algorithm>
#include <string>

#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class VersionLookupTest : public TserverFixture {
 protected:
  static constexpr int64_t kRowCount = 8;

  // `count` is the version. Each row has version 5, and a note of `note_bytes`.
  void FlushRows(size_t note_bytes) {
    schema_ = *schema::Schema::Create({schema_->columns().begin(), schema_->columns().end()},
                                      {"id"}, "count");
    StartCluster();
    simulation::SeededRandom random(1);
    while (note_.size() < note_bytes) note_ += std::to_string(random.GenerateUint64());
    for (int64_t id = 0; id < kRowCount; ++id) {
      ASSERT_FALSE(WriteRows(EncodeRow(Operation::kUpsert, id, 5, note_)).has_error());
    }
    CheckpointAllReplicas();
    RestartAllServers();
  }

  std::string note_;
};

TEST_F(VersionLookupTest, WholeRowsAndDeletesReadNoOtherColumn) {
  FlushRows(/*note_bytes=*/40'000);
  uint64_t read_bytes = 0;
  simulation::SimulatedDisk& disk = nodes_[WaitForLeader()]->disk();
  disk.SetReadFault([&](const std::string& path, uint64_t /*offset*/, uint64_t size) {
    // The scrub reads larger parts.
    if (path.ends_with(".extents") && size < 2 * note_.size()) read_bytes += size;
    return false;
  });
  ASSERT_FALSE(WriteRows(EncodeRow(Operation::kUpsert, 0, 4, "old") +
                         EncodeRow(Operation::kUpsert, 2, 6, "new") +
                         EncodeRow(Operation::kDelete, 4, 4) + EncodeRow(Operation::kDelete, 6, 5))
                   .has_error());
  disk.SetReadFault(nullptr);
  EXPECT_GT(read_bytes, 0);
  EXPECT_LT(read_bytes, 10'000);
  EXPECT_TRUE(GetRow(0) == "5," + note_);
  EXPECT_EQ(GetRow(2), "6,new");
  EXPECT_TRUE(GetRow(4) == "5," + note_);
  EXPECT_EQ(GetRow(6), "absent");
}

TEST_F(VersionLookupTest, PartialRowAfterAnIgnoredOneKeepsTheStoredCells) {
  FlushRows(/*note_bytes=*/10);
  ASSERT_FALSE(
      WriteRows(EncodeRow(Operation::kUpsert, 0, 4, "old") + EncodeRow(Operation::kUpdate, 0, 6))
          .has_error());
  EXPECT_EQ(GetRow(0), "6," + note_);

  // Separate writers, whose writes queue behind the first lookup and share the next.
  const int leader = WaitForLeader();
  const CallRef<proto::WriteResponse> calls[] = {
      StartWrite(leader, MakeWrite(EncodeRow(Operation::kUpsert, 1, 4, "old"), 2)),
      StartWrite(leader, MakeWrite(EncodeRow(Operation::kUpsert, 2, 4, "old"), 3)),
      StartWrite(leader, MakeWrite(EncodeRow(Operation::kUpdate, 2, 6), 4)),
      StartWrite(leader, MakeWrite(EncodeRow(Operation::kUpdate, 1, 6), 5))};
  for (const auto& call : calls) ASSERT_FALSE(WaitForResult(call).has_error());
  for (const int64_t id : {1, 2}) EXPECT_EQ(GetRow(id), "6," + note_);
}

TEST_F(VersionLookupTest, TombstonesDoNotCountTowardsTheByteLimitOfAGet) {
  constexpr int kDeletedKeyCount = 5000;
  options_.max_get_response_bytes = 256;
  FlushRows(/*note_bytes=*/10);
  ASSERT_FALSE(WriteRows(EncodeRow(Operation::kDelete, 0, 6)).has_error());
  CheckpointAllReplicas();
  RestartAllServers();

  proto::GetRequest request;
  request.set_accepts_partial_results(true);
  proto::GetRequest::TabletRead& read = *request.add_reads();
  read.set_tablet_id(kTabletId.value());
  read.set_schema_version(schema_->version());
  for (int index = 0; index <= kDeletedKeyCount; ++index) {
    const int64_t id = index < kDeletedKeyCount ? 0 : 1;
    read.add_encoded_keys(*schema::EncodeKey(*schema_, {{schema::Value(id)}}));
  }
  const auto result =
      WaitForResult(StartCall<proto::GetResponse>(WaitForLeader(), proto::METHOD_GET, request));
  ASSERT_EQ(result.row_sizes_size(), kDeletedKeyCount + 1);
  EXPECT_EQ(std::ranges::count(result.row_sizes(), -1), kDeletedKeyCount);
  EXPECT_GT(result.row_sizes(kDeletedKeyCount), 0);
}

}  // namespace
}  // namespace nyala::tserver
