#include "client/read/scan_planner.h"

#include <algorithm>
#include <deque>
#include <span>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/callback_guard.h"
#include "client/read/snapshot_validation.h"
#include "client/rows/value_format.h"
#include "client/table_description.h"
#include "proto/tserver_read.pb.h"
#include "schema/addition_record.h"

namespace nyala::client {
namespace {

using schema::KeyRange;

// Bounds the responses that wait in the sockets.
constexpr size_t kMaxBulkRequestCount = 1024;

bool RangesOverlap(const KeyRange& left, const KeyRange& right) {
  return (left.upper.empty() || right.lower < left.upper) &&
         (right.upper.empty() || left.lower < right.upper);
}

// Its timer owns it. Whatever shows the cache to be stale starts a new round.
class ScanPlanner : public std::enable_shared_from_this<ScanPlanner> {
 public:
  ScanPlanner(const ScanServices& services, CachedTable& table, ScanQuery query,
              MonotonicTime deadline, ResultCallback<ScanPlan> on_done)
      : services_(services),
        context_(services.context),
        table_(table),
        query_(std::move(query)),
        bounds_(query_.token ? query_.token->bounds : schema::TabletBounds()),
        deadline_(deadline),
        on_done_(std::move(on_done)) {}

  void Start() {
    timer_ = context_.scheduler().ScheduleTimer(
        deadline_, [self = shared_from_this()] { self->HandleTimeout(); });
    StartRound();
  }

 private:
  struct Call : TimestampCall {
    Call(ScanPlanner& planner, TabletRef tablet, std::optional<size_t> tablet_index)
        : TimestampCall(planner.table_, std::move(tablet)),
          planner(&planner),
          tablet_index(tablet_index) {
      is_for_followers = !planner.plan_.fences.empty();
      // A timestamp that a server refuses must not replace the one in another call's request.
      if (planner.min_fence_ > planner.context_.observed_timestamp()) group_id = planner.min_fence_;
      min_fence = planner.min_fence_;
    }

    bool IsAbandoned() const override { return planner == nullptr; }
    void OnFailure(const CallFailure& failure) override {
      if (failure.code != proto::TabletError::TABLET_SPLIT) return planner->HandleFailure(failure);
      ScanPlanner& owner = *std::exchange(planner, nullptr);
      owner.RemoveCall(call_index);
      owner.has_split_tablet_ = true;
      owner.DispatchCalls();
    }
    void OnConfirmed(const proto::GetTimestampResponse::TabletResult& result) override {
      ScanPlanner& owner = *std::exchange(planner, nullptr);
      owner.RemoveCall(call_index);
      if (asks_for_additions) return owner.HandleAdditionRecord(result);
      if (!tablet_index) return owner.HandleTabletSchema(result.schema_version());
      owner.RecordConfirmation(*tablet_index, result);
      owner.DispatchCalls();
    }

    ScanPlanner* planner;
    const std::optional<size_t> tablet_index;  // Unset if it only asks for the schema version.
    bool asks_for_additions = false;
    size_t call_index = planner->calls_.size();
  };

  void StartRound() {
    fence_guard_.reset();
    if (table_.IsDescriptionOutdated()) return AwaitNewerDescription();
    plan_ = {.table = table_.description(), .primary_keys = bounds_.primary_keys};
    has_split_tablet_ = false;
    const schema::Schema& schema = *plan_.table->schema;
    if (const absl::Status status = BindScanQuery(query_, plan_); !status.ok()) {
      return is_refreshed_ ? Finish(AddTableName(*plan_.table, status)) : RefreshDescription();
    }
    // A scan with limit 0 only fixes a timestamp.
    if (const absl::Status status = CheckReadable(*plan_.table);
        !status.ok() && query_.options.limit != 0U) {
      return is_refreshed_ ? Finish(status) : RefreshDescription();
    }
    pruner_.emplace(schema, plan_.table->partition_schema, plan_.spec.predicates);
    if (const std::optional<std::string> missing_key = CollectTablets())
      return LookUp(*missing_key);

    plan_.timestamp = context_.observed_timestamp();
    if (query_.options.replicas != ScanReplicas::kLeader) plan_.fences.resize(plan_.tablets.size());
    plan_.tablets.GroupByLeader();
    fenced_timestamps_.assign(plan_.tablets.size(), 0);
    ConfirmTablets(/*min_fence=*/0);
  }

