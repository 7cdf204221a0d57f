#include "master/upgrade_service.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "schema/schema.h"

namespace nyala::master {
namespace {

bool HasBucketCounts(const google::protobuf::RepeatedPtrField<proto::KeyRange>& ranges) {
  return std::ranges::any_of(ranges, [](const auto& range) { return range.bucket_count() != 0; });
}

}  // namespace

void UpgradeService::RunStep() {
  if (has_proposed_first_level_ || context_.catalog.feature_level() != 0 ||
      context_.master_statuses.size() < context_.ListMasters().size() ||
      context_.view.HasUnknownServer()) {
    return;
  }
  has_proposed_first_level_ = ProposeLevel(ComputeSupport(ListServerReleases()).level) != 0;
}

std::vector<UpgradeService::ServerRelease> UpgradeService::ListServerReleases() const {
  std::vector<ServerRelease> servers;
  for (const proto::ServerAddress& master : context_.ListMasters()) {
    const ServerId master_id(master.server_id());
    ServerRelease& server = servers.emplace_back(ServerRelease{
        .server_id = master_id, .address = context_.GetServerName(master_id), .is_master = true});
    const auto status = context_.master_statuses.find(server.server_id);
    if (status == context_.master_statuses.end()) continue;
    server.is_live = status->second.is_live();
    server.info = status->second.info();
  }
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (server.state == ServerState::kLost) continue;
    servers.push_back(
        {.server_id = server_id,
         .address = server.address,
         .has_replicas = context_.catalog.load().GetServerLoad(server_id).member_count != 0,
         .is_live = server.IsLive(),
         .info = server.info});
  }
  return servers;
}

UpgradeService::Support UpgradeService::ComputeSupport(
    const std::vector<ServerRelease>& servers) const {
  Support support{GetRelease().feature_levels.max, context_.options.host.advertised_address};
  FeatureLevel highest_level = support.level;
  for (const ServerRelease& server : servers) {
    if (!server.is_live) {
      if (server.has_replicas) support.silent_address = server.address;
    } else if (server.info.max_feature_level() < support.level) {
      support.level = server.info.max_feature_level();
      support.limiting_address = server.address;
    } else {
      highest_level = std::max(highest_level, server.info.max_feature_level());
    }
  }
  if (support.level == highest_level) support.limiting_address.clear();
  return support;
}

LogIndex UpgradeService::ProposeLevel(FeatureLevel level) const {
  proto::CatalogCommand command;
  command.set_raise_feature_level(level);
  return context_.ProposeCommand(std::move(command));
}

void UpgradeService::HandleFinalizeUpgrade(rpc::ServerCallPtr call) {
  if (context_.view.HasUnknownServer()) {
    return call->RespondWithError(
        absl::UnavailableError("some tablet servers have not reported yet"));
  }
  StartSurvey(std::move(call));
}

// A server may have stopped, or have restarted with another release, since its last heartbeat.
void UpgradeService::StartSurvey(rpc::ServerCallPtr call) {
  using Response = proto::GetServerStatusResponse;
  const auto survey = std::make_shared<Survey>(Survey{std::move(call), ListServerReleases()});
  for (ServerRelease& server : survey->servers) {
    if (server.server_id == context_.host.GetServerId()) {
      server.is_live = context_.host.IsActive();
      server.info = context_.host.GetServerInfo();
      continue;
    }
    // Only the response to a heartbeat gives the level to a tablet server.
    if (!server.is_master && !server.is_live) continue;
    auto handle_reply =
        guard_.Wrap([this, survey, &server](const absl::StatusOr<rpc::Reply<Response>>& reply) {
          server.is_live = reply.ok() && reply->message.is_active();
          if (reply.ok()) server.info = reply->message.info();
          if (--survey->pending_call_count == 0) FinishSurvey(*survey);
        });
    const rpc::CallOptions options{server.address, context_.host.GetClusterId(), server.server_id,
                                   context_.options.liveness_timeout};
    const proto::GetServerStatusRequest request;
    ++survey->pending_call_count;
    if (server.is_master) {
      context_.rpc_client.Call<Response>(options, proto::METHOD_GET_SERVER_STATUS, request, {},
                                         std::move(handle_reply));
    } else {
      context_.command_client.Call<Response>(options, proto::METHOD_GET_SERVER_STATUS, request,
                                             std::move(handle_reply));
    }
  }
  if (survey->pending_call_count == 0) FinishSurvey(*survey);
}

