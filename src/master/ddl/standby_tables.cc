#include "master/ddl/standby_tables.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/release.h"
#include "master/catalog/standby_damage.h"
#include "master/ddl/ddl_validation.h"
#include "schema/schema_alteration.h"

namespace nyala::master {
namespace {

constexpr size_t kMaxStateBytes = 256 * kKiB;

absl::Status MakeStandbyError(const proto::TableInfo& info) {
  return absl::FailedPreconditionError(
      absl::StrCat("table '", info.name(),
                   "' is a read-only standby; run `nyala replication promote` or "
                   "`nyala replication drop` first"));
}

absl::Status CheckSession(const proto::TableInfo& info, uint64_t session_id) {
  if (!info.has_standby()) {
    return absl::AbortedError(absl::StrCat("table '", info.name(), "' is not a standby"));
  }
  if (info.standby().session().session_id() == session_id) return absl::OkStatus();
  return absl::AbortedError(
      absl::StrCat("another session has taken over standby table '", info.name(), "'"));
}

absl::Status CheckUndamaged(const proto::TableInfo& info) {
  if (!info.standby().is_damaged()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("table '", info.name(), "': ", info.standby().progress().error()));
}

absl::Status CheckStateSize(const google::protobuf::MessageLite& message) {
  if (message.ByteSizeLong() <= kMaxStateBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("the state of a standby table has at most ", kMaxStateBytes, " bytes"));
}

absl::Status SetSchemaVersion(const schema::Schema& schema, schema::SchemaVersion version,
                              bool is_read_only, proto::TableInfo& target) {
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef result,
                         schema::CreateLaterVersion(schema, version, schema.next_column_id(),
                                                    schema.columns(), is_read_only));
  target.set_schema(result->encoded());
  return absl::OkStatus();
}

bool ChangesOnlyNameOrFlag(proto::AlterTableRequest request) {
  request.clear_request_id();
  request.clear_issue_timestamp();
  request.clear_table_id();
  request.clear_new_name();
  request.clear_is_read_only();
  return request.ByteSizeLong() == 0;
}

// Requires that the command of `request` has been applied.
void RespondWithCounter(const MasterContext& context,
                        const proto::AdvanceStandbyCounterRequest& request, rpc::ServerCall& call) {
  const TableId table_id(request.table_id());
  const Table* table = context.catalog.FindVisibleTable(table_id);
  if (table == nullptr) return call.RespondWithError(MakeTableNotFoundError(table_id));
  proto::AdvanceStandbyCounterResponse response;
  response.set_value(table->GetStandbyCounter(request.standby_id()));
  if (response.value() <= request.min_value()) {
    return call.RespondWithError(absl::FailedPreconditionError(absl::StrCat(
        "the source has lost history, by a restore of its disks or `nyala master recover`: its "
        "counter for this standby is ",
        response.value(), ", and was ", request.min_value(),
        ". The standby keeps its last checkpoint; promote it with --source-lost, or create a new "
        "one")));
  }
  for (const proto::ServerAddress& master : context.ListMasters()) {
    if (!master.address().empty()) response.add_master_addresses(master.address());
  }
  call.Respond(response);
}

}  // namespace

absl::Status CheckAlterable(const proto::TableInfo& info, const proto::AlterTableRequest& request) {
  if (request.has_standby_change()) {
    const proto::StandbyChange& change = request.standby_change();
    NYALA_RETURN_IF_ERROR(CheckSession(info, change.expected_session_id()));
    return change.has_state() || change.has_promotion() ? CheckUndamaged(info) : absl::OkStatus();
  }
  if (info.has_standby()) return MakeStandbyError(info);
  // The masters' own requests, for rolling ranges, have no ID.
  if (request.request_id() == 0 || ChangesOnlyNameOrFlag(request)) return absl::OkStatus();
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(info.schema()));
  if (!schema->is_read_only()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("table '", info.name(),
                   "' is read-only, so it can only be renamed or dropped; see "
                   "`nyala replication unfreeze`"));
}

absl::Status CheckDroppable(const proto::TableInfo& info) {
  return info.has_standby() ? MakeStandbyError(info) : absl::OkStatus();
}

absl::Status PlanStandbyState(const proto::CreateTableRequest& request, proto::TableInfo& target) {
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(target.schema()));
  if (!request.has_standby() && !schema->is_read_only()) return absl::OkStatus();
  NYALA_RETURN_IF_ERROR(CheckStateSize(request.standby()));
  if (request.has_standby()) *target.mutable_standby() = request.standby();
  return SetSchemaVersion(*schema, schema->version(), request.has_standby(), target);
}

