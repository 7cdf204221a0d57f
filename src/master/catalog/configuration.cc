#include "master/catalog/configuration.h"

#include <algorithm>

#include "absl/strings/str_format.h"

namespace nyala::master {

Configuration Configuration::FromProto(const proto::Configuration& message) {
  Configuration configuration{message.index(), message.is_repair(),
                              ServerId(message.replaced_server_id())};
  for (const proto::Member& member : message.members()) {
    configuration.members.push_back(
        {ServerId(member.server_id()), member.added_index(), static_cast<uint64_t>(member.role())});
  }
  return configuration;
}

proto::Configuration Configuration::ToProto() const {
  proto::Configuration message;
  message.set_index(index);
  message.set_is_repair(is_repair != 0);
  message.set_replaced_server_id(replaced_server_id.value());
  for (const Member& member : members) {
    proto::Member& output = *message.add_members();
    output.set_server_id(member.server_id.value());
    output.set_added_index(member.added_index);
    output.set_role(static_cast<proto::Member::Role>(member.role));
  }
  return message;
}

const Member* Configuration::FindMember(ServerId server_id) const {
  const auto* member = std::ranges::find(members, server_id, &Member::server_id);
  return member == members.end() ? nullptr : member;
}

bool Configuration::HasPendingChange() const {
  return std::ranges::any_of(
      members, [](const Member& member) { return member.role != proto::Member::VOTER; });
}

ServerIds Configuration::ListFinalServers() const {
  const ServerId leaving_id = HasPendingChange() ? replaced_server_id : ServerId();
  ServerIds server_ids;
  for (const Member& member : members) {
    if (member.server_id != leaving_id) server_ids.push_back(member.server_id);
  }
  return server_ids;
}

void ConfigurationEncoder::AppendConfiguration(std::string& output,
                                               const Configuration& configuration) {
  AppendVarint(output, uint64_t{configuration.index} << 1 | configuration.is_repair,
               configuration.members.size());
  AppendServerId(output, configuration.replaced_server_id);
  for (const Member& member : configuration.members) {
    AppendServerId(output, member.server_id);
    AppendVarint(output, uint64_t{member.added_index} << 2 | member.role);
  }
}

void ConfigurationEncoder::AppendServerId(std::string& output, ServerId server_id) {
  const auto [entry, is_new] = server_indexes_.try_emplace(server_id, server_indexes_.size());
  AppendVarint(output, entry->second);
  if (is_new) AppendFixed(output, server_id.value());
}

Configuration ConfigurationDecoder::ReadConfiguration(ByteReader& reader) {
  const uint64_t index_and_flag = reader.ReadVarint();
  const size_t member_count = reader.ReadCount();
  Configuration configuration{index_and_flag >> 1, index_and_flag & 1, ReadServerId(reader)};
  for (size_t index = 0; index < member_count; ++index) {
    const ServerId server_id = ReadServerId(reader);
    const uint64_t index_and_role = reader.ReadVarint();
    configuration.members.push_back({server_id, index_and_role >> 2, index_and_role & 3});
  }
  return configuration;
}

ServerId ConfigurationDecoder::ReadServerId(ByteReader& reader) {
  const uint64_t index = reader.ReadVarint();
  if (index == server_ids_.size()) server_ids_.emplace_back(reader.ReadFixed<uint64_t>());
  if (index < server_ids_.size()) return server_ids_[index];
  reader.MarkFailed();
  return {};
}

std::string FormatServerId(ServerId server_id) {
  return absl::StrFormat("%016x", server_id.value());
}

}  // namespace nyala::master
