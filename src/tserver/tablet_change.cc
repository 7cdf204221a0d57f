#include "tserver/tablet_change.h"

#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/release.h"
#include "tserver/server_context.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

using Kind = TabletCommand::Kind;

ChangePlan MakePlan(const Tablet& tablet, const SchemaChange& change) {
  // A seal supersedes every schema.
  if (tablet.is_sealed() || change.schema->version() <= tablet.schema().version()) return {};
  if (tablet.is_split()) return {.error = tablet.MakeSplitError()};
  const absl::StatusOr<std::string_view> patch = tablet.table().EncodePatch(change.schema);
  if (!patch.ok()) return {.error = MakeInvalidRequestError(patch.status())};
  TabletCommand command{.kind = Kind::kPatchSchema, .body = *patch};
  // The masters accept a new retention only at the feature level that has this kind.
  const std::chrono::milliseconds retention(change.history_retention_ms);
  if (retention != 0ms && retention != tablet.table().GetHistoryRetention()) {
    command.kind = Kind::kPatchTable;
    command.history_retention_ms = change.history_retention_ms;
  }
  return {command.Encode()};
}

ChangePlan MakePlan(const Tablet& tablet, const Seal& /*change*/) {
  if (tablet.is_sealed()) return {};
  if (tablet.is_split()) return {.error = tablet.MakeSplitError()};
  return {TabletCommand{Kind::kSeal}.Encode()};
}

ChangePlan MakePlan(const Tablet& tablet, const DropRecord& change) {
  if (tablet.is_sealed()) return {};
  if (tablet.is_split()) return {.error = tablet.MakeSplitError()};
  return {TabletCommand{.kind = Kind::kRecordDrop, .dropped_tablet_id = change.dropped_tablet_id}
              .Encode()};
}

ChangePlan MakePlan(const Tablet& tablet, const AdditionRecord& change) {
  if (tablet.is_sealed() || change.extended_version <= tablet.extended_version()) return {};
  if (tablet.is_split()) return {.error = tablet.MakeSplitError()};
  return {TabletCommand{.kind = Kind::kRecordAddition, .extended_version = change.extended_version}
              .Encode()};
}

absl::Status ValidateSplit(const Tablet& tablet, const proto::TabletSplit& split) {
  const schema::KeyRange& keys = tablet.GetKeyRange();
  if (split.split_key() == keys.lower || !keys.Contains(split.split_key())) {
    return absl::InvalidArgumentError(
        absl::StrCat("split_key is not within the bounds of tablet ", tablet.id().value()));
  }
  if (schema::GetAtomicKeyPrefix(tablet.schema(), split.split_key()) != split.split_key()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "split_key would divide the rows of an atomic key prefix of tablet ", tablet.id().value()));
  }
  const TabletDirectory& tablets = tablet.context().tablets;
  for (const TabletId id : ListChildIds(split)) {
    if (id <= tablet.id() || split.left_tablet_id() == split.right_tablet_id() ||
        tablets.FindTablet(id) != nullptr || tablets.IsUnknownToCatalog(id)) {
      return absl::InvalidArgumentError(absl::StrCat(
          "tablet ", tablet.id().value(), " cannot have a child with the ID ", id.value()));
    }
  }
  return absl::OkStatus();
}

// Every error passes.
absl::StatusOr<std::vector<ServerId>> ListChildVoters(const Tablet& tablet) {
  if (tablet.context().host->GetFeatureLevel() < kRelease06FeatureLevel) {
    return absl::UnavailableError(
        absl::StrCat("the server has not reached feature level ", kRelease06FeatureLevel));
  }
  // The children exist only once a majority has flushed.
  NYALA_RETURN_IF_ERROR(tablet.replica().CheckDiskSpace());
  return tablet.replica().ListSettledVoters();
}

ChangePlan MakePlan(const Tablet& tablet, const Split& change) {
  if (tablet.is_split()) return {};
  if (auto error = tablet.CheckAccess(tablet.schema().version()))
    return {.error = std::move(error)};
  if (const absl::Status status = ValidateSplit(tablet, change.message); !status.ok()) {
    return {.error = MakeInvalidRequestError(status)};
  }
  const absl::StatusOr<std::vector<ServerId>> voter_ids = ListChildVoters(tablet);
  if (!voter_ids.ok()) return {.error = MakeOverloadedError(voter_ids.status().message(), 200ms)};
  proto::TabletSplit message = change.message;
  message.clear_voter_ids();
  for (const ServerId server_id : *voter_ids) message.add_voter_ids(server_id.value());
  return {TabletCommand{.kind = Kind::kSplit, .body = message.SerializeAsString()}.Encode()};
}

ChangePlan MakePlan(const Tablet& tablet, const SplitPreparation& change) {
  ChangePlan plan = MakePlan(tablet, change.split);
  if (!plan.command.empty()) plan.command = TabletCommand{Kind::kFlush}.Encode();
  return plan;
}

ChangePlan MakePlan(const Tablet& tablet, const RowRelease& /*change*/) {
  if (tablet.is_split()) return {TabletCommand{Kind::kReleaseRows}.Encode()};
  return {.error = MakeTabletError(
              proto::TabletError::INVALID_REQUEST,
              absl::StrCat("release_rows needs a split of tablet ", tablet.id().value()))};
}

ChangePlan MakePlan(const Tablet& tablet, const PurgeBarrier& change) {
  if (tablet.lifecycle() != TabletLifecycle::kServing ||
      tablet.replica().GetAppliedTimestamp() >= change.timestamp) {
    return {};
  }
  return {TabletCommand{Kind::kFlush}.Encode()};
}

}  // namespace

ChangePlan PlanChange(const Tablet& tablet, const TabletChange& change) {
  return std::visit([&](const auto& alternative) { return MakePlan(tablet, alternative); }, change);
}

}  // namespace nyala::tserver
