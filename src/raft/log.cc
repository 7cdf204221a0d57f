#include "raft/log.h"

#include <algorithm>
#include <iterator>

namespace nyala::raft {

void Log::DropThrough(LogIndex index) {
  if (index <= base_index_) return;
  base_term_ = GetTerm(index);
  dropped_count_ += index - base_index_;
  base_index_ = index;
  if (dropped_count_ < size()) return;

  const auto first_kept = entries_.begin() + static_cast<ptrdiff_t>(dropped_count_);
  // A few slots are kept, so that a trickle of writes does not allocate for each.
  constexpr size_t kMaxIdleCapacity = 4;
  if (entries_.capacity() > std::max(kMaxIdleCapacity, 16 * size())) {
    entries_ =
        std::vector(std::make_move_iterator(first_kept), std::make_move_iterator(entries_.end()));
  } else {
    entries_.erase(entries_.begin(), first_kept);
  }
  dropped_count_ = 0;
}

}  // namespace nyala::raft
