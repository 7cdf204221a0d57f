#include "replication/log/server_state.h"

#include <algorithm>
#include <limits>

#include "replication/log/log_record.h"
#include "replication/log/shared_log.h"
#include "replication/proto_conversion.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

// A restart moves the clock to its bound, so the bound stays near. It is extended when half used,
// so that a steady series of fences never waits for a sync.
constexpr Timestamp kClockBoundLead = Duration(1s).count();

// The longest that a witnessed position waits for another sync to carry it.
constexpr Duration kWitnessSyncDelay = 500ms;
constexpr Duration kUrgentWitnessSyncDelay = 20ms;

proto::LogPosition MakePosition(uint64_t boot_id, uint64_t offset) {
  proto::LogPosition position;
  position.set_boot_id(boot_id);
  position.set_offset(offset);
  return position;
}

}  // namespace

ServerState::ServerState(HostContext& context, RecoveredServer recovered, uint64_t directory_stamp)
    : context_(context),
      directory_stamp_(directory_stamp),
      appended_clock_bound_(recovered.clock_bound),
      synced_clock_bound_(recovered.clock_bound),
      addresses_(std::move(recovered.addresses)),
      witnessed_positions_(std::move(recovered.witnessed_positions)),
      witness_timer_(context.runtime.executor) {
  Random& random = context.runtime.random;
  if (recovered.identity) {
    identity_ = *std::move(recovered.identity);
    *identity_.add_earlier_boots() =
        MakePosition(identity_.boot_id(), context.log->file_log().GetSyncedOffset());
  } else {
    identity_.set_format_version(kFormatVersion);
    identity_.set_is_master(context.options.is_master);
    identity_.set_server_id(random.GenerateId<ServerId>().value());
  }
  if (identity_.directory_stamp() == 0 || context.options.trusts_copied_data) {
    identity_.set_directory_stamp(directory_stamp_);
  }
  if (is_data_copied()) context.runtime.metrics.CountEvent("copied_data_starts_total");
  identity_.set_boot_id(random.GenerateId<BootId>().value());
  addresses_[server_id()] = context.options.advertised_address;
  context.hybrid_clock.ObserveTimestamp(recovered.clock);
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
    if (context_.transport->IsPeer(server_id)) {
      *record.add_addresses() = MakeServerAddress(server_id, address);
    }
  }
  for (const auto& [server_id, position] : witnessed_positions_) AddWitness(server_id, record);
  record.set_shared_state(context_.delegate->EncodeSharedState());
  context_.log->AppendServerRecord(record);
}

void ServerState::AppendSharedState() {
  proto::HostRecord record;
  record.set_shared_state(context_.delegate->EncodeSharedState());
  context_.log->AppendServerRecord(record);
}

bool ServerState::StoreFence(Timestamp fence) {
  if (fence == 0) return true;
  context_.hybrid_clock.ObserveTimestamp(fence);
  if (fence + kClockBoundLead / 2 > appended_clock_bound_) {
    appended_clock_bound_ = context_.hybrid_clock.GetLatestTimestamp() + kClockBoundLead;
    proto::HostRecord record;
    record.set_clock_bound(appended_clock_bound_);
    context_.log->AppendServerRecord(record);
    context_.log->RunAfterSync(
        [this, bound = appended_clock_bound_] { synced_clock_bound_ = bound; });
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
  if (context_.transport->IsPeer(server_id)) AppendAddress(server_id);
  return true;
}

void ServerState::AppendAddress(ServerId server_id) {
  if (GetAddress(server_id).empty()) return;
  proto::HostRecord record;
  *record.add_addresses() = EncodeAddress(server_id);
  context_.log->AppendServerRecord(record);
}

proto::BootHistory ServerState::GetBootHistory() const {
  proto::BootHistory history;
  *history.mutable_positions() = identity_.earlier_boots();
  *history.add_positions() = MakePosition(identity_.boot_id(), context_.log->GetPosition());
  return history;
}

bool ServerState::WitnessHistory(ServerId server_id, const proto::BootHistory& history) {
  if (history.positions().empty() || history.positions().rbegin()->boot_id() == 0) return false;
  const proto::LogPosition& current = *history.positions().rbegin();
  const auto witnessed = witnessed_positions_.find(server_id);
  // A running boot cannot have been rolled back, though its messages may arrive out of order.
  if (witnessed != witnessed_positions_.end() && witnessed->second.boot_id() != current.boot_id() &&
      std::ranges::none_of(history.positions(), [&](const proto::LogPosition& position) {
        return position.boot_id() == witnessed->second.boot_id() &&
               position.offset() >= witnessed->second.offset();
      })) {
    context_.runtime.metrics.CountEvent("rollbacks_witnessed_total");
    return false;
  }
  WitnessPosition(server_id, BootId(current.boot_id()), current.offset(), /*is_urgent=*/false);
  if (history.is_urgent()) {
    AppendWitnessedPositions();
    context_.log->file_log().RequestSync();
  }
  return true;
}

// No boot history contains this position.
void ServerState::BanServer(ServerId server_id) {
  witnessed_positions_[server_id] = MakePosition(0, std::numeric_limits<uint64_t>::max());
  proto::HostRecord record;
  AddWitness(server_id, record);
  context_.log->AppendServerRecord(record);
}

void ServerState::WitnessPosition(ServerId server_id, BootId boot_id, uint64_t offset,
                                  bool is_urgent) {
  // At offset zero the boot's first record is not durable, so a crash may still erase that boot.
  if (offset == 0) return;
  proto::LogPosition& position = witnessed_positions_[server_id];
  // Offsets rise across boots, so a late message from an earlier boot changes nothing.
  if (offset > position.offset()) {
    position.set_boot_id(boot_id.value());
    position.set_offset(offset);
    unlogged_witness_ids_.insert(server_id);
  } else if (!is_urgent || !unlogged_witness_ids_.contains(server_id)) {
    return;
  }
  const MonotonicTime deadline =
      context_.GetTime() + (is_urgent ? kUrgentWitnessSyncDelay : kWitnessSyncDelay);
  if (witness_timer_.is_pending() && witness_timer_.deadline() <= deadline) return;
  witness_timer_.Start(deadline, [this] {
    AppendWitnessedPositions();
    context_.log->file_log().RequestSync();
  });
}

void ServerState::AppendWitnessedPositions() {
  if (unlogged_witness_ids_.empty()) return;
  proto::HostRecord record;
  for (const ServerId server_id : unlogged_witness_ids_) AddWitness(server_id, record);
  unlogged_witness_ids_.clear();
  witness_timer_.Cancel();
  context_.log->AppendWitnessRecord(record);
}

void ServerState::AddWitness(ServerId server_id, proto::HostRecord& record) const {
  proto::HostRecord::Witness& witness = *record.add_witnesses();
  witness.set_server_id(server_id.value());
  *witness.mutable_position() = witnessed_positions_.at(server_id);
}

}  // namespace nyala::replication
