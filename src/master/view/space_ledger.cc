#include "master/view/space_ledger.h"

#include <algorithm>

namespace nyala::master {
namespace {

constexpr int64_t kMinCeilingPercent = 50;
// From the mean utilization to the ceiling, and from there to where a server gives replicas away.
constexpr int64_t kTolerancePercent = 5;

int64_t GetUsedBytes(const proto::DiskStatus& disk) {
  return static_cast<int64_t>(disk.stored_bytes() - disk.garbage_bytes());
}

int64_t GetBytesPerPercent(const proto::DiskStatus& disk) {
  return static_cast<int64_t>((disk.stored_bytes() + disk.free_bytes()) / 100 + 1);
}

}  // namespace

SpaceLedger::SpaceLedger(const ClusterView& view) {
  int64_t used_bytes = 0;
  int64_t bytes_per_percent = 1;
  for (const auto& [server_id, server] : view.servers()) {
    if (!server.IsInService() || !server.disk) continue;
    used_bytes += GetUsedBytes(*server.disk);
    bytes_per_percent += GetBytesPerPercent(*server.disk);
  }
  const int64_t ceiling_percent =
      std::max(kMinCeilingPercent, used_bytes / bytes_per_percent + kTolerancePercent);

  accounts_.reserve(view.servers().size());
  for (const auto& [server_id, server] : view.servers()) {
    Account& account = accounts_.emplace_back();
    if (!server.disk) continue;
    const proto::DiskStatus& disk = *server.disk;
    account.spare_bytes = std::max<int64_t>(disk.spare_bytes(), 0);
    account.bytes_below_ceiling = ceiling_percent * GetBytesPerPercent(disk) - GetUsedBytes(disk);
    account.excess_bytes =
        -account.bytes_below_ceiling - kTolerancePercent * GetBytesPerPercent(disk);
    if (server.IsLowOnSpace()) {
      account.excess_bytes = std::max(account.excess_bytes, -disk.spare_bytes());
    }
    AddIncomingBytes(accounts_.size() - 1, server.incoming_bytes);
    AddOutgoingBytes(accounts_.size() - 1, server.outgoing_bytes);
  }
}

void SpaceLedger::AddIncomingBytes(size_t server_index, uint64_t byte_count) {
  accounts_[server_index].incoming_bytes += byte_count;
  accounts_[server_index].spare_bytes -= static_cast<int64_t>(byte_count);
  accounts_[server_index].bytes_below_ceiling -= static_cast<int64_t>(byte_count);
}

void SpaceLedger::AddOutgoingBytes(size_t server_index, uint64_t byte_count) {
  accounts_[server_index].excess_bytes -= static_cast<int64_t>(byte_count);
}

bool MayAffectBalance(const proto::DiskStatus& old_disk, const proto::DiskStatus& new_disk) {
  const auto get_percent = [](const proto::DiskStatus& disk) {
    return std::max(GetUsedBytes(disk) / GetBytesPerPercent(disk),
                    kMinCeilingPercent - kTolerancePercent);
  };
  return old_disk.level() != new_disk.level() || get_percent(old_disk) != get_percent(new_disk);
}

}  // namespace nyala::master
