#include "tserver/description_service.h"

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "base/check.h"
#include "proto/quarantine.pb.h"
#include "replication/quarantine.h"
#include "tserver/schema_patch.h"
#include "tserver/split/child_creation.h"
#include "tserver/split/quarantined_splits.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

struct FinalState {
  schema::SchemaRef schema;
  bool is_sealed = false;
  bool has_rows = false;
  TabletId max_dropped_tablet_id;
  uint64_t history_retention_ms = 0;
  std::shared_ptr<const AppliedSplit> split;
};

// The catalog commits an alteration before any tablet logs it, so an uncommitted entry counts too.
absl::StatusOr<FinalState> GetFinalState(replication::Host& host, const Tablet& tablet) {
  FinalState state{tablet.table().schema(), tablet.is_sealed(), tablet.HasRows(),
                   tablet.max_dropped_tablet_id()};
  state.history_retention_ms = tablet.table().GetHistoryRetention() / 1ms;
  state.split = tablet.split();
  NYALA_ASSIGN_OR_RETURN(const auto commands, host.ListUnappliedCommands(tablet.id()));
  for (const replication::CommittedCommand& encoded : commands) {
    NYALA_ASSIGN_OR_RETURN(const auto command, TabletCommand::Decode(encoded.payload.view()));
    state.is_sealed |= command.kind == TabletCommand::Kind::kSeal;
    state.has_rows |= command.kind == TabletCommand::Kind::kWrite;
    state.max_dropped_tablet_id = std::max(state.max_dropped_tablet_id, command.dropped_tablet_id);
    if (command.kind == TabletCommand::Kind::kSplit) {
      state.split = DecodeSplit(command.body, encoded.timestamp);
    } else if (command.kind == TabletCommand::Kind::kAlterSchema) {
      NYALA_ASSIGN_OR_RETURN(state.schema, schema::Schema::Decode(command.body));
    } else if (command.HasPatch()) {
      if (command.history_retention_ms != 0) {
        state.history_retention_ms = command.history_retention_ms;
      }
      NYALA_ASSIGN_OR_RETURN(state.schema, ApplySchemaPatch(*state.schema, command.body));
    }
  }
  return state;
}

void DescribeSplits(const Tablet& tablet, const FinalState& state,
                    proto::DescribeTabletsResponse::Tablet& output) {
  if (const TabletOrigin* origin = tablet.origin()) {
    *output.mutable_lineage() = MakeLineage(tablet.id(), *origin);
  }
  if (state.split) *output.mutable_split() = state.split->message;
  output.set_is_split_applied(tablet.is_split());
  output.set_may_create_children(tablet.is_split() && HasMissingChild(tablet));
  output.set_has_released_rows(tablet.lifecycle() == TabletLifecycle::kReleased);
}

absl::StatusOr<proto::DescribeTabletsResponse> DescribeTablets(
    ServerContext& context, const MasterReporter& reporter, QuarantinedSplits& quarantined_splits) {
  replication::Host& host = *context.host;
  proto::DescribeTabletsResponse response;
  response.set_server_id(host.GetServerId().value());
  response.set_timestamp(host.GetHybridClock().GetTimestamp());
  response.set_feature_level(host.GetFeatureLevel());
  response.set_address(host.GetServerAddress(host.GetServerId()));
  if (const rpc::AccessPolicy* policy = reporter.authorizer().FindPolicy()) {
    *response.mutable_access_policy() = policy->message();
  }
  response.set_boot_id(host.GetBootId().value());
  response.set_has_joined_cluster(static_cast<bool>(host.GetClusterId()));
  *response.mutable_known_servers() = host.ListKnownServers();
  const auto& directories = host.GetQuarantine().GetDirectories();
  response.mutable_quarantined_directories()->Assign(directories.begin(), directories.end());
  response.set_is_reading_quarantine(!host.GetQuarantine().IsLoaded());
  quarantined_splits.DescribeSplits(host.GetQuarantine(), response);
  for (const std::string& address : reporter.ListReachableMasters()) {
    response.add_master_addresses(address);
  }
  const std::vector<uint64_t>& bounds = context.tablets.unknown_tablet_id_bounds();
  response.mutable_unknown_tablet_id_bounds()->Assign(bounds.begin(), bounds.end());
  for (const TabletId id : host.ListAbsentTablets()) response.add_absent_tablet_ids(id.value());
  std::set<std::pair<TableId, schema::SchemaVersion>> described_schemas;
  std::set<ServerId> member_ids;
  for (const TabletId tablet_id : host.ListTablets()) {
    // An unfinished import belongs to no group yet, and counts only in its quarantined directory.
    const proto::QuarantinedReplica summary = host.SummarizeReplica(tablet_id);
    if (replication::HasRecoveryGap(summary.last_index(), summary.added_index())) continue;
    const Tablet& tablet = *context.tablets.FindTablet(tablet_id);
    const TableMetadata& table = tablet.table();
    NYALA_ASSIGN_OR_RETURN(const FinalState state, GetFinalState(host, tablet));
    if (described_schemas.emplace(table.table_id(), state.schema->version()).second) {
      proto::DescribeTabletsResponse::Table& output = *response.add_tables();
      output.set_table_id(table.table_id().value());
      output.set_schema(state.schema->encoded());
      output.set_partition_schema(table.partition_schema().Encode());
      output.set_history_retention_ms(state.history_retention_ms);
    }
    proto::DescribeTabletsResponse::Tablet& output = *response.add_tablets();
    output.set_tablet_id(tablet_id.value());
    output.set_table_id(table.table_id().value());
    output.set_partition_start(tablet.partition().lower);
    output.set_partition_end(tablet.partition().upper);
    output.set_bucket_count(table.partition_schema().bucket_count());
    output.set_is_sealed(state.is_sealed);
    output.set_has_rows(state.has_rows);
    output.set_schema_version(state.schema->version());
    output.set_max_dropped_tablet_id(state.max_dropped_tablet_id.value());
    DescribeSplits(tablet, state, output);
    *output.mutable_configuration() = tablet.replica().GetStatus().committed_configuration();
    for (const proto::Member& member : output.configuration().members()) {
      member_ids.emplace(member.server_id());
    }
  }
  for (const ServerId member_id : member_ids) {
    const std::string address = host.GetServerAddress(member_id);
    if (!address.empty()) response.add_peer_addresses(address);
    proto::ServerAddress& member = *response.add_members();
    member.set_server_id(member_id.value());
    member.set_address(address);
  }
  return response;
}

}  // namespace

void RegisterDescriptionService(ServerContext& context, const MasterReporter& reporter,
                                rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::DescribeTabletsRequest>(
      proto::METHOD_DESCRIBE_TABLETS,
      [&context, &reporter, quarantined_splits = std::make_shared<QuarantinedSplits>()](
          const auto& /*request*/, rpc::ServerCallPtr call) {
        const auto response = DescribeTablets(context, reporter, *quarantined_splits);
        response.ok() ? call->Respond(*response) : call->RespondWithError(response.status());
      });
}

}  // namespace nyala::tserver
