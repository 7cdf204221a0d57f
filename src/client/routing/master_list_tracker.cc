#include "client/routing/master_list_tracker.h"

#include <algorithm>
#include <set>

namespace nyala::client {
namespace {

// The removal of one master takes longer.
constexpr Duration kPollInterval = 5s;
constexpr Duration kMinRefreshInterval = 2s;
constexpr size_t kMaxAskedTabletServerCount = 3;

}  // namespace

void MasterListTracker::Start(const std::string& address,
                              const proto::GetServerStatusResponse& status) {
  list_ = status.master_list();
  master_epoch_ = status.master_epoch();
  polled_address_ = address;
  SchedulePoll();
}

void MasterListTracker::SchedulePoll() {
  context_.scheduler().ScheduleTimer(context_.scheduler().GetTime() + kPollInterval, [this] {
    FetchList(polled_address_, /*is_master=*/true, /*is_poll=*/true);
    SchedulePoll();
  });
}

void MasterListTracker::RefreshList() {
  const MonotonicTime now = context_.scheduler().GetTime();
  if (!context_.cluster_id() || now < next_refresh_time_) return;
  next_refresh_time_ = now + kMinRefreshInterval;
  const std::vector<std::string>& configured_addresses = context_.options().master_addresses;
  std::set<std::string> masters(configured_addresses.begin(), configured_addresses.end());
  masters.insert(member_addresses().begin(), member_addresses().end());
  for (const std::string& address : masters) {
    FetchList(address, /*is_master=*/true, /*is_poll=*/false);
  }
  const std::vector<std::string> servers = list_tablet_servers_();
  for (size_t count = std::min(servers.size(), kMaxAskedTabletServerCount); count > 0; --count) {
    FetchList(servers[tablet_server_index_++ % servers.size()], /*is_master=*/false,
              /*is_poll=*/false);
  }
}

void MasterListTracker::FetchList(const std::string& address, bool is_master, bool is_poll) {
  proto::GetServerStatusRequest request;
  request.set_include_masters(true);
  context_.rpc_client().Call<proto::GetServerStatusResponse>(
      {.address = address,
       .cluster_id = context_.cluster_id(),
       .timeout = context_.options().attempt_timeout},
      proto::METHOD_GET_SERVER_STATUS, request, {},
      [this, address, is_master, is_poll](const auto& reply) {
        if (reply.ok() && !reply->message.has_master_list()) return;
        if (!reply.ok() || reply->message.master_list().member_addresses().empty()) {
          if (is_poll) RefreshList();
          return;
        }
        const proto::MasterList& list = reply->message.master_list();
        if (std::pair(reply->message.master_epoch(), list.configuration_index()) <
            std::pair(master_epoch_, list_.configuration_index())) {
          return;
        }
        master_epoch_ = reply->message.master_epoch();
        list_ = list;
        polled_address_ = is_master ? address : list.member_addresses(0);
      });
}

}  // namespace nyala::client
