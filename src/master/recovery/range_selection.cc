// A range can be dropped and added again, so several generations of tablets may have the same
// bounds. A table has one operation at a time, which assigns IDs in the order of the buckets. So a
// tablet's ID exceeds every ID of an earlier generation by more than its bucket.
#include "master/recovery/range_selection.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>

namespace nyala::master {
namespace {

using State = TabletEvidence::State;
using Tablets = std::vector<const TabletEvidence*>;

struct Candidate {
  const TabletEvidence* best_tablet = nullptr;
  Tablets tablets;  // By bucket.
};

bool OverlapsAnyRange(const RangeMap& ranges, const RangeBounds& bounds) {
  const auto reaches = [](const RangeBounds& left, const RangeBounds& right) {
    return left.second.empty() || left.second > right.first;
  };
  const auto next = ranges.lower_bound(bounds);
  return (next != ranges.end() && reaches(bounds, next->first)) ||
         (next != ranges.begin() && reaches(std::prev(next)->first, bounds));
}

// An earlier recovery may have replaced a lost or quarantined tablet by an empty one.
State RankReplicas(const TabletEvidence& tablet) {
  return std::min(tablet.state, State::kMinority);
}

// A tablet becomes visible only after its predecessor has ended. An empty successor may belong to
// an unfinished operation, and a tablet that lacks a replica to an abandoned attempt.
auto RankTablet(const TabletEvidence* tablet) {
  const uint64_t id = tablet->id.value();
  return std::tuple(RankReplicas(*tablet), tablet->WasVisible(),
                    tablet->WasVisible() || !tablet->has_missing_replica,
                    tablet->WasVisible() ? id : UINT64_MAX - id);
}

// Removes `ended`, the earlier generations, and what is certainly of its own generation.
void RemoveGeneration(const TabletEvidence& ended, Tablets& tablets) {
  std::erase_if(tablets, [&](const TabletEvidence* tablet) {
    return tablet->id.value() <= ended.id.value() + tablet->bucket ||
           (ended.is_listed && tablet->is_listed);
  });
}

void RemoveDroppedTablets(Tablets& tablets, const LostServers& lost_servers) {
  for (const TabletEvidence* tablet : Tablets(tablets.rbegin(), tablets.rend())) {
    if (tablet->sealed_id) RemoveGeneration(*tablet, tablets);
  }
  // Deletion starts when all buckets are sealed. So beside an unsealed replica, a tablet that seems
  // deleted has moved to lost servers. Otherwise the lost tablets were dropped with it.
  // If too few servers are lost for that, the unsealed replicas have missed the drop. A single
  // replica may also be absent because of damage, so the deleted tablets must outnumber them.
  const auto count_listed_tablets = [&](State state) {
    return std::ranges::count_if(
        tablets, [&](const auto* tablet) { return tablet->is_listed && tablet->state == state; });
  };
  const auto minority_count = count_listed_tablets(State::kMinority);
  // A replica that has missed one move also lacks its peers.
  const bool may_have_missed_moves = std::ranges::all_of(tablets, [](const auto* tablet) {
    return !tablet->is_listed || tablet->state != State::kDeleted ||
           (tablet->survivor_configuration && tablet->has_lost_member);
  });
  const bool is_listed_range_dropped = !may_have_missed_moves &&
                                       count_listed_tablets(State::kDeleted) > minority_count &&
                                       count_listed_tablets(State::kMajority) == 0 &&
                                       (minority_count == 0 || !lost_servers.CanHoldTablet());
  // An unlisted tablet belongs to a live range if another bucket of its generation is in use.
  const Tablets all_tablets = tablets;
  const auto is_range_live = [&](const TabletEvidence& tablet) {
    if (tablet.is_listed) return !is_listed_range_dropped;
    return std::ranges::any_of(all_tablets, [&](const TabletEvidence* other) {
      return other->IsNewAndInUse() &&
             other->id.value() + tablet.bucket == tablet.id.value() + other->bucket;
    });
  };
  std::erase_if(tablets, [&](const TabletEvidence* tablet) {
    if (tablet->state != State::kDeleted) return tablet->is_listed && is_listed_range_dropped;
    return !tablet->CanBeRebuilt() || !is_range_live(*tablet);
  });
}

// The other tablets of the bucket of `visible` show where its generation begins and ends.
void RemoveOtherGenerations(const TabletEvidence& visible, Tablets& tablets) {
  for (const TabletEvidence* other : Tablets(tablets)) {
    if (other->bucket != visible.bucket) continue;
    if (other->id > visible.id) {
      std::erase_if(tablets, [&](const auto* tablet) { return tablet->id >= other->id; });
    } else if (other->id < visible.id && other->has_rows) {
      RemoveGeneration(*other, tablets);
    }
  }
}

// All of `tablets` have the same bounds and bucket count.
std::optional<Candidate> AssembleRange(Tablets tablets, const LostServers& lost_servers) {
  RemoveDroppedTablets(tablets, lost_servers);
  if (tablets.empty()) return std::nullopt;
  const TabletEvidence& best = *std::ranges::max(tablets, {}, RankTablet);
  if (best.WasVisible()) RemoveOtherGenerations(best, tablets);
  const auto rank_in_bucket = [&](const TabletEvidence* tablet) {
    const bool is_consecutive =
        tablet->id.value() + best.bucket == best.id.value() + tablet->bucket;
    return std::tuple(RankReplicas(*tablet), is_consecutive, RankTablet(tablet));
  };
  Candidate candidate{&best, Tablets(best.bucket_count)};
  for (const TabletEvidence* tablet : tablets) {
    const TabletEvidence*& selected = candidate.tablets[tablet->bucket];
    if (selected == nullptr || rank_in_bucket(tablet) > rank_in_bucket(selected)) selected = tablet;
  }
  if (std::ranges::count(candidate.tablets, nullptr) != 0 && lost_servers.count == 0 &&
      !best.is_listed && !IsRangeNewAndInUse(candidate.tablets)) {
    return std::nullopt;
  }
  for (const TabletEvidence*& tablet : candidate.tablets) {
    if (tablet != nullptr && tablet->state == State::kLost) tablet = nullptr;
  }
  return candidate;
}

}  // namespace

bool IsRangeNewAndInUse(const Tablets& tablets) {
  return std::ranges::any_of(tablets, [](const TabletEvidence* tablet) {
    return tablet != nullptr && tablet->IsNewAndInUse();
  });
}

RangeMap SelectRanges(const EvidenceMap& tablets, const LostServers& lost_servers) {
  std::map<std::pair<RangeBounds, uint32_t>, Tablets> groups;
  for (const auto& [id, tablet] : tablets) {
    groups[{tablet.bounds, tablet.bucket_count}].push_back(&tablet);
  }
  std::vector<Candidate> candidates;
  for (auto& [key, group] : groups) {
    if (auto candidate = AssembleRange(std::move(group), lost_servers)) {
      candidates.push_back(*std::move(candidate));
    }
  }
  std::ranges::sort(candidates, std::greater(),
                    [](const Candidate& candidate) { return RankTablet(candidate.best_tablet); });
  RangeMap ranges;
  for (Candidate& candidate : candidates) {
    const RangeBounds& bounds = candidate.best_tablet->bounds;
    if (!OverlapsAnyRange(ranges, bounds)) ranges[bounds] = std::move(candidate.tablets);
  }
  return ranges;
}

}  // namespace nyala::master
