// The entry point of the C++ client. See docs/cpp-client.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/task_attempt.h"
#include "nyala/access.h"
#include "nyala/future.h"
#include "nyala/scanner.h"
#include "nyala/table.h"
#include "nyala/types.h"
#include "nyala/writer.h"

namespace nyala {

// A thread that runs the network work and the callbacks of any number of clients. It ends with its
// last reference.
class ClientLoop;
std::shared_ptr<ClientLoop> StartClientLoop();

// `certificate_directory` is as in ClientOptions, and applies to every client on the loop.
absl::StatusOr<std::shared_ptr<ClientLoop>> StartTlsClientLoop(std::string certificate_directory);

struct ClientOptions {
  std::string masters;               // HOST:PORT,HOST:PORT,...
  std::shared_ptr<ClientLoop> loop;  // Null starts a loop for this client alone.
  // Holds ca.crt, tls.crt and tls.key for mutual TLS. Empty connects without TLS. Not with `loop`.
  std::string certificate_directory;
  // The most tablet locations that opening a table, or one cache miss, fetches.
  uint32_t lookup_tablet_count = 10'000;
  // While the writes of Table::WriteAsync() that have no result hold this much memory, a further
  // one is not applied, and fails at once with ResourceExhausted.
  uint64_t max_async_write_bytes = 1 * kGiB;
  // Unless empty, the client has only this user's grants. Needs the role `admin` or `node`.
  std::string acting_user_name;
};

// Thread-safe and cheap to copy. Copies, and the tables opened from them, share one set of
// connections and one location cache. The client closes when the last of them is destroyed.
class Client {
 public:
  // Checks the options. Connections are opened by the first operation that needs them.
  static absl::StatusOr<Client> Connect(ClientOptions options);
  static absl::StatusOr<Client> Connect(std::string masters) {
    return Connect(ClientOptions{.masters = std::move(masters)});
  }

  // Ends every operation in progress, and every later one, with Cancelled. A write in progress ends
  // with kUnknown.
  void Close() const;

  // For connectors, while no write is in progress. A tablet refuses this client's writes once it
  // has applied one of an attempt that supersedes `attempt`.
  void SetTaskAttempt(const TaskAttempt& attempt) const;

  // DDL. After Unavailable, the change may still happen, entirely or not at all.