  // With zero, asks every tablet. Otherwise asks those that are not yet fenced at `min_fence`.
  void ConfirmTablets(Timestamp min_fence) {
    min_fence_ = min_fence;
    dispatched_count_ = 0;
    bulk_guard_.emplace();
    DispatchCalls();
  }

  bool IsFenced(size_t index) const {
    return min_fence_ != 0 && fenced_timestamps_[index] >= min_fence_;
  }

  void RemoveCall(size_t call_index) {
    calls_.back()->call_index = call_index;
    std::swap(calls_[call_index], calls_.back());
    calls_.pop_back();
  }

  void RecordConfirmation(size_t index, const proto::GetTimestampResponse::TabletResult& result) {
    fenced_timestamps_[index] = result.fenced_timestamp();
    if (min_fence_ == 0) {
      plan_.planning_timestamp =
          std::max(plan_.planning_timestamp, result.min_snapshot_timestamp());
    }
    if (plan_.fences.empty()) return;
    plan_.fences[index] = {result.fenced_timestamp(), result.fence_entry().index(),
                           result.fence_entry().timestamp()};
  }

  void DispatchCalls() {
    while (dispatched_count_ < plan_.tablets.size() && bulk_request_count_ < kMaxBulkRequestCount) {
      const size_t index = plan_.tablets.GetIndexByLeader(dispatched_count_);
      if (IsFenced(index)) {
        ++dispatched_count_;
      } else if (Server* leader = plan_.tablets.ExceedsWindow()
                                      ? plan_.tablets.FindHealthyLeader(index)
                                      : nullptr) {
        SendBulkRequest(*leader);
      } else {
        queued_indexes_.push_back(index);
        ++dispatched_count_;
      }
    }
    for (size_t room = plan_.tablets.GetWindowRoom(calls_.size());
         room > 0 && !queued_indexes_.empty(); --room) {
      const size_t index = queued_indexes_.front();
      services_.timestamps.Dispatch(calls_.emplace_back(
          std::make_shared<Call>(*this, plan_.tablets.GetTablet(index), index)));
      queued_indexes_.pop_front();
    }
    if (!calls_.empty() || bulk_request_count_ != 0) return;
    // The other calls have finished, so that one round finds the splits of all tablets.
    if (has_split_tablet_) return StartRound();
    min_fence_ == 0 ? FixTimestamp() : CheckFences();
  }

  // Takes the next tablets for as long as `leader` leads them.
  void SendBulkRequest(Server& leader) {
    proto::GetTimestampRequest message;
    message.set_is_for_followers(!plan_.fences.empty());
    message.mutable_header()->set_observed_timestamp(min_fence_);
    std::vector<std::optional<uint32_t>> indexes;  // Unset once the tablet has answered.
    while (dispatched_count_ < plan_.tablets.size() &&
           indexes.size() < context_.options().request_tablet_count) {
      const size_t index = plan_.tablets.GetIndexByLeader(dispatched_count_);
      if (plan_.tablets.FindHealthyLeader(index) != &leader) break;
      ++dispatched_count_;
      if (IsFenced(index)) continue;
      message.add_tablet_ids(plan_.tablets.GetTabletId(index).value());
      indexes.emplace_back(index);
    }
    ++bulk_request_count_;
    services_.bulk_sender.SendRequest<proto::GetTimestampResponse>(
        leader, proto::METHOD_GET_TIMESTAMP, rpc::Lane::kBackground, message,
        bulk_guard_->Wrap([this, indexes = std::move(indexes)](const auto& reply) mutable {
          HandleBulkReply(indexes, reply);
        }));
  }

