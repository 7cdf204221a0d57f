#include "base/witness_quorum.h"

#include <algorithm>
#include <functional>
#include <limits>

#include "absl/container/inlined_vector.h"

namespace nyala {
namespace {

using OffsetList = absl::InlinedVector<uint64_t, 8>;

bool IsLost(const WitnessState& witness) { return witness.is_declared_lost || witness.is_replaced; }

// A quorum is never more than all remaining witnesses. A replaced witness is the one machine that
// may lose data at a time, so the witnessed server has lost none. But if more than half seem to be
// replaced, servers may only have exchanged their addresses.
uint64_t GetQuorumOffset(std::span<const WitnessState> witnesses, size_t quorum_size) {
  if (witnesses.empty()) return 0;
  OffsetList offsets;
  const size_t max_replaced_count = std::max<size_t>(witnesses.size() / 2, 1);
  size_t replaced_count = 0;
  for (const WitnessState& witness : witnesses) {
    if (witness.is_declared_lost) continue;
    if (witness.is_replaced && ++replaced_count <= max_replaced_count) continue;
    offsets.push_back(witness.answered_offset);
  }
  if (offsets.empty()) return std::numeric_limits<uint64_t>::max();
  std::ranges::sort(offsets, std::greater());
  return offsets[std::min(quorum_size, offsets.size()) - 1];
}

// Three servers of one role must restart while the other role is down. So if two of four or five
// witnesses have the server's role, every quorum includes one of that pair, and both confirm alone.
// Returns their offsets, the lower one first, or nothing if there is no such pair.
OffsetList GetPairOffsets(std::span<const WitnessState> witnesses) {
  OffsetList offsets;
  bool are_all_lost = true;
  for (const WitnessState& witness : witnesses) {
    if (!witness.has_same_role) continue;
    offsets.push_back(witness.answered_offset);
    are_all_lost &= IsLost(witness);
  }
  if (offsets.size() != 2 || witnesses.size() < 4 || are_all_lost) return {};
  std::ranges::sort(offsets);
  return offsets;
}

}  // namespace

uint64_t GetWitnessedOffset(std::span<const WitnessState> witnesses) {
  const size_t count = std::ranges::count(witnesses, false, &WitnessState::is_banned);
  const uint64_t offset = GetQuorumOffset(witnesses, (count + 1) / 2);
  const OffsetList pair_offsets = GetPairOffsets(witnesses);
  return pair_offsets.empty() ? offset : std::min(offset, pair_offsets.back());
}

bool HasConfirmationQuorum(std::span<const WitnessState> witnesses) {
  const bool has_majority = GetQuorumOffset(witnesses, witnesses.size() / 2 + 1) != 0;
  const OffsetList pair_offsets = GetPairOffsets(witnesses);
  if (pair_offsets.empty()) return has_majority;
  return (has_majority ? pair_offsets.back() : pair_offsets.front()) != 0;
}

}  // namespace nyala
