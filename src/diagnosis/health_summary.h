// The one health summary of the status page, the metrics and `nyala cluster check`.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/health_finding.h"
#include "proto/master.pb.h"

namespace nyala::diagnosis {

// The most severe first.
enum class FindingKind : uint8_t {
  kNoLeaderMaster,
  kUnavailableTablets,
  kChecksumMismatch,
  kUnverifiedChecksum,
  kMasterGroup,
  kDiskFull,
  kCertificateExpired,
  kUnderReplicatedTablets,
  kLaggingReplicas,
  kMissingWitnesses,
  kDegradedServer,
  kStuckDdl,
  kStandbyLag,
  kMovingTablets,
  kChangingWitnesses,
  kBlockedRepair,
  kUnreachableServer,
  kSlowServer,
  kTooFewLocations,
  kDiskLow,
  kDelayedExpiry,
  kCertificateExpiring,
  kQuarantinedData,
  kRetainedData,
  kOmittedReplicas,
  kStandbyCopy,
  kUnfinishedUpgrade,
};

inline constexpr size_t kFindingKindCount =
    static_cast<size_t>(FindingKind::kUnfinishedUpgrade) + 1;

const char* GetFindingKindName(FindingKind kind);

class HealthSummary {
 public:
  // `address` is that of the server for which the kind's next step names a command.
  void AddFinding(FindingKind kind, std::string message, const std::string& address = "ADDRESS");

  HealthState GetState() const;
  size_t CountFindings(FindingKind kind) const { return counts_[static_cast<size_t>(kind)]; }

  // The most severe first. After the first few of a kind, one finding counts the rest.
  std::vector<HealthFinding> ListFindings() const;

 private:
  std::array<std::vector<HealthFinding>, kFindingKindCount> findings_;
  std::array<size_t, kFindingKindCount> counts_{};
};

// Takes time in proportion to the number of servers.
HealthSummary AssessCluster(const proto::GetClusterStatusResponse& cluster);

// Whether the server was drained and then stopped, so that nothing is expected of it.
bool IsRetired(const proto::ServerStatus& server);

}  // namespace nyala::diagnosis
