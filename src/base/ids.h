// Identifiers and counters that the whole system shares.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace nyala {

// A 64-bit integer that converts to no other type. Zero means "none".
template <typename Tag>
class StrongInteger {
 public:
  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(uint64_t value) : value_(value) {}

  constexpr uint64_t value() const { return value_; }
  constexpr explicit operator bool() const { return value_ != 0; }
  // NOLINTNEXTLINE(modernize-use-nullptr): the 0 is in the rewritten comparison.
  friend constexpr auto operator<=>(StrongInteger, StrongInteger) = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, StrongInteger integer) {
    return Hash::combine(std::move(hash), integer.value_);
  }

 private:
  uint64_t value_ = 0;
};

using ClusterId = StrongInteger<struct ClusterIdTag>;
using ServerId = StrongInteger<struct ServerIdTag>;  // Random; stored in the data directory.
using BootId = StrongInteger<struct BootIdTag>;      // Random; new at every start of a server.
using TableId = StrongInteger<struct TableIdTag>;    // Sequential; never reused.
using TabletId = StrongInteger<struct TabletIdTag>;  // Sequential; never reused.
using WriterId = StrongInteger<struct WriterIdTag>;  // Random; chosen by a client.
using Term = StrongInteger<struct TermTag>;

// The position of an entry in a tablet's Raft log. The first entry has index 1.
using LogIndex = uint64_t;

// A hybrid logical clock value: nanoseconds since the Unix epoch, raised where causality needs it.
using Timestamp = uint64_t;

// The masters' Raft group. User tablets have higher IDs.
inline constexpr TabletId kCatalogTabletId{1};

}  // namespace nyala
