#include "replication/witness/witness_record.h"

#include <algorithm>
#include <utility>

namespace nyala::replication {

HistoryRelation CompareHistory(const proto::BootHistory& history,
                               const proto::WitnessRecord& record) {
  if (record.position().offset() == 0) return HistoryRelation::kContainsRecord;
  for (int count = history.positions_size(); count > 0; --count) {
    const proto::LogPosition& position = history.positions(count - 1);
    if (position.boot_id() == record.position().boot_id()) {
      // A running boot cannot have been rolled back, though its messages may arrive out of order.
      if (position.offset() >= record.position().offset() || count == history.positions_size()) {
        return HistoryRelation::kContainsRecord;
      }
    } else if (std::ranges::count(record.earlier_boot_ids(), position.boot_id()) == 0) {
      continue;
    }
    // This is the last boot that the two have in common.
    return std::cmp_greater(history.confirmed_boot_count(), count)
               ? HistoryRelation::kOverridesRecord
               : HistoryRelation::kLacksRecord;
  }
  return HistoryRelation::kLacksRecord;
}

bool IsSuperseded(const proto::BootHistory& history, const proto::WitnessRecord& record) {
  const uint64_t boot_id = history.positions().rbegin()->boot_id();
  return std::ranges::count(record.earlier_boot_ids(), boot_id) != 0;
}

bool IsConfirmed(const proto::BootHistory& history) {
  return std::cmp_greater_equal(history.confirmed_boot_count(), history.positions_size());
}

proto::HistoryCheckResult GetContradictionResult(const proto::BootHistory& history) {
  return IsConfirmed(history) ? proto::HISTORY_DIVERGED : proto::HISTORY_ROLLED_BACK;
}

proto::WitnessRecord MakeWitnessRecord(uint64_t server_id, const proto::BootHistory& history) {
  constexpr int kMaxEarlierBootCount = 16;
  proto::WitnessRecord record;
  record.set_server_id(server_id);
  const int last_index = history.positions_size() - 1;
  *record.mutable_position() = history.positions(last_index);
  for (int index = std::max(last_index - kMaxEarlierBootCount, 0); index < last_index; ++index) {
    record.add_earlier_boot_ids(history.positions(index).boot_id());
  }
  return record;
}

}  // namespace nyala::replication
