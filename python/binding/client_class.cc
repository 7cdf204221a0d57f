// The class that holds the connections: DDL and administration.
#include <nanobind/stl/map.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <array>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "blocking.h"
#include "definitions.h"
#include "module.h"
#include "nyala/client.h"

namespace nyala::python {
namespace {

constexpr std::array kServerModeNames = {"normal", "maintenance", "draining"};  // By ServerMode.

absl::StatusOr<ServerMode> ParseServerMode(const std::string& name) {
  const auto* found = std::ranges::find(kServerModeNames, name);
  if (found != kServerModeNames.end())
    return static_cast<ServerMode>(found - kServerModeNames.begin());
  return absl::InvalidArgumentError(
      absl::StrFormat("mode is '%s', but must be 'normal', 'maintenance' or 'draining'", name));
}

constexpr std::array kDiskLevelNames = {"normal", "low", "full"};

std::string FormatId(uint64_t id) { return absl::StrFormat("%016x", id); }

nb::dict ExportClusterStatus(const ClusterStatus& status) {
  nb::list tservers;
  for (const TabletServerStatus& server : status.tservers) {
    nb::dict tserver;
    tserver["address"] = server.address;
    tserver["live"] = server.is_live;
    tserver["replica_count"] = server.replica_count;
    tserver["omitted_replica_count"] = server.omitted_replica_count;
    tserver["may_have_omitted_replicas"] = server.may_have_omitted_replicas;
    tserver["stop_blocked_reason"] = server.stop_blocked_reason;
    tserver["leader_count"] = server.leader_count;
    tserver["mode"] = kServerModeNames.at(static_cast<size_t>(server.mode));
    tserver["location"] = server.location;
    tserver["http_address"] = server.http_address;
    tserver["server_id"] = FormatId(server.server_id);
    tserver["version"] = server.version;
    tserver["stored_bytes"] = server.stored_bytes;
    tserver["free_bytes"] = server.free_bytes;
    tserver["degradation"] = server.degradation;
    tserver["disk"] = kDiskLevelNames.at(static_cast<size_t>(server.disk_level));
    tservers.append(tserver);
  }
  nb::dict result;
  result["cluster_id"] = FormatId(status.cluster_id);
  result["leader_master"] =
      status.leader_master.empty() ? nb::none() : nb::cast(status.leader_master);
  result["masters"] = status.masters;
  result["tservers"] = tservers;
  result["repair_blocked_reason"] = status.repair_blocked_reason;
  result["tablet_count"] = status.tablet_count;
  result["under_replicated_count"] = status.under_replicated_count;
  result["unavailable_count"] = status.unavailable_count;
  result["feature_level"] = status.feature_level;
  return result;
}

nb::list ExportRecoveryResults(const std::vector<TabletRecoveryResult>& results) {
  nb::list tablets;
  for (const TabletRecoveryResult& result : results) {
    nb::dict tablet;
    tablet["tablet_id"] = result.tablet_id;
    tablet["table"] = result.table_name;
    tablet["survivor"] = result.survivor_address;
    tablet["refusal"] = result.refusal;
    tablet["last_timestamp"] = result.last_timestamp;
    tablet["uncommitted_entry_count"] = result.uncommitted_entry_count;
    tablet["corrupt"] = result.is_corrupt;
    tablet["unreadable_log_server"] = result.unreadable_log_address;
    tablets.append(tablet);
  }
  return tablets;
}

nb::dict ExportMasterRecovery(const MasterRecoveryResult& result) {
  nb::dict recovery;
  recovery["source"] = result.source_address;
  recovery["last_timestamp"] = result.last_timestamp;
  recovery["findings"] = result.findings;
  return recovery;
}

absl::StatusOr<uint64_t> ParseScanId(const std::string& text) {
  uint64_t scan_id = 0;
  if (absl::SimpleHexAtoi(text, &scan_id)) return scan_id;
  return absl::InvalidArgumentError(
      absl::StrFormat("scan_id is '%s', but must be 16 hexadecimal digits", text));
}

// A null `id_field` leaves the ID out.
nb::list ExportUsages(const std::vector<ClusterActivity::Usage>& usages, const char* name_field,
                      const char* id_field = nullptr) {
  nb::list entries;
  for (const ClusterActivity::Usage& usage : usages) {
    nb::dict entry;
    if (id_field != nullptr) entry[id_field] = usage.id;
    entry[name_field] = usage.name;
    entry["load_percent"] = usage.load_percent;
    entry["data_bytes"] = usage.data_bytes;
    entries.append(entry);
  }
  return entries;
}

nb::dict ExportActivity(const ClusterActivity& activity) {
  nb::list scans;
  for (const ClusterActivity::RunningScan& running : activity.scans) {
    nb::dict scan;
    scan["scan_id"] = FormatId(running.scan_id);
    scan["table"] = running.table_name;
    scan["caller"] = running.caller;
    scan["age_seconds"] = running.age_seconds;
    scan["busy_seconds"] = running.busy_seconds;
    scan["byte_count"] = running.byte_count;
    scans.append(scan);
  }
  nb::list clients;
  for (const ClusterActivity::ClientLoad& load : activity.clients) {
    nb::dict client;
    client["client_id"] = absl::StrFormat("%08x", load.client_id);
    client["caller"] = load.caller;
    client["concurrency"] = load.concurrency;
    client["writes_per_second"] = load.writes_per_second;
    client["gets_per_second"] = load.gets_per_second;
    client["scan_requests_per_second"] = load.scan_requests_per_second;
    client["bytes_per_second"] = load.bytes_per_second;
    clients.append(client);
  }
  nb::dict result;
  result["servers"] = ExportUsages(activity.servers, "address");
  result["tables"] = ExportUsages(activity.tables, "table");
  result["tablets"] = ExportUsages(activity.tablets, "table", "tablet_id");
  result["scans"] = scans;
  result["clients"] = clients;
  result["unanswered_server_count"] = activity.unanswered_server_count;
  return result;
}

nb::list ExportFindings(const std::vector<HealthFinding>& findings) {
  nb::list result;
  for (const HealthFinding& finding : findings) {
    nb::dict entry;
    entry["kind"] = finding.kind;
    entry["severity"] = GetHealthStateName(finding.severity);
    entry["message"] = finding.message;
    entry["next_step"] = finding.next_step;
    result.append(entry);
  }
  return result;
}

nb::dict ExportClusterHealth(const ClusterHealth& health) {
  RaiseIfError(health.refusal);
  nb::list unhealthy_tablets;
  for (const ClusterHealth::UnhealthyTablet& unhealthy : health.unhealthy_tablets) {
    nb::dict tablet;
    tablet["tablet_id"] = unhealthy.tablet_id;
    tablet["table"] = unhealthy.table_name;
    tablet["reason"] = unhealthy.reason;
    unhealthy_tablets.append(tablet);
  }
  nb::dict result = ExportClusterStatus(health.status);
  result["healthy"] = health.is_healthy;
  result["state"] = GetHealthStateName(health.state);
  result["findings"] = ExportFindings(health.findings);
  result["tablet_count"] = health.tablet_count;
  result["under_replicated_count"] = health.under_replicated_count;
  result["unavailable_count"] = health.unavailable_count;
  result["checksum_mismatch_count"] = health.checksum_mismatch_count;
  result["problems"] = health.problems;
  result["unhealthy_tablets"] = unhealthy_tablets;
  return result;
}

}  // namespace

void DefineClientClass(nb::module_& module) {
  using Self = const Handle<Client>&;
  nb::class_<Handle<Client>>(module, "Client")
      .def_static("connect",
                  [](const std::string& masters, const std::string& certificate_directory,
                     const std::string& acting_user_name) {
                    // Python's callers of WriteAsync() block, which bounds their memory.
                    return Handle(GetValueOrRaise(Client::Connect(
                        ClientOptions{.masters = masters,
                                      .certificate_directory = certificate_directory,
                                      .max_async_write_bytes = UINT64_MAX,
                                      .acting_user_name = acting_user_name})));
                  })
      .def("close", [](Self self) { CallWithoutGil([&client = self.get()] { client.Close(); }); })
      .def("create_table",
           [](Self self, const nb::dict& definition, double timeout) {
             return Handle(GetValueOrRaise(AwaitResult(self.get().CreateTableAsync(
                 ImportDefinition(definition), ConvertSeconds(timeout)))));
           })
      .def("open_table",
           [](Self self, const std::string& name, double timeout) {
             return Handle(GetValueOrRaise(
                 AwaitResult(self.get().OpenTableAsync(name, ConvertSeconds(timeout)))));
           })
      .def("drop_table",
           [](Self self, const std::string& name, double timeout) {
             RaiseIfError(AwaitResult(self.get().DropTableAsync(name, ConvertSeconds(timeout))));
           })
      .def("list_table_names",
           [](Self self, double timeout) {
             return GetValueOrRaise(
                 AwaitResult(self.get().ListTableNamesAsync(ConvertSeconds(timeout))));
           })
      .def("list_tables",
           [](Self self, double timeout) {
             nb::list tables;
             for (const TableDescriptionRef& table : GetValueOrRaise(
                      AwaitResult(self.get().ListTablesAsync(ConvertSeconds(timeout))))) {
               tables.append(ExportDescription(*table));
             }
             return tables;
           })
      .def("open_scan_token",
           [](Self self, const nb::bytes& token, double timeout) {
             return Handle(GetValueOrRaise(AwaitResult(self.get().OpenScanTokenAsync(
                 std::string(token.c_str(), token.size()), ConvertSeconds(timeout)))));
           })
      .def("initialize_cluster",
           [](Self self, double timeout) {
             return FormatId(GetValueOrRaise(
                 AwaitResult(self.get().InitializeClusterAsync(ConvertSeconds(timeout)))));
           })
      .def("get_cluster_status",
           [](Self self, double timeout) {
             return ExportClusterStatus(GetValueOrRaise(
                 AwaitResult(self.get().GetClusterStatusAsync(ConvertSeconds(timeout)))));
           })
      .def("set_server_mode",
           [](Self self, const std::string& address, const std::string& mode, double timeout) {
             GetValueOrRaise(AwaitResult(self.get().SetServerModeAsync(
                 address, GetValueOrRaise(ParseServerMode(mode)), ConvertSeconds(timeout))));
           })
      .def("change_masters",
           [](Self self, bool is_addition, const std::string& address, double timeout) {
             return GetValueOrRaise(AwaitResult(self.get().ChangeMastersAsync(
                 is_addition ? MasterChange::kAdd : MasterChange::kRemove, address,
                 ConvertSeconds(timeout))));
           })
      .def(
          "recover_tablets",
          [](Self self, const std::vector<std::string>& addresses, bool is_dry_run, double timeout,
             bool accepts_loss) {
            return ExportRecoveryResults(GetValueOrRaise(AwaitResult(self.get().RecoverTabletsAsync(
                addresses, is_dry_run, ConvertSeconds(timeout), accepts_loss))));
          })
      .def("recover_masters",
           [](Self self, const std::vector<std::string>& lost_servers, bool is_dry_run,
              double timeout) {
             return ExportMasterRecovery(GetValueOrRaise(AwaitResult(self.get().RecoverMastersAsync(
                 is_dry_run, ConvertSeconds(timeout), lost_servers))));
           })
      .def("get_activity",
           [](Self self, double timeout) {
             return ExportActivity(GetValueOrRaise(
                 AwaitResult(self.get().GetActivityAsync(ConvertSeconds(timeout)))));
           })
      .def("cancel_scan",
           [](Self self, const std::string& scan_id, double timeout) {
             RaiseIfError(AwaitResult(self.get().CancelScanAsync(
                 GetValueOrRaise(ParseScanId(scan_id)), ConvertSeconds(timeout))));
           })
      .def("finalize_upgrade",
           [](Self self, double timeout) {
             return GetValueOrRaise(
                 AwaitResult(self.get().FinalizeUpgradeAsync(ConvertSeconds(timeout))));
           })
      .def("add_grant",
           [](Self self, std::string user_name, std::string pattern, uint8_t privilege,
              double timeout) {
             RaiseIfError(AwaitResult(self.get().AddGrantAsync(
                 {std::move(user_name), std::move(pattern), Privilege{privilege}},
                 ConvertSeconds(timeout))));
           })
      .def("revoke_grants",
           [](Self self, std::string user_name, std::string pattern, uint8_t privilege,
              double timeout) {
             RaiseIfError(AwaitResult(self.get().RevokeGrantsAsync(
                 {std::move(user_name), std::move(pattern), Privilege{privilege}},
                 ConvertSeconds(timeout))));
           })
      .def("revoke_certificate",
           [](Self self, const std::string& serial_number, double timeout) {
             RaiseIfError(AwaitResult(
                 self.get().RevokeCertificateAsync(serial_number, ConvertSeconds(timeout))));
           })
      .def("get_access_policy",
           [](Self self, double timeout) {
             const AccessPolicy policy = GetValueOrRaise(
                 AwaitResult(self.get().GetAccessPolicyAsync(ConvertSeconds(timeout))));
             nb::list grants;
             for (const Grant& grant : policy.grants) {
               grants.append(nb::make_tuple(grant.user_name, grant.table_pattern,
                                            static_cast<int>(grant.privilege)));
             }
             return nb::make_tuple(grants, policy.revoked_serial_numbers);
           })
      .def("check_cluster",
           [](Self self, bool verify_checksums, double master_timeout) {
             return ExportClusterHealth(AwaitResult(
                 self.get().CheckClusterAsync({.verify_checksums = verify_checksums,
                                               .master_timeout = ConvertSeconds(master_timeout)})));
           })
      .def("get_metrics", [](Self self) {
        return CallWithoutGil([&client = self.get()] { return client.GetMetrics(); });
      });
}

}  // namespace nyala::python
