// Follows the members of the master group, so that a client outlives the masters that it was given.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "client/core_context.h"
#include "proto/replication.pb.h"

namespace nyala::client {

class MasterListTracker {
 public:
  using AddressLister = absl::AnyInvocable<std::vector<std::string>()>;

  MasterListTracker(CoreContext& context, AddressLister list_tablet_servers)
      : context_(context), list_tablet_servers_(std::move(list_tablet_servers)) {}

  // Called once, with the answer of the master at `address` that decided the client's cluster. A
  // client with cached locations calls no master, so the tracker polls one from then on.
  void Start(const std::string& address, const proto::GetServerStatusResponse& status);

  // Asks all known masters and some tablet servers. Limits its own rate.
  void RefreshList();

  // Empty with servers of release 0.5.0.
  const auto& member_addresses() const { return list_.member_addresses(); }

 private:
  void SchedulePoll();
  void FetchList(const std::string& address, bool is_master, bool is_poll);

  CoreContext& context_;
  AddressLister list_tablet_servers_;
  proto::MasterList list_;
  Timestamp master_epoch_ = 0;  // Of `list_`.
  std::string polled_address_;
  size_t tablet_server_index_ = 0;
  MonotonicTime next_refresh_time_ = MonotonicTime::min();
};

}  // namespace nyala::client
