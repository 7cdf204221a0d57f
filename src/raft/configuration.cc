#include "raft/configuration.h"

namespace nyala::raft {

const Member* Configuration::FindMember(ServerId server_id) const {
  for (const Member& member : members) {
    if (member.id.server_id == server_id) return &member;
  }
  return nullptr;
}

const Member* Configuration::FindLearner() const {
  for (const Member& member : members) {
    if (member.role == Role::kLearner) return &member;
  }
  return nullptr;
}

bool Configuration::Contains(const ReplicaId& id) const {
  const Member* member = FindMember(id.server_id);
  return member != nullptr && member->id == id;
}

bool Configuration::IsVoter(const ReplicaId& id) const {
  return Contains(id) && FindMember(id.server_id)->can_vote();
}

bool Configuration::IsJoint() const {
  return std::ranges::any_of(members, [](const Member& member) {
    return member.role == Role::kIncoming || member.role == Role::kOutgoing;
  });
}

bool Configuration::IsValid() const {
  if (members.size() > kMaxMemberCount) return false;
  bool has_old_voter = false;
  bool has_new_voter = false;
  for (const Member& member : members) {
    if (!member.id.server_id || member.role > Role::kOutgoing ||
        FindMember(member.id.server_id) != &member) {
      return false;
    }
    has_old_voter |= member.role == Role::kVoter || member.role == Role::kOutgoing;
    has_new_voter |= member.role == Role::kVoter || member.role == Role::kIncoming;
  }
  return has_old_voter && has_new_voter;
}

void EncodeConfiguration(const Configuration& configuration, std::string& output) {
  AppendVarint(output, configuration.index, configuration.replaced_server_id.value(),
               configuration.is_repair, configuration.members.size());
  for (const Member& member : configuration.members) {
    AppendVarint(output, member.id.server_id.value(), member.id.added_index, member.role);
  }
}

Configuration DecodeConfiguration(ByteReader& reader) {
  Configuration configuration;
  configuration.index = reader.ReadVarint();
  configuration.replaced_server_id = ServerId(reader.ReadVarint());
  configuration.is_repair = reader.ReadVarint() != 0;
  configuration.members.resize(std::min(reader.ReadCount(), kMaxMemberCount + 1));
  for (Member& member : configuration.members) {
    member.id.server_id = ServerId(reader.ReadVarint());
    member.id.added_index = reader.ReadVarint();
    member.role = static_cast<Role>(reader.ReadVarint());
  }
  if (!configuration.IsValid()) reader.MarkFailed();
  return configuration;
}

}  // namespace nyala::raft
