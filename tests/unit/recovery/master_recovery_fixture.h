// A simulated cluster whose masters are rebuilt from an old copy of the catalog.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {

class MasterRecoveryTest : public SimulatedClusterFixture {
 protected:
  using CrashKind = simulation::CrashKind;
  using DiskImage = simulation::DiskImage;
  using Findings = std::vector<std::string>;
  using Names = std::vector<std::string>;

  explicit MasterRecoveryTest(int tserver_count = 4) : SimulatedClusterFixture(tserver_count) {}

  DiskImage BackUpMaster() {
    world().RunFor(2s);
    return GetNode(master_addresses()[0]).disk().SaveImage();
  }

  void StartMastersOnBackup(const DiskImage& backup) {
    for (const std::string& address : master_addresses()) {
      if (GetNode(address).is_running()) GetNode(address).Crash(CrashKind::kKill);
      GetNode(address).disk().Wipe();
    }
    GetNode(master_addresses()[0]).disk().RestoreImage(backup);
    for (const std::string& address : master_addresses()) GetNode(address).Start();
  }

  // Leaves a group of one master.
  absl::StatusOr<MasterRecoveryResult> RunRecovery(const Names& lost_servers = {}) {
    world().RunFor(4s);
    auto result = client().Run<absl::StatusOr<MasterRecoveryResult>>(
        [&](auto on_done) { client().core().RecoverMasters(lost_servers, false, 2min, on_done); });
    world().RunFor(4s);
    return result;
  }

  Findings RecoverMasters(const Names& lost_servers = {}) {
    return RunRecovery(lost_servers).value().findings;
  }

  Findings RecoverFromBackup(const DiskImage& backup, const Names& lost_servers = {}) {
    StartMastersOnBackup(backup);
    return RecoverMasters(lost_servers);
  }

  static TableDefinition DefineUnreplicatedTable(uint32_t bucket_count = 0) {
    TableDefinition definition = DefineRangeTable();
    if (bucket_count == 0) definition.hash_columns.clear();
    definition.hash_bucket_count = bucket_count;
    definition.replication_factor = 1;
    return definition;
  }

  void RestartWithEmptyDisk(const std::string& address) {
    GetNode(address).Crash(CrashKind::kKill);
    GetNode(address).disk().Wipe();
    GetNode(address).Start();
  }

  absl::StatusOr<Pairs> ScanByName(const std::string& name, ScanOptions options = {}) {
    TestClient& reader = AddClient();
    NYALA_RETURN_IF_ERROR(reader.OpenTable(name));
    return reader.ScanSorted(std::move(options));
  }

  // Returns the client that has created it, and the timestamp of the write.
  std::pair<TestClient*, Timestamp> CreateNamedTable(const std::string& name, const Pairs& pairs) {
    TestClient& owner = AddClient();
    TableDefinition definition = DefineHashTable(2);
    definition.name = name;
    EXPECT_THAT(owner.CreateTable(definition), IsOk());
    return {&owner, owner.Write(Operation::kInsert, pairs).timestamp};
  }

  absl::StatusOr<std::vector<TabletRecoveryResult>> DeclareLost(const Findings& addresses,
                                                                bool accepts_loss = false) {
    return client().Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
      client().core().RecoverTablets(addresses, false, 60s, on_done, accepts_loss);
    });
  }

  absl::Status SetServerMode(const std::string& address, ServerMode mode) {
    return client()
        .Run<absl::StatusOr<ServerModeProgress>>(
            [&](auto on_done) { client().core().SetServerMode(address, mode, 10s, on_done); })
        .status();
  }
};

}  // namespace nyala::client
