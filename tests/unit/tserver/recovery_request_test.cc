// The revocation of requests for a forced recovery.
#include "proto/replication.pb.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class RecoveryRequestTest : public TserverFixture {
 protected:
  absl::Status SendRequest(BootId boot_id, LogIndex catalog_index, bool has_tablet) {
    proto::RecoverReplicasRequest request;
    request.set_boot_id(boot_id.value());
    request.set_catalog_index(catalog_index);
    if (has_tablet) request.add_tablet_ids(kTabletId.value());
    return WaitForCall(StartCall<proto::RecoverReplicasResponse>(0, proto::METHOD_RECOVER_REPLICAS,
                                                                 request))
        .status;
  }
};

TEST_F(RecoveryRequestTest, RevokedRequestIsRefusedAlsoAfterARestart) {
  StartCluster();
  const BootId boot_id = GetHost(0).GetBootId();
  EXPECT_EQ(SendRequest(boot_id, 11, /*has_tablet=*/false), absl::OkStatus());
  EXPECT_TRUE(absl::IsAborted(SendRequest(boot_id, 10, /*has_tablet=*/true)));
  EXPECT_EQ(SendRequest(boot_id, 11, /*has_tablet=*/true), absl::OkStatus());
  RestartAllServers();
  EXPECT_TRUE(absl::IsAborted(SendRequest(boot_id, 10, /*has_tablet=*/true)));
}

}  // namespace
}  // namespace nyala::tserver
