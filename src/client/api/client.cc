#include "nyala/client.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/check.h"
#include "client/api/client_host.h"

namespace nyala {
namespace {

using client::ClientCore;
using client::Promise;

constexpr uint32_t kMaxPort = 65'535;

absl::StatusOr<std::vector<std::string>> ParseMasterAddresses(const std::string& masters) {
  std::vector<std::string> addresses;
  for (const absl::string_view part : absl::StrSplit(masters, ',', absl::SkipWhitespace())) {
    std::string address(absl::StripAsciiWhitespace(part));
    const size_t colon = address.rfind(':');
    uint32_t port = 0;
    if (colon == std::string::npos || colon == 0 ||
        !absl::SimpleAtoi(address.substr(colon + 1), &port) || port == 0 || port > kMaxPort) {
      return absl::InvalidArgumentError(
          absl::StrCat("the master address '", address, "' is not HOST:PORT"));
    }
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
  }
  if (addresses.empty()) {
    return absl::InvalidArgumentError("no master address was given; expected HOST:PORT,...");
  }
  return addresses;
}

client::ResultCallback<client::TableHandleRef> WrapTable(std::shared_ptr<client::ClientHost> host,
                                                         Promise<absl::StatusOr<Table>> promise) {
  return [host = std::move(host),
          promise = std::move(promise)](absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return promise(handle.status());
    promise(Table(std::move(host), *std::move(handle)));
  };
}

}  // namespace

absl::StatusOr<Client> Client::Connect(ClientOptions options) {
  client::CoreOptions core_options{.lookup_tablet_count = options.lookup_tablet_count};
  NYALA_ASSIGN_OR_RETURN(core_options.master_addresses, ParseMasterAddresses(options.masters));
  core_options.rpc.user_name = std::move(options.acting_user_name);
  if (options.lookup_tablet_count == 0) {
    return absl::InvalidArgumentError("lookup_tablet_count must be positive");
  }
  if (options.max_async_write_bytes == 0) {
    return absl::InvalidArgumentError("max_async_write_bytes must be positive");
  }
  if (!options.loop) {
    NYALA_ASSIGN_OR_RETURN(options.loop, StartTlsClientLoop(options.certificate_directory));
  } else if (!options.certificate_directory.empty()) {
    return absl::InvalidArgumentError(
        "certificate_directory cannot be combined with loop; use StartTlsClientLoop()");
  }
  return Client(std::make_shared<client::ClientHost>(
      std::move(options.loop), std::move(core_options), options.max_async_write_bytes));
}

void Client::Close() const { host_->Close(); }

void Client::SetTaskAttempt(const TaskAttempt& attempt) const {
  host_->RunOnCore([attempt](ClientCore& core) { core.SetTaskAttempt(attempt); });
}

Future<absl::StatusOr<Table>> Client::CreateTableAsync(TableDefinition definition,
                                                       Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<Table>>(
      [host = host_, definition = std::move(definition), timeout](ClientCore& core,
                                                                  auto promise) mutable {
        core.CreateTable(definition, timeout, WrapTable(std::move(host), std::move(promise)));
      });
}

Future<absl::Status> Client::DropTableAsync(std::string name, Duration timeout) const {
  return host_->StartOperation<absl::Status>(
      [name = std::move(name), timeout](ClientCore& core, auto promise) {
        core.DropTable(name, timeout, std::move(promise));
      });
}

Future<absl::StatusOr<Table>> Client::OpenTableAsync(std::string name, Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<Table>>(
      [host = host_, name = std::move(name), timeout](ClientCore& core, auto promise) mutable {
        core.OpenTable(name, timeout, WrapTable(std::move(host), std::move(promise)));
      });
}

Future<absl::StatusOr<std::vector<TableDescriptionRef>>> Client::ListTablesAsync(
    Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<std::vector<TableDescriptionRef>>>(
      [timeout](ClientCore& core, auto promise) { core.ListTables(timeout, std::move(promise)); });
}

Future<absl::StatusOr<std::vector<std::string>>> Client::ListTableNamesAsync(
    Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<std::vector<std::string>>>(
      [timeout](ClientCore& core, auto promise) {
        core.ListTableNames(timeout, std::move(promise));
      });
}

Future<absl::StatusOr<Scanner>> Client::OpenScanTokenAsync(std::string token,
                                                           Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<Scanner>>(
      [host = host_, token = std::move(token), timeout](ClientCore& core, auto promise) mutable {
        core.OpenScanToken(token, timeout, WrapScanner(std::move(host), std::move(promise)));
      });
}

Future<absl::StatusOr<uint64_t>> Client::InitializeClusterAsync(Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<uint64_t>>([timeout](ClientCore& core, auto promise) {
    core.InitializeCluster(timeout, std::move(promise));
  });
}

Future<absl::StatusOr<ClusterStatus>> Client::GetClusterStatusAsync(Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<ClusterStatus>>(
      [timeout](ClientCore& core, auto promise) {
        core.GetClusterStatus(timeout, std::move(promise));
      });
}

Future<absl::StatusOr<ServerModeProgress>> Client::SetServerModeAsync(std::string address,
                                                                      ServerMode mode,
                                                                      Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<ServerModeProgress>>(
      [address = std::move(address), mode, timeout](ClientCore& core, auto promise) {
        core.SetServerMode(address, mode, timeout, std::move(promise));
      });
}

Future<absl::StatusOr<bool>> Client::ChangeMastersAsync(MasterChange change, std::string address,
                                                        Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<bool>>(
      [change, address = std::move(address), timeout](ClientCore& core, auto promise) {
        core.ChangeMasters(change, address, timeout, std::move(promise));
      });
}

Future<absl::StatusOr<std::vector<TabletRecoveryResult>>> Client::RecoverTabletsAsync(
    std::vector<std::string> lost_addresses, bool is_dry_run, Duration timeout,
    bool accepts_loss) const {
  return host_->StartOperation<absl::StatusOr<std::vector<TabletRecoveryResult>>>(
      [lost_addresses = std::move(lost_addresses), is_dry_run, timeout, accepts_loss](
          ClientCore& core, auto promise) {
        core.RecoverTablets(lost_addresses, is_dry_run, timeout, std::move(promise), accepts_loss);
      });
}

Future<absl::StatusOr<MasterRecoveryResult>> Client::RecoverMastersAsync(
    bool is_dry_run, Duration timeout, const std::vector<std::string>& lost_servers) const {
  return host_->StartOperation<absl::StatusOr<MasterRecoveryResult>>(
      [is_dry_run, timeout, lost_servers](ClientCore& core, auto promise) {
        core.RecoverMasters(lost_servers, is_dry_run, timeout, std::move(promise));
      });
}

Future<absl::StatusOr<ClusterActivity>> Client::GetActivityAsync(Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<ClusterActivity>>(
      [timeout](ClientCore& core, auto promise) { core.GetActivity(timeout, std::move(promise)); });
}

Future<absl::Status> Client::CancelScanAsync(uint64_t scan_id, Duration timeout) const {
  return host_->StartOperation<absl::Status>([scan_id, timeout](ClientCore& core, auto promise) {
    core.CancelScan(scan_id, timeout, std::move(promise));
  });
}

Future<absl::StatusOr<uint32_t>> Client::FinalizeUpgradeAsync(Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<uint32_t>>([timeout](ClientCore& core, auto promise) {
    core.FinalizeUpgrade(timeout, std::move(promise));
  });
}

Future<absl::Status> Client::AddGrantAsync(Grant grant, Duration timeout) const {
  return host_->StartOperation<absl::Status>(
      [grant = std::move(grant), timeout](ClientCore& core, auto promise) {
        core.AddGrant(grant, timeout, std::move(promise));
      });
}

Future<absl::Status> Client::RevokeGrantsAsync(Grant filter, Duration timeout) const {
  return host_->StartOperation<absl::Status>(
      [filter = std::move(filter), timeout](ClientCore& core, auto promise) {
        core.RevokeGrants(filter, timeout, std::move(promise));
      });
}

Future<absl::Status> Client::RevokeCertificateAsync(std::string serial_number,
                                                    Duration timeout) const {
  return host_->StartOperation<absl::Status>(
      [serial_number = std::move(serial_number), timeout](ClientCore& core, auto promise) {
        core.RevokeCertificate(serial_number, timeout, std::move(promise));
      });
}

Future<absl::StatusOr<AccessPolicy>> Client::GetAccessPolicyAsync(Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<AccessPolicy>>(
      [timeout](ClientCore& core, auto promise) {
        core.GetAccessPolicy(timeout, std::move(promise));
      });
}

Future<ClusterHealth> Client::CheckClusterAsync(ClusterCheckOptions options) const {
  return host_->StartOperation<ClusterHealth>([options](ClientCore& core, auto promise) {
    core.CheckCluster(options, std::move(promise));
  });
}

std::map<std::string, int64_t> Client::GetMetrics() const { return host_->metrics().GetValues(); }

}  // namespace nyala
