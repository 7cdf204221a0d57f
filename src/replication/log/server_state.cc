#include "replication/log/server_state.h"

#include <utility>

#include "replication/log/log_record.h"
#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

// A restart moves the clock to its bound, so the bound stays near. It is extended when half used,
// so that a steady series of fences never waits for a sync.
constexpr Timestamp kClockBoundLead = Duration(1s).count();

}  // namespace

ServerState::ServerState(HostEnvironment& environment, SharedLog& log, RecoveredServer recovered,
                         uint64_t directory_stamp)
    : environment_(environment),
      log_(log),
      directory_stamp_(directory_stamp),
      appended_clock_bound_(recovered.clock_bound),
      synced_clock_bound_(recovered.clock_bound),
      addresses_(std::move(recovered.addresses)) {
  Random& random = environment.runtime.random;
  if (recovered.identity) {
    identity_ = *std::move(recovered.identity);
    *identity_.add_earlier_boots() =
        MakeLogPosition(identity_.boot_id(), log_.file_log().GetSyncedOffset());
  } else {
    identity_.set_format_version(kFormatVersion);
    identity_.set_is_master(environment.options.is_master);
    identity_.set_server_id(random.GenerateId<ServerId>().value());
  }
  if (identity_.directory_stamp() == 0 || environment.options.trusts_copied_data) {
    identity_.set_directory_stamp(directory_stamp_);
  }
  if (is_data_copied()) environment.runtime.metrics.CountEvent("copied_data_starts_total");
  identity_.set_boot_id(random.GenerateId<BootId>().value());
  addresses_[server_id()] = environment.options.advertised_address;
  environment.hybrid_clock.ObserveTimestamp(recovered.clock);
}

void ServerState::SetClusterId(ClusterId cluster_id) {
  identity_.set_cluster_id(cluster_id.value());
  AppendFullRecord();
}

void ServerState::AcceptCopiedData() {
  identity_.set_directory_stamp(directory_stamp_);
  AppendFullRecord();
}

void ServerState::AppendFullRecord() {
  proto::HostRecord record;
  *record.mutable_identity() = identity_;
  record.set_clock_bound(appended_clock_bound_);
  for (const auto& [server_id, address] : addresses_) {
    if (peer_ids_.contains(server_id)) {
      *record.add_addresses() = MakeServerAddress(server_id, address);
    }
  }
  record.set_shared_state(environment_.delegate->EncodeSharedState());
  log_.AppendServerRecord(record);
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
  if (peer_ids_.contains(server_id)) AppendAddress(server_id);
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
  return history;
}

}  // namespace nyala::replication
