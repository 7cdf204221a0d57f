// The members of a group, and quorums among them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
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
    const uint64_t old_half = GetMajorityValue(Role::kOutgoing, get_value);
    return IsJoint() ? std::min(old_half, GetMajorityValue(Role::kIncoming, get_value)) : old_half;
  }

  template <typename Predicate>
  bool HasQuorum(Predicate is_counted) const {
    return GetQuorumValue([&](size_t position) { return is_counted(position) ? 1U : 0U; }) != 0;
  }

 private:
  template <typename GetValue>
  uint64_t GetMajorityValue(Role half, GetValue& get_value) const {
    uint64_t values[kMaxMemberCount];
    size_t count = 0;
    for (size_t position = 0; position < members.size(); ++position) {
      const Role role = members[position].role;
      if (role == Role::kVoter || role == half) values[count++] = get_value(position);
    }
    std::nth_element(values, values + count / 2, values + count, std::greater());
    return values[count / 2];
  }
};

void EncodeConfiguration(const Configuration& configuration, std::string& output);

// Marks `reader` as failed unless the result is valid.
Configuration DecodeConfiguration(ByteReader& reader);

}  // namespace nyala::raft
