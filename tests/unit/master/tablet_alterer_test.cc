// Which tablets make a DDL operation wait.
#include "master/ddl/tablet_alterer.h"

#include <gtest/gtest.h>

#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

constexpr TabletId kTabletId(2);

// The old half is {1, 2, 3}, and the new half {1, 2, 4}.
TEST(TabletAltererTest, JointConfigurationNeedsALiveMajorityInBothHalves) {
  ClusterModel model;
  model.AddServers(4);
  model.CreateTable("events", 1);
  model.CommitConfiguration(kTabletId, {.members = {{{ServerId(1)}},
                                                    {{ServerId(2)}},
                                                    {{ServerId(3)}, Role::kOutgoing},
                                                    {{ServerId(4)}, Role::kIncoming}},
                                        .replaced_server_id = ServerId(3)});
  model.ElectLeader(kTabletId, ServerId(1));
  model.StopServer(ServerId(2));
  model.AdvanceTime(2 * model.options.liveness_timeout);
  EXPECT_FALSE(WouldTabletBlockChange(model.catalog, model.view, kTabletId));
  model.StopServer(ServerId(3));
  model.AdvanceTime(2 * model.options.liveness_timeout);
  ASSERT_EQ(model.view.FindLiveLeader(kTabletId), ServerId(1));
  EXPECT_TRUE(WouldTabletBlockChange(model.catalog, model.view, kTabletId));
}

TEST(TabletAltererTest, DroppedTabletThatAnEarlierRecoveryKeptBlocksNothing) {
  ClusterModel source;
  source.AddServers(3);
  source.CreateTable("events", 1);
  proto::CatalogSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(source.catalog.EncodeSnapshot()));
  snapshot.set_next_tablet_id(500);
  for (const uint64_t bound : {3, 500}) snapshot.add_unknown_tablet_id_bounds(bound);

  ClusterModel model;  // Its servers have no replicas.
  ASSERT_EQ(model.catalog.RestoreSnapshot(snapshot.SerializeAsString()), absl::OkStatus());
  model.AddServers(3);
  EXPECT_FALSE(WouldTabletBlockChange(model.catalog, model.view, kTabletId));
}

}  // namespace
}  // namespace nyala::master
