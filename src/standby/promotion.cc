#include "standby/promotion.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "client/routing/master_client.h"
#include "standby/standby_admin.h"
#include "standby/table_definition.h"

namespace nyala::standby {
namespace {

constexpr Duration kPollInterval = 50ms;
// The source's writes stop only once the standby has a checkpoint this near to the source's time.
constexpr Duration kMaxFreezingLag = 5s;

PromotionResult DecodePromotion(const proto::StandbyPromotion& promotion) {
  return {promotion.source_timestamp(), promotion.lacks_dropped_range(),
          promotion.has_later_changes()};
}

absl::Status CheckRanges(const PromotionOptions& options, const proto::StandbyState& state) {
  if (!state.progress().lacks_dropped_range() || options.allows_missing_range) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("the source replaced a range of table '", options.table_name,
                   "' while the standby was behind, and the standby's last checkpoint may lack the "
                   "range's former rows; to promote it without them, pass --allow-missing-range"));
}

}  // namespace

Promotion::Attempt::Attempt(Promotion& promotion)
    : failures([&promotion](const absl::Status& status) {
        // A promotion that another one has replaced does not take the table back.
        absl::IsAborted(status) && !promotion.attempt_->session.has_begun()
            ? promotion.PollTable()
            : promotion.failures_.Fail(status);
      }),
      session(promotion.runtime_, promotion.standby_options_, failures) {}

Promotion::Promotion(const Runtime& runtime, StandbyOptions standby_options,
                     PromotionOptions options, ResultCallback<PromotionResult> on_done)
    : runtime_(runtime),
      standby_options_(std::move(standby_options)),
      options_(std::move(options)),
      on_done_(std::move(on_done)),
      client_(runtime, standby_options_.client),
      deadline_(runtime.clock.GetMonotonicTime() + options_.timeout),
      timer_(runtime.executor) {
  PollTable();
}

void Promotion::PollTable(Duration delay) {
  timer_.Start(runtime_.clock.GetMonotonicTime() + delay, [this] {
    attempt_.reset();
    FetchClusterStatus(client_, options_.timeout, failures_.Then([this](const auto& cluster) {
      // The replicator may rename the table meanwhile.
      const auto& tables = cluster.standby_tables();
      const auto table = std::ranges::find(tables, table_id_, &proto::StandbyStatus::table_id);
      if (table != tables.end()) return HandleStatus(*table);
      const auto named_table = FindStandbyTable(
          table_id_ == 0 ? cluster : proto::GetClusterStatusResponse(), options_.table_name);
      named_table.ok() ? HandleStatus(*named_table) : FindEarlierPromotion(named_table.status());
    }));
  });
}

void Promotion::FindEarlierPromotion(absl::Status not_found) {
  proto::GetTableRequest request;
  table_id_ == 0 ? request.set_name(options_.table_name) : request.set_table_id(table_id_);
  client_.core.GetMasterClient().Call<proto::GetTableResponse>(
      proto::METHOD_GET_TABLE, std::move(request),
      runtime_.clock.GetMonotonicTime() + options_.timeout,
      failures_.Then([this, not_found = std::move(not_found)](const auto& response) {
        if (!response.table().has_promotion()) return failures_.Fail(not_found);
        PromotionResult result = DecodePromotion(response.table().promotion());
        result.was_promoted_before = true;
        on_done_(result);
      }));
}

void Promotion::HandleStatus(const proto::StandbyStatus& table) {
  table_id_ = table.table_id();
  const proto::StandbyState& state = table.state();
  if (state.is_damaged()) {
    return failures_.Fail(absl::FailedPreconditionError(
        absl::StrCat("table '", table.table_name(), "': ", state.progress().error())));
  }
  const Timestamp checkpoint =
      state.progress().standby_timestamp() != 0 ? state.progress().source_timestamp() : 0;
  if (options_.is_source_lost && checkpoint == 0) {
    return failures_.Fail(absl::FailedPreconditionError(absl::StrCat(
        "standby table '", table.table_name(),
        "' has no complete copy of its source. To keep the rows that it has, run `nyala "
        "replication drop` and `nyala replication unfreeze`")));
  }
  if (options_.is_source_lost) {
    if (const absl::Status status = CheckRanges(options_, state); !status.ok()) {
      return failures_.Fail(status);
    }
  }
  if (options_.is_source_lost || (final_timestamp_ && checkpoint >= *final_timestamp_)) {
    attempt_ = std::make_unique<Attempt>(*this);
    proto::StandbySession session;
    session.set_is_planned_promotion(!options_.is_source_lost);
    return attempt_->session.Begin(table, std::move(session), /*is_promoting=*/true, [this] {
      if (!options_.is_source_lost) ScheduleLeaseRenewal();
      RollBack();
    });
  }
  if (!source_) {
    source_.emplace(runtime_, standby_options_.MakeSourceOptions(
                                  ListSourceMasters(state), ClusterId(state.source_cluster_id())));
    return OpenSourceTable(*source_, state, standby_options_.call_timeout,
                           failures_.Then([this] { PollTable(); }));
  }
  if (state.is_promoting()) {
    // Only a replicator can show that the source has no later rows, so it gets the table back.
    attempt_ = std::make_unique<Attempt>(*this);
    return attempt_->session.Begin(table, {}, /*is_promoting=*/false, [this] { PollTable(); });
  }
  if (!final_timestamp_ && table.table_name() != source_->table->GetDescription()->name &&
      FollowsSourceName(table.table_id(), table.table_name(), state)) {
    return WaitForName(table);
  }
  if (final_timestamp_ || checkpoint == 0) return WaitForReplicator(table);
  FetchSnapshotTimestamp(
      *source_, options_.timeout, failures_.Then([this, table, checkpoint](Timestamp now) {
        now <= checkpoint + kMaxFreezingLag.count() ? FreezeSource() : WaitForReplicator(table);
      }));
}

