#include "replication/health/degradation_status.h"

#include <gtest/gtest.h>

#include <array>
#include <cstddef>
#include <vector>

namespace nyala::replication {
namespace {

using proto::Degradation;

constexpr Degradation::Reason kSlow = Degradation::SLOW_RESPONSES;
constexpr Degradation::Reason kUnreachable = Degradation::UNREACHABLE_FOR_PEERS;

// Of nine servers, one per element of `reasons` reports the last.
bool IsDegraded(const std::vector<Degradation::Reason>& reasons, bool was_degraded = false,
                bool has_stalled = false) {
  std::array<proto::HealthReport, 9> reports;
  const ServerId observed_id(reports.size());
  ReportMap report_map;
  for (size_t index = 0; index < reports.size(); ++index) {
    report_map[ServerId(index + 1)] = &reports[index];
    if (index >= reasons.size()) continue;
    Degradation* observation = reports[index].add_observations();
    observation->set_server_id(observed_id.value());
    observation->set_reason(reasons[index]);
  }
  DegradationStatusMap previous;
  if (was_degraded) previous.try_emplace(observed_id);
  absl::btree_set<ServerId> stalled_ids;
  if (has_stalled) stalled_ids.insert(observed_id);
  return ComputeDegradationStatuses(ServerId(1), report_map, previous, stalled_ids)
      .contains(observed_id);
}

TEST(DegradationStatusTest, SlownessNeedsThreeObservers) {
  EXPECT_FALSE(IsDegraded({kSlow, kSlow}));
  EXPECT_FALSE(IsDegraded({kSlow, kUnreachable}));
  EXPECT_TRUE(IsDegraded({kSlow, kSlow, kSlow}));
}

TEST(DegradationStatusTest, UnreachabilityNeedsTwoObservers) {
  EXPECT_FALSE(IsDegraded({kUnreachable}));
  EXPECT_TRUE(IsDegraded({kUnreachable, kUnreachable}));
}

TEST(DegradationStatusTest, StallExplainsOnlyNewUnreachability) {
  EXPECT_FALSE(
      IsDegraded({kUnreachable, kUnreachable}, /*was_degraded=*/false, /*has_stalled=*/true));
  EXPECT_TRUE(
      IsDegraded({kUnreachable, kUnreachable}, /*was_degraded=*/true, /*has_stalled=*/true));
  EXPECT_TRUE(IsDegraded({kSlow, kSlow, kSlow}, /*was_degraded=*/false, /*has_stalled=*/true));
}

TEST(DegradationStatusTest, VerdictLastsWhileTwoObserversRemain) {
  EXPECT_TRUE(IsDegraded({kSlow, kSlow}, /*was_degraded=*/true));
  EXPECT_FALSE(IsDegraded({kUnreachable}, /*was_degraded=*/true));
}

}  // namespace
}  // namespace nyala::replication