  void HandleBulkReply(std::vector<std::optional<uint32_t>>& indexes,
                       const rpc::Reply<proto::GetTimestampResponse>& reply) {
    for (const auto& result : reply.message.results()) {
      if (result.has_error() || result.tablet_index() >= indexes.size()) continue;
      if (const auto index = std::exchange(indexes[result.tablet_index()], std::nullopt)) {
        RecordConfirmation(*index, result);
      }
    }
    if (!reply.is_last) return;
    for (const std::optional<uint32_t> index : indexes) {
      if (index) queued_indexes_.push_back(*index);
    }
    --bulk_request_count_;
    DispatchCalls();
  }

  bool MayMatchRange(const KeyRange& range) const {
    return pruner_->MayMatchRange(range) &&
           (!query_.token || RangesOverlap(range, bounds_.GetRange()));
  }

  // Returns a partition key whose tablet is needed but not cached. The search resumes at the range
  // of the previous result, so that filling the cache takes linear time.
  std::optional<std::string> CollectTablets() {
    const std::vector<KeyRange>& ranges = plan_.table->ranges;
    const size_t first_index = std::exchange(resumed_range_index_, 0);
    plan_.tablets = ScanTablets(context_.options().scan_window_tablet_count);
    const schema::TabletBounds bounds{
        bounds_.partition,
        schema::IntersectRanges(bounds_.primary_keys,
                                plan_.spec.DerivePrimaryKeyRange(*plan_.table->schema))};
    for (size_t index = first_index; index < ranges.size(); ++index) {
      const KeyRange& range = ranges[index];
      if (!MayMatchRange(range)) continue;
      const OverlappingTablets tablets = table_.ListOverlappingTablets(range, bounds, *pruner_);
      if (tablets.missing_partition_key) {
        resumed_range_index_ = index;
        return tablets.missing_partition_key;
      }
      for (const TabletHandle handle : tablets.handles)
        plan_.tablets.AddTablet(tablets.range, handle);
    }
    if (first_index == 0) return std::nullopt;
    return CollectTablets();
  }

  bool MayMatchOutsideRanges() const {
    std::string gap_start;
    for (const KeyRange& range : plan_.table->ranges) {
      if (gap_start < range.lower && MayMatchRange({gap_start, range.lower})) return true;
      if (range.upper.empty()) return false;
      gap_start = range.upper;
    }
    return MayMatchRange({gap_start, ""});
  }

  // The latest timestamp that needs no second confirmation round, unless the guarantees require a
  // later one.
  void FixTimestamp() {
    plan_.timestamp = query_.options.timestamp.value_or(
        std::max({plan_.timestamp, plan_.planning_timestamp, GetCommonFence()}));
    // A write that begins after the scan has opened must get a higher timestamp, also on a tablet
    // whose first page is read later or never.
    if (!plan_.tablets.empty() && GetCommonFence() < plan_.timestamp) {
      return ConfirmTablets(plan_.timestamp);
    }
    FenceCatalog();
  }

  Timestamp GetCommonFence() const {
    return fenced_timestamps_.empty() ? 0 : std::ranges::min(fenced_timestamps_);
  }

  // A server ignores a timestamp that is too far ahead of its clock. The scan keeps its timestamp
  // meanwhile, since a new one would be just as far ahead under continuous writes.
  void CheckFences() {
    if (GetCommonFence() >= plan_.timestamp) {
      query_.clock_refusal = absl::OkStatus();
      return FenceCatalog();
    }
    const std::string message =
        absl::StrCat("timestamp ", plan_.timestamp, " is too far ahead of the server's clock, ",
                     GetCommonFence());
    if (query_.IsTimestampImplausible(context_.observed_timestamp())) {
      return Finish(AddTableName(*plan_.table, absl::InvalidArgumentError(message)));
    }
    query_.clock_refusal = absl::OutOfRangeError(message);
    context_.scheduler().RecordFailure(fence_retry_);
    context_.scheduler().ScheduleRetry(fence_retry_, [weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->ConfirmTablets(self->plan_.timestamp);
    });
  }

