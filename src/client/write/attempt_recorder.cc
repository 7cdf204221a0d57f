#include "client/write/attempt_recorder.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"

namespace nyala::client {
namespace {

// A sink's progress is stored in this many of the last ranges, so that it outlasts their drops.
constexpr size_t kProgressRangeCount = 16;
// After this time, the record of the last range suffices.
constexpr Duration kEarlierRangeTimeout = 1s;

// Its timer owns it. The writes are idempotent, so whatever shows the cache to be stale starts a
// new round.
class AttemptRecorder : public std::enable_shared_from_this<AttemptRecorder> {
 public:
  AttemptRecorder(CoreContext& context, WriteDispatcher& dispatcher, CachedTable& table,
                  bool in_all_ranges, StatusCallback on_done)
      : context_(context),
        dispatcher_(dispatcher),
        table_(table),
        in_all_ranges_(in_all_ranges),
        on_done_(std::move(on_done)) {}

  void Start(MonotonicTime deadline) {
    timer_ = context_.scheduler().ScheduleTimer(
        deadline, [self = shared_from_this()] { self->HandleTimeout(); });
    if (!in_all_ranges_ && dispatcher_.task_attempt().job_id == TaskAttempt::kProgressJobId &&
        table_.description()->ranges.size() > 1) {
      max_range_count_ = kProgressRangeCount;
      context_.scheduler().ScheduleTimer(context_.scheduler().ComputeDeadline(kEarlierRangeTimeout),
                                         [weak = weak_from_this()] {
                                           if (const auto self = weak.lock())
                                             self->SkipEarlierRanges();
                                         });
    }
    StartRound();
  }

 private:
  struct Batch : WriteBatch {
    Batch(AttemptRecorder& recorder, TabletRef tablet)
        : WriteBatch(recorder.table_, std::move(tablet)), recorder(&recorder) {}

    bool IsAbandoned() const override { return recorder == nullptr; }
    void OnFailure(const CallFailure& failure) override { recorder->HandleFailure(failure); }
    void OnApplied(const proto::WriteResponse::TabletResult& /*result*/) override {
      recorder->HandleApplied(*this);
    }
    void OnDiskFull() override {}

    AttemptRecorder* recorder;
  };

  void StartRound() {
    if (table_.IsDescriptionOutdated()) return AwaitNewerDescription();
    std::span<const schema::KeyRange> ranges = table_.description()->ranges;
    if (ranges.empty()) return Finish(absl::OkStatus());
    std::vector<TabletRef> tablets;
    if (!in_all_ranges_) ranges = ranges.last(std::min(ranges.size(), max_range_count_));
    for (const schema::KeyRange& range : ranges) {
      const std::string partition_key = schema::MakePartition(0, range).lower;
      const TabletRef* tablet = table_.FindTablet(partition_key, /*primary_key=*/"");
      if (tablet == nullptr) return LookUpTablet(partition_key);
      tablets.push_back(*tablet);
    }
    for (TabletRef& tablet : tablets) {
      const auto& batch = batches_.emplace_back(std::make_shared<Batch>(*this, std::move(tablet)));
      batch->schema_version = table_.description()->schema->version();
      dispatcher_.IssueBatch(*batch);
      dispatcher_.Dispatch(batch);
    }
  }

  // A pending lookup or retry may start another round, whose batches only repeat these.
  void SkipEarlierRanges() {
    max_range_count_ = 1;
    AbandonBatches();
    StartRound();
  }

  void LookUpTablet(const std::string& partition_key) {
    table_.LookUpTablets(partition_key, [weak = weak_from_this()](const auto& coverage) {
      if (const auto self = weak.lock()) self->ResumeAfterMaster(coverage.status());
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

  void HandleApplied(Batch& batch) {
    DetachBatch(batch);
    std::erase_if(batches_, [](const auto& other) { return other->IsAbandoned(); });
    if (batches_.empty()) Finish(absl::OkStatus());
  }

  void HandleFailure(const CallFailure& failure) {
    const bool has_current_schema =
        batches_.front()->schema_version == table_.description()->schema->version();
    AbandonBatches();
    switch (failure.code) {
      case proto::TabletError::SCHEMA_OUTDATED:
        return has_current_schema ? AwaitNewerDescription() : StartRound();
      case proto::TabletError::RETRY_RECORD_EXPIRED:
      case proto::TabletError::TABLET_DROPPED:
      case proto::TabletError::TABLET_SPLIT:
        context_.scheduler().RecordFailure(retry_);
        return context_.scheduler().ScheduleRetry(retry_, [weak = weak_from_this()] {
          if (const auto self = weak.lock()) self->StartRound();
        });
      default:
        return Finish(failure.status);
    }
  }

  void HandleTimeout() {
    Finish(absl::UnavailableError(absl::StrCat(
        "the task attempt was not recorded in time: ",
        batches_.empty() ? table_.DescribeMasterDelay() : batches_.front()->DescribeDelay())));
  }

  void DetachBatch(Batch& batch) {
    batch.recorder = nullptr;
    dispatcher_.ResolveBatch(batch);
  }

  void AbandonBatches() {
    for (const std::shared_ptr<Batch>& batch : std::exchange(batches_, {})) DetachBatch(*batch);
  }

  // May destroy this recorder, so it is the last step of every caller.
  void Finish(const absl::Status& status) {
    AbandonBatches();
    on_done_(status);
    context_.scheduler().CancelTimer(timer_);
  }

  CoreContext& context_;
  WriteDispatcher& dispatcher_;
  CachedTable& table_;
  const bool in_all_ranges_;
  size_t max_range_count_ = 1;  // Unless `in_all_ranges_`.
  StatusCallback on_done_;
  TaskScheduler::TimerKey timer_;
  RetryState retry_;
  std::vector<std::shared_ptr<Batch>> batches_;  // Those without an answer.
};

}  // namespace

void RecordTaskAttempt(CoreContext& context, WriteDispatcher& batches, CachedTable& table,
                       bool in_all_ranges, MonotonicTime deadline, StatusCallback on_done) {
  std::make_shared<AttemptRecorder>(context, batches, table, in_all_ranges, std::move(on_done))
      ->Start(deadline);
}

}  // namespace nyala::client
