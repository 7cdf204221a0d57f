#include "simulation/checkers/catalog_model.h"

#include <gtest/gtest.h>

namespace nyala::simulation {
namespace {

using Kind = CatalogOperation::Kind;

bool MayListAfterUnknownAlter(const std::string& name, const TableSummary& table) {
  const CatalogOperation create{.order = {1s, 2s}, .kind = Kind::kCreate, .name = "a", .token = 1};
  const CatalogOperation alter{.order = {.start_time = 3s, .is_outcome_unknown = true},
                               .kind = Kind::kAlter,
                               .name = "b",
                               .token = 2,
                               .creation_token = 1};
  const CatalogOperation list{.order = {4s, 5s}, .result = {{{name, table}}}};
  return CheckCatalogHistory({create, alter, list}).ok();
}

TEST(CatalogModelTest, DetectsPartialAlteration) {
  EXPECT_TRUE(MayListAfterUnknownAlter("a", {1, {1}, {1}}));
  EXPECT_TRUE(MayListAfterUnknownAlter("b", {1, {1, 2}, {1, 2}}));
  EXPECT_FALSE(MayListAfterUnknownAlter("b", {1, {1, 2}, {1}}));
  EXPECT_FALSE(MayListAfterUnknownAlter("a", {1, {1, 2}, {1, 2}}));
}

}  // namespace
}  // namespace nyala::simulation
