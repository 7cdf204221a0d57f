// How much of one quantity, load or bytes, each server has, and which moves even it out.
#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"

namespace nyala::master {

// A server above the trigger gives replicas or leaderships away until it is below the goal. Other
// moves raise no server above the goal, unless they lower a higher one. So they cannot undo each
// other, and noise of less than the gap between both limits moves nothing.
class ServerBalance {
 public:
  // An excess of up to `min_excess` is tolerated whatever the mean.
  explicit ServerBalance(int64_t min_excess = 0) : min_excess_(min_excess) {}

  void AddAmount(ServerId server_id, int64_t amount) {
    amounts_[server_id] += amount;
    total_ += amount;
  }
  void MoveAmount(ServerId source_id, ServerId target_id, int64_t amount) {
    AddAmount(source_id, -amount);
    AddAmount(target_id, amount);
  }
  // Of those that can take a share.
  void SetServerCount(size_t count) { server_count_ = std::max<int64_t>(count, 1); }

  int64_t GetAmount(ServerId server_id) const {
    const auto entry = amounts_.find(server_id);
    return entry == amounts_.end() ? 0 : entry->second;
  }
  int64_t GetMean() const { return total_ / server_count_; }
  int64_t GetTrigger() const { return GetMean() + std::max(GetMean() / 5, min_excess_); }
  int64_t GetGoal() const { return GetMean() + std::max(GetMean() / 12, min_excess_ / 2); }

  // Whether the move lowers the higher of both amounts by more than noise would.
  bool IsImprovement(ServerId source_id, ServerId target_id, int64_t amount) const {
    return amount > GetMean() / 400 &&
           GetAmount(target_id) + amount + std::max(GetMean() / 20, amount / 8) <=
               GetAmount(source_id);
  }

  // For a move that has another purpose.
  bool IsHarmless(ServerId source_id, ServerId target_id, int64_t amount) const {
    return amount == 0 || total_ == 0 ||
           GetAmount(target_id) + amount <= std::max(GetGoal(), GetAmount(source_id));
  }

 private:
  int64_t min_excess_;
  int64_t server_count_ = 1;
  int64_t total_ = 0;
  absl::flat_hash_map<ServerId, int64_t> amounts_;
};

}  // namespace nyala::master
