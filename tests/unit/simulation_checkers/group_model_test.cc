// Each promise of conditional and atomic writes has a history that breaks it, and one that keeps
// it.
#include "simulation/checkers/group_model.h"

#include <gtest/gtest.h>

namespace nyala::simulation {
namespace {

using Kind = KeyOperation::Kind;
using Outcome = KeyOperation::Outcome;
using Step = GroupOperation::Step;

Step MakeStep(Kind kind, size_t item, int64_t tag, Outcome outcome = Outcome::kSuccess) {
  Step step{item, {.kind = kind, .outcome = outcome}};
  step.operation.columns.set(kTagColumn);
  step.operation.cells[kTagColumn] = tag;
  return step;
}

Step MakeClaim(int64_t expected_tag, int64_t tag, Outcome outcome) {
  Step step = MakeStep(Kind::kUpdate, 0, tag, outcome);
  step.operation.condition = {kTagColumn, expected_tag};
  return step;
}

GroupOperation MakeScan(int64_t first_tag, int64_t second_tag, Duration start_time) {
  return {{start_time, start_time + 1s},
          {MakeStep(Kind::kScan, 0, first_tag), MakeStep(Kind::kScan, 1, second_tag)}};
}

// The history starts with the tags 1 and 2.
bool IsValid(GroupHistory history) {
  history.emplace_back(
      GroupOperation{{1s, 2s}, {MakeStep(Kind::kInsert, 0, 1), MakeStep(Kind::kInsert, 1, 2)}});
  return CheckGroupHistory(history).ok();
}

TEST(GroupModelTest, DetectsTwoClaimsOfOneValue) {
  const GroupOperation claim{{3s, 5s}, {MakeClaim(1, 3, Outcome::kSuccess)}};
  const GroupOperation failed_claim{{3s, 5s}, {MakeClaim(1, 4, Outcome::kConditionFailed)}};
  EXPECT_TRUE(IsValid({claim, failed_claim}));
  EXPECT_FALSE(IsValid({claim, GroupOperation{{3s, 5s}, {MakeClaim(1, 4, Outcome::kSuccess)}}}));
  EXPECT_FALSE(IsValid({failed_claim}));
}

TEST(GroupModelTest, DetectsScanOfHalfAGroup) {
  const GroupOperation write{{.start_time = 3s, .is_outcome_unknown = true},
                             {MakeStep(Kind::kUpdate, 0, 3), MakeStep(Kind::kUpdate, 1, 4)}};
  EXPECT_TRUE(IsValid({write, MakeScan(1, 2, 4s), MakeScan(3, 4, 6s)}));
  EXPECT_FALSE(IsValid({write, MakeScan(3, 2, 4s)}));
}

TEST(GroupModelTest, DetectsEffectOfRejectedGroup) {
  const GroupOperation write{
      {3s, 4s}, {MakeStep(Kind::kUpdate, 1, 3), MakeClaim(9, 4, Outcome::kConditionFailed)}};
  EXPECT_TRUE(IsValid({write, MakeScan(1, 2, 5s)}));
  EXPECT_FALSE(IsValid({write, MakeScan(1, 3, 5s)}));
}

}  // namespace
}  // namespace nyala::simulation
