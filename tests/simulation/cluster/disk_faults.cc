#include "simulation/cluster/disk_faults.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace nyala::simulation {
namespace {

constexpr size_t kMaxImageCount = 4;
constexpr Duration kRepairTimeout = 3min;
constexpr Duration kWitnessSyncTimeout = 1500ms;
constexpr Duration kElectionTimeout = 2s;
constexpr std::array kFileCopyModes = {FileCopyMode::kAllFiles, FileCopyMode::kAllFilesWithTimes,
                                       FileCopyMode::kChangedFilesWithTimes};

}  // namespace

std::vector<Fault> DiskFaults::ListFaults() {
  return {
      {"hanging_disk", 5, [this] { return HangDisk(); }},
      {"full_disk", 4, [this] { return InjectErrors(&SimulatedDisk::SetFull); }},
      {"failing_sync", 4, [this] { return InjectErrors(&SimulatedDisk::SetSyncFailing); }},
      {"wiped_disk", 4, [this] { return WipeDisk(); }},
      {"lost_machine", 2, [this] { return LoseMachine(); }},
      {"bit_flip", 4, [this] { return FlipBitWhileRunning(); }},
      {"bit_flip_while_down", 1, [this] { return DamageWhileDown(/*restores_image=*/false); }},
      {"restored_disk_with_lagging_peer", 1, [this] { return RestoreDiskWithLaggingPeer(); }},
      {"restored_files_without_witness", 1, [this] { return RestoreFilesWithoutWitness(); }},
      {"restored_disk", 2, [this] { return DamageWhileDown(/*restores_image=*/true); }},
  };
}

void DiskFaults::UpdateState() {
  SimulatedNode& node = environment_.ChooseServer().node;
  std::vector<DiskImage>& images = images_[node.name()];
  if (images.size() == kMaxImageCount) {
    images.erase(images.begin() + environment_.random().GenerateBelow(images.size()));
  }
  images.push_back(node.disk().SaveImage());

  if (damaged_server_ == nullptr || !environment_.cluster().CheckFullyReplicated().ok()) return;
  const DiskImage image = damaged_server_->node.disk().SaveImage();
  std::erase_if(damaged_paths_,
                [&](const std::string& path) { return !image.files.contains(path); });
  if (damaged_paths_.empty()) damaged_server_ = nullptr;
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
  SimulatedServer* server = ChooseVictim();
  if (server == nullptr || server->is_master) return "";
  server->node.Crash(environment_.random().GenerateBool() ? CrashKind::kKill
                                                          : CrashKind::kPowerLoss);
  server->is_lost = true;
  server->node.disk().Wipe();
  return server->node.name();
}

std::string DiskFaults::FlipBitWhileRunning() {
  SimulatedServer* server = ChooseVictim();
  return server == nullptr ? "" : FlipRandomBit(*server);
}

// A restored disk, or a damaged end of the log, can be detected only by a reachable witness. So no
// other fault is active from before the crash until the server has passed or failed its check.
std::string DiskFaults::DamageWhileDown(bool restores_image) {
  SimulatedServer* server = ChooseVictimInHealthyCluster();
  if (server == nullptr) return "";
  server->node.Crash(CrashKind::kKill);
  std::string description = restores_image ? RestoreOldImage(*server) : FlipRandomBit(*server);
  environment_.context().logger().LogInfo("damaged while down: %s", description);
  WaitUntilActive(*server);
  return description;
}

// The victim forgets writes that only it and one other tablet server hold, and returns while that
// server is down. If it voted, it would elect a peer that never had them. The masters are the
// witnesses.
std::string DiskFaults::RestoreDiskWithLaggingPeer() {
  SimulationContext& context = environment_.context();
  SimulatedServer* victim = ChooseVictimInHealthyCluster();
  if (victim == nullptr || victim->is_master) return "";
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
    RestartWitnesses(*victim, lagging_peer);
  } else {
    --lagging_peer.restart_block_count;
  }
  WaitUntilActive(*victim);
  return absl::StrCat(
      victim->node.name(), " with ", lagging_peer.node.name(), " lagging and ",
      current_peer.node.name(), " down",
      environment_.ScheduleRecovery([&current_peer] { --current_peer.restart_block_count; }));
}

