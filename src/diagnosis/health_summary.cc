#include "diagnosis/health_summary.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "absl/time/time.h"
#include "base/units.h"
#include "diagnosis/witness_survey.h"
#include "rpc/degradation.h"

namespace nyala::diagnosis {
namespace {

using enum FindingKind;
using enum HealthState;

constexpr size_t kMaxListedCountPerKind = 5;
// One stall makes a server degraded for a few seconds, which needs no operator.
constexpr Duration kMinReportedDegradation = 10s;
// A large cluster always has some slow machines. With one for this many tablet servers, the others
// can lead their tablets.
constexpr int kMinServerCountPerSlowServer = 10;
constexpr Duration kMaxStandbyLag = 30s;
constexpr std::chrono::seconds kCertificateWarningPeriod = 30 * 24h;

struct KindDescription {
  const char* name;
  HealthState severity;
  const char* next_step;
};

constexpr char kDiskStep[] =
    "Free disk space, drop tables or ranges, enlarge the disk, or add tablet servers.";
constexpr char kCertificateStep[] =
    "Run `nyala cert issue --replace` for that server, and restart it. If ca.crt is what expires, "
    "replace the authority first.";

// By FindingKind.
constexpr std::array<KindDescription, kFindingKindCount> kDescriptions = {{
    {"no_leader_master", kUnavailable,
     "Start a majority of the masters, and check their logs and `/readyz`. A new cluster needs "
     "`nyala cluster init`. If a majority is lost for good, see `nyala master recover --dry-run`."},
    {"unavailable_tablets", kUnavailable,
     "Start their tablet servers. If those are lost for good, see "
     "`nyala cluster recover --dry-run ADDRESS...`. If all replicas of a tablet are corrupt, no "
     "repair follows: check their disks, and restore its table from a backup, or copy the readable "
     "rows to a new table."},
    {"checksum_mismatch", kDegraded,
     "Keep copies of the listed servers' data directories and logs, and check their hardware."},
    {"unverified_checksum", kDegraded, "Repeat `nyala cluster check --checksum`."},
    {"master_group", kDegraded,
     "Start any master that is down. If it is lost for good, run `nyala master remove ADDRESS`, "
     "and "
     "`nyala master add` for its replacement."},
    {"disk_full", kDegraded, kDiskStep},
    {"certificate_expired", kDegraded, kCertificateStep},
    {"under_replicated_tablets", kDegraded,
     "Start any tablet server that is down, or wait for the repair. Stop no other server "
     "meanwhile."},
    {"lagging_replicas", kDegraded,
     "They are restored from other replicas. If that does not end, read the servers' logs."},
    {"missing_witnesses", kDegraded,
     "Start those witnesses, or check the network to them. Stop no other server meanwhile. If they "
     "are lost for good, and this server's disk was not restored, restart it with their IDs in "
     "`--lost-witnesses`."},
    {"degraded_server", kDegraded,
     "Check that server's disk, network, CPU load and --advertise address."},
    {"stuck_ddl", kDegraded,
     "Provide what it needs; the operation then finishes by itself. Dropping a table ends its "
     "creation."},
    {"standby_lag", kDegraded,
     "Start `nyalad replicator`, and check the source cluster and the link to it. If the source is "
     "lost, run `nyala replication promote`."},
    {"moving_tablets", kRebalancing, "None is needed. `nyala cluster check --wait SECONDS` waits."},
    {"changing_witnesses", kRebalancing,
     "Stop no server until `nyala cluster check --wait SECONDS` passes. That takes seconds, or up "
     "to a minute while a witness is down."},
    {"blocked_repair", kWarning,
     "Add a tablet server with free disk space, or start one that is down."},
    {"unreachable_server", kWarning,
     "Start it, or check its log and network. If it is gone for good, run "
     "`nyala cluster drain ADDRESS`."},
    {"slow_server", kWarning,
     "Check that server's disk, network and CPU load. It leads nothing, but still stores and "
     "votes."},
    {"too_few_locations", kWarning,
     "Start a tablet server in a third location, or run `nyala cluster drain ADDRESS --cancel`."},
    {"disk_low", kWarning, kDiskStep},
    {"delayed_expiry", kWarning,
     "Correct the servers' clocks. If they are right, run `nyala table alter TABLE "
     "--roll-retention never`, and set the retention again; that drops the expired ranges."},
    {"certificate_expiring", kWarning, kCertificateStep},
    {"quarantined_data", kWarning,
     "Read the cause in its log, and check the disk. A `discarded-*` directory that remains after "
     "the "
     "repair may have the only copy of rows that a recovery has omitted. If any are missing, run "
     "`nyala replica export`. Then delete it."},
    {"retained_data", kWarning,
     "If a rebuilt tablet lacks rows, run `nyala replica export` on each `retained-*` directory in "
     "the server's data directory. Then delete it with `nyala replica delete`."},
    {"omitted_replicas", kWarning,
     "If a table or range is missing, get its rows with `nyala replica export`. Then run "
     "`nyala cluster drain ADDRESS --discard-omitted-replicas`, and empty its data directory."},
    {"standby_copy", kWarning,
     "Keep `nyalad replicator` running. `nyala replication status` shows the progress."},
    {"unfinished_upgrade", kWarning,
     "Bring all servers to one release. When no rollback is planned, run "
     "`nyala cluster finalize-upgrade`."},
}};

void AddTabletFinding(FindingKind kind, uint64_t count, const char* condition,
                      HealthSummary& summary) {
  if (count == 0) return;
  summary.AddFinding(kind,
                     absl::StrCat(count, count == 1 ? " tablet is " : " tablets are ", condition));
}

void AssessStandbyTable(const proto::StandbyStatus& table, HealthSummary& summary) {
  const proto::StandbyProgress& progress = table.state().progress();
  const std::string prefix = absl::StrCat("standby table '", table.table_name(), "' ");
  const std::string cause = progress.error().empty() ? "" : ": " + progress.error();
  if (table.state().is_damaged()) {
    summary.AddFinding(kStandbyLag, absl::StrCat(prefix, "is damaged", cause));
  } else if (table.state().is_promoting()) {
    summary.AddFinding(kStandbyLag, prefix + "has an unfinished promotion");
  } else if (progress.standby_timestamp() == 0) {
    summary.AddFinding(cause.empty() ? kStandbyCopy : kStandbyLag,
                       absl::StrCat(prefix, "has no complete copy of its source yet", cause));
  } else if (std::chrono::milliseconds(table.lag_ms()) > kMaxStandbyLag) {
    summary.AddFinding(kStandbyLag, absl::StrCat(prefix, "is ", table.lag_ms() / 1000,
                                                 " s behind its source", cause));
  }
}

void AssessServer(const char* role, const proto::ServerStatus& server, int64_t wall_time_seconds,
                  HealthSummary& summary) {
  const std::string& address = server.server().address();
  const auto add_finding = [&](FindingKind kind, const char* prefix, const auto&... suffix) {
    summary.AddFinding(kind, absl::StrCat(prefix, role, " ", address, " ", suffix...), address);
  };
  // An expired certificate may be why the server is unreachable.
  const int64_t expiry_time = server.info().certificate_expiry_time();
  if (expiry_time != 0 && expiry_time < wall_time_seconds + kCertificateWarningPeriod.count()) {
    const bool has_expired = expiry_time <= wall_time_seconds;
    add_finding(has_expired ? kCertificateExpired : kCertificateExpiring, "the certificate of ",
                has_expired ? "expired at " : "expires at ",
                absl::FormatTime("%Y-%m-%d %H:%M UTC", absl::FromUnixSeconds(expiry_time),
                                 absl::UTCTimeZone()));
  }
  // So may missing witnesses, at a start.
  if (const std::string& witnesses = server.info().missing_witnesses(); !witnesses.empty()) {
    add_finding(kMissingWitnesses, "",
                "lacks a quorum of its witnesses; these do not answer: ", witnesses);
  }
  if (!server.is_live()) return;
  if (server.disk().level() == proto::DiskStatus::FULL) {
    add_finding(kDiskFull, "the disk of ", "is full");
  } else if (server.disk().level() == proto::DiskStatus::LOW) {
    add_finding(kDiskLow, "the disk of ", "has only ", server.disk().free_bytes() / kMiB,
                " MiB free");
  }
  if (server.info().has_quarantined_data()) {
    add_finding(kQuarantinedData, "", "has quarantined the data of a damaged or outdated disk");
  }
  if (server.info().retained_directory_count() != 0) {
    add_finding(kRetainedData, "", "retains ", server.info().retained_directory_count(),
                " directories with data that `nyala cluster recover` did not use");
  }
  if (server.omitted_replica_count() != 0) {
    add_finding(kOmittedReplicas, "", "holds ", server.omitted_replica_count(),
                " replicas that a recovery of the masters has omitted from the catalog");
  }
}

// A slow server still votes, so its tablets survive the next failure. One that is partly
// unreachable may be unable to form a majority with the remaining replica.
void AssessDegradations(const proto::GetClusterStatusResponse& cluster, HealthSummary& summary) {
  const auto get_duration = [](const proto::ServerStatus& server) -> Duration {
    return std::chrono::milliseconds(server.is_live() ? server.degradation().duration_ms() : 0);
  };
  const auto is_slow = [&](const proto::ServerStatus& server) {
    return get_duration(server) >= kMinReportedDegradation &&
           (server.degradation().reason() == proto::Degradation::SLOW_RESPONSES ||
            server.degradation().reason() == proto::Degradation::SLOW_DISK);
  };
  const auto slow_count = std::ranges::count_if(cluster.master_statuses(), is_slow) +
                          std::ranges::count_if(cluster.tservers(), is_slow);
  const bool is_slowness_tolerated =
      slow_count * kMinServerCountPerSlowServer <=
      std::ranges::count_if(cluster.tservers(), &proto::ServerStatus::is_live);
  for (const auto& [role, servers] : {std::pair("master", &cluster.master_statuses()),
                                      std::pair("tablet server", &cluster.tservers())}) {
    for (const proto::ServerStatus& server : *servers) {
      if (get_duration(server) < kMinReportedDegradation) continue;
      const std::string& address = server.server().address();
      summary.AddFinding(
          is_slow(server) && is_slowness_tolerated ? kSlowServer : kDegradedServer,
          absl::StrCat(role, " ", address, " has been degraded for ", get_duration(server) / 1s,
                       " s: ", rpc::DescribeDegradation(server.degradation())),
          address);
    }
  }
}

// Each cut link between two live servers is attributed to the end that has more of them.
void AssessLinks(const proto::GetClusterStatusResponse& cluster, HealthSummary& summary) {
  std::map<uint64_t, std::string> live_addresses;
  for (const proto::ServerStatus& server : cluster.tservers()) {
    if (server.is_live()) live_addresses[server.server().server_id()] = server.server().address();
  }
  std::map<std::string, std::set<std::string>> link_failures;
  for (const proto::ServerStatus& server : cluster.tservers()) {
    for (const uint64_t peer_id : server.info().unreachable_peer_ids()) {
      const auto peer = live_addresses.find(peer_id);
      if (!server.is_live() || peer == live_addresses.end()) continue;
      link_failures[server.server().address()].insert(peer->second);
      link_failures[peer->second].insert(server.server().address());
    }
  }
  const auto get_rank = [&](const std::string& address) {
    return std::pair(link_failures.at(address).size(), address);
  };
  for (const auto& [address, peers] : link_failures) {
    std::vector<std::string> listed_peers;
    for (const std::string& peer : peers) {
      if (get_rank(peer) < get_rank(address)) listed_peers.push_back(peer);
    }
    if (listed_peers.empty()) continue;
    listed_peers.resize(std::min(listed_peers.size(), kMaxListedCountPerKind));
    summary.AddFinding(
        kUnreachableServer,
        absl::StrCat("tablet server ", address, " runs, but is cut off from ", peers.size(),
                     " of its peers, including ", absl::StrJoin(listed_peers, ", ")),
        address);
  }
}

void AssessWitnesses(const proto::GetClusterStatusResponse& cluster, HealthSummary& summary) {
  for (const std::string& address : WitnessSurvey(cluster).ListChangingServers()) {
    summary.AddFinding(kChangingWitnesses,
                       absl::StrCat("server ", address, " is changing its witnesses"));
  }
}

// With two locations, one has the majority of each tablet. A cluster that never had three has no
// finding, since its locations promise nothing.
void AssessLocations(const proto::GetClusterStatusResponse& cluster, HealthSummary& summary) {
  constexpr size_t kMinLocationCount = 3;
  std::set<std::string> usable_locations;
  std::map<std::string, std::string> drained_addresses;  // By location.
  for (const proto::ServerStatus& server : cluster.tservers()) {
    // A server without a location is its own failure domain.
    if (server.mode() != proto::SERVER_MODE_DRAINING) {
      usable_locations.insert(server.location().empty() ? server.server().address()
                                                        : server.location());
    } else if (!server.location().empty()) {
      drained_addresses[server.location()] = server.server().address();
    }
  }
  std::erase_if(drained_addresses,
                [&](const auto& entry) { return usable_locations.contains(entry.first); });
  if (cluster.tablet_count() == 0 || usable_locations.size() >= kMinLocationCount ||
      usable_locations.size() + drained_addresses.size() < kMinLocationCount) {
    return;
  }
  const auto& [location, address] = *drained_addresses.begin();
  summary.AddFinding(kTooFewLocations,
                     absl::StrCat("all tablet servers of location '", location,
                                  "' are drained, so each tablet "
                                  "has a majority of its replicas in one location"),
                     address);
}

void AssessReleases(const proto::GetClusterStatusResponse& cluster, HealthSummary& summary) {
  std::set<std::string> versions;
  uint32_t common_level = std::numeric_limits<uint32_t>::max();
  for (const auto* servers : {&cluster.master_statuses(), &cluster.tservers()}) {
    for (const proto::ServerStatus& server : *servers) {
      if (!server.is_live() || server.info().version().empty()) continue;
      versions.insert(server.info().version());
      common_level = std::min(common_level, server.info().max_feature_level());
    }
  }
  if (versions.size() > 1) {
    summary.AddFinding(kUnfinishedUpgrade,
                       "the servers run different releases: " + absl::StrJoin(versions, ", "));
  } else if (!versions.empty() && cluster.feature_level() != 0 &&
             common_level > cluster.feature_level()) {
    summary.AddFinding(kUnfinishedUpgrade,
                       absl::StrCat("all live servers support feature level ", common_level,
                                    ", but the cluster is at level ", cluster.feature_level()));
  }
}

}  // namespace

const char* GetFindingKindName(FindingKind kind) {
  return kDescriptions[static_cast<size_t>(kind)].name;
}

void HealthSummary::AddFinding(FindingKind kind, std::string message, const std::string& address) {
  const auto index = static_cast<size_t>(kind);
  if (++counts_[index] > kMaxListedCountPerKind) return;
  const KindDescription& description = kDescriptions[index];
  findings_[index].push_back({description.name, description.severity, std::move(message),
                              absl::StrReplaceAll(description.next_step, {{"ADDRESS", address}})});
}

HealthState HealthSummary::GetState() const {
  for (size_t index = 0; index < kFindingKindCount; ++index) {
    if (counts_[index] != 0) return kDescriptions[index].severity;
  }
  return kHealthy;
}

std::vector<HealthFinding> HealthSummary::ListFindings() const {
  std::vector<HealthFinding> findings;
  for (size_t index = 0; index < kFindingKindCount; ++index) {
    findings.insert(findings.end(), findings_[index].begin(), findings_[index].end());
    if (const size_t omitted_count = counts_[index] - findings_[index].size(); omitted_count != 0) {
      const KindDescription& description = kDescriptions[index];
      findings.push_back(
          {description.name, description.severity,
           absl::StrCat("and ", omitted_count, " more of the kind ", description.name),
           description.next_step});
    }
  }
  return findings;
}

bool IsRetired(const proto::ServerStatus& server) {
  return !server.is_live() && server.mode() == proto::SERVER_MODE_DRAINING &&
         server.replica_count() == 0;
}

HealthSummary AssessCluster(const proto::GetClusterStatusResponse& cluster) {
  HealthSummary summary;
  AddTabletFinding(kUnavailableTablets, cluster.unavailable_count(), "unavailable", summary);
  // That count includes the unavailable tablets, which have their own finding.
  const uint64_t incomplete_count =
      std::max(cluster.under_replicated_count(), cluster.unavailable_count());
  AddTabletFinding(kUnderReplicatedTablets, incomplete_count - cluster.unavailable_count(),
                   "under-replicated", summary);
  AddTabletFinding(kLaggingReplicas, cluster.lagging_count(),
                   "waiting for a replica that is behind or corrupt", summary);
  AddTabletFinding(kMovingTablets, cluster.moving_count(), "being moved", summary);
  if (!cluster.master_group_problem().empty()) {
    summary.AddFinding(kMasterGroup, "masters: " + cluster.master_group_problem());
  }
  if (!cluster.repair_blocked_reason().empty()) {
    summary.AddFinding(kBlockedRepair, "repair waits: " + cluster.repair_blocked_reason());
  }
  for (const std::string& line : cluster.delayed_operations()) summary.AddFinding(kStuckDdl, line);
  for (const std::string& line : cluster.delayed_expiries()) {
    summary.AddFinding(kDelayedExpiry, line);
  }
  for (const proto::ServerStatus& master : cluster.master_statuses()) {
    AssessServer("master", master, cluster.wall_time_seconds(), summary);
  }
  for (const proto::ServerStatus& server : cluster.tservers()) {
    if (IsRetired(server)) continue;
    AssessServer("tablet server", server, cluster.wall_time_seconds(), summary);
    if (server.is_live() || server.is_lost()) continue;
    const std::string& address = server.server().address();
    summary.AddFinding(kUnreachableServer,
                       absl::StrCat("tablet server ", address, " is unreachable, and holds ",
                                    server.replica_count(), " replicas"),
                       address);
  }
  for (const proto::StandbyStatus& table : cluster.standby_tables()) {
    AssessStandbyTable(table, summary);
  }
  AssessDegradations(cluster, summary);
  AssessLinks(cluster, summary);
  AssessLocations(cluster, summary);
  AssessReleases(cluster, summary);
  // Every outage changes witnesses, which needs no finding beside that of the outage.
  if (summary.GetState() <= kRebalancing) AssessWitnesses(cluster, summary);
  return summary;
}

}  // namespace nyala::diagnosis
