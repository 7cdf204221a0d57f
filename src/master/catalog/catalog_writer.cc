#include "master/catalog/catalog_writer.h"

#include <algorithm>

namespace nyala::master {

void CatalogWriter::NoteChanges(const ClusterChanges& changes) {
  may_servers_differ_ = may_servers_differ_ || changes.has_server_changed ||
                        std::ranges::any_of(changes.inventory_server_ids, [&](ServerId server_id) {
                          return !context_.view.IsServerLive(server_id);
                        });
}

void CatalogWriter::RunStep() {
  if (may_servers_differ_ && server_write_index_ <= context_.applied_index) WriteServers();
  if (configuration_write_index_ <= context_.applied_index) WriteConfigurations();
}

LogIndex CatalogWriter::WriteServerMode(const ServerView& server, proto::ServerMode mode) {
  proto::CatalogCommand command;
  proto::ServerRecord& record = *command.mutable_put_server();
  record.set_server_id(server.id.value());
  record.set_address(server.address);
  record.set_location(server.location);
  record.set_mode(mode);
  const LogIndex index = context_.ProposeCommand(std::move(command));
  server_write_index_ = std::max(server_write_index_, index);
  return index;
}

void CatalogWriter::WriteServers() {
  may_servers_differ_ = false;
  const auto& records = context_.catalog.servers();
  for (const auto& [server_id, server] : context_.view.servers()) {
    const auto record = records.find(server_id);
    if (server.state == ServerState::kLost &&
        context_.catalog.load().GetServerLoad(server_id).member_count == 0) {
      if (record == records.end()) continue;
      proto::CatalogCommand command;
      command.set_remove_server_id(server_id.value());
      server_write_index_ = context_.ProposeCommand(std::move(command));
    } else if (server.IsLive() &&
               (record == records.end() || record->second.address() != server.address ||
                record->second.location() != server.location)) {
      WriteServerMode(server, server.mode);
    }
  }
}

// A repair changes three configurations for each replica, and waits for two of them. With a
// backlog, the tablets take turns.
void CatalogWriter::WriteConfigurations() {
  const absl::btree_set<TabletId>& tablet_ids = context_.view.newer_configuration_ids();
  const size_t max_count = context_.options.batch_tablet_count;
  auto next = tablet_ids.lower_bound(configuration_cursor_);
  if (next == tablet_ids.end() || tablet_ids.size() <= max_count) next = tablet_ids.begin();
  std::string bytes;
  ConfigurationEncoder encoder;
  for (size_t count = 0; count < max_count && next != tablet_ids.end(); ++count, ++next) {
    if (context_.catalog.tablets().Find(*next) == nullptr) continue;
    AppendVarint(bytes, next->value());
    encoder.AppendConfiguration(bytes, context_.view.newer_configurations().at(*next));
  }
  configuration_cursor_ = next == tablet_ids.end() ? TabletId() : *next;
  if (bytes.empty()) return;
  proto::CatalogCommand command;
  command.set_update_configurations(std::move(bytes));
  configuration_write_index_ = context_.ProposeCommand(std::move(command));
}

}  // namespace nyala::master
