#include "replication/log/server_state.h"

#include <utility>

#include "absl/strings/str_format.h"
#include "replication/log/log_record.h"
#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

// A restart moves the clock to its bound, so the bound stays near. It is extended when half used,
// so that a steady series of fences never waits for a sync.
constexpr Timestamp kClockBoundLead = Duration(1s).count();
// After a restart, history expires later by the downtime and by up to this.
constexpr Duration kClockGapsLogDelay = 10min;
// A lagging replica gets entries from before a relocation later, and a scan may have moved their
// timestamps 10 s ahead of the wall clocks.
constexpr Timestamp kRelocationTimestampLead = Duration(12s).count();

// Release 0.5.0 stores no list, and a rebuilt log may lack it.
proto::ClockGapList GetClockGapList(const RecoveredServer& recovered) {
  proto::ClockGapList list;
  list.set_last_time(recovered.clock);
  return recovered.clock_gaps.value_or(list);
}

}  // namespace

ServerState::ServerState(HostEnvironment& environment, SharedLog& log, RecoveredServer recovered)
    : environment_(environment),
      log_(log),
      common_states_(log, recovered.common_states),
      witness_configuration_(std::move(recovered.witness_configuration)),
      appended_clock_bound_(recovered.clock_bound),
      synced_clock_bound_(recovered.clock_bound),
      addresses_(std::move(recovered.addresses)),
      damaged_replicas_(std::move(recovered.damaged_replicas)),
      child_tombstones_(std::move(recovered.child_tombstones)),
      clock_gaps_(GetClockGapList(recovered)),
      clock_gaps_timer_(environment.runtime.executor) {
  Random& random = environment.runtime.random;
  absl::erase_if(addresses_, [](const auto& entry) { return entry.second.empty(); });
  if (recovered.identity) {
    identity_ = *std::move(recovered.identity);
    *identity_.add_earlier_boots() =
        MakeLogPosition(identity_.boot_id(), log_.file_log().GetSyncedOffset());
    if (DetectRelocation()) ForgetAddresses(recovered.clock);
  } else {
    identity_.set_format_version(kFormatVersion);
    identity_.set_is_master(environment.options.is_master);
    identity_.set_server_id(random.GenerateId<ServerId>().value());
    identity_.set_confirmed_boot_count(1);
    identity_.set_first_address(environment.options.advertised_address);
  }
  identity_.set_boot_id(random.GenerateId<BootId>().value());
  identity_.set_address(environment.options.advertised_address);
  identity_.mutable_master_addresses()->Assign(environment.options.master_addresses.begin(),
                                               environment.options.master_addresses.end());
  synced_feature_level_ = GetFeatureLevel();
  addresses_[server_id()] = environment.options.advertised_address;
  environment.hybrid_clock.ObserveTimestamp(recovered.clock);
  environment.hybrid_clock.ObserveTimestamp(master_epoch());
}

// Release 0.5.0 stored only the first address, and only those masters that were peers or witnesses.
bool ServerState::DetectRelocation() const {
  const HostOptions& options = environment_.options;
  const std::string& address = identity_.address().empty() ? first_address() : identity_.address();
  if (!cluster_id() || address.empty() || address == options.advertised_address) return false;
  const auto is_known = [&](const std::string& master_address) {
    return std::ranges::count(identity_.master_addresses(), master_address) != 0 ||
           std::ranges::any_of(addresses_,
                               [&](const auto& entry) { return entry.second == master_address; });
  };
  return !options.master_addresses.empty() &&
         std::ranges::none_of(options.master_addresses, is_known);
}