  Future<absl::StatusOr<Table>> CreateTableAsync(TableDefinition definition,
                                                 Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<Table> CreateTable(TableDefinition definition,
                                    Duration timeout = kDefaultTimeout) const {
    return CreateTableAsync(std::move(definition), timeout).Get();
  }

  Future<absl::Status> DropTableAsync(std::string name, Duration timeout = kDefaultTimeout) const;
  absl::Status DropTable(std::string name, Duration timeout = kDefaultTimeout) const {
    return DropTableAsync(std::move(name), timeout).Get();
  }

  Future<absl::StatusOr<Table>> OpenTableAsync(std::string name,
                                               Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<Table> OpenTable(std::string name, Duration timeout = kDefaultTimeout) const {
    return OpenTableAsync(std::move(name), timeout).Get();
  }

  // Sorted by name.
  Future<absl::StatusOr<std::vector<TableDescriptionRef>>> ListTablesAsync(
      Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<std::vector<TableDescriptionRef>> ListTables(
      Duration timeout = kDefaultTimeout) const {
    return ListTablesAsync(timeout).Get();
  }

  // Sorted. Fetches no schemas.
  Future<absl::StatusOr<std::vector<std::string>>> ListTableNamesAsync(
      Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<std::vector<std::string>> ListTableNames(
      Duration timeout = kDefaultTimeout) const {
    return ListTableNamesAsync(timeout).Get();
  }

  // `token` is from Table::CreateScanTokens(), in any process.
  Future<absl::StatusOr<Scanner>> OpenScanTokenAsync(std::string token,
                                                     Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<Scanner> OpenScanToken(std::string token,
                                        Duration timeout = kDefaultTimeout) const {
    return OpenScanTokenAsync(std::move(token), timeout).Get();
  }

  // Administration.

  // Makes a new cluster of the masters, waits for its leader and gives the cluster ID. Succeeds
  // without effect if these masters already form a cluster.
  Future<absl::StatusOr<uint64_t>> InitializeClusterAsync(Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<uint64_t> InitializeCluster(Duration timeout = kDefaultTimeout) const {
    return InitializeClusterAsync(timeout).Get();
  }

  Future<absl::StatusOr<ClusterStatus>> GetClusterStatusAsync(
      Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<ClusterStatus> GetClusterStatus(Duration timeout = kDefaultTimeout) const {
    return GetClusterStatusAsync(timeout).Get();
  }

  // Sets the mode of the tablet server at `address`. The cluster then moves its leaderships or
  // replicas in the background; repeat the call to see the progress.
  Future<absl::StatusOr<ServerModeProgress>> SetServerModeAsync(
      std::string address, ServerMode mode, Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<ServerModeProgress> SetServerMode(std::string address, ServerMode mode,
                                                   Duration timeout = kDefaultTimeout) const {
    return SetServerModeAsync(std::move(address), mode, timeout).Get();
  }

  // Starts to add the running master at `address` to the master group, or to remove it. Gives
  // whether the change is complete; repeat the call until it is.
  Future<absl::StatusOr<bool>> ChangeMastersAsync(MasterChange change, std::string address,
                                                  Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<bool> ChangeMasters(MasterChange change, std::string address,
                                     Duration timeout = kDefaultTimeout) const {
    return ChangeMastersAsync(change, std::move(address), timeout).Get();
  }

  // Declares the tablet servers at `lost_addresses` lost for good, and rebuilds each tablet that
  // has no majority without them from one survivor. Acknowledged writes may be lost. Without
  // `accepts_loss`, a tablet is refused if its rebuild would give up data behind read errors, or
  // drop a column of its table.
  Future<absl::StatusOr<std::vector<TabletRecoveryResult>>> RecoverTabletsAsync(
      std::vector<std::string> lost_addresses, bool is_dry_run, Duration timeout = kDefaultTimeout,
      bool accepts_loss = false) const;
  absl::StatusOr<std::vector<TabletRecoveryResult>> RecoverTablets(
      std::vector<std::string> lost_addresses, bool is_dry_run, Duration timeout = kDefaultTimeout,
      bool accepts_loss = false) const {
    return RecoverTabletsAsync(std::move(lost_addresses), is_dry_run, timeout, accepts_loss).Get();
  }

  // Rebuilds a master group that has lost its majority for good, from the most recent copy of the
  // catalog on this client's masters and from the tablet servers' replicas. DDL may be lost. The
  // master with that copy becomes the only member; add the others with ChangeMasters().
  // Fails with FailedPrecondition while a tablet server does not answer, unless `lost_servers` has
  // its address or ID. Such a server is banned for good.
  Future<absl::StatusOr<MasterRecoveryResult>> RecoverMastersAsync(
      bool is_dry_run, Duration timeout = kDefaultTimeout,
      const std::vector<std::string>& lost_servers = {}) const;
  absl::StatusOr<MasterRecoveryResult> RecoverMasters(
      bool is_dry_run, Duration timeout = kDefaultTimeout,
      const std::vector<std::string>& lost_servers = {}) const {
    return RecoverMastersAsync(is_dry_run, timeout, lost_servers).Get();
  }

  // The heaviest running scans and clients of the last few seconds.
  Future<absl::StatusOr<ClusterActivity>> GetActivityAsync(
      Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<ClusterActivity> GetActivity(Duration timeout = kDefaultTimeout) const {
    return GetActivityAsync(timeout).Get();
  }

  // Makes a scan of any client fail with Cancelled. `scan_id` is from GetActivity().
  Future<absl::Status> CancelScanAsync(uint64_t scan_id, Duration timeout = kDefaultTimeout) const;
  absl::Status CancelScan(uint64_t scan_id, Duration timeout = kDefaultTimeout) const {
    return CancelScanAsync(scan_id, timeout).Get();
  }

  // Turns on the formats of the release that all servers run, which rules out a rollback. Gives the
  // cluster's feature level.
  Future<absl::StatusOr<uint32_t>> FinalizeUpgradeAsync(Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<uint32_t> FinalizeUpgrade(Duration timeout = kDefaultTimeout) const {
    return FinalizeUpgradeAsync(timeout).Get();
  }

  // Access control. A new grant applies once its call returns, and a revocation within 5 s.

  Future<absl::Status> AddGrantAsync(Grant grant, Duration timeout = kDefaultTimeout) const;
  absl::Status AddGrant(Grant grant, Duration timeout = kDefaultTimeout) const {
    return AddGrantAsync(std::move(grant), timeout).Get();
  }

  // An empty pattern and Privilege::kAny match all. Gives NotFound if no grant matches.
  Future<absl::Status> RevokeGrantsAsync(Grant filter, Duration timeout = kDefaultTimeout) const;
  absl::Status RevokeGrants(Grant filter, Duration timeout = kDefaultTimeout) const {
    return RevokeGrantsAsync(std::move(filter), timeout).Get();
  }

  // Permanent. `serial_number` is hexadecimal. Has no effect on a certificate with the role `node`.
  Future<absl::Status> RevokeCertificateAsync(std::string serial_number,
                                              Duration timeout = kDefaultTimeout) const;
  absl::Status RevokeCertificate(std::string serial_number,
                                 Duration timeout = kDefaultTimeout) const {
    return RevokeCertificateAsync(std::move(serial_number), timeout).Get();
  }

  // A user gets only that user's grants.
  Future<absl::StatusOr<AccessPolicy>> GetAccessPolicyAsync(
      Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<AccessPolicy> GetAccessPolicy(Duration timeout = kDefaultTimeout) const {
    return GetAccessPolicyAsync(timeout).Get();
  }

  // Checks once. A cluster that cannot be reached is reported as unhealthy.
  Future<ClusterHealth> CheckClusterAsync(ClusterCheckOptions options = {}) const;
  ClusterHealth CheckCluster(ClusterCheckOptions options = {}) const {
    return CheckClusterAsync(options).Get();
  }

  // Counters such as "tserver_requests_total", "tablet_retries_total", "master_requests_total" and
  // "location_lookups_total". One that is still zero may be missing.
  std::map<std::string, int64_t> GetMetrics() const;

 private:
  explicit Client(std::shared_ptr<client::ClientHost> host) : host_(std::move(host)) {}

  std::shared_ptr<client::ClientHost> host_;
};

}  // namespace nyala
