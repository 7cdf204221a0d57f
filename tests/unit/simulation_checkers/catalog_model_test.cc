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

TEST(CatalogModelTest, DecidesHistoryWithManyUnknownOutcomes) {
  for (const int drop_count : {20, 21}) {
    std::vector<CatalogOperation> operations;
    for (int index = 1; index <= 20; ++index) {
      const OrderConstraints order = {.start_time = index * 1ms, .is_outcome_unknown = true};
      operations.push_back({.order = order, .kind = Kind::kCreate, .name = "a", .token = index});
      operations.push_back({.order = order, .kind = Kind::kDrop, .name = "a"});
    }
    for (int index = 1; index <= drop_count; ++index) {
      operations.push_back(
          {.order = {index * 1s, index * 1s + 1ms}, .kind = Kind::kDrop, .name = "a"});
    }
    const absl::Status status = CheckCatalogHistory(operations);
    EXPECT_EQ(status.ok(), drop_count == 20);
    EXPECT_EQ(status.message().find("limit"), absl::string_view::npos);
  }
}

// Each successful drop needs one of the unknown creations, and any of them would do.
TEST(CatalogModelTest, DecidesLongHistoryWithInterchangeableCreations) {
  constexpr int kCreationCount = 30;
  std::vector<CatalogOperation> operations;
  int64_t token = 0;
  for (const std::string name : {"a", "b", "c"}) {
    for (int index = 1; index <= kCreationCount; ++index) {
      const OrderConstraints order = {.start_time = index * 1ms, .is_outcome_unknown = true};
      operations.push_back({.order = order, .kind = Kind::kCreate, .name = name, .token = ++token});
      operations.push_back({.order = order, .kind = Kind::kDrop, .name = name});
    }
  }
  Duration time = 1s;
  for (int round = 0; round < 10; ++round) {
    for (const std::string name : {"a", "b", "c"}) {
      operations.push_back({.order = {time, time + 1ms}, .kind = Kind::kDrop, .name = name});
      operations.push_back({.order = {time + 2ms, time + 3ms}, .kind = Kind::kList});
      time += 1s;
    }
  }
  EXPECT_EQ(CheckCatalogHistory(operations), absl::OkStatus());
}

}  // namespace
}  // namespace nyala::simulation
