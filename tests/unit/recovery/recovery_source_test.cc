#include "master/recovery/recovery_source.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nyala::master {
namespace {

constexpr ServerId kPreviousId{3};

TEST(RecoverySourceTest, OrdersByTermIndexIntegrityPreviousSelectionAndQuarantine) {
  std::vector<RecoveryCandidate> candidates;
  for (const RecoveryCandidate& better : std::vector<RecoveryCandidate>{
           {.server_id = ServerId(9), .last_term = 1, .last_index = 5, .is_corrupt = true},
           {.server_id = ServerId(1), .last_term = 1, .last_index = 5, .is_quarantined = true},
           {.server_id = ServerId(2), .last_term = 1, .last_index = 5},
           {.server_id = kPreviousId, .last_term = 1, .last_index = 5, .is_quarantined = true},
           {ServerId(4), 1, 6, /*is_corrupt=*/true, /*is_quarantined=*/true},
           {ServerId(5), 2, 3, /*is_corrupt=*/true, /*is_quarantined=*/true}}) {
    candidates.push_back(better);
    EXPECT_EQ(SelectRecoverySource(candidates, kPreviousId).replica.server_id, better.server_id);
  }
}

TEST(RecoverySourceTest, OnlyACorruptSourceGetsThePeersOutsideOfQuarantine) {
  std::vector<RecoveryCandidate> candidates = {
      {.server_id = ServerId(1), .last_index = 2},
      {.server_id = ServerId(2), .last_index = 1, .is_corrupt = true},
      {.server_id = ServerId(3), .last_index = 1, .is_quarantined = true}};
  EXPECT_THAT(SelectRecoverySource(candidates, {}).peer_ids, testing::IsEmpty());
  candidates[0].is_corrupt = true;
  EXPECT_THAT(SelectRecoverySource(candidates, {}).peer_ids, testing::ElementsAre(ServerId(2)));
}

}  // namespace
}  // namespace nyala::master
