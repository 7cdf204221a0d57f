#include "daemon/replication_commands.h"

#include <sys/prctl.h>

#include <csignal>
#include <memory>
#include <utility>
#include <variant>
#include <vector>

#include <nlohmann/json.hpp>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/check.h"
#include "base/release.h"
#include "daemon/http_server.h"
#include "daemon/prometheus_text.h"
#include "runtime/posix/descriptor_limit.h"
#include "standby/replicator.h"
#include "standby/table_definition.h"

namespace nyala::daemon {
namespace {

using Json = nlohmann::json;

const char* GetPhaseName(const proto::StandbyState& state) {
  if (state.is_damaged()) return "damaged";
  if (state.is_promoting()) return "promoting";
  return state.progress().standby_timestamp() == 0 ? "copying" : "following";
}

Json DescribeStandbyTable(const proto::StandbyStatus& table) {
  const proto::StandbyState& state = table.state();
  const proto::StandbyProgress& progress = state.progress();
  const auto make_optional = [](bool has_value, Json value) { return has_value ? value : Json(); };
  const std::string& replicator = state.session().replicator_name();
  const std::string error =
      progress.error().empty() && table.table_name() == standby::MakeInterimName(table.table_id())
          ? "another table has the source's new name; drop or rename that table"
          : progress.error();
  return {{"table", table.table_name()},
          {"source_masters", absl::StrJoin(standby::ListSourceMasters(state), ",")},
          {"source_cluster_id", absl::StrFormat("%016x", state.source_cluster_id())},
          {"source_table_id", state.source_table_id()},
          {"source_table", state.source_table_name()},
          {"state", GetPhaseName(state)},
          {"replicator", make_optional(!replicator.empty(), replicator)},
          {"checkpoint_timestamp",
           make_optional(progress.standby_timestamp() != 0, progress.source_timestamp())},
          {"lag_seconds", static_cast<double>(table.lag_ms()) / 1000},
          {"copy", make_optional(progress.has_copy(),
                                 {{"copied_tablet_count", progress.copy().copied_tablet_count()},
                                  {"tablet_count", progress.copy().tablet_count()},
                                  {"row_count", progress.copy().row_count()}})},
          {"error", make_optional(!error.empty(), error)}};
}

Json DescribePromotion(const standby::PromotionResult& result) {
  return {{"source_timestamp", result.source_timestamp},
          {"lacks_dropped_range", result.lacks_dropped_range},
          {"has_later_changes", result.has_later_changes},
          {"was_promoted_before", result.was_promoted_before},
          {"rolled_back_key_count", result.rolled_back_key_count}};
}

class CommandRunner {
 public:
  CommandRunner(posix::PosixRuntime& loop, const standby::StandbyOptions& options)
      : loop_(loop), runtime_(loop.GetRuntime()), options_(options) {}

  absl::Status RunAction(const ReplicationCommand::RunReplicator& action) {
    loop_.HandleTerminationSignals([this] { loop_.Stop(); });
    std::unique_ptr<HttpServer> http_server;
    if (!action.http_address.empty()) {
      NYALA_ASSIGN_OR_RETURN(
          http_server,
          HttpServer::Listen(runtime_, action.http_address,
                             [this](const HttpRequest& request, const PeerIdentity& identity,
                                    auto respond) { respond(ServePage(request, identity)); }));
    }
    const standby::Replicator replicator(runtime_, options_, action.name);
    runtime_.logger.LogInfo("replicator %s serves the standby tables of %s", action.name,
                            absl::StrJoin(options_.client.master_addresses, ","));
    return loop_.Run().status;
  }

  absl::Status RunAction(const ReplicationCommand::ListTables& /*action*/) {
    standby::StandbyAdmin admin(runtime_, options_);
    admin.ListStandbyTables([this](const auto& tables) {
      if (!tables.ok()) return Finish(tables.status());
      Json documents = Json::array();
      for (const proto::StandbyStatus& table : *tables) {
        documents.push_back(DescribeStandbyTable(table));
      }
      Finish(absl::OkStatus(), documents);
    });
    return loop_.Run().status;
  }

  absl::Status RunAction(const standby::CreationOptions& action) {
    standby::StandbyAdmin admin(runtime_, options_);
    admin.CreateReplication(action, [this](const absl::Status& status) { Finish(status); });
    return loop_.Run().status;
  }

  absl::Status RunAction(const standby::PromotionOptions& action) {
    const standby::Promotion promotion(runtime_, options_, action, [this](const auto& result) {
      Finish(result.status(), result.ok() ? DescribePromotion(*result) : Json());
    });
    return loop_.Run().status;
  }

  absl::Status RunAction(const ReplicationCommand::DropReplication& action) {
    standby::StandbyAdmin admin(runtime_, options_);
    admin.DropReplication(action.table_name,
                          [this](const absl::Status& status) { Finish(status); });
    return loop_.Run().status;
  }

  absl::Status RunAction(const ReplicationCommand::SetReadOnly& action) {
    standby::StandbyAdmin admin(runtime_, options_);
    admin.SetReadOnly(action.table_name, action.is_read_only,
                      [this](const absl::Status& status) { Finish(status); });
    return loop_.Run().status;
  }

 private:
  void Finish(const absl::Status& status, const Json& result = {}) {
    const Json document = status.ok()
                              ? Json{{"result", result}}
                              : Json{{"error_code", absl::StatusCodeToString(status.code())},
                                     {"error", std::string(status.message())}};
    absl::PrintF("%s\n", document.dump(-1, ' ', true, Json::error_handler_t::replace));
    loop_.Stop();
  }

  HttpResponse ServePage(const HttpRequest& request, const PeerIdentity& identity) const {
    if (request.path == "/healthz") return {200, "ok\n"};
    if (request.path != "/metrics") return {404, "the pages are /metrics and /healthz\n"};
    if (identity.role == PeerRole::kUser) return {403, "the metrics need the role reader\n"};
    // The others are those of its clients, which have no description.
    MetricValues values = runtime_.metrics.GetValues();
    std::erase_if(values,
                  [](const auto& entry) { return !entry.first.starts_with("replicator_"); });
    const char* role = "replicator";
    values["build_info" + FormatLabels({{"role", role}, {"version", GetRelease().version}})] = 1;
    return {200, FormatMetrics(values, role) + FormatProcessMetrics(start_wall_time_nanos_),
            "text/plain; version=0.0.4; charset=utf-8"};
  }

  posix::PosixRuntime& loop_;
  const Runtime& runtime_;
  const standby::StandbyOptions& options_;
  const uint64_t start_wall_time_nanos_ = runtime_.clock.GetWallTimeNanos();
};

}  // namespace

absl::Status RunReplicationCommand(const ReplicationCommand& command) {
  std::signal(SIGPIPE, SIG_IGN);
  // A promotion would otherwise continue after the termination of the `nyala` that started it.
  if (!std::holds_alternative<ReplicationCommand::RunReplicator>(command.action)) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
  }
  NYALA_RETURN_IF_ERROR(posix::RaiseDescriptorLimit());
  NYALA_ASSIGN_OR_RETURN(const std::unique_ptr<posix::PosixRuntime> loop,
                         posix::PosixRuntime::Create(command.runtime));
  CommandRunner runner(*loop, command.options);
  return std::visit([&](const auto& action) { return runner.RunAction(action); }, command.action);
}

}  // namespace nyala::daemon
