// The quorums among one server's witnesses. Every position quorum intersects every confirmation
// quorum, and so do any two confirmation quorums. tests/model/witnessing.pml checks the same rules.
#pragma once

#include <cstdint>
#include <span>

namespace nyala {

struct WitnessState {
  uint64_t answered_offset = 0;  // The highest offset of this boot that the witness has synced.
  bool has_same_role = false;    // As the witnessed server.
  bool is_declared_lost = false;
  bool is_banned = false;    // Declared lost, and can never return under its ID.
  bool is_replaced = false;  // Another server answers at its address.
};

// The highest offset that a position quorum has synced: half of the `witnesses` that are not
// banned, rounded up. It is unbounded if all of them are lost, and zero if there are none.
uint64_t GetWitnessedOffset(std::span<const WitnessState> witnesses);

// Whether more than half of `witnesses` have synced this boot. False if there are none.
bool HasConfirmationQuorum(std::span<const WitnessState> witnesses);

}  // namespace nyala
