#include "master/upgrade_service.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"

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
  has_proposed_first_level_ = ProposeLevel(ComputeSupport().level) != 0;
}

UpgradeService::Support UpgradeService::ComputeSupport() const {
  Support support{GetRelease().feature_levels.max, context_.options.host.advertised_address};
  FeatureLevel highest_level = support.level;
  const auto add_server = [&](const std::string& address, bool is_live,
                              const proto::ServerInfo& info) {
    if (!is_live) {
      support.silent_address = address;
    } else if (info.max_feature_level() < support.level) {
      support.level = info.max_feature_level();
      support.limiting_address = address;
    } else {
      highest_level = std::max(highest_level, info.max_feature_level());
    }
  };
  for (const auto& [master_id, master] : context_.master_statuses) {
    add_server(master.server().address(), master.is_live(), master.info());
  }
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (server.IsLive() || (server.state != ServerState::kLost &&
                            context_.catalog.load().GetServerLoad(server_id).member_count != 0)) {
      add_server(server.address, server.IsLive(), server.info);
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
  using Response = proto::FinalizeUpgradeResponse;
  if (context_.master_statuses.size() < context_.ListMasters().size()) {
    return call->RespondWithError(absl::UnavailableError("some masters have not been asked yet"));
  }
  const Support support = ComputeSupport();
  if (!support.limiting_address.empty()) {
    return call->RespondWithError(absl::FailedPreconditionError(
        absl::StrCat(support.limiting_address, " supports only feature level ", support.level,
                     "; upgrade every server first")));
  }
  if (!support.silent_address.empty() && support.level > context_.catalog.feature_level()) {
    return call->RespondWithError(absl::FailedPreconditionError(
        absl::StrCat(support.silent_address,
                     " is not live, so its release is unknown; start it or remove it first")));
  }
  const LogIndex index = ProposeLevel(support.level);
  if (index == 0) return context_.RedirectCall<Response>(*call);
  context_.FindCatalogReplica()->WaitUntilApplied(
      index, guard_.Wrap([this, call = std::move(call)](const absl::StatusOr<LogIndex>& applied) {
        if (!applied.ok()) return context_.RedirectCall<Response>(*call);
        Response response;
        response.set_feature_level(context_.catalog.feature_level());
        call->Respond(response);
      }));
}

absl::Status UpgradeService::CheckRequest(const proto::CreateTableRequest& request) const {
  return CheckRangeOptions(request.has_rolling_ranges() || HasBucketCounts(request.ranges()));
}

absl::Status UpgradeService::CheckRequest(const proto::AlterTableRequest& request) const {
  return CheckRangeOptions(request.has_rolling_ranges() || HasBucketCounts(request.add_ranges()) ||
                           request.bucket_count() != 0 || request.history_retention_ms() != 0);
}

absl::Status UpgradeService::CheckRangeOptions(bool are_used) const {
  const FeatureLevel level = context_.catalog.feature_level();
  if (!are_used || level >= kRangeOptionsFeatureLevel) return absl::OkStatus();
  if (level == 0) return absl::UnavailableError("the cluster has no feature level yet");
  return absl::FailedPreconditionError(absl::StrCat(
      "rolling ranges, and changes of the bucket count or history retention, need feature level ",
      kRangeOptionsFeatureLevel, ", but the cluster is at level ", level,
      "; upgrade every server, and run `nyala cluster finalize-upgrade`"));
}

}  // namespace nyala::master
