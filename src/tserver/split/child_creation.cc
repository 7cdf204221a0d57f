#include "tserver/split/child_creation.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "storage/store_split.h"
#include "tserver/server_context.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

struct Descendant {
  TabletId tablet_id;
  TabletOrigin origin;
  proto::Configuration configuration;
};

// The descendant inherits everything but the retry records.
absl::StatusOr<replication::Snapshot> DeriveSnapshot(ServerContext& context,
                                                     const replication::Snapshot& ancestor,
                                                     const TabletOrigin& origin) {
  RetryRecords ancestor_records(context.writers);
  AttemptRecords attempt_records;
  const auto state = DecodeTabletState(ancestor, ancestor_records, attempt_records);
  if (!state || state->lifecycle == TabletLifecycle::kReleased) {
    return absl::FailedPreconditionError("its ancestor has released its rows");
  }
  NYALA_ASSIGN_OR_RETURN(
      storage::StoreSnapshot store,
      storage::ClipSnapshot({std::string(state->store_state), ancestor.extents}, origin.keys));
  RetryRecords no_records(context.writers);
  const std::string encoded =
      EncodeTabletState({.partition = state->partition,
                         .max_dropped_tablet_id = state->max_dropped_tablet_id,
                         .origin = std::make_shared<TabletOrigin>(origin),
                         .recovery_timestamp = state->recovery_timestamp,
                         .extended_version = state->extended_version},
                        no_records, attempt_records);
  return replication::Snapshot{encoded + store.state, std::move(store.extents), state->table};
}

void CreateDescendant(ServerContext& context, TabletId ancestor_id,
                      const replication::Snapshot& ancestor, const Descendant& descendant) {
  auto snapshot = DeriveSnapshot(context, ancestor, descendant.origin);
  const absl::Status status = snapshot.ok() ? context.host->CreateChildReplica(
                                                  descendant.tablet_id, descendant.configuration,
                                                  descendant.origin.timestamp, *std::move(snapshot))
                                            : snapshot.status();
  if (!status.ok()) {
    return context.runtime.logger.LogWarning("Cannot create tablet %d from tablet %d: %s",
                                             descendant.tablet_id.value(), ancestor_id.value(),
                                             status.message());
  }
  context.runtime.metrics.CountEvent("child_replicas_created_total");
  if (context.host->FindReplica(ancestor_id)->HasFailedRead()) {
    context.host->FindReplica(descendant.tablet_id)
        ->ReportCorruption(absl::DataLossError("it shares the extents of a corrupt replica"));
  }
}

bool MayCreateChild(const ServerContext& context, const Descendant& child) {
  return !context.host->MayHaveHadChildReplica(child.tablet_id, child.origin.timestamp);
}

std::vector<Descendant> ListMissingChildren(const Tablet& parent) {
  const auto& [split, timestamp] = *parent.split();
  const ServerContext& context = parent.context();
  if (parent.lifecycle() == TabletLifecycle::kReleased ||
      std::ranges::count(split.voter_ids(), context.host->GetServerId().value()) == 0) {
    return {};
  }
  proto::Configuration configuration;
  for (const uint64_t id : split.voter_ids()) configuration.add_members()->set_server_id(id);
  const TabletId root_id =
      parent.origin() != nullptr ? parent.origin()->root_tablet_id : parent.id();
  const schema::KeyRange& keys = parent.GetKeyRange();
  const auto [left_id, right_id] = ListChildIds(split);
  std::vector<Descendant> children = {
      {left_id, {root_id, {keys.lower, split.split_key()}, timestamp}, configuration},
      {right_id, {root_id, {split.split_key(), keys.upper}, timestamp}, configuration}};
  std::erase_if(children, [&](const Descendant& child) { return !MayCreateChild(context, child); });
  return children;
}

}  // namespace

bool HasMissingChild(const Tablet& parent) { return !ListMissingChildren(parent).empty(); }

void CreateChildren(Tablet& parent, Task on_done) {
  std::vector<Descendant> children = ListMissingChildren(parent);
  if (children.empty()) return on_done();
  ServerContext& context = parent.context();
  for (const Descendant& child : children) context.tablets.SetExpected(child.tablet_id, true);
  parent.replica().RequestSnapshot(
      [&context, parent_id = parent.id(), children = std::move(children),
       on_done = std::move(on_done)](const replication::Snapshot* snapshot) mutable {
        for (const Descendant& child : children) {
          if (snapshot != nullptr && MayCreateChild(context, child)) {
            CreateDescendant(context, parent_id, *snapshot, child);
          }
          context.tablets.SetExpected(child.tablet_id, false);
        }
        on_done();
      });
}

void DeriveReplica(Tablet& ancestor, const proto::DeriveReplicasRequest::Tablet& request,
                   Task on_done) {
  const proto::TabletLineage& lineage = request.lineage();
  const schema::KeyRange& keys = ancestor.GetKeyRange();
  if (ancestor.is_sealed() || !keys.Contains(lineage.key_start()) ||
      storage::GetLowerEndKey(lineage.key_end(), keys.upper) != lineage.key_end()) {
    return on_done();
  }
  const Timestamp timestamp =
      ancestor.is_split() ? ancestor.split()->timestamp : ancestor.replica().GetAppliedTimestamp();
  Descendant descendant{TabletId(lineage.tablet_id()),
                        {TabletId(lineage.root_tablet_id()),
                         {lineage.key_start(), lineage.key_end()},
                         std::max<Timestamp>(timestamp, 1)},
                        request.configuration()};
  ancestor.replica().RequestSnapshot(
      [&context = ancestor.context(), ancestor_id = ancestor.id(),
       descendant = std::move(descendant),
       on_done = std::move(on_done)](const replication::Snapshot* snapshot) mutable {
        if (snapshot != nullptr && context.tablets.FindTablet(descendant.tablet_id) == nullptr) {
          CreateDescendant(context, ancestor_id, *snapshot, descendant);
        }
        on_done();
      });
}

}  // namespace nyala::tserver
