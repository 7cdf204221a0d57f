// Finds the splits in a server's quarantined replicas, for a recovery of the catalog.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "proto/quarantine.pb.h"
#include "replication/quarantine.h"
#include "tserver/tablet_state.h"

namespace nyala::tserver {

proto::TabletLineage MakeLineage(TabletId tablet_id, const TabletOrigin& origin);

// Used on the loop only.
class QuarantinedSplits {
 public:
  // Sets `quarantined_split_tablets`, or else `is_reading_quarantine`. A directory that cannot be
  // read, as after its deletion, is left out of one response and then read again.
  void DescribeSplits(replication::Quarantine& quarantine,
                      proto::DescribeTabletsResponse& response);

 private:
  using Tablets = std::vector<proto::DescribeTabletsResponse::Tablet>;

  // By encoded QuarantinedDirectory, which changes if more of its log becomes readable. Empty while
  // it is being read.
  std::map<std::string, std::optional<absl::StatusOr<Tablets>>> results_;
};

}  // namespace nyala::tserver
