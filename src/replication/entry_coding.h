// What the wire form and the stored form of a Raft entry share.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "raft/log.h"
#include "replication/state_machine.h"

namespace nyala::replication {

// The type and the compression flag share one integer.
inline uint64_t EncodeEntryKind(const raft::Entry& entry) {
  return static_cast<uint64_t>(entry.type) << 1 | (entry.is_compressed ? 1 : 0);
}

inline void DecodeEntryKind(uint64_t kind, raft::Entry& entry) {
  entry.type = static_cast<raft::EntryType>(kind >> 1);
  entry.is_compressed = (kind & 1) != 0;
}

// Whether the type is known, and the payload fits it at `index`.
bool IsValidEntry(LogIndex index, const raft::Entry& entry);

// The decompressed commands among `entries`, the first of which has `first_index`.
absl::StatusOr<std::vector<CommittedCommand>> DecodeCommands(LogIndex first_index,
                                                             std::span<const raft::Entry> entries);

}  // namespace nyala::replication