absl::Status PlanStandbyState(const Catalog& catalog, const proto::AlterTableRequest& request,
                              proto::TableInfo& target) {
  if (!request.has_standby_change() && !request.has_is_read_only()) return absl::OkStatus();
  const uint64_t session_id = target.standby().session().session_id();
  if (const proto::StandbyChange& change = request.standby_change(); change.has_state()) {
    NYALA_RETURN_IF_ERROR(CheckStateSize(change.state()));
    proto::StandbyState state = change.state();
    if (state.session().session_id() != session_id) {
      // The caller's copy of the other fields may be outdated.
      state = target.standby();
      *state.mutable_session() = change.state().session();
      state.set_is_promoting(change.state().is_promoting());
      if (!change.state().source_masters().empty()) {
        *state.mutable_source_masters() = change.state().source_masters();
        state.mutable_progress()->clear_source_masters();
      }
      // The promotion's rollback undoes the changes after the checkpoint.
      if (state.is_promoting()) {
        state.mutable_progress()->clear_resume_timestamp();
        state.mutable_progress()->clear_resume_spans();
      }
    } else if (!state.has_progress()) {
      *state.mutable_progress() = target.standby().progress();
    }
    ExcludeFirstCopy(state.progress(), target);
    *target.mutable_standby() = std::move(state);
  } else {
    target.clear_standby();
    if (change.has_promotion()) *target.mutable_promotion() = change.promotion();
  }
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(target.schema()));
  const bool is_read_only =
      target.has_standby() ||
      (request.has_is_read_only() ? request.is_read_only() : schema->is_read_only());
  if (is_read_only == schema->is_read_only() &&
      session_id == target.standby().session().session_id()) {
    return absl::OkStatus();
  }
  return SetSchemaVersion(*schema,
                          std::max(schema->version() + 1, catalog.GetFirstUnusedSchemaNumber()),
                          is_read_only, target);
}

void HandleReportStandbyProgress(const MasterContext& context,
                                 proto::ReportStandbyProgressRequest request,
                                 rpc::ServerCall& call) {
  const TableId table_id(request.table_id());
  const Table* table = context.catalog.FindVisibleTable(table_id);
  absl::Status status = table == nullptr ? MakeTableNotFoundError(table_id)
                                         : CheckSession(table->info, request.session_id());
  if (status.ok()) status = CheckUndamaged(table->info);
  status.Update(CheckStateSize(request));
  if (!status.ok()) return call.RespondWithError(status);
  proto::CatalogCommand command;
  *command.mutable_report_standby_progress() = std::move(request);
  if (context.ProposeCommand(std::move(command)) == 0) {
    return context.RedirectCall<proto::ReportStandbyProgressResponse>(call);
  }
  call.Respond(proto::ReportStandbyProgressResponse());
}

void HandleAdvanceStandbyCounter(const MasterContext& context,
                                 const proto::AdvanceStandbyCounterRequest& request,
                                 rpc::ServerCallPtr call) {
  if (const absl::Status status = CheckClusterLevel(context.catalog.feature_level(),
                                                    kRelease06FeatureLevel, "standby tables");
      !status.ok()) {
    return call->RespondWithError(status);
  }
  proto::CatalogCommand command;
  *command.mutable_advance_standby_counter() = request;
  const LogIndex index = context.ProposeCommand(std::move(command));
  if (index == 0) return context.RedirectCall<proto::AdvanceStandbyCounterResponse>(*call);
  replication::Replica& replica = *context.FindCatalogReplica();
  replica.WaitUntilApplied(
      index, [&context, request, term = replica.GetTerm(),
              call = std::move(call)](const absl::StatusOr<LogIndex>& applied_index) {
        // A later leader may have replaced the command.
        const replication::Replica* current =
            applied_index.ok() ? context.FindCatalogReplica() : nullptr;
        if (current == nullptr || current->GetTerm() != term) {
          return context.RedirectCall<proto::AdvanceStandbyCounterResponse>(*call);
        }
        RespondWithCounter(context, request, *call);
      });
}

uint64_t ComputeStandbyLagMs(const proto::StandbyState& state, int64_t wall_time_nanos) {
  const auto now = static_cast<Timestamp>(wall_time_nanos);
  return Duration(now - std::min(now, state.progress().source_timestamp())) / 1ms;
}

void DescribeStandbyTables(const MasterContext& context,
                           proto::GetClusterStatusResponse& response) {
  for (const auto& [table_id, table] : context.catalog.tables()) {
    if (!table.IsVisible() || !table.info.has_standby()) continue;
    proto::StandbyStatus& status = *response.add_standby_tables();
    status.set_table_id(table_id.value());
    status.set_table_name(table.info.name());
    *status.mutable_state() = table.info.standby();
    status.set_lag_ms(
        ComputeStandbyLagMs(table.info.standby(), context.runtime.clock.GetWallTimeNanos()));
  }
}

}  // namespace nyala::master
