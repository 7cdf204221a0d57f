// Combines the health reports of a server and its peers into the set of degraded servers. Has no
// I/O. See journal/decisions/server-health.md.
#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "base/ids.h"
#include "base/units.h"
#include "proto/health.pb.h"

namespace nyala::replication {

struct DegradationStatus {
  proto::Degradation degradation;
  // Enough servers observe it. Otherwise the degraded server has said so itself, or is this server.
  bool has_quorum = false;
  MonotonicTime start_time;                        // Set by HealthMonitor.
  absl::btree_set<ServerId> cut_off_observer_ids;  // Those that report UNREACHABLE_FOR_PEERS.
};

using DegradationStatusMap = absl::btree_map<ServerId, DegradationStatus>;
using ReportMap = absl::btree_map<ServerId, const proto::HealthReport*>;

// `reports` has an entry for this server and for each running peer; no other server gets a verdict.
// A server's observation of itself needs no quorum. At most half as many servers as there are peers
// are degraded, and those in `previous` come first.
//
// That a server in `stalled_ids` is unreachable starts no verdict: its stall explains the reports.
DegradationStatusMap ComputeDegradationStatuses(ServerId self_id, const ReportMap& reports,
                                                const DegradationStatusMap& previous,
                                                const absl::btree_set<ServerId>& stalled_ids = {});

}  // namespace nyala::replication