void ServerState::ForgetAddresses(Timestamp last_timestamp) {
  environment_.runtime.logger.LogWarning(
      "This server's address and all of its --masters differ from those of its last start, so it "
      "ignores the %d stored addresses of other servers",
      addresses_.size());
  for (const auto& [server_id, address] : std::exchange(addresses_, {})) {
    forgotten_ids_.push_back(server_id);
    if (is_master()) *identity_.add_former_addresses() = MakeServerAddress(server_id, address);
  }
  identity_.set_is_relocated(is_master());
  identity_.set_relocation_timestamp(
      std::max<Timestamp>(last_timestamp, environment_.runtime.clock.GetWallTimeNanos()) +
      kRelocationTimestampLead);
}

std::string ServerState::GetFormerAddress(ServerId server_id) const {
  std::string address;
  for (const proto::ServerAddress& former : identity_.former_addresses()) {
    if (former.server_id() == server_id.value()) address = former.address();
  }
  return address;
}

void ServerState::FinishRelocation() {
  identity_.clear_is_relocated();
  AppendFullRecord();
}

void ServerState::RaiseMasterEpoch(Timestamp epoch) {
  if (epoch <= master_epoch()) return;
  identity_.set_master_epoch(epoch);
  environment_.hybrid_clock.ObserveTimestamp(epoch);  // So the next recovery has a higher one.
  AppendFullRecord();
  environment_.delegate->OnMasterEpochRaised();
}

absl::Status ServerState::AdmitMasterEpoch(std::optional<Timestamp> epoch) {
  if (!epoch && GetFeatureLevel() < kRelease06FeatureLevel) return absl::OkStatus();
  RaiseMasterEpoch(epoch.value_or(0));
  if (epoch.value_or(0) == master_epoch()) return absl::OkStatus();
  environment_.runtime.metrics.CountEvent("stale_master_commands_total");
  return absl::FailedPreconditionError(absl::StrFormat(
      "the command has master epoch %d, but `nyala master recover` has started epoch %d",
      epoch.value_or(0), master_epoch()));
}

void ServerState::SetClusterId(ClusterId cluster_id) {
  identity_.set_cluster_id(cluster_id.value());
  AppendFullRecord();
}

FeatureLevel ServerState::GetFeatureLevel() const {
  return std::max(identity_.feature_level(), GetRelease().feature_levels.min);
}

void ServerState::RaiseFeatureLevel(FeatureLevel level) {
  if (level <= GetFeatureLevel() || level > GetRelease().feature_levels.max) return;
  environment_.runtime.logger.LogInfo("The cluster has reached feature level %d", level);
  identity_.set_feature_level(level);
  AppendFullRecord();
  if (level >= kFencingFeatureLevel) {
    // Release 0.3.0 stops at the record above, with an error that names the level.
    identity_.set_format_version(kFinalizedFormatVersion);
    AppendFullRecord();
  }
  log_.RunAfterSync([this, level] { synced_feature_level_ = level; });
}

void ServerState::ConfirmBoot() {
  identity_.set_confirmed_boot_count(identity_.earlier_boots_size() + 1);
  AppendFullRecord();
}

void ServerState::SetWitnessConfiguration(proto::WitnessConfiguration configuration) {
  witness_configuration_ = std::move(configuration);
  AppendFullRecord();
}

bool ServerState::IsAddressDurable(ServerId server_id) const {
  const auto is_server = [&](const auto& member) {
    return member.server_id() == server_id.value();
  };
  return peer_ids_.contains(server_id) ||
         std::ranges::any_of(witness_configuration_.members(), is_server) ||
         std::ranges::any_of(witness_configuration_.previous_members(), is_server);
}

void ServerState::AddChildTombstone(TabletId tablet_id, Timestamp creation_timestamp) {
  proto::HostRecord record;
  proto::ChildTombstone& tombstone = *record.add_child_tombstones();
  tombstone.set_tablet_id(tablet_id.value());
  tombstone.set_creation_timestamp(creation_timestamp);
  child_tombstones_.MergeRecord(record);
  log_.AppendServerRecord(record);
}

void ServerState::AppendFullRecord() {
  proto::HostRecord record = EncodeOwnState();
  record.set_shared_state(environment_.delegate->EncodeSharedState());
  log_.AppendServerRecord(record);
  common_states_.AppendAllStates();
}

