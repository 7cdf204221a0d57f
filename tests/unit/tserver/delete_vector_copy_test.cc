// Stored delete vectors in copies and scrubs.
#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

constexpr const char* kUpdateMetric = "storage_delete_vector_updates_total";
constexpr const char* kExtentDirectory = "/data/current/extents";

class DeleteVectorCopyTest : public TserverFixture {
 protected:
  static constexpr int64_t kRowCount = 2000;

  // Leaves two segments and their delete vectors on each server.
  void SetUp() override {
    options_.storage.min_tier_bytes = 1;
    // Below this level, no checkpoint records the vectors.
    heartbeat_response_.set_feature_level(kRelease06FeatureLevel);
    StartCluster();
    for (const int64_t step : {1, 16}) {
      std::string rows;
      for (int64_t id = 0; id < kRowCount; id += step)
        rows += EncodeRow(Operation::kUpsert, id, step);
      ASSERT_FALSE(WriteRows(rows).has_error());
      world_.RunFor(1s);
      CheckpointAllReplicas();
    }
    world_.RunFor(60s);
    for (int server = 0; server < kServerCount; ++server) {
      ASSERT_EQ(GetMetric(server, kUpdateMetric), 1);
      ASSERT_EQ(ListExtentFiles(server).size(), 3);
    }
  }

  // Oldest first.
  std::vector<std::string> ListExtentFiles(int server) {
    const std::string directory = kExtentDirectory;
    std::vector<std::string> paths = nodes_[server]->disk().ListDirectory(directory).value();
    for (std::string& path : paths) path.insert(0, directory + "/");
    std::ranges::sort(paths);
    return paths;
  }

  // Without the sync, a power loss could restore the file.
  void RemoveExtentFile(int server, const std::string& path) {
    EXPECT_TRUE(nodes_[server]->disk().Remove(path).ok());
    EXPECT_TRUE(nodes_[server]->disk().SyncDirectory(kExtentDirectory).ok());
  }

  // Returns the follower.
  int RestoreFollowerByCopy() {
    const int follower = (WaitForLeader() + 1) % kServerCount;
    for (const std::string& path : ListExtentFiles(follower)) RemoveExtentFile(follower, path);
    RestartAllServers();
    world_.RunFor(60s);
    EXPECT_GT(GetMetric(follower, "copy_bytes_received_total"), 0);
    return follower;
  }
};

TEST_F(DeleteVectorCopyTest, CopyIncludesTheVectors) {
  const int follower = RestoreFollowerByCopy();
  ExpectEqualChecksums(kRowCount);
  world_.RunFor(60s);
  EXPECT_EQ(GetMetric(follower, kUpdateMetric), 1);
}

TEST_F(DeleteVectorCopyTest, LostVectorsFailNoStartScrubOrCopy) {
  for (int server = 0; server < kServerCount; ++server) {
    RemoveExtentFile(server, ListExtentFiles(server).back());
  }
  const int follower = RestoreFollowerByCopy();
  ExpectEqualChecksums(kRowCount);
  world_.RunFor(60s);
  for (int server = 0; server < kServerCount; ++server) {
    EXPECT_EQ(GetMetric(server, kUpdateMetric), 2);
    EXPECT_EQ(GetMetric(server, "corrupt_replicas_total"), server == follower ? 1 : 0);
  }
}

}  // namespace
}  // namespace nyala::tserver