// While one server is down, the victim's files are copied. Moments later all servers are killed, so
// that no witness has stored a later position. The victim gets the copy, and returns with all
// servers but one of those that have the writes.
std::string DiskFaults::RestoreFilesWithoutWitness() {
  SimulationContext& context = environment_.context();
  SeededRandom& random = context.random();
  const SimulatedCluster& cluster = environment_.cluster();
  SimulatedServer* victim = ChooseVictimInHealthyCluster();
  if (victim == nullptr) return "";
  const auto [lagging_peer, current_peer] = ChooseTwoPeers(*victim);

  ++lagging_peer->restart_block_count;
  lagging_peer->node.Crash(CrashKind::kKill);
  context.RunFor(1s).IgnoreError();
  DiskImage image = victim->node.disk().SaveImage();
  context.RunFor(random.GenerateDuration(1ms, 400ms)).IgnoreError();
  ++current_peer->restart_block_count;
  for (SimulatedServer* server : cluster.servers()) server->node.Crash(CrashKind::kKill);
  victim->node.disk().RestoreFiles(std::move(image), random.ChooseElement(kFileCopyModes));
  --lagging_peer->restart_block_count;
  context.RunFor(random.GenerateDuration(1s, 5s)).IgnoreError();
  --current_peer->restart_block_count;
  WaitUntilActive(*victim);
  context.RunFor(kElectionTimeout).IgnoreError();
  return absl::StrCat(victim->node.name(), " with ", lagging_peer->node.name(), " lagging and ",
                      current_peer->node.name(), " down");
}

// The witnesses must have stored the victim's position. Until the masters return, the victim must
// wait for all of its peers.
void DiskFaults::RestartWitnesses(SimulatedServer& victim, SimulatedServer& lagging_peer) {
  SimulationContext& context = environment_.context();
  const SimulatedCluster& cluster = environment_.cluster();
  ++victim.restart_block_count;
  context.RunFor(kWitnessSyncTimeout).IgnoreError();
  for (SimulatedServer* server : cluster.servers()) server->node.Crash(CrashKind::kPowerLoss);
  for (SimulatedServer* master : cluster.masters()) ++master->restart_block_count;
  --victim.restart_block_count;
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

SimulatedServer* DiskFaults::ChooseVictimInHealthyCluster() {
  environment_.RecoverFromAllFaults();
  environment_.context()
      .RunFor(2s + environment_.cluster().scenario().network.max_retransmission_delay)
      .IgnoreError();
  if (!WaitForRepairUnderLoad()) return nullptr;
  UpdateState();
  return ChooseVictim();
}

// A copy can finish only if the log may hold what is written meanwhile. With a shrunken log, the
// repair is therefore required only once the load has stopped.
bool DiskFaults::WaitForRepairUnderLoad() {
  SimulationContext& context = environment_.context();
  const SimulatedCluster& cluster = environment_.cluster();
  const bool is_log_shrunken =
      cluster.scenario().tserver.host.max_log_bytes < replication::HostOptions().max_log_bytes;
  const Duration skip_time = context.now() + 30s;
  const auto check = [&] {
    if (is_log_shrunken && context.now() >= skip_time) return absl::OkStatus();
    return cluster.CheckFullyReplicated();
  };
  return context.PollUntilOk(check, 50ms, kRepairTimeout).ok() &&
         cluster.CheckFullyReplicated().ok();
}

SimulatedServer* DiskFaults::ChooseVictim() {
  if (damaged_server_ != nullptr) return nullptr;
  SimulatedServer& server = environment_.ChooseServer();
  const bool is_only_master = server.is_master && environment_.cluster().masters().size() == 1;
  if (server.is_lost || is_only_master) return nullptr;
  if (server.is_master && !environment_.ReserveMasters(MasterFaultKind::kDataLoss)) return nullptr;
  server.has_lost_data = true;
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
