#include "master/split/parent_releaser.h"

#include <algorithm>
#include <utility>

namespace nyala::master {

void ParentReleaser::RunStep() {
  const Duration now = context_.view.running_time();
  if (now < next_step_time_) return;
  const SplitRecords& published = context_.catalog.published_splits();
  std::map<ServerId, proto::AlterTabletsRequest> requests;
  std::map<TableId, proto::CatalogCommand> commands;
  std::map<ServerId, std::vector<TabletId>> unsynced_parent_ids;
  auto next = published.lower_bound(cursor_);
  for (size_t count = 0;
       next != published.end() && count < context_.options.GetTabletsPerCatalogCommand();
       ++count, ++next) {
    const auto& [parent_id, record] = *next;
    if (!redundant_parents_.contains(parent_id)) {
      if (std::ranges::any_of(GetChildIds(record.split),
                              [&](TabletId child_id) { return NeedsParentRows(child_id); })) {
        continue;
      }
      const std::set<ServerId> server_ids = ListUnsyncedServers(parent_id, record.split);
      for (const ServerId id : server_ids) unsynced_parent_ids[id].push_back(parent_id);
      if (!server_ids.empty()) continue;
    }
    const RedundantParent& parent =
        redundant_parents_.insert({parent_id, {now + context_.options.split_parent_retention}})
            .first->second;
    if (now >= parent.expiry_time && !context_.catalog.GetTable(record.table_id).operation) {
      commands[record.table_id].mutable_forget_splits()->add_splits()->set_parent_tablet_id(
          parent_id.value());
    } else if (!parent.has_released_rows) {
      // The view does not track the leaders of split tablets.
      for (const uint64_t voter_id : record.split.voter_ids()) {
        if (!context_.view.IsServerLive(ServerId(voter_id))) continue;
        requests[ServerId(voter_id)].add_tablet_ids(parent_id.value());
      }
    }
  }
  cursor_ = next == published.end() ? TabletId() : next->first;
  if (cursor_) {
    context_.request_step();
  } else {
    next_step_time_ = now + context_.options.command_retry_interval;
    std::erase_if(redundant_parents_,
                  [&](const auto& entry) { return !published.contains(entry.first); });
    std::erase_if(synced_server_ids_, [&](const auto& entry) {
      return !published.contains(entry.first) || redundant_parents_.contains(entry.first);
    });
  }
  for (auto& [server_id, ids] : unsynced_parent_ids) RequestSync(server_id, std::move(ids));
  for (auto& [server_id, request] : requests) SendRelease(server_id, std::move(request));
  for (auto& [table_id, command] : commands) {
    command.mutable_forget_splits()->set_table_id(table_id.value());
    context_.ProposeCommand(std::move(command));
  }
}

bool ParentReleaser::NeedsParentRows(TabletId child_id) const {
  const Catalog& catalog = context_.catalog;
  if (catalog.published_splits().contains(child_id)) return !redundant_parents_.contains(child_id);
  const Tablet* child = catalog.tablets().Find(child_id);
  if (child == nullptr) return false;
  const auto& members = child->configuration.members;
  return !context_.view.IsTabletStable(child_id, child->configuration) ||
         members.size() < catalog.GetTable(child->table_id).GetReplicationFactor() ||
         std::ranges::any_of(members, [&](const Member& member) {
           const ServerView& server = *context_.view.FindServer(member.id.server_id);
           return server.report_state == ReportState::kMissing ||
                  !server.inventory.contains(child_id) ||
                  server.corrupt_tablet_ids.contains(child_id);
         });
}

std::set<ServerId> ParentReleaser::ListUnsyncedServers(TabletId parent_id,
                                                       const proto::TabletSplit& split) const {
  std::set<ServerId> server_ids;
  for (const TabletId child_id : GetChildIds(split)) {
    const Tablet* child = context_.catalog.tablets().Find(child_id);
    if (child == nullptr) continue;
    for (const Member& member : child->configuration.members)
      server_ids.insert(member.id.server_id);
  }
  if (const auto synced = synced_server_ids_.find(parent_id); synced != synced_server_ids_.end()) {
    for (const ServerId server_id : synced->second) server_ids.erase(server_id);
  }
  return server_ids;
}

// A server reports a replica before it has synced it. A creation of no tablets is answered only by
// the boot that has made the report, and after a sync.
void ParentReleaser::RequestSync(ServerId server_id, std::vector<TabletId> parent_ids) {
  proto::CreateReplicasRequest request;
  request.set_boot_id(context_.view.FindServer(server_id)->boot_id.value());
  context_.CallTabletServer<proto::CreateReplicasResponse>(
      server_id, proto::METHOD_CREATE_REPLICAS, request,
      guard_.Wrap([this, server_id, parent_ids = std::move(parent_ids)](const auto& reply) {
        if (!reply.ok()) return;
        for (const TabletId parent_id : parent_ids) synced_server_ids_[parent_id].insert(server_id);
      }));
}

void ParentReleaser::SendRelease(ServerId server_id, proto::AlterTabletsRequest request) {
  request.set_release_rows(true);
  context_.CallTabletServer<proto::AlterTabletsResponse>(
      server_id, proto::METHOD_ALTER_TABLETS, request, guard_.Wrap([this](const auto& reply) {
        if (!reply.ok()) return;
        for (const auto& result : reply->message.results()) {
          const auto parent = redundant_parents_.find(TabletId(result.tablet_id()));
          if (parent != redundant_parents_.end() && !result.has_error()) {
            parent->second.has_released_rows = true;
          }
        }
      }));
}

}  // namespace nyala::master
