// The part of a group's log that is held in memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/shared_buffer.h"

namespace nyala::raft {

enum class EntryType : uint8_t { kNoOp = 0, kCommand = 1, kConfiguration = 2 };

struct Entry {
  Term term;
  Timestamp timestamp = 0;
  SharedBuffer payload;
  // Where the Environment stored the entry.
  uint64_t stored_offset = 0;
  uint32_t stored_size = 0;
  EntryType type = EntryType::kNoOp;
  bool is_compressed = false;  // Only the host interprets this.
  // An applied command's payload is released, and read back if a follower needs it.
  bool is_payload_released = false;
};

// Holds the entries (base_index, last_index]. While all members keep up, that is only the entries
// in flight, and an idle log holds next to no memory.
class Log {
 public:
  Log(LogIndex base_index, Term base_term, std::vector<Entry> entries = {})
      : base_index_(base_index), base_term_(base_term), entries_(std::move(entries)) {}

  LogIndex base_index() const { return base_index_; }
  LogIndex last_index() const { return base_index_ + size(); }
  Term last_term() const { return GetTerm(last_index()); }
  size_t size() const { return entries_.size() - dropped_count_; }

  // Requires base_index() <= index <= last_index().
  Term GetTerm(LogIndex index) const {
    return index == base_index_ ? base_term_ : GetEntry(index).term;
  }

  // Requires base_index() < index <= last_index().
  const Entry& GetEntry(LogIndex index) const { return entries_[GetPosition(index)]; }
  Entry& GetEntry(LogIndex index) { return entries_[GetPosition(index)]; }

  // Requires base_index() < first_index <= last_index() + 1.
  std::span<const Entry> GetEntriesFrom(LogIndex first_index) const {
    return std::span(entries_).subspan(GetPosition(first_index));
  }

  // The memory of the last entry, and of the slot that the next Append() fills. For prefetching.
  std::span<const Entry> GetTailSlots() const {
    const size_t begin = entries_.empty() ? 0 : entries_.size() - 1;
    return {entries_.data() + begin, std::min(entries_.size() + 1, entries_.capacity()) - begin};
  }

  Entry& Append(Entry entry) { return entries_.emplace_back(std::move(entry)); }

  // `entries` end at base_index(), and follow an entry of `base_term`.
  void PrependEntries(Term base_term, std::vector<Entry> entries);

  // Removes `first_index` and the entries after it.
  void TruncateFrom(LogIndex first_index) { entries_.resize(GetPosition(first_index)); }

  // Makes `index` the base, if it is after the base.
  void DropThrough(LogIndex index);

 private:
  size_t GetPosition(LogIndex index) const { return index - base_index_ - 1 + dropped_count_; }

  LogIndex base_index_;
  Term base_term_;
  std::vector<Entry> entries_;
  size_t dropped_count_ = 0;  // Leading elements of entries_ at or before the base.
};

}  // namespace nyala::raft
