#include "master/catalog/configuration.h"

#include "absl/strings/str_format.h"

namespace nyala::master {

ServerIds ListFinalServers(const Configuration& configuration) {
  const ServerId leaving_id =
      configuration.HasPendingChange() ? configuration.replaced_server_id : ServerId();
  ServerIds server_ids;
  for (const Member& member : configuration.members) {
    if (member.id.server_id != leaving_id) server_ids.push_back(member.id.server_id);
  }
  return server_ids;
}

void ConfigurationEncoder::AppendConfiguration(std::string& output,
                                               const Configuration& configuration) {
  AppendVarint(output, configuration.index << 1 | (configuration.is_repair ? 1 : 0),
               configuration.members.size());
  AppendServerId(output, configuration.replaced_server_id);
  for (const Member& member : configuration.members) {
    AppendServerId(output, member.id.server_id);
    AppendVarint(output, member.id.added_index << 2 | static_cast<uint8_t>(member.role));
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
  Configuration configuration{.index = index_and_flag >> 1,
                              .replaced_server_id = ReadServerId(reader),
                              .is_repair = (index_and_flag & 1) != 0};
  for (size_t index = 0; index < member_count; ++index) {
    const ServerId server_id = ReadServerId(reader);
    const uint64_t index_and_role = reader.ReadVarint();
    configuration.members.push_back(
        {{server_id, index_and_role >> 2}, static_cast<Role>(index_and_role & 3)});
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