  void FenceCatalog() {
    if (!query_.confirms_schema && !plan_.tablets.empty() && !MayMatchOutsideRanges()) {
      return CheckSnapshot();
    }
    const MonotonicTime now = context_.scheduler().GetTime();
    const TabletRef tablet = MayMatchOutsideRanges() ? nullptr : FindAnyTablet();
    const bool has_records = !tablet && plan_.table->recorded_additions_timestamp != 0;
    const Duration master_timeout =
        std::clamp((deadline_ - now) / 2, context_.options().min_retry_delay,
                   context_.options().schema_check_timeout);
    table_.FenceDescription(
        plan_.timestamp, tablet || has_records ? now + master_timeout : deadline_,
        [weak = weak_from_this(), tablet, has_records](const absl::Status& status) {
          const auto self = weak.lock();
          if (!self) return;
          if (has_records && IsTransient(status)) return self->AskTabletsForAdditions();
          tablet&& IsTransient(status) ? self->AskTabletForSchema(tablet)
                                       : self->HandleFence(status);
        },
        query_.options.timestamp.has_value());
  }

  // No version has more ranges than the plan's, unless a tablet of its last ranges has a record of
  // that. One of them may be unavailable, so the masters are asked meanwhile.
  void AskTabletsForAdditions() {
    if (table_.description() != plan_.table) return StartRound();
    table_.FenceDescription(plan_.timestamp, deadline_,
                            fence_guard_.emplace().Wrap([this](const absl::Status& status) {
                              const auto self = shared_from_this();
                              if (IsTransient(status)) return;  // The timer reports it.
                              AbandonCalls();
                              HandleFence(status);
                            }),
                            query_.options.timestamp.has_value());
    const std::span<const KeyRange> ranges = plan_.table->ranges;
    const schema::PartitionPruner pruner(*plan_.table->schema, plan_.table->partition_schema, {});
    std::vector<TabletRef> tablets;
    const size_t first_index =
        schema::FindFirstAdditionRecordRange(ranges.size(), [&](size_t index) {
          return plan_.table->bucket_layout.GetBucketCount(ranges[index].lower);
        });
    for (const KeyRange& range : ranges.subspan(first_index)) {
      const OverlappingTablets listed = table_.ListOverlappingTablets(range, {}, pruner);
      if (listed.missing_partition_key) {
        fence_guard_.reset();
        return LookUp(*listed.missing_partition_key);
      }
      for (const TabletHandle handle : listed.handles) {
        tablets.push_back(listed.range->GetTablet(handle));
      }
    }
    min_fence_ = plan_.timestamp;
    may_have_undone_drop_ = std::ranges::any_of(plan_.table->dropped_ranges,
                                                [&](const TableDescription::DroppedRange& dropped) {
                                                  return MayMatchRange(dropped.range);
                                                });
    for (TabletRef& tablet : tablets) {
      const auto call = std::make_shared<Call>(*this, std::move(tablet), std::nullopt);
      call->asks_for_additions = true;
      call->reports_uptime = may_have_undone_drop_;
      services_.timestamps.Dispatch(calls_.emplace_back(call));
    }
  }

  void HandleAdditionRecord(const proto::GetTimestampResponse::TabletResult& result) {
    const TableDescription& table = *plan_.table;
    if (result.extended_version() >= table.version ||
        result.recovery_timestamp() > table.recorded_additions_timestamp) {
      AbandonCalls();
      return table_.description() == plan_.table ? AwaitNewerDescription() : StartRound();
    }
    if (result.fenced_timestamp() < plan_.timestamp) {
      AbandonCalls();
      return FenceCatalog();
    }
    // A restore of all disks restarts every server.
    if (table_.description() == plan_.table &&
        std::cmp_greater(result.uptime_ms(), table_.ComputeConfirmationAge() / 1ms)) {
      may_have_undone_drop_ = false;
    }
    if (!calls_.empty()) return;
    if (may_have_undone_drop_ && !has_split_tablet_) {
      if (table_.description() != plan_.table) StartRound();
      return;  // Otherwise the call to the masters or the timer ends the wait.
    }
    fence_guard_.reset();
    has_split_tablet_ ? StartRound() : HandleTabletSchema(result.schema_version());
  }