void UpgradeService::FinishSurvey(Survey& survey) {
  using Response = proto::FinalizeUpgradeResponse;
  const Support support = ComputeSupport(survey.servers);
  const FeatureLevel level = context_.catalog.feature_level();
  if (!support.limiting_address.empty()) {
    return survey.call->RespondWithError(absl::FailedPreconditionError(
        absl::StrCat(support.limiting_address, " supports only feature level ", support.level,
                     "; upgrade every server first")));
  }
  if (!support.silent_address.empty()) {
    return survey.call->RespondWithError(absl::FailedPreconditionError(absl::StrCat(
        support.silent_address, " is not live, so its release is unknown; start it or remove it ",
        "first. The cluster is at feature level ", level)));
  }
  if (support.level <= level) return WaitForSyncedLevels(survey);
  const LogIndex index = ProposeLevel(support.level);
  if (index == 0) return context_.RedirectCall<Response>(*survey.call);
  context_.FindCatalogReplica()->WaitUntilApplied(
      index, guard_.Wrap([this, call = std::move(survey.call)](
                             const absl::StatusOr<LogIndex>& applied) mutable {
        if (!applied.ok()) return context_.RedirectCall<Response>(*call);
        StartSurvey(std::move(call));
      }));
}

// An earlier release opens a data directory until the level is synced there.
void UpgradeService::WaitForSyncedLevels(Survey& survey) {
  const FeatureLevel level = context_.catalog.feature_level();
  const auto lagging_server = std::ranges::find_if(survey.servers, [&](const auto& server) {
    return server.is_live && server.info.synced_feature_level() < level;
  });
  if (lagging_server == survey.servers.end()) {
    proto::FinalizeUpgradeResponse response;
    response.set_feature_level(level);
    return survey.call->Respond(response);
  }
  const MonotonicTime retry_time =
      context_.runtime.clock.GetMonotonicTime() + context_.options.tick_interval;
  if (retry_time >= survey.call->deadline()) {
    return survey.call->RespondWithError(absl::UnavailableError(
        absl::StrCat(lagging_server->address, " has not stored feature level ", level, " yet")));
  }
  context_.runtime.executor.ScheduleTimer(
      retry_time, guard_.Wrap([this, call = std::move(survey.call)]() mutable {
        StartSurvey(std::move(call));
      }));
}

absl::Status UpgradeService::CheckRequest(const proto::CreateTableRequest& request) const {
  // Rows that precede a new cluster's level would be stored without the features of that level.
  NYALA_RETURN_IF_ERROR(CheckLevel(kInitialFeatureLevel, "tables"));
  if (request.has_standby()) return CheckLevel(kRelease06FeatureLevel, "standby tables");
  if (const auto schema = schema::Schema::Decode(request.schema());
      schema.ok() && (*schema)->atomic_key_column_count() != 0) {
    return CheckLevel(kRelease06FeatureLevel, "atomic_key_columns");
  }
  return CheckRangeOptions(request.has_rolling_ranges() || HasBucketCounts(request.ranges()));
}

absl::Status UpgradeService::CheckRequest(const proto::AlterTableRequest& request) const {
  if (request.has_is_read_only()) return CheckLevel(kRelease06FeatureLevel, "read-only tables");
  if (request.auto_split()) return CheckLevel(kRelease06FeatureLevel, "tablet splits");
  return CheckRangeOptions(request.has_rolling_ranges() || HasBucketCounts(request.add_ranges()) ||
                           request.bucket_count() != 0 || request.history_retention_ms() != 0);
}

absl::Status UpgradeService::CheckRequest(const proto::SplitTableRequest& /*request*/) const {
  return CheckLevel(kRelease06FeatureLevel, "tablet splits");
}

absl::Status UpgradeService::CheckRequest(const proto::PurgeTableRequest& /*request*/) const {
  return CheckLevel(kRelease06FeatureLevel, "purges");
}

absl::Status UpgradeService::CheckRequest(const proto::ChangeAccessRequest& /*request*/) const {
  return CheckLevel(kRelease06FeatureLevel, "grants and revocations");
}

absl::Status UpgradeService::CheckRangeOptions(bool are_used) const {
  if (!are_used) return absl::OkStatus();
  return CheckLevel(kRangeOptionsFeatureLevel,
                    "rolling ranges, and changes of the bucket count or history retention,");
}

absl::Status UpgradeService::CheckLevel(FeatureLevel needed_level, const char* features) const {
  return CheckClusterLevel(context_.catalog.feature_level(), needed_level, features);
}

}  // namespace nyala::master
