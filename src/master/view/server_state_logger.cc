#include "master/view/server_state_logger.h"

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace nyala::master {

void ServerStateLogger::LogChanges(const ClusterView& view, Logger& logger) {
  constexpr size_t kMaxNamedServerCount = 3;
  if (view.running_time() < next_log_time_) return;
  std::map<ServerState, std::vector<std::string>> addresses_by_state;
  for (const auto& [server_id, server] : view.servers()) {
    if (server.state != std::exchange(logged_states_[server_id], server.state)) {
      addresses_by_state[server.state].push_back(server.address);
    }
  }
  next_log_time_ = view.running_time() + 1s;
  for (auto& [state, addresses] : addresses_by_state) {
    const size_t count = addresses.size();
    addresses.resize(std::min(count, kMaxNamedServerCount));
    logger.LogInfo(
        "Tablet servers that are now %s: %s%s", DescribeServerState(state),
        absl::StrJoin(addresses, ", "),
        count > addresses.size() ? absl::StrCat(" and ", count - addresses.size(), " more") : "");
  }
  std::erase_if(logged_states_,
                [&](const auto& entry) { return view.FindServer(entry.first) == nullptr; });
}

}  // namespace nyala::master
