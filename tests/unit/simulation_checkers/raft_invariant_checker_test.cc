#include "simulation/checkers/raft_invariant_checker.h"

#include <gtest/gtest.h>

namespace nyala::simulation {
namespace {

constexpr TabletId kTabletId(2);

TEST(RaftInvariantCheckerTest, DetectsSecondLeaderOfTerm) {
  RaftInvariantChecker checker;
  EXPECT_TRUE(checker.RecordLeader("a", kTabletId, Term(1)).ok());
  EXPECT_TRUE(checker.RecordLeader("b", kTabletId, Term(2)).ok());
  EXPECT_FALSE(checker.RecordLeader("c", kTabletId, Term(2)).ok());
}

TEST(RaftInvariantCheckerTest, DetectsDivergentEntryAndFallingTimestamp) {
  RaftInvariantChecker checker;
  EXPECT_TRUE(checker.RecordAppliedEntry("a", kTabletId, 1, Term(1), 10, "x").ok());
  EXPECT_TRUE(checker.RecordAppliedEntry("b", kTabletId, 1, Term(1), 10, "x").ok());
  EXPECT_FALSE(checker.RecordAppliedEntry("c", kTabletId, 1, Term(1), 10, "y").ok());
  EXPECT_FALSE(checker.RecordAppliedEntry("a", kTabletId, 2, Term(2), 10, "z").ok());
}

}  // namespace
}  // namespace nyala::simulation