void Promotion::FreezeSource() {
  proto::AlterTableRequest request;
  request.set_is_read_only(true);
  may_have_frozen_source_ = true;
  SendAlteration(*source_, source_->table->id(), std::move(request), options_.timeout,
                 failures_.Then([this](const proto::TableInfo& info) {
                   frozen_schema_ = info.schema();
                   FetchSnapshotTimestamp(
                       *source_, options_.timeout, failures_.Then([this](Timestamp timestamp) {
                         final_timestamp_ = timestamp;
                         deadline_ = runtime_.clock.GetMonotonicTime() + options_.timeout;
                         PollTable();
                       }));
                 }));
}

// The applications would otherwise find the rows of another source under their table's name.
void Promotion::WaitForName(const proto::StandbyStatus& table) {
  source_->core.RefreshTable(
      *source_->table, options_.timeout,
      failures_.Then([this, table](const TableDescriptionRef& source) {
        if (runtime_.clock.GetMonotonicTime() < deadline_ ||
            table.table_name() != MakeInterimName(table.table_id())) {
          return WaitForReplicator(table);
        }
        failures_.Fail(absl::FailedPreconditionError(
            absl::StrCat("standby table '", table.table_name(), "' needs the name '", source->name,
                         "' of its source; drop or rename the table that has that name")));
      }));
}

void Promotion::WaitForReplicator(const proto::StandbyStatus& table) {
  const proto::StandbyProgress& progress = table.state().progress();
  const Timestamp written_timestamp =
      std::max(progress.source_timestamp(), progress.resume_timestamp());
  if (!first_written_timestamp_) first_written_timestamp_ = written_timestamp;
  if (runtime_.clock.GetMonotonicTime() < deadline_) return PollTable(kPollInterval);
  std::string error = progress.error();
  if (error.empty() && written_timestamp > *first_written_timestamp_) {
    error = absl::StrCat("it has advanced, but lags by ", table.lag_ms(),
                         " ms; repeat the promotion, or raise its timeout");
  }
  failures_.Fail(absl::UnavailableError(absl::StrCat(
      "standby table '", table.table_name(), "' has not caught up within the timeout: ",
      error.empty() ? "check that `nyalad replicator` runs" : error)));
}

void Promotion::ScheduleLeaseRenewal() {
  timer_.Start(runtime_.clock.GetMonotonicTime() + standby_options_.report_interval, [this] {
    if (failures_.has_failed()) return;
    attempt_->session.RenewLease();
    ScheduleLeaseRenewal();
  });
}

void Promotion::RollBack() {
  if (const absl::Status status = CheckRanges(options_, attempt_->session.state());
      !status.ok() && options_.is_source_lost) {
    return ReturnTable(status);
  }
  if (options_.keeps_later_changes) return MakeWritable();
  Attempt& attempt = *attempt_;
  attempt.rollback.emplace(standby_options_, attempt.failures, attempt.session,
                           attempt.session.state().progress().standby_timestamp());
  attempt.rollback->Start([this] { final_timestamp_ ? CheckSourceIsFrozen() : MakeWritable(); });
}

// An operator may have unfrozen the source during the wait. That changes its schema version.
void Promotion::CheckSourceIsFrozen() {
  source_->core.RefreshTable(
      *source_->table, options_.timeout, failures_.Then([this](const TableDescriptionRef& source) {
        if (source->schema->is_read_only() && source->schema->encoded() == frozen_schema_) {
          return MakeWritable();
        }
        ReturnTable(absl::FailedPreconditionError(
            absl::StrCat("source table '", source->name,
                         "' was unfrozen or altered during the promotion, so it may have rows that "
                         "the standby lacks")));
      }));
}

void Promotion::ReturnTable(absl::Status refusal) {
  proto::AlterTableRequest request;
  proto::StandbyState& state = *request.mutable_standby_change()->mutable_state();
  state = attempt_->session.state();
  state.set_is_promoting(false);
  attempt_->session.Alter(
      std::move(request),
      attempt_->failures.Then([this, refusal = std::move(refusal)] { failures_.Fail(refusal); }));
}

void Promotion::MakeWritable() {
  Attempt& attempt = *attempt_;
  const proto::StandbyProgress& progress = attempt.session.state().progress();
  proto::AlterTableRequest request = MakePromotion(attempt.session.state());
  proto::StandbyPromotion& promotion = *request.mutable_standby_change()->mutable_promotion();
  promotion.set_source_timestamp(progress.source_timestamp());
  promotion.set_lacks_dropped_range(progress.lacks_dropped_range());
  promotion.set_has_later_changes(!attempt.rollback);
  PromotionResult result = DecodePromotion(promotion);
  if (attempt.rollback) result.rolled_back_key_count = attempt.rollback->key_count();
  attempt.session.Alter(std::move(request),
                        attempt.failures.Then([this, result] { on_done_(result); }));
}

void Promotion::Fail(const absl::Status& status) {
  const char* advice = "";
  if (attempt_ && absl::IsOutOfRange(status)) {
    advice = "; the standby no longer has its last checkpoint, so pass --keep-later-changes";
  } else if (may_have_frozen_source_) {
    advice =
        "; the source table may be read-only now. Repeat the promotion, or run `nyala replication "
        "unfreeze` on the source cluster if `nyala replication status` still lists the standby";
  } else if (source_ && client::IsTransient(status) && !source_->table) {
    advice =
        "; if the source is lost, pass --source-lost. If its masters have new addresses, repeat "
        "`nyala replication create` with those";
  }
  on_done_(absl::Status(status.code(), absl::StrCat(status.message(), advice)));
}

}  // namespace nyala::standby
