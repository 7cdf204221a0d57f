// The durable facts about a server that belong to no replica: its identity and boot history, the
// bound of its clock, its witnesses and its peers' addresses.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "base/release.h"
#include "proto/replica_storage.pb.h"
#include "replication/host_environment.h"
#include "replication/log/clock_gaps.h"
#include "replication/log/common_state_store.h"
#include "replication/log/log_replay.h"
#include "replication/log/shared_log.h"

namespace nyala::replication {

class ServerState {
 public:
  // Begins a new boot, as a new server if `recovered` has no identity. Stores nothing yet.
  ServerState(HostEnvironment& environment, SharedLog& log, RecoveredServer recovered);

  const proto::HostRecord::Identity& identity() const { return identity_; }
  ServerId server_id() const { return ServerId(identity_.server_id()); }
  BootId boot_id() const { return BootId(identity_.boot_id()); }
  ClusterId cluster_id() const { return ClusterId(identity_.cluster_id()); }
  bool is_master() const { return identity_.is_master(); }
  const std::string& first_address() const { return identity_.first_address(); }

  void SetClusterId(ClusterId cluster_id);

  // See Host::GetMasterEpoch(). `epoch` is absent from the commands of release 0.5.0.
  Timestamp master_epoch() const { return identity_.master_epoch(); }
  void RaiseMasterEpoch(Timestamp epoch);
  absl::Status AdmitMasterEpoch(std::optional<Timestamp> epoch);

  // See Host::IsRelocated().
  void FinishRelocation();
  std::string GetFormerAddress(ServerId server_id) const;

  FeatureLevel GetFeatureLevel() const;
  FeatureLevel synced_feature_level() const { return synced_feature_level_; }
  void RaiseFeatureLevel(FeatureLevel level);  // Ignores a level that this program lacks.

  // From then on, a server that contradicts this boot is itself out of date. The first boot of an
  // identity is confirmed from its start.
  bool is_boot_confirmed() const {
    return std::cmp_greater(identity_.confirmed_boot_count(), identity_.earlier_boots_size());
  }
  void ConfirmBoot();

  // The position of this boot that a quorum of witnesses has synced, or zero.
  wal::LogOffset witnessed_offset() const { return witnessed_offset_; }
  void AdvanceWitnessedOffset(wal::LogOffset offset) {
    witnessed_offset_ = std::max(witnessed_offset_, offset);
  }

  const proto::WitnessConfiguration& witness_configuration() const {
    return witness_configuration_;
  }
  void SetWitnessConfiguration(proto::WitnessConfiguration configuration);

  // The replicas that have lost log records, with their state before that, until they catch up.
  VotingStateMap& damaged_replicas() { return damaged_replicas_; }

  const ChildTombstones& child_tombstones() const { return child_tombstones_; }
  void AddChildTombstone(TabletId tablet_id, Timestamp creation_timestamp);

  // Logs all of the state, so that earlier records of it can be released.
  void AppendFullRecord();
  // The same without the shared state and the common states, which may take megabytes.
  void AppendOwnState();

  // Logs the delegate's shared state. It must precede the checkpoints that rely on it.
  void AppendSharedState();

  CommonStateStore& common_states() { return common_states_; }

  // See raft::Environment::StoreFence().
  bool StoreFence(Timestamp fence);

  // See Host::SubtractClockGaps().
  Timestamp SubtractClockGaps(Timestamp time, Duration retention);

  // Empty if unknown.
  const std::string& GetAddress(ServerId server_id) const;
  proto::ServerAddress EncodeAddress(ServerId server_id) const;

  // Returns whether the address changed.
  bool SetAddress(ServerId server_id, const std::string& address);

  const absl::btree_map<ServerId, std::string>& addresses() const { return addresses_; }

  // Only the addresses of peers and witnesses are durable.
  const absl::btree_set<ServerId>& peer_ids() const { return peer_ids_; }
  void AddPeer(ServerId server_id);
  void RemovePeer(ServerId server_id) { peer_ids_.erase(server_id); }

  proto::BootHistory GetBootHistory() const;

 private:
  proto::HostRecord EncodeOwnState();
  bool DetectRelocation() const;
  void ForgetAddresses(Timestamp last_timestamp);
  bool IsAddressDurable(ServerId server_id) const;
  void AppendAddress(ServerId server_id);

  HostEnvironment& environment_;
  SharedLog& log_;
  CommonStateStore common_states_;
  proto::HostRecord::Identity identity_;
  proto::WitnessConfiguration witness_configuration_;
  wal::LogOffset witnessed_offset_ = 0;
  FeatureLevel synced_feature_level_ = 0;
  Timestamp appended_clock_bound_;
  Timestamp synced_clock_bound_;
  absl::btree_map<ServerId, std::string> addresses_;
  std::vector<ServerId> forgotten_ids_;  // The next full record cancels their stored addresses.
  VotingStateMap damaged_replicas_;
  ChildTombstones child_tombstones_;
  absl::btree_set<ServerId> peer_ids_;
  ClockGaps clock_gaps_;
  Timer clock_gaps_timer_;
};

}  // namespace nyala::replication
