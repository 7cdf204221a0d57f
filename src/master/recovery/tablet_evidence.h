// What the copy of the catalog and the tablet servers together say about each tablet of a table.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "master/catalog/catalog.h"
#include "master/recovery/tablet_inventory.h"

namespace nyala::master {

using RangeBounds = std::pair<std::string, std::string>;  // An empty upper bound is unbounded.

// The evidence of a root that has split describes its partition: `state` is the best one among
// `children`, and the seal of any descendant counts.
struct TabletEvidence {
  enum class State : uint8_t {
    // A voter has deleted its replica, and no majority is left. The tablet was dropped, was never
    // completely created, or has moved to lost servers.
    kDeleted,
    kLost,         // All voters are lost, and no replica is left.
    kQuarantined,  // Likewise, but a forced recovery can import a quarantined replica.
    kMinority,     // A forced recovery can rebuild the tablet from a survivor.
    kMajority,
  };

  // Clients may have known the tablet.
  bool WasVisible() const { return is_listed || has_rows || !children.empty(); }

  // Its range was completely created after the copy. If no tablet of that range is sealed, none has
  // been deleted either, so a missing bucket is on a server that has not answered.
  bool IsNewAndInUse() const { return !is_listed && WasVisible() && state == State::kMajority; }

  bool CanBeRebuilt() const { return state > State::kLost || survivor_configuration; }
  const Configuration& GetRecoveredConfiguration() const {
    return survivor_configuration ? *survivor_configuration : configuration;
  }

  TabletId id;
  RangeBounds bounds;
  uint32_t bucket = 0;
  uint32_t bucket_count = 0;
  Configuration configuration;  // The most recent one.
  State state = State::kMajority;
  bool is_listed = false;  // In a visible range of the copy.
  TabletId sealed_id;      // Its own ID or that of a descendant. Zero if none is sealed.
  bool has_rows = false;
  bool has_missing_replica = false;  // A voter has answered without one.
  // For kDeleted, if a member still has a replica. It may have missed moves to lost servers, which
  // replace the missing members here, so that a forced recovery can rebuild the tablet.
  std::optional<Configuration> survivor_configuration;
  bool has_lost_member = false;  // With it: whether a single move suffices to explain that.

  std::vector<TabletEvidence> children;  // In key order. Keys without a known tablet have the ID 0.
  proto::TabletLineage lineage;          // Of an element of `children`.
  // By parent. A published split is empty if only its descendants are known.
  std::map<TabletId, proto::TabletSplit> reserved_splits;
  std::map<TabletId, proto::TabletSplit> published_splits;
};

using EvidenceMap = std::map<TabletId, TabletEvidence>;  // By root.

void AdoptNewerConfiguration(const proto::Configuration& reported, Configuration& configuration);

// Sets `tablet.state`, given the servers that have a replica.
void ClassifyTablet(const ServerIds& holder_ids, const TabletInventory& inventory,
                    TabletEvidence& tablet);

// Covers the tablets that `table` lists in `copy`, and those of `reported_tablets` from
// `first_uncertain_id` on. The copy is right about lower IDs.
EvidenceMap CollectEvidence(const Catalog& copy, const Table& table, TabletId first_uncertain_id,
                            const ReportedTablets& reported_tablets,
                            const TabletInventory& inventory);

}  // namespace nyala::master
