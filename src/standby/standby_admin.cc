#include "standby/standby_admin.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/release.h"
#include "client/routing/master_client.h"
#include "client/table_description.h"
#include "schema/change_columns.h"
#include "standby/table_definition.h"

namespace nyala::standby {
namespace {

constexpr Duration kLevelPollInterval = 50ms;

absl::Status CheckStreamable(const TableDescription& table) {
  for (const char* name : {schema::kChangeTimestampColumnName, schema::kChangeDeletionColumnName}) {
    if (!table.schema->FindColumnByName(name)) continue;
    return absl::InvalidArgumentError(absl::StrCat("table '", table.name, "' has a column '", name,
                                                   "', which a change stream adds; rename it"));
  }
  return client::CheckReadable(table);
}

// A master of an earlier release would ignore the fields of the request.
absl::Status CheckLevel(const proto::GetClusterStatusResponse& cluster) {
  return CheckClusterLevel(cluster.feature_level(), kRelease06FeatureLevel, "standby tables");
}

}  // namespace

absl::StatusOr<proto::StandbyStatus> FindStandbyTable(
    const proto::GetClusterStatusResponse& cluster, const std::string& table_name) {
  const auto table =
      std::ranges::find(cluster.standby_tables(), table_name, &proto::StandbyStatus::table_name);
  if (table != cluster.standby_tables().end()) return *table;
  return absl::NotFoundError(absl::StrCat("the cluster has no standby table '", table_name,
                                          "'; `nyala replication status` lists them"));
}

// A new cluster has no feature level for its first moments.
void StandbyAdmin::FetchInitializedStatus(TableClient& client,
                                          ResultCallback<proto::GetClusterStatusResponse> on_done,
                                          int attempt_count) {
  FetchClusterStatus(
      client, options_.call_timeout,
      [this, &client, attempt_count, on_done = std::move(on_done)](const auto& cluster) mutable {
        if (!cluster.ok() || cluster->feature_level() != 0 ||
            attempt_count * kLevelPollInterval >= options_.call_timeout) {
          return on_done(cluster);
        }
        timer_.Start(client.runtime.clock.GetMonotonicTime() + kLevelPollInterval,
                     [this, &client, attempt_count, on_done = std::move(on_done)]() mutable {
                       FetchInitializedStatus(client, std::move(on_done), attempt_count + 1);
                     });
      });
}

void StandbyAdmin::CreateReplication(CreationOptions options, StatusCallback on_done) {
  on_done_ = std::move(on_done);
  source_.emplace(client_.runtime, options_.MakeSourceOptions(options.source_masters));
  auto open_source = [this, options](const proto::GetClusterStatusResponse& cluster) {
    if (const absl::Status status = CheckLevel(cluster); !status.ok()) {
      return failures_.Fail({status.code(), absl::StrCat("the source: ", status.message())});
    }
    source_->core.OpenTable(options.source_table_name, options_.call_timeout,
                            failures_.Then([this, options, cluster](TableHandleRef table) {
                              source_->table = std::move(table);
                              CreateOrUpdateStandbyTable(options, cluster.cluster_id());
                            }));
  };
  FetchInitializedStatus(client_, failures_.Then([this, open_source](const auto& cluster) {
    const absl::Status status = CheckLevel(cluster);
    if (!status.ok()) return failures_.Fail(status);
    FetchInitializedStatus(*source_, failures_.Then(open_source));
  }));
}

void StandbyAdmin::CreateOrUpdateStandbyTable(const CreationOptions& options,
                                              uint64_t source_cluster_id) {
  FetchClusterStatus(
      client_, options_.call_timeout,
      failures_.Then([this, options, source_cluster_id](const auto& cluster) {
        const absl::StatusOr<proto::StandbyStatus> table = FindStandbyTable(
            cluster, options.table_name.empty() ? source_->table->GetDescription()->name
                                                : options.table_name);
        if (!table.ok() || table->state().source_cluster_id() != source_cluster_id ||
            table->state().source_table_id() != source_->table->id().value() ||
            std::ranges::equal(table->state().source_masters(), options.source_masters)) {
          return CreateStandbyTable(options, source_cluster_id);
        }
        // The new session ends the replicator's, whose client has the former addresses.
        proto::AlterTableRequest request;
        proto::StandbyChange& change = *request.mutable_standby_change();
        change.set_expected_session_id(table->state().session().session_id());
        proto::StandbyState& state = *change.mutable_state();
        state.mutable_session()->set_session_id(client_.runtime.random.GenerateUint64() | 1);
        state.mutable_session()->set_is_planned_promotion(
            table->state().session().is_planned_promotion());
        state.set_is_promoting(table->state().is_promoting());
        state.mutable_source_masters()->Assign(options.source_masters.begin(),
                                               options.source_masters.end());
        SendAlteration(client_, TableId(table->table_id()), std::move(request),
                       options_.work_timeout, [this, options, source_cluster_id](const auto& info) {
                         absl::IsAborted(info.status())
                             ? CreateOrUpdateStandbyTable(options, source_cluster_id)
                             : on_done_(info.status());
                       });
      }));
}

// The description follows the snapshot, so it has every range whose rows the first copy can read.
void StandbyAdmin::CreateStandbyTable(const CreationOptions& options, uint64_t source_cluster_id) {
  auto create_table = [this, options, source_cluster_id](Timestamp timestamp,
                                                         const TableDescription& source) {
    if (const absl::Status status = CheckStreamable(source); !status.ok()) {
      return failures_.Fail(status);
    }
    // The snapshot may have rows of a range that replaces a dropped one, although it precedes the
    // drop's final timestamp.
    if (const auto& drops = source.dropped_ranges; !drops.empty()) {
      if (drops.back().is_provisional) {
        return failures_.Fail(absl::UnavailableError(absl::StrCat(
            "a dropped range of table '", source.name,
            "' has no timestamp until the source's masters reach all of its tablets")));
      }
      if (drops.back().timestamp > timestamp) return CreateStandbyTable(options, source_cluster_id);
    }
    proto::CreateTableRequest request = MakeStandbyCreation(source);
    request.set_request_id(client_.runtime.random.GenerateUint64() | 1);
    if (!options.table_name.empty()) request.set_name(options.table_name);
    if (options.replication_factor != 0) request.set_replication_factor(options.replication_factor);
    proto::StandbyState& state = *request.mutable_standby();
    state.mutable_source_masters()->Assign(options.source_masters.begin(),
                                           options.source_masters.end());
    state.set_source_cluster_id(source_cluster_id);
    state.set_start_timestamp(timestamp);
    state.mutable_progress()->set_source_timestamp(timestamp);
    state.mutable_progress()->mutable_copy();
    creation_ = std::move(request);
    AdvanceSourceCounter(*source_, creation_.standby(),
                         *creation_.mutable_standby()->mutable_progress(), options_.call_timeout,
                         failures_.Then([this] { SendCreation(); }));
  };
  FetchSnapshotTimestamp(
      *source_, options_.call_timeout, failures_.Then([this, create_table](Timestamp timestamp) {
        source_->core.RefreshTable(*source_->table, options_.call_timeout,
                                   failures_.Then([=](const TableDescriptionRef& source) {
                                     create_table(timestamp, *source);
                                   }));
      }));
}

void StandbyAdmin::SendCreation() {
  client_.core.GetMasterClient().Call<proto::CreateTableResponse>(
      proto::METHOD_CREATE_TABLE, creation_,
      client_.runtime.clock.GetMonotonicTime() + options_.work_timeout,
      failures_.Then([this](const auto& /*response*/) { Finish(); }));
}

void StandbyAdmin::DropReplication(const std::string& table_name, StatusCallback on_done) {
  on_done_ = std::move(on_done);
  EndReplication(table_name);
}

void StandbyAdmin::EndReplication(const std::string& table_name) {
  FetchClusterStatus(
      client_, options_.call_timeout, failures_.Then([this, table_name](const auto& cluster) {
        const absl::StatusOr<proto::StandbyStatus> table = FindStandbyTable(cluster, table_name);
        if (!table.ok()) return failures_.Fail(table.status());
        proto::AlterTableRequest request;
        request.mutable_standby_change()->set_expected_session_id(
            table->state().session().session_id());
        SendAlteration(client_, TableId(table->table_id()), std::move(request),
                       options_.work_timeout, [this, table_name](const auto& info) {
                         absl::IsAborted(info.status()) ? EndReplication(table_name)
                                                        : on_done_(info.status());
                       });
      }));
}

void StandbyAdmin::SetReadOnly(const std::string& table_name, bool is_read_only,
                               StatusCallback on_done) {
  on_done_ = std::move(on_done);
  auto alter_table = [this, is_read_only](const TableHandleRef& table) {
    proto::AlterTableRequest request;
    request.set_is_read_only(is_read_only);
    SendAlteration(client_, table->id(), std::move(request), options_.work_timeout,
                   [this](const auto& info) { on_done_(info.status()); });
  };
  FetchClusterStatus(client_, options_.call_timeout,
                     failures_.Then([this, table_name, alter_table](const auto& cluster) {
                       const absl::Status status = CheckLevel(cluster);
                       if (!status.ok()) return failures_.Fail(status);
                       client_.core.OpenTable(table_name, options_.call_timeout,
                                              failures_.Then(alter_table));
                     }));
}

void StandbyAdmin::ListStandbyTables(ResultCallback<std::vector<proto::StandbyStatus>> on_done) {
  FetchClusterStatus(client_, options_.call_timeout,
                     [on_done = std::move(on_done)](const auto& cluster) mutable {
                       if (!cluster.ok()) return on_done(cluster.status());
                       const auto& tables = cluster->standby_tables();
                       on_done(std::vector(tables.begin(), tables.end()));
                     });
}

}  // namespace nyala::standby