void ServerState::AppendOwnState() { log_.AppendServerRecord(EncodeOwnState()); }

proto::HostRecord ServerState::EncodeOwnState() {
  proto::HostRecord record;
  *record.mutable_identity() = identity_;
  *record.mutable_witness_configuration() = witness_configuration_;
  record.set_clock_bound(appended_clock_bound_);
  for (const ServerId server_id : std::exchange(forgotten_ids_, {})) {
    record.add_addresses()->set_server_id(server_id.value());
  }
  for (const auto& [server_id, address] : addresses_) {
    if (IsAddressDurable(server_id)) {
      *record.add_addresses() = MakeServerAddress(server_id, address);
    }
  }
  for (const auto& [tablet_id, state] : damaged_replicas_) *record.add_damaged_replicas() = state;
  child_tombstones_.AddToRecord(record);
  if (!is_master()) *record.mutable_clock_gaps() = clock_gaps_.list();
  return record;
}

void ServerState::AppendSharedState() {
  proto::HostRecord record;
  record.set_shared_state(environment_.delegate->EncodeSharedState());
  log_.AppendServerRecord(record);
}

bool ServerState::StoreFence(Timestamp fence) {
  if (fence == 0) return true;
  environment_.hybrid_clock.ObserveTimestamp(fence);
  if (fence + kClockBoundLead / 2 > appended_clock_bound_) {
    appended_clock_bound_ = environment_.hybrid_clock.GetLatestTimestamp() + kClockBoundLead;
    proto::HostRecord record;
    record.set_clock_bound(appended_clock_bound_);
    log_.AppendServerRecord(record);
    log_.RunAfterSync([this, bound = appended_clock_bound_] { synced_clock_bound_ = bound; });
  }
  return fence <= synced_clock_bound_;
}

Timestamp ServerState::SubtractClockGaps(Timestamp time, Duration retention) {
  const MonotonicTime now = environment_.GetTime();
  clock_gaps_.RecordReading(environment_.hybrid_clock.GetPhysicalTime(), now);
  if (!clock_gaps_timer_.is_pending()) {
    clock_gaps_timer_.Start(now + kClockGapsLogDelay, [this] {
      proto::HostRecord record;
      *record.mutable_clock_gaps() = clock_gaps_.list();
      log_.AppendServerRecord(record);
    });
  }
  return clock_gaps_.SubtractGaps(time, retention);
}

const std::string& ServerState::GetAddress(ServerId server_id) const {
  static const std::string kUnknown;
  const auto found = addresses_.find(server_id);
  return found == addresses_.end() ? kUnknown : found->second;
}

proto::ServerAddress ServerState::EncodeAddress(ServerId server_id) const {
  return MakeServerAddress(server_id, GetAddress(server_id));
}

bool ServerState::SetAddress(ServerId server_id, const std::string& address) {
  if (address.empty() || server_id == this->server_id() || GetAddress(server_id) == address) {
    return false;
  }
  addresses_[server_id] = address;
  if (IsAddressDurable(server_id)) AppendAddress(server_id);
  return true;
}

void ServerState::AddPeer(ServerId server_id) {
  peer_ids_.insert(server_id);
  AppendAddress(server_id);
}

void ServerState::AppendAddress(ServerId server_id) {
  if (GetAddress(server_id).empty()) return;
  proto::HostRecord record;
  *record.add_addresses() = EncodeAddress(server_id);
  log_.AppendServerRecord(record);
}

proto::BootHistory ServerState::GetBootHistory() const {
  proto::BootHistory history;
  *history.mutable_positions() = identity_.earlier_boots();
  *history.add_positions() = MakeLogPosition(identity_.boot_id(), log_.GetPosition());
  history.set_confirmed_boot_count(identity_.confirmed_boot_count());
  history.set_witnessed_offset(witnessed_offset_);
  return history;
}

}  // namespace nyala::replication
