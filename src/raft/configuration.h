// The members of a group, and quorums among them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "absl/container/inlined_vector.h"
#include "base/coding.h"
#include "base/ids.h"

namespace nyala::raft {

inline constexpr size_t kMaxMemberCount = 16;

// Never reused: a server that is added to a group again holds a different replica.
struct ReplicaId {
  ServerId server_id;
  LogIndex added_index = 0;  // Of the configuration that added the replica.

  friend bool operator==(const ReplicaId&, const ReplicaId&) = default;
};

// The values are those of proto::Member::Role.
enum class Role : uint8_t {
  kVoter = 0,
  kLearner = 1,
  kIncoming = 2,  // Votes only in the new half of a joint configuration.
  kOutgoing = 3,  // Votes only in the old half.
};

struct Member {
  ReplicaId id;
  Role role = Role::kVoter;

  bool can_vote() const { return role != Role::kLearner; }

  friend bool operator==(const Member&, const Member&) = default;
};

struct Configuration {
  LogIndex index = 0;
  absl::InlinedVector<Member, 3> members;  // In election order.
  ServerId replaced_server_id;             // The voter that the pending change removes.
  bool is_repair = false;                  // The change is cancelled if that voter catches up.

  const Member* FindMember(ServerId server_id) const;
  const Member* FindLearner() const;
  bool Contains(const ReplicaId& id) const;
  bool IsVoter(const ReplicaId& id) const;
  bool IsJoint() const;
  bool HasPendingChange() const { return IsJoint() || FindLearner() != nullptr; }

  // Whether the members are distinct and each half has a voter.
  bool IsValid() const;

  // If this configuration is committed: whether it proves that `id` was removed.
  bool Excludes(const ReplicaId& id) const { return index > id.added_index && !Contains(id); }

  // The highest value that a majority (of each half, when joint) has reached. `get_value` takes a
  // position in `members`.
  template <typename GetValue>
  uint64_t GetQuorumValue(GetValue get_value) const {
    return GetLowestOfHalves([&](Role half) { return GetHalfValue(half, kMajority, get_value); });
  }

  template <typename Predicate>
  bool HasQuorum(Predicate is_counted) const {
    return GetQuorumValue(is_counted) != 0;
  }

  // A large quorum intersects every majority even after one voter has forgotten its answer: 3 of 3
  // or 4 voters, and 4 of 5. A sole voter is one too, since nothing could replace its data.
  template <typename Predicate>
  bool HasLargeQuorum(Predicate is_counted) const {
    return GetLowestOfHalves([&](Role half) { return GetHalfValue(half, kLarge, is_counted); }) !=
           0;
  }

  // The highest value that survives the rollback of one machine's disks: in each half, a large
  // quorum has synced it, or a majority has had it witnessed. Entries, votes and fences need this.
  // So do reads, because two boots of one disk could otherwise count in disjoint majorities.
  template <typename GetSynced, typename GetWitnessed>
  uint64_t GetDurableQuorumValue(GetSynced get_synced, GetWitnessed get_witnessed) const {
    return GetLowestOfHalves([&](Role half) {
      return std::max(GetHalfValue(half, kLarge, get_synced),
                      GetHalfValue(half, kMajority, get_witnessed));
    });
  }

  friend bool operator==(const Configuration&, const Configuration&) = default;

 private:
  enum QuorumSize : uint8_t { kMajority, kLarge };

  template <typename GetValueOfHalf>
  uint64_t GetLowestOfHalves(GetValueOfHalf get_value_of_half) const {
    const uint64_t old_half = get_value_of_half(Role::kOutgoing);
    return IsJoint() ? std::min(old_half, get_value_of_half(Role::kIncoming)) : old_half;
  }

  template <typename GetValue>
  uint64_t GetHalfValue(Role half, QuorumSize size, GetValue& get_value) const {
    uint64_t values[kMaxMemberCount];  // Descending.
    size_t count = 0;
    for (size_t position = 0; position < members.size(); ++position) {
      const Role role = members[position].role;
      if (role != Role::kVoter && role != half) continue;
      // An insertion without branches on the values, which are unpredictable.
      uint64_t value = get_value(position);
      for (size_t index = 0; index < count; ++index) {
        const uint64_t other = values[index];
        values[index] = std::max(other, value);
        value = std::min(other, value);
      }
      values[count++] = value;
    }
    if (count == 0) return 0;
    const size_t rank = size == kMajority ? count / 2 : std::min((count + 1) / 2, count - 1);
    return values[rank];
  }
};

void EncodeConfiguration(const Configuration& configuration, std::string& output);

// Marks `reader` as failed unless the result is valid.
Configuration DecodeConfiguration(ByteReader& reader);

}  // namespace nyala::raft