  // Prefers a tablet that has just answered. Null if none is cached.
  TabletRef FindAnyTablet() {
    if (!plan_.tablets.empty()) return plan_.tablets.GetTablet(0);
    if (plan_.table->ranges.empty()) return nullptr;
    const TabletRef* tablet = table_.FindTablet(
        schema::MakePartition(0, plan_.table->ranges.back()).lower, /*primary_key=*/"");
    return tablet != nullptr ? *tablet : nullptr;
  }

  // An alteration returns only when every tablet has its schema, so any one can stand in for the
  // master.
  void AskTabletForSchema(const TabletRef& tablet) {
    services_.timestamps.Dispatch(
        calls_.emplace_back(std::make_shared<Call>(*this, tablet, std::nullopt)));
  }

  void HandleTabletSchema(schema::SchemaVersion version) {
    const schema::SchemaVersion planned_version = plan_.table->schema->version();
    if (version == planned_version) return CheckSnapshot();
    if (version < planned_version) return FenceCatalog();
    table_.description() == plan_.table ? AwaitNewerDescription() : StartRound();
  }

  void HandleFence(const absl::Status& status) {
    if (status.ok()) {
      is_refreshed_ = true;
      return table_.description() == plan_.table ? CheckSnapshot() : StartRound();
    }
    if (!absl::IsOutOfRange(status)) return Finish(status);
    if (query_.IsTimestampImplausible(context_.observed_timestamp())) {
      return Finish(AddTableName(*plan_.table, absl::InvalidArgumentError(status.message())));
    }
    // The master's clock has yet to follow a tablet server's.
    RetryRound(status, &ScanPlanner::RefreshDescription);
  }

  void RetryRound(const absl::Status& cause, void (ScanPlanner::*fetch_description)()) {
    query_.clock_refusal = cause;
    context_.scheduler().RecordFailure(fence_retry_);
    context_.scheduler().ScheduleRetry(fence_retry_, [weak = weak_from_this(), fetch_description] {
      if (const auto self = weak.lock()) ((*self).*fetch_description)();
    });
  }

  void CheckSnapshot() {
    if (query_.options.timestamp || plan_.spec.change_start != 0) {
      // Neither a wrong local clock nor a server's clock jump expires a snapshot by itself.
      const Timestamp current_timestamp = std::min<Timestamp>(
          context_.observed_timestamp(), context_.runtime().clock.GetWallTimeNanos());
      const absl::Status status = ValidateSnapshot(query_, plan_, current_timestamp);
      // Any master may have the timestamp of a name that is pending in this description.
      if (absl::IsUnavailable(status))
        return RetryRound(status, &ScanPlanner::AwaitNewerDescription);
      if (!status.ok()) {
        return is_refreshed_ ? Finish(AddTableName(*plan_.table, status)) : RefreshDescription();
      }
    }
    if (query_.options.skips_all_dropped_ranges) return Finish(std::move(plan_));
    const Timestamp oldest_timestamp =
        query_.options.skips_dropped_ranges
            ? plan_.timestamp
            : query_.options.change_start_timestamp.value_or(plan_.timestamp);
    // The scan that created a token has passed this check, or has fenced the dropped tablets.
    const bool may_precede_drop =
        !query_.token && (query_.options.timestamp || oldest_timestamp != plan_.timestamp);
    for (const TableDescription::DroppedRange& dropped : plan_.table->dropped_ranges) {
      if (!MayMatchRange(dropped.range)) continue;
      if (dropped.timestamp <= oldest_timestamp) {
        if (!dropped.is_provisional || !may_precede_drop) continue;
        if (!is_refreshed_) return RefreshDescription();
        return Finish(AddTableName(
            *plan_.table, absl::FailedPreconditionError(absl::StrCat(
                              "a range that the scan at timestamp ", oldest_timestamp,
                              " may need was dropped while the masters did not reach all tablets; "
                              "scan without a timestamp, or exclude the range with a filter"))));
      }
      return Finish(
          AddTableName(*plan_.table, absl::FailedPreconditionError(absl::StrCat(
                                         "a range that the scan at timestamp ", oldest_timestamp,
                                         " needs was dropped at timestamp ", dropped.timestamp))));
    }
    Finish(std::move(plan_));
  }

