#include "tserver/split/quarantined_splits.h"

#include <utility>

#include "tserver/tablet_command.h"
#include "tserver/write/writer_registry.h"

namespace nyala::tserver {
namespace {

using Description = proto::DescribeTabletsResponse::Tablet;

bool IsSplitCommand(const replication::CommittedCommand& encoded) {
  const auto command = TabletCommand::Decode(encoded.payload.view());
  return command.ok() && command->kind == TabletCommand::Kind::kSplit;
}

// Empty if the replica is neither a child nor a parent, or is malformed and cannot be imported.
std::optional<Description> DescribeReplica(const proto::QuarantinedReplica& summary,
                                           replication::ReplicaContents contents) {
  WriterRegistry writers;
  RetryRecords retry_records(writers);
  AttemptRecords attempt_records;
  const replication::Snapshot snapshot{std::move(contents.state)};
  std::optional<TabletState> state = DecodeTabletState(snapshot, retry_records, attempt_records);
  if (!state) return std::nullopt;
  for (const replication::CommittedCommand& encoded : contents.commands) {
    if (state->split) break;
    state->split =
        DecodeSplit(TabletCommand::Decode(encoded.payload.view())->body, encoded.timestamp);
  }
  if (!state->origin && !state->split) return std::nullopt;
  Description description;
  description.set_tablet_id(summary.tablet_id());
  *description.mutable_configuration() = summary.configuration();
  if (state->origin) {
    *description.mutable_lineage() = MakeLineage(TabletId(summary.tablet_id()), *state->origin);
  }
  if (state->split) *description.mutable_split() = state->split->message;
  return description;
}

std::vector<Description> DescribeReplicas(
    const proto::QuarantinedDirectory& directory,
    std::map<TabletId, replication::ReplicaContents> replicas) {
  std::vector<Description> descriptions;
  for (const proto::QuarantinedReplica& summary : directory.replicas()) {
    if (auto description =
            DescribeReplica(summary, std::move(replicas[TabletId(summary.tablet_id())]))) {
      descriptions.push_back(*std::move(description));
    }
  }
  return descriptions;
}

}  // namespace

proto::TabletLineage MakeLineage(TabletId tablet_id, const TabletOrigin& origin) {
  proto::TabletLineage lineage;
  lineage.set_tablet_id(tablet_id.value());
  lineage.set_root_tablet_id(origin.root_tablet_id.value());
  lineage.set_key_start(origin.keys.lower);
  lineage.set_key_end(origin.keys.upper);
  return lineage;
}

void QuarantinedSplits::DescribeSplits(replication::Quarantine& quarantine,
                                       proto::DescribeTabletsResponse& response) {
  std::vector<std::string> failed_keys;
  for (const proto::QuarantinedDirectory& directory : quarantine.GetDirectories()) {
    if (directory.replicas().empty()) continue;
    const auto [entry, is_new] = results_.try_emplace(directory.SerializeAsString());
    std::optional<absl::StatusOr<Tablets>>& result = entry->second;
    if (is_new) {
      quarantine.ReadReplicas(directory.name(), IsSplitCommand,
                              [&result, directory](auto replicas) {
                                if (replicas.ok()) {
                                  result = DescribeReplicas(directory, *std::move(replicas));
                                } else {
                                  result = replicas.status();
                                }
                              });
    }
    if (!result) {
      response.set_is_reading_quarantine(true);
    } else if (result->ok()) {
      auto& output = *response.add_quarantined_split_tablets();
      output.set_cluster_id(directory.cluster_id());
      output.mutable_tablets()->Add((*result)->begin(), (*result)->end());
    } else {
      failed_keys.push_back(entry->first);
    }
  }
  if (response.is_reading_quarantine()) return;
  for (const std::string& key : failed_keys) results_.erase(key);
}

}  // namespace nyala::tserver
