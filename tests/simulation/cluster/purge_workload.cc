#include "simulation/cluster/purge_workload.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "simulation/cluster/split_workload.h"
#include "simulation/runtime/markers.h"

namespace nyala::simulation {
namespace {

// Whether the error of a purge names the file's directory, or says that its server is silent.
bool IsNamed(const absl::Status& status, const SimulatedServer& server, std::string path) {
  if (absl::StrContains(status.message(), server.address + " does not answer")) return true;
  for (; !path.empty(); path.resize(path.rfind('/'))) {
    if (absl::StrContains(status.message(), absl::StrCat(server.address, " keeps ", path, " "))) {
      return true;
    }
  }
  return false;
}

}  // namespace

PurgeWorkload::PurgeWorkload(SimulationContext& context, const SimulatedCluster& cluster)
    : context_(context),
      cluster_(cluster),
      // An automatic split would keep a row's key as a bound.
      definition_{.name = "purged",
                  .columns = {{.name = "key", .type = {TypeKind::kBinary}},
                              {.name = "version"},
                              {.name = "value", .type = {TypeKind::kBinary}, .is_nullable = true}},
                  .primary_key = {"key"},
                  .hash_columns = {"key"},
                  .hash_bucket_count = 2,
                  .replication_factor = cluster.scenario().replication_factor,
                  .version_column = context.random().GenerateBool() ? "version" : "",
                  .auto_split = false} {}

std::string PurgeWorkload::GenerateMarker() { return MakeMarker(context_.GenerateToken()); }

void PurgeWorkload::RunRandomWrite(ClientSession& session, client::StatusCallback on_done) {
  SeededRandom& random = context_.random();
  const bool deletes = !rows_.empty() && random.GenerateBool(30);
  Changes changes;
  for (uint64_t count = random.GenerateInRange(1, 6); count > 0; --count) {
    const bool is_new = !deletes && (rows_.empty() || random.GenerateBool());
    const std::string key =
        is_new ? GenerateMarker()
               : std::next(rows_.begin(), static_cast<int64_t>(random.GenerateBelow(rows_.size())))
                     ->first;
    changes[key] = deletes ? std::nullopt : std::optional(GenerateMarker());
  }
  WriteChanges(session, std::move(changes), std::move(on_done));
}

void PurgeWorkload::WriteChanges(ClientSession& session, Changes changes,
                                 client::StatusCallback on_done) {
  const bool deletes = !changes.begin()->second;
  std::vector<std::string> names = {"key"};
  const bool has_version = !deletes || !definition_.version_column.empty();
  if (has_version) names.emplace_back("version");
  if (!deletes) names.emplace_back("value");
  RowBatchBuilder builder(names);
  for (const auto& [key, value] : changes) {
    std::vector<std::optional<Value>> row = {Value(key)};
    if (has_version) row.emplace_back(context_.GenerateToken());
    if (value) row.emplace_back(*value);
    builder.AddRow(row);
  }
  session.core().Write(
      client::PrepareWrite(*table_, deletes ? Operation::kDelete : Operation::kUpsert,
                           builder.Finish()),
      kLongTimeout,
      [this, &session, changes = std::move(changes),
       on_done = std::move(on_done)](const WriteResult& result) mutable {
        // The repetition of a delete finds no row.
        const bool is_applied = result.outcome == WriteOutcome::kApplied ||
                                (result.outcome == WriteOutcome::kRowErrors &&
                                 std::ranges::all_of(result.row_errors, [](const RowError& error) {
                                   return error.code == RowError::Code::kKeyNotFound;
                                 }));
        if (!is_applied) {
          session.logger().LogInfo("repeating a write of markers: %s", result.status.ToString());
          return session.RunAfterDelay(1s, [this, &session, changes = std::move(changes),
                                            on_done = std::move(on_done)]() mutable {
            WriteChanges(session, std::move(changes), std::move(on_done));
          });
        }
        for (const auto& [key, value] : changes) {
          if (auto row = rows_.extract(key)) old_values_.push_back(std::move(row.mapped()));
          if (value) {
            rows_[key] = *value;
          } else {
            deleted_keys_.push_back(key);
          }
        }
        on_done(absl::OkStatus());
      });
}

void PurgeWorkload::RunRandomSplit(ClientSession& session, client::StatusCallback on_done) {
  SplitTablets(session, *table_, {{Value(GenerateMarker())}}, /*may_lack_range=*/false,
               std::move(on_done));
}

void PurgeWorkload::RunPurge(ClientSession& session, bool is_final,
                             client::StatusCallback on_done) {
  const PurgeOptions options{
      .forget_deleted_keys = context_.random().GenerateBool(),
      .timeout = is_final ? 3min : context_.random().GenerateDuration(1s, 60s)};
  std::vector<std::string> markers = old_values_;
  if (options.forget_deleted_keys || definition_.version_column.empty()) {
    markers.insert(markers.end(), deleted_keys_.begin(), deleted_keys_.end());
  }
  session.logger().LogInfo("purging %d markers", markers.size());
  session.core().PurgeTable(*table_, options,
                            [this, &session, is_final, markers = std::move(markers),
                             on_done = std::move(on_done)](const absl::Status& status) mutable {
                              session.logger().LogInfo("purge: %s", status.ToString());
                              const bool is_incomplete =
                                  absl::IsFailedPrecondition(status) &&
                                  absl::StrContains(status.message(), "is incomplete");
                              if (status.ok() || (is_final && is_incomplete)) {
                                context_.CountEvent(!status.ok() ? "incomplete_purges"
                                                    : is_final   ? "final_purges"
                                                                 : "purges_during_faults");
                                CheckDisks(markers, status, is_final);
                                return on_done(absl::OkStatus());
                              }
                              if (!is_final && !is_incomplete)
                                session.CheckIsTimeout(status, "PurgeTable");
                              on_done(status);
                            });
}

void PurgeWorkload::CheckDisks(const std::vector<std::string>& markers, const absl::Status& status,
                               bool is_final) {
  std::vector<std::string> current_values;
  current_values.reserve(rows_.size());
  for (const auto& [key, value] : rows_) current_values.push_back(value);
  bool has_current_value = current_values.empty();
  for (SimulatedServer* server : cluster_.servers()) {
    has_current_value |= !FindMarkers(server->node.disk(), current_values).empty();
    // A fault may have restored an old disk since the server's last answer.
    if (server->has_lost_data && (!is_final || server->is_lost)) continue;
    for (const std::string& path : FindMarkers(server->node.disk(), markers)) {
      if (IsNamed(status, *server, path)) continue;
      context_.ReportFailure(absl::StrCat("after a purge, ", path, " of ", server->node.name(),
                                          " has a deleted or overwritten marker"));
    }
  }
  if (is_final && !has_current_value) context_.ReportFailure("the search finds no current marker");
}

void PurgeWorkload::CheckRows(ClientSession& session, client::StatusCallback on_done) {
  std::vector<PrimaryKey> keys;
  keys.reserve(rows_.size());
  for (const auto& [key, value] : rows_) keys.push_back({Value(key)});
  for (const std::string& key : deleted_keys_) keys.push_back({Value(key)});
  if (keys.empty()) return on_done(absl::OkStatus());
  session.core().GetRows(
      *table_, keys, kLongTimeout,
      [this, on_done = std::move(on_done)](const absl::StatusOr<GetResult>& result) mutable {
        if (!result.ok()) return on_done(result.status());
        std::map<std::string, std::string> rows;
        for (const std::optional<Row>& row : result->rows) {
          if (row) rows[std::get<std::string>(row->at(0))] = std::get<std::string>(row->at(2));
        }
        on_done(rows == rows_ ? absl::OkStatus()
                              : absl::InternalError("the purged table differs from its writes"));
      });
}

}  // namespace nyala::simulation
