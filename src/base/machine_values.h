// Gives each machine one vote, however many servers it runs.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace nyala {

template <typename Value>
struct ServerValue {
  std::string host;             // The GetHostName() of the server's address.
  std::string_view machine_id;  // See HostOptions. Empty if unknown.
  Value value{};
};

template <typename Value>
using ServerValues = std::vector<ServerValue<Value>>;

// Returns each machine's first value in the order of `compare`. Servers share a machine if they
// have the same non-empty host or, if the cluster `spans_kernels`, the same non-empty machine ID.
template <typename Value, typename Compare = std::less<>>
std::vector<Value> SelectValuePerMachine(const ServerValues<Value>& entries, bool spans_kernels,
                                         Compare compare = {}) {
  std::map<std::string_view, std::string_view> machine_ids_by_host;
  for (const auto& [host, machine_id, value] : entries) {
    if (!host.empty() && !machine_id.empty()) machine_ids_by_host.emplace(host, machine_id);
  }
  std::vector<Value> values;
  std::map<std::string_view, size_t> value_indexes;
  for (const auto& [host, reported_id, value] : entries) {
    const auto known = machine_ids_by_host.find(host);
    const std::string_view id = known != machine_ids_by_host.end() ? known->second : reported_id;
    const std::string_view machine = spans_kernels && !id.empty() ? id : std::string_view(host);
    const auto [entry, is_new] = value_indexes.emplace(machine, values.size());
    if (is_new || machine.empty()) {
      values.push_back(value);
    } else {
      values[entry->second] = std::min(values[entry->second], value, compare);
    }
  }
  return values;
}

}  // namespace nyala