  void LookUp(const std::string& partition_key) {
    table_.LookUpTablets(partition_key, [weak = weak_from_this()](const auto& coverage) {
      if (const auto self = weak.lock()) self->ResumeAfterMaster(coverage.status());
    });
  }

  void RefreshDescription() {
    table_.RefreshDescription([weak = weak_from_this()](const absl::Status& status) {
      const auto self = weak.lock();
      if (!self) return;
      self->is_refreshed_ |= status.ok();
      self->ResumeAfterMaster(status);
    });
  }

  void AwaitNewerDescription() {
    table_.AwaitNewerDescription([weak = weak_from_this()](const absl::Status& status) {
      if (const auto self = weak.lock()) self->ResumeAfterMaster(status);
    });
  }

  void ResumeAfterMaster(const absl::Status& status) {
    status.ok() || IsTransient(status) ? StartRound() : Finish(status);
  }

  void HandleFailure(const CallFailure& failure) {
    AbandonCalls();
    failure.code == proto::TabletError::TABLET_DROPPED ? StartRound() : Finish(failure.status);
  }

  void HandleTimeout() {
    if (!calls_.empty()) return Finish(query_.MakeTimeoutError(calls_.front()->DescribeDelay()));
    Finish(query_.MakeTimeoutError(bulk_request_count_ != 0 ? DescribeBulkDelay(bulk_request_count_)
                                                            : table_.DescribeMasterDelay()));
  }

  void AbandonCalls() {
    bulk_guard_.reset();
    fence_guard_.reset();
    bulk_request_count_ = 0;
    queued_indexes_.clear();
    for (const std::shared_ptr<Call>& call : std::exchange(calls_, {})) call->planner = nullptr;
  }

  // May destroy this planner, so it is the last step of every caller.
  void Finish(absl::StatusOr<ScanPlan> result) {
    AbandonCalls();
    on_done_(std::move(result));
    context_.scheduler().CancelTimer(timer_);
  }

  const ScanServices services_;
  CoreContext& context_;
  CachedTable& table_;
  ScanQuery query_;
  const schema::TabletBounds bounds_;  // The scan reads only the tablets that overlap them.
  const MonotonicTime deadline_;
  ResultCallback<ScanPlan> on_done_;
  TaskScheduler::TimerKey timer_;
  bool is_refreshed_ = false;      // The description has been confirmed since the scan began.
  bool has_split_tablet_ = false;  // In this round.
  // The scan may match a dropped range, and no server in AskTabletsForAdditions() has yet shown
  // that it has run since a master confirmed the description.
  bool may_have_undone_drop_ = false;
  RetryState fence_retry_;
  size_t resumed_range_index_ = 0;
  ScanPlan plan_;
  std::optional<schema::PartitionPruner> pruner_;
  std::vector<std::shared_ptr<Call>> calls_;  // Those without an answer.
  size_t dispatched_count_ = 0;
  std::deque<size_t> queued_indexes_;  // Of the tablets that wait for room in the window.
  size_t bulk_request_count_ = 0;
  std::optional<CallbackGuard> bulk_guard_;
  std::optional<CallbackGuard> fence_guard_;  // Of the call in AskTabletsForAdditions().
  std::vector<Timestamp> fenced_timestamps_;  // Of `plan_.tablets`.
  Timestamp min_fence_ = 0;                   // As in ConfirmTablets().
};

}  // namespace

void PlanScan(const ScanServices& services, CachedTable& table, ScanQuery query,
              MonotonicTime deadline, ResultCallback<ScanPlan> on_done) {
  std::make_shared<ScanPlanner>(services, table, std::move(query), deadline, std::move(on_done))
      ->Start();
}

}  // namespace nyala::client
