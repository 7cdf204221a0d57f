#include "simulation/checkers/key_ownership_checker.h"

#include <gtest/gtest.h>

namespace nyala::simulation {
namespace {

constexpr TabletId kParentId{2};
constexpr TabletId kLeftId{3};
constexpr TabletId kRightId{4};

class KeyOwnershipCheckerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(checker_.RecordSplit(kParentId, 10, {"m", kLeftId, kRightId}).ok());
  }

  KeyOwnershipChecker checker_;
};

TEST_F(KeyOwnershipCheckerTest, AcceptsEntriesOfALaggingReplica) {
  EXPECT_TRUE(checker_.RecordWrite(kRightId, 11, "m").ok());
  EXPECT_TRUE(checker_.RecordWrite(kParentId, 9, "m").ok());
  EXPECT_TRUE(checker_.RecordSplit(kParentId, 10, {"m", kLeftId, kRightId}).ok());
}

TEST_F(KeyOwnershipCheckerTest, RejectsWritesOutsideOfTheOwnedKeysOrTime) {
  EXPECT_FALSE(checker_.RecordWrite(kParentId, 11, "a").ok());
  EXPECT_FALSE(checker_.RecordWrite(kLeftId, 10, "a").ok());
  EXPECT_FALSE(checker_.RecordWrite(kLeftId, 11, "m").ok());
  EXPECT_FALSE(checker_.RecordWrite(kRightId, 11, "a").ok());
}

TEST_F(KeyOwnershipCheckerTest, RejectsSplitsThatGiveAKeyTwoOwners) {
  EXPECT_FALSE(checker_.RecordSplit(kParentId, 11, {"c", TabletId(5), TabletId(6)}).ok());
  EXPECT_FALSE(checker_.RecordSplit(kRightId, 11, {"c", TabletId(5), TabletId(6)}).ok());
  EXPECT_FALSE(checker_.RecordSplit(kLeftId, 11, {"c", TabletId(5), kRightId}).ok());
}

}  // namespace
}  // namespace nyala::simulation
