#include "master/ddl/garbage_collector.h"

#include <algorithm>

namespace nyala::master {
namespace {

// A call takes as long as the check of this many replicas.
constexpr size_t kReplicasPerCall = 64;

// The members of a split tablet are final. But a forced recovery may have rebuilt it on another
// server, whose replica is then the source of its children.
bool WasExcludedBeforeSplit(const Catalog& catalog, TabletId tablet_id, ServerId server_id) {
  const auto record = catalog.published_splits().find(tablet_id);
  return record != catalog.published_splits().end() &&
         std::ranges::count(record->second.split.voter_ids(), server_id.value()) == 0 &&
         std::ranges::none_of(GetChildIds(record->second.split), [&](TabletId child_id) {
           return catalog.WasRebuiltFrom(child_id, server_id);
         });
}

}  // namespace

InventoryCheckResult FindGarbageReplicas(const Catalog& catalog, const ServerView& server,
                                         size_t max_deletion_count,
                                         const absl::btree_set<TabletId>& retained_ids) {
  InventoryCheckResult verdict;
  for (const TabletId tablet_id : server.unlisted_ids) {
    if (std::cmp_equal(verdict.request.deletions_size(), max_deletion_count)) break;
    const Tablet* tablet = catalog.tablets().Find(tablet_id);
    if (tablet == nullptr) {
      if (retained_ids.contains(tablet_id)) {
        verdict.has_undecided_replica = true;
      } else if (catalog.IsTabletDropped(tablet_id) ||
                 WasExcludedBeforeSplit(catalog, tablet_id, server.id)) {
        verdict.request.add_deletions()->set_tablet_id(tablet_id.value());
      }
      continue;
    }
    const LogIndex added_index = server.inventory.at(tablet_id);
    const Configuration& configuration = tablet->configuration;
    const Member* member = configuration.FindMember(server.id);
    if (member != nullptr && member->id.added_index == added_index) continue;
    if (configuration.index <= added_index) {
      verdict.has_undecided_replica = true;
      continue;
    }
    proto::DeleteReplicasRequest::Deletion& deletion = *verdict.request.add_deletions();
    deletion.set_tablet_id(tablet_id.value());
    *deletion.mutable_excluding_configuration() = ToProto(configuration);
  }
  return verdict;
}

GarbageCollector::GarbageCollector(MasterContext& context)
    : context_(context), drop_recorder_(context) {
  for (const auto& [server_id, server] : context.view.servers()) scan_times_[server_id] = {};
}

void GarbageCollector::NoteChanges(const ClusterChanges& changes) {
  for (const ServerId server_id : changes.inventory_server_ids) scan_times_.try_emplace(server_id);
}

void GarbageCollector::RunStep() {
  const Duration now = context_.view.running_time();
  if (now < next_step_time_) return;
  next_step_time_ = now + context_.options.tick_interval / 2;
  const absl::btree_set<TabletId> retained_ids = drop_recorder_.RecordDrops();

  // Servers take turns, so that one with a changing inventory delays no other.
  size_t budget = context_.options.batch_tablet_count;
  for (size_t count = scan_times_.size(); count > 0 && budget > 0; --count) {
    auto entry = scan_times_.upper_bound(last_scanned_id_);
    if (entry == scan_times_.end()) entry = scan_times_.begin();
    last_scanned_id_ = entry->first;
    if (now < entry->second) continue;
    const ServerView* server = context_.view.FindServer(entry->first);
    if (server == nullptr || !server->IsLive()) {
      scan_times_.erase(entry);  // Its return is a change.
      continue;
    }
    if (server->needs_inventory_check) budget -= std::min(budget, server->inventory.size());
    context_.view.UpdateUnlistedReplicas(server->id);
    if (!server->unlisted_ids.empty())
      budget -= std::min(budget, server->unlisted_ids.size() + kReplicasPerCall);

    const size_t max_count = context_.options.batch_tablet_count;
    const InventoryCheckResult verdict =
        FindGarbageReplicas(context_.catalog, *server, max_count, retained_ids);
    const size_t deletion_count = verdict.request.deletions_size();
    if (deletion_count == 0 && !verdict.has_undecided_replica) {
      scan_times_.erase(entry);
      continue;
    }
    entry->second = now + (deletion_count == max_count ? context_.options.tick_interval
                                                       : context_.options.command_retry_interval);
    if (deletion_count == 0) continue;
    context_.runtime.metrics.GetMetric("master_requested_deletions_total")
        .Add(static_cast<int64_t>(deletion_count));
    context_.CallTabletServer<proto::DeleteReplicasResponse>(
        server->id, proto::METHOD_DELETE_REPLICAS, verdict.request, [](const auto& /*reply*/) {});
  }
  if (budget == 0) {
    next_step_time_ = now;
    context_.request_step();
  }
}

}  // namespace nyala::master
