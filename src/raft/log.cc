#include "raft/log.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace nyala::raft {

void Log::PrependEntries(Term base_term, std::vector<Entry> entries) {
  if (entries.empty()) return;
  const LogIndex base_index = base_index_ - entries.size();
  std::ranges::copy(GetEntriesFrom(base_index_ + 1), std::back_inserter(entries));
  *this = Log(base_index, base_term, std::move(entries));
}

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
