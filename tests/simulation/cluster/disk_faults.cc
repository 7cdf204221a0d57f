#include "simulation/cluster/disk_faults.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/checksum.h"
#include "simulation/cluster/log_damage.h"

namespace nyala::simulation {
namespace {

constexpr size_t kMaxImageCount = 4;
constexpr Duration kRepairTimeout = 3min;
// Each server repeats its position to a rolled-back witness within this time.
constexpr Duration kRepetitionTimeout = 3s;
constexpr Duration kSilenceReportDelay = 4s;

}  // namespace

std::vector<Fault> DiskFaults::ListFaults() {
  return {
      {"hanging_disk", 5, [this] { return HangDisk(); }},
      {"full_disk", 4, [this] { return InjectErrors(&SimulatedDisk::SetFull); }},
      {"failing_sync", 4, [this] { return InjectErrors(&SimulatedDisk::SetSyncFailing); }},
      {"wiped_disk", 4, [this] { return WipeDisk(); }},
      {"lost_machine", 2, [this] { return LoseMachine(); }},
      {"bit_flip", 4, [this] { return FlipBitWhileRunning(); }},
      {"bit_flip_while_down", 1, [this] { return DamageWhileDown(&DiskFaults::FlipRandomBit); }},
      {"lost_log_records", 4, [this] { return DamageWhileDown(&DiskFaults::DestroyLogRecords); }},
      {"transient_read_errors", 2, [this] { return InjectTransientReadErrors(); }},
      {"passing_read_errors", 2, [this] { return InjectReadErrorsEverywhere(); }},
      {"garbled_sector", 3, [this] { return GarbleSectorsInProgress(); }},
      {"unreadable_blocks", 2, [this] { return MakeBlocksUnreadable(); }},
      {"restored_disk_with_lagging_peer", 1, [this] { return RestoreDiskWithLaggingPeer(); }},
      {"restored_disk_in_outage", 3, [this] { return LoseDataInOutage(/*restores_image=*/true); }},
      {"lost_log_records_in_outage", 2,
       [this] { return LoseDataInOutage(/*restores_image=*/false); }},
      {"site_power_loss", 1, [this] { return RestartSiteWithoutOneMachine(); }},
      {"restored_disk", 2, [this] { return DamageWhileDown(&DiskFaults::RestoreOldImage); }},
  };
}

void DiskFaults::UpdateState() {
  SimulatedNode& node = environment_.ChooseServer().node;
  std::vector<DiskImage>& images = images_[node.name()];
  if (images.size() == kMaxImageCount) {
    images.erase(images.begin() + environment_.random().GenerateBelow(images.size()));
  }
  images.push_back(node.disk().SaveImage());

  if (may_have_rollback_ && environment_.random().GenerateBool(25)) WaitUntilHealthy();
  if (damaged_server_ == nullptr || may_have_rollback_ || !PermitWitnessLoss(machine_loss_time_) ||
      !environment_.cluster().CheckFullyReplicated().ok())
    return;
  const DiskImage image = damaged_server_->node.disk().SaveImage();
  std::erase_if(damaged_paths_,
                [&](const std::string& path) { return !image.files.contains(path); });
  if (damaged_paths_.empty()) damaged_server_ = nullptr;
}

// A lost machine has no successor, so it counts against a quorum until each server has replaced it
// as a witness. With four witnesses, a running server survives that and one more loss; for a start,
// see AssistBlockedStart(). Resets `loss_time` once all servers have replaced the witnesses that
// were lost until then.
bool DiskFaults::CanLoseAnotherWitness(std::optional<Duration>& loss_time) {
  if (!loss_time) return true;
  if (environment_.context().now() - *loss_time < kSilenceReportDelay) return false;
  bool has_silent_witness = false;
  for (SimulatedServer* server : environment_.cluster().servers()) {
    if (server->is_lost) continue;
    Metrics& metrics = server->node.metrics();
    const int64_t silent_count = metrics.GetMetric("silent_witnesses").value();
    const int64_t min_witness_count = silent_count == 0 ? 1 : 4;
    if (!server->node.is_running() || server->node.is_paused() || silent_count > 1 ||
        metrics.GetMetric("witnesses").value() < min_witness_count) {
      return false;
    }
    has_silent_witness |= silent_count != 0;
  }
  if (!has_silent_witness) loss_time.reset();
  return true;
}

// Beyond CanLoseAnotherWitness(), every safety check still applies, but progress needs an operator.
bool DiskFaults::PermitWitnessLoss(std::optional<Duration>& loss_time) {
  if (CanLoseAnotherWitness(loss_time)) return true;
  if (!environment_.cluster().scenario().can_lose_witness_quorum) return false;
  environment_.cluster().ExpectLostWitnessQuorum();
  return true;
}

std::string DiskFaults::HangDisk() {
  SimulatedNode& node = environment_.ChooseServer().node;
  node.SetDiskHanging(true);
  return node.name() + environment_.ScheduleRecovery([&node] { node.SetDiskHanging(false); });
}

std::string DiskFaults::InjectErrors(void (SimulatedDisk::*set_failing)(bool)) {
  SimulatedServer& server = environment_.ChooseServer();
  (server.node.disk().*set_failing)(true);
  server.may_see_disk_error = true;
  ++server.active_disk_fault_count;
  return server.node.name() + environment_.ScheduleRecovery([&server, set_failing] {
    (server.node.disk().*set_failing)(false);
    --server.active_disk_fault_count;
  });
}

// Three errors in a row must have no effect at all.
std::string DiskFaults::InjectTransientReadErrors() {
  SimulatedNode& node = environment_.ChooseServer().node;
  node.disk().SetReadFault([read_count = 0](auto&&...) mutable { return ++read_count % 4 != 0; });
  if (environment_.random().GenerateBool()) node.Crash(CrashKind::kKill);
  return node.name() +
         environment_.ScheduleRecovery([&node] { node.disk().SetReadFault(nullptr); });
}

// As on shared storage with a failing path. No byte changes, so nothing may be lost afterwards.
std::string DiskFaults::InjectReadErrorsEverywhere() {
  if (damaged_server_ != nullptr) return "";
  SeededRandom& random = environment_.random();
  const uint64_t percent = random.GenerateInRange(50, 100);
  const bool restarts_servers = random.GenerateBool();
  const std::vector<SimulatedServer*>& servers = environment_.cluster().servers();
  for (SimulatedServer* server : servers) {
    server->node.disk().SetReadFault(
        [&random, percent](auto&&...) { return random.GenerateBool(percent); });
    server->may_see_disk_error = server->has_lost_data = true;
    ++server->active_disk_fault_count;
    if (restarts_servers) server->node.Crash(CrashKind::kKill);
  }
  return absl::StrCat(percent, "%", restarts_servers ? " with restarts" : "",
                      environment_.ScheduleRecovery([&servers] {
                        for (SimulatedServer* server : servers) {
                          server->node.disk().SetReadFault(nullptr);
                          --server->active_disk_fault_count;
                        }
                      }));
}

// All servers lose power, one of them during a file operation, and their writes destroy a sector.
std::string DiskFaults::GarbleSectorsInProgress() {
  SimulatedServer& first_server = environment_.ChooseServer();
  const std::vector<SimulatedServer*>& servers = environment_.cluster().servers();
  for (SimulatedServer* server : servers) {
    server->node.disk().SetGarbledSectorBytes(SimulatedFileContents::kSectorBytes);
  }
  if (first_server.node.is_running()) {
    first_server.node.CrashBeforeFileOperation(environment_.random().GenerateInRange(1, 10),
                                               CrashKind::kPowerLoss);
    std::ignore = environment_.context().world().RunUntil(
        [&] { return !first_server.node.is_running(); }, 1s);
  }
  for (SimulatedServer* server : servers) server->node.Crash(CrashKind::kPowerLoss);
  return first_server.node.name() + environment_.ScheduleRecovery([&servers] {
    for (SimulatedServer* server : servers) server->node.disk().SetGarbledSectorBytes(0);
  });
}

// One in up to 64 of the disk's blocks fails every read.
std::string DiskFaults::MakeBlocksUnreadable() {
  SimulatedServer* server = ChooseVictim();
  if (server == nullptr) return "";
  SeededRandom& random = environment_.random();
  const uint64_t period = random.GenerateLogUniform(1, 64);
  server->node.disk().SetReadFault([period, seed = random.GenerateUint64()](
                                       const std::string& path, uint64_t offset, uint64_t size) {
    for (uint64_t block = offset / kDeviceBlockBytes; block * kDeviceBlockBytes < offset + size;
         ++block) {
      if (ComputeChecksum(path, seed + block) % period == 0) return true;
    }
    return false;
  });
  if (random.GenerateBool(70)) server->node.Crash(CrashKind::kKill);
  may_have_rollback_ = server->may_see_disk_error = true;
  ++server->active_disk_fault_count;
  return absl::StrCat(server->node.name(), ", 1 in ", period,
                      environment_.ScheduleRecovery([server] {
                        server->node.disk().SetReadFault(nullptr);
                        --server->active_disk_fault_count;
                      }));
}

std::string DiskFaults::DestroyLogRecords(SimulatedServer& server) {
  SimulatedDisk& disk = server.node.disk();
  SeededRandom& random = environment_.random();
  const LogFileSizes files = ListUsedLogFiles(disk);
  std::string description = server.node.name();
  for (uint64_t count = random.GenerateInRange(1, 3); count > 0; --count) {
    absl::StrAppend(&description, ", ", OverwriteRandomRange(disk, files, random));
  }
  if (random.GenerateBool(30)) {
    server.node.CrashBeforeFileOperation(
        random.GenerateInRange(1, 50),
        random.GenerateBool() ? CrashKind::kKill : CrashKind::kPowerLoss);
  }
  return description;
}

std::string DiskFaults::WipeDisk() {
  // The damaged machine may return as a new server, and lose its disk again during the repair.
  const bool can_wipe_again = damaged_server_ != nullptr && !damaged_server_->is_lost &&
                              environment_.cluster().CanLoseServer(*damaged_server_);
  SimulatedServer* server = can_wipe_again ? damaged_server_ : ChooseVictim();
  if (server == nullptr) return "";
  server->node.Crash(environment_.random().GenerateBool() ? CrashKind::kKill
                                                          : CrashKind::kPowerLoss);
  server->node.disk().Wipe();
  return server->node.name();
}

std::string DiskFaults::LoseMachine() {
  const SimulatedCluster& cluster = environment_.cluster();
  const size_t remaining_count =
      std::ranges::count(cluster.tservers(), false, &SimulatedServer::is_lost);
  if (remaining_count <= cluster.scenario().replication_factor) return "";
  if (victim_count_ >= 2 && !PermitWitnessLoss(last_damage_time_)) return "";
  SimulatedServer* server = ChooseVictim();
  if (server == nullptr || server->is_master) return "";
  server->node.Crash(environment_.random().GenerateBool() ? CrashKind::kKill
                                                          : CrashKind::kPowerLoss);
  server->is_lost = true;
  machine_loss_time_ = environment_.context().now();
  server->node.disk().Wipe();
  return server->node.name();
}

std::string DiskFaults::FlipBitWhileRunning() {
  SimulatedServer* server = ChooseVictim();
  return server == nullptr ? "" : FlipRandomBit(*server);
}

// Damage to the end of the log looks like a torn write, and so acts as a rollback.
std::string DiskFaults::DamageWhileDown(std::string (DiskFaults::*damage)(SimulatedServer&)) {
  SimulatedServer* server = ChooseVictim();
  if (server == nullptr) return "";
  server->node.Crash(CrashKind::kKill);
  may_have_rollback_ = true;
  return (this->*damage)(*server);
}

// The victim forgets writes that only it and one other tablet server hold, and returns while that
// server is down. If it voted, it would elect a peer that never had them.
std::string DiskFaults::RestoreDiskWithLaggingPeer() {
  SimulationContext& context = environment_.context();
  SimulatedServer* victim = ChooseVictim();
  if (victim == nullptr || victim->is_master) return "";
  may_have_rollback_ = true;
  const std::array<SimulatedServer*, 2> peers = ChooseTwoPeers(*victim);
  SimulatedServer& lagging_peer = *peers[0];
  SimulatedServer& current_peer = *peers[1];

  const DiskImage image = victim->node.disk().SaveImage();
  for (SimulatedServer* peer : peers) {
    ++peer->restart_block_count;
    peer->node.Crash(CrashKind::kKill);
    context.RunFor(3 * environment_.cluster().scenario().tserver.master_heartbeat_interval)
        .IgnoreError();
  }
  victim->node.Crash(CrashKind::kKill);
  victim->node.disk().RestoreImage(image);
  if (context.random().GenerateBool()) {
    RestartWitnesses(lagging_peer);
  } else {
    --lagging_peer.restart_block_count;
  }
  return absl::StrCat(
      victim->node.name(), " with ", lagging_peer.node.name(), " lagging and ",
      current_peer.node.name(), " down",
      environment_.ScheduleRecovery([&current_peer] { --current_peer.restart_block_count; }));
}

// A peer and any other servers stop, and the victim's disk is saved. Moments later the victim, a
// second peer and any others crash. The victim returns on the saved disk, or with a damaged log,
// without the second peer.
std::string DiskFaults::LoseDataInOutage(bool restores_image) {
  SimulationContext& context = environment_.context();
  SeededRandom& random = context.random();
  SimulatedServer* victim = ChooseVictim();
  if (victim == nullptr) return "";
  may_have_rollback_ = true;
  const std::array<SimulatedServer*, 2> peers = ChooseTwoPeers(*victim);
  SimulatedServer* lagging_peer = peers[0];
  SimulatedServer* current_peer = peers[1];
  const auto crash = [&](SimulatedServer* server) {
    server->node.Crash(random.GenerateBool() ? CrashKind::kKill : CrashKind::kPowerLoss);
  };

  std::vector<SimulatedServer*> stopped_servers;
  const uint64_t stop_percent = random.GenerateBool() ? 0 : random.GenerateBelow(101);
  for (SimulatedServer* server : environment_.cluster().servers()) {
    if (server == victim || server == current_peer) continue;
    if (server != lagging_peer && !random.GenerateBool(stop_percent)) continue;
    ++stopped_servers.emplace_back(server)->restart_block_count;
    crash(server);
  }
  if (random.GenerateBool()) context.RunFor(random.GenerateDuration(1ms, 6s)).IgnoreError();
  const DiskImage image = victim->node.disk().SaveImage();
  context.RunFor(random.GenerateDuration(10ms, 6s)).IgnoreError();

  ++current_peer->restart_block_count;
  const uint64_t crash_percent = random.GenerateBool() ? 100 : random.GenerateBelow(100);
  for (SimulatedServer* server : environment_.cluster().servers()) {
    if (server == victim || server == current_peer || random.GenerateBool(crash_percent))
      crash(server);
  }
  if (restores_image) {
    victim->node.disk().RestoreImage(image);
  } else {
    DestroyLogRecords(*victim);
  }
  for (SimulatedServer* server : stopped_servers) --server->restart_block_count;
  return absl::StrCat(
      victim->node.name(), " with ", lagging_peer->node.name(), " lagging and ",
      current_peer->node.name(), " down",
      environment_.ScheduleRecovery([current_peer] { --current_peer->restart_block_count; }));
}

// Every other server must serve again while that machine stays off.
std::string DiskFaults::RestartSiteWithoutOneMachine() {
  const SimulatedCluster& cluster = environment_.cluster();
  std::vector<SimulatedServer*> servers = cluster.servers();
  std::erase_if(servers, [](const SimulatedServer* server) { return server->is_lost; });
  if (damaged_server_ != nullptr || !WaitUntilHealthy()) return "";
  SimulatedServer* missing_server = environment_.random().ChooseElement(servers);
  ++missing_server->restart_block_count;
  // A start tolerates one missing witness, which may still be a lost machine.
  const bool has_lost_machine = servers.size() < cluster.servers().size();
  std::vector<SimulatedServer*> expected_servers = servers;
  std::erase_if(expected_servers, [&](SimulatedServer* server) {
    return server == missing_server ||
           (has_lost_machine && server->node.metrics().GetMetric("silent_witnesses").value() != 0);
  });
  for (SimulatedServer* server : servers) server->node.Crash(CrashKind::kPowerLoss);
  for (const SimulatedServer* server : expected_servers) WaitUntilActive(*server);
  return "without " + missing_server->node.name() +
         environment_.ScheduleRecovery([missing_server] { --missing_server->restart_block_count; });
}

void DiskFaults::RestartWitnesses(SimulatedServer& lagging_peer) {
  SimulationContext& context = environment_.context();
  const SimulatedCluster& cluster = environment_.cluster();
  for (SimulatedServer* server : cluster.servers()) server->node.Crash(CrashKind::kPowerLoss);
  for (SimulatedServer* master : cluster.masters()) ++master->restart_block_count;
  --lagging_peer.restart_block_count;
  context.RunFor(context.random().GenerateDuration(10ms, 10s)).IgnoreError();
  for (SimulatedServer* master : cluster.masters()) --master->restart_block_count;
  context.CountEvent("restarted_witnesses");
}

std::array<SimulatedServer*, 2> DiskFaults::ChooseTwoPeers(const SimulatedServer& server) {
  const SimulatedCluster& cluster = environment_.cluster();
  std::vector<SimulatedServer*> peers = server.is_master ? cluster.masters() : cluster.tservers();
  std::erase(peers, &server);
  SimulatedServer* first_peer = environment_.random().ChooseElement(peers);
  std::erase(peers, first_peer);
  return {first_peer, environment_.random().ChooseElement(peers)};
}

void DiskFaults::WaitUntilActive(const SimulatedServer& server) {
  const auto is_active = [&] { return server.GetHost() && server.GetHost()->IsActive(); };
  environment_.context()
      .WaitUntil(is_active, kRepairTimeout, server.node.name() + " to rejoin")
      .IgnoreError();
}

bool DiskFaults::WaitUntilHealthy() {
  environment_.RecoverFromAllFaults();
  environment_.context()
      .RunFor(2s + environment_.cluster().scenario().network.max_retransmission_delay)
      .IgnoreError();
  const SimulatedCluster& cluster = environment_.cluster();
  if (!WaitForRepairUnderLoad([&] { return cluster.CheckFullyReplicated(); })) return false;
  const SimulatedCluster::IndexMap applied_indexes = cluster.GetAppliedIndexes();
  environment_.context().RunFor(kRepetitionTimeout).IgnoreError();
  if (!WaitForRepairUnderLoad([&] { return cluster.CheckApplied(applied_indexes); })) return false;
  may_have_rollback_ = false;
  return true;
}

// A copy can finish only if the log may hold what is written meanwhile. With a shrunken log, the
// repair is therefore required only once the load has stopped.
bool DiskFaults::WaitForRepairUnderLoad(absl::FunctionRef<absl::Status()> check_repair) {
  SimulationContext& context = environment_.context();
  const SimulatedCluster& cluster = environment_.cluster();
  const bool is_log_shrunken =
      cluster.scenario().tserver.host.max_log_bytes < replication::HostOptions().max_log_bytes;
  const Duration skip_time = context.now() + 30s;
  const auto check = [&] {
    if (is_log_shrunken && context.now() >= skip_time) return absl::OkStatus();
    return check_repair();
  };
  return context.PollUntilOk(check, 50ms, kRepairTimeout).ok() && check_repair().ok();
}

SimulatedServer* DiskFaults::ChooseVictim() {
  if (damaged_server_ != nullptr) return nullptr;
  SimulatedServer& server = environment_.ChooseServer();
  const bool is_only_master = server.is_master && environment_.cluster().masters().size() == 1;
  if (server.is_lost || is_only_master) return nullptr;
  if (server.is_master && !environment_.ReserveMasters(MasterFaultKind::kDataLoss)) return nullptr;
  server.has_lost_data = true;
  ++victim_count_;
  last_damage_time_ = environment_.context().now();
  return damaged_server_ = &server;
}

std::string DiskFaults::FlipRandomBit(SimulatedServer& server) {
  DiskImage image = server.node.disk().SaveImage();
  std::erase_if(image.files, [](const auto& file) {
    return !file.first.starts_with(kStateDirectory) || file.second.empty();
  });
  if (image.files.empty()) return "";
  const auto& [path, bytes] = environment_.random().ChooseElement(image.files);
  // The zeros at the end of a log file hold no data.
  const size_t used_size = bytes.find_last_not_of('\0') + 1;
  if (used_size == 0) return "";
  const uint64_t bit_index = environment_.random().GenerateBelow(8 * used_size);
  server.node.disk().FlipBit(path, bit_index);
  server.may_see_disk_error = server.may_see_disk_error || server.node.is_running();
  damaged_paths_.insert(path);
  return absl::StrCat(server.node.name(), " ", path, " at byte ", bit_index / 8, " of ", used_size);
}

std::string DiskFaults::RestoreOldImage(SimulatedServer& server) {
  SeededRandom& random = environment_.random();
  std::vector<DiskImage>& images = images_[server.node.name()];
  images.push_back(server.node.disk().SaveImage());
  const size_t index = images.size() == 1 ? 0 : random.GenerateBelow(images.size() - 1);
  DiskImage image = images[index];
  // A copy of a running server's directory reads each file at another time.
  const bool is_mixed = index + 1 < images.size() && random.GenerateBool(40);
  if (is_mixed) {
    for (const auto& [path, bytes] : images[index + 1].files) {
      if (random.GenerateBool()) image.files[path] = bytes;
    }
  }
  images.pop_back();
  server.node.disk().RestoreImage(image);
  return absl::StrCat(server.node.name(), " from ", is_mixed ? "two images" : "one image");
}

}  // namespace nyala::simulation
