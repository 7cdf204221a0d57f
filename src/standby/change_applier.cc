#include "standby/change_applier.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/coding.h"
#include "client/changes/cursor_log.h"

namespace nyala::standby {
namespace {

constexpr uint64_t kWriteBytes = 1 * kMiB;  // Smaller slices share a write.
// The stream stops at the target from this fraction of the limit on, since it has read ahead.
constexpr uint64_t kHorizonDivisor = 4;
// The writes wait for the source's counter this long, or twice as long as its last call has taken.
constexpr Duration kMinCounterWait = 500ms;
// The resolved timestamp stands still if it has not risen for this long, and for this many times
// its last interval. A stream with many tablets has long intervals, and must still reach its
// targets.
constexpr Duration kMinStallDuration = 1s;
constexpr int kStallIntervalCount = 4;
// The progress has spans only while the stream is this far behind its target, and only this many
// bytes of them, since each report is an entry in the catalog's log.
constexpr Duration kMinLagForSpans = 5s;
constexpr size_t kMaxSpanBytes = 128 * kKiB;

Timestamp GetRowTimestamp(const ColumnBatch& batch, uint32_t row_index) {
  const schema::ColumnData& column = batch.columns()[batch.columns().size() - 2];
  return LoadFixed<Timestamp>(column.values.data() + row_index * sizeof(Timestamp));
}

uint64_t GetMemoryBytes(const RowSlice& slice) {
  return sizeof(slice) + slice.batch.buffer().size() + slice.batch.row_count() * sizeof(uint32_t);
}

std::vector<schema::KeyRange> ListRanges(const std::vector<DroppedRange>& drops) {
  std::vector<schema::KeyRange> ranges(drops.size());
  std::ranges::transform(drops, ranges.begin(), &DroppedRange::range);
  return ranges;
}

// Whether a range that was dropped after `timestamp` may have had a successor. That stays true.
bool HasReplacedRange(const TableDescription& table, Timestamp timestamp) {
  std::vector<schema::KeyRange> later_ranges = table.ranges;
  for (auto drop = table.dropped_ranges.rbegin(); drop != table.dropped_ranges.rend(); ++drop) {
    if (drop->timestamp <= timestamp && !drop->is_provisional) continue;
    if (drop->is_merged || OverlapsAnyRange(drop->range, later_ranges)) return true;
    later_ranges.push_back(drop->range);
  }
  return false;
}

// The spans of `cursor`, without what they have passed after `target`.
void CopySpans(const ChangeCursor& cursor, Timestamp target, proto::StandbyProgress& progress) {
  progress.clear_resume_spans();
  size_t byte_count = 0;
  proto::ChangeCursor merged = cursor.log().MergeUpdates();
  for (proto::ChangeCursor::Span& span : *merged.mutable_spans()) {
    proto::ChangePosition& position = *span.mutable_position();
    position.set_window_end(std::min(position.window_end(), target));
    if (position.timestamp() >= target) {
      position.Clear();
      position.set_timestamp(target);
    }
    byte_count += span.ByteSizeLong();
    if (byte_count > kMaxSpanBytes) return;
    *progress.add_resume_spans() = std::move(span);
  }
}

// The next session's stream has only the rows of the new range.
absl::Status MakeReplacedRangeError() {
  return absl::UnavailableError("the source has replaced a range");
}

}  // namespace

// Earlier sessions may have written any change that the source has now.
void ChangeApplier::Start() {
  if (!progress_.lost_history_error().empty()) {
    return failures_.Fail(absl::FailedPreconditionError(progress_.lost_history_error()));
  }
  FetchSnapshotTimestamp(source_, options_.call_timeout, failures_.Then([this](Timestamp now) {
    target_ = std::max(now, progress_.source_timestamp());
    OpenStream();
  }));
}

// The cursor keeps the first copy's timestamp, so that any later forced recovery fails the stream.
void ChangeApplier::OpenStream() {
  proto::ChangeCursor start;
  start.set_cluster_id(session_.state().source_cluster_id());
  start.set_table_id(session_.state().source_table_id());
  start.set_consumer_count(1);
  start.set_start_timestamp(session_.state().start_timestamp());
  // A replaced range may cause a rollback or an early drop, which undo written changes.
  is_resumed_ = (progress_.resume_timestamp() != 0 || !progress_.resume_spans().empty()) &&
                !HasReplacedRange(*source_.table->GetDescription(), progress_.source_timestamp());
  start.set_resolved_timestamp(
      std::max(is_resumed_ ? progress_.resume_timestamp() : 0, progress_.source_timestamp()));
  if (is_resumed_) *start.mutable_spans() = progress_.resume_spans();
  // A cursor names a drop, or its start. The checkpoint includes those up to it.
  start.set_drop_timestamp(start.start_timestamp());
  for (const TableDescriptionRef table = source_.table->GetDescription();
       const DroppedRange& drop : table->dropped_ranges) {
    if (drop.is_provisional || drop.timestamp > progress_.source_timestamp()) continue;
    start.set_drop_timestamp(std::max(start.drop_timestamp(), drop.timestamp));
  }
  *start.mutable_received_versions() = progress_.received_versions();
  const ChangeCursor cursor(client::CursorLog::AppendUpdate(nullptr, std::move(start)));
  source_.core.OpenChangeStream(
      *source_.table, {.cursor = cursor.Encode(), .timeout = options_.call_timeout},
      failures_.Then([this](std::shared_ptr<client::ChangeSource> stream) {
        stream_ = std::move(stream);
        resolution_time_ = source_.runtime.clock.GetMonotonicTime();
        Advance();
      }));
}

// The first round depends on the timestamps of all drops, and the stream withholds provisional
// ones.
void ChangeApplier::ReopenStreamLater() {
  progress_.set_error("a dropped range of the source awaits its timestamp");
  stream_.reset();
  reopen_timer_.Start(source_.runtime.clock.GetMonotonicTime() + options_.error_retry_delay,
                      [this] { OpenStream(); });
}

void ChangeApplier::ReadBatch() {
  is_reading_ = true;
  stream_->ReadBatch(options_.call_timeout, [this](absl::StatusOr<ChangeBatch> batch) {
    is_reading_ = false;
    if (batch.ok() && !description_ &&
        std::ranges::any_of(batch->table->dropped_ranges, &DroppedRange::is_provisional)) {
      return ReopenStreamLater();
    }
    if (batch.ok()) {
      next_batch_ = *std::move(batch);
    } else if (absl::IsUnavailable(batch.status())) {
      progress_.set_error(std::string(batch.status().message()));
    } else {
      HandleStreamFailure(batch.status());
    }
    Advance();
  });
}

// A cursor has the received versions of only a few tablets, so the next stream might not fail.
void ChangeApplier::HandleStreamFailure(const absl::Status& status) {
  const std::optional<std::string> evidence = client::GetLostHistoryEvidence(status);
  if (!evidence) return failures_.Fail(status);
  progress_.set_lost_history_error(
      absl::StrCat("the source has lost history, by a restore of its disks: ", *evidence,
                   ". The standby keeps its last checkpoint; promote it with --source-lost, or "
                   "create a new one"));
  failures_.Fail(absl::FailedPreconditionError(progress_.lost_history_error()));
}

void ChangeApplier::Advance() {
  if (failures_.has_failed()) return;
  if (!is_busy_ && has_round_ended_) {
    // The horizon has kept the resolved timestamp near the last target.
    RaiseTarget(std::exchange(has_horizon_, false)
                    ? std::max(resolved_timestamp_, max_held_timestamp_)
                    : resolved_timestamp_);
  }
  const bool is_round_ending = resolved_timestamp_ >= target_ && !has_round_ended_;
  if (next_batch_ && (next_batch_->table == description_ ||
                      (!is_busy_ && !is_round_ending && AdoptDescription()))) {
    AcceptRows(*std::exchange(next_batch_, std::nullopt));
    return Advance();
  }
  if (failures_.has_failed()) return;
  // The resolved timestamp may depend on changes that are unread, so the round is extended.
  if (!is_busy_ && !is_round_ending && held_bytes_ >= options_.max_held_bytes) {
    RaiseTarget(max_held_timestamp_);
    if (!ListReplacedRanges().empty()) return RestartWithEarlyDrop();
  }
  if (!is_busy_ && !is_round_ending) ReleaseRowsOfStalledRound();
  if (held_bytes_ >= options_.max_held_bytes / kHorizonDivisor) has_horizon_ = true;
  stream_->SetHorizon(has_horizon_ && !has_round_ended_ ? std::optional(target_) : std::nullopt);
  if (!is_busy_) WriteReadyRows();
  UpdateResumePosition();
  if (!is_busy_ && is_round_ending && !session_.HasWrites()) EndRound();
  if (!is_reading_ && !next_batch_ && ready_slices_.empty() && !session_.IsWriteWindowFull() &&
      held_bytes_ < options_.max_held_bytes) {
    ReadBatch();
  }
}

// The resolved timestamp needs every tablet, and the masters if the ranges have gaps. Rows do not.
// A stream that has yet to reach its target may just be slow, and must not get a later one.
void ChangeApplier::ReleaseRowsOfStalledRound() {
  if (!has_round_ended_ && !is_stalled_) return;
  if (held_slices_.empty() || !ListReplacedRanges().empty()) return;
  const MonotonicTime stall_time =
      resolution_time_ + std::max(kMinStallDuration, kStallIntervalCount * resolution_interval_);
  if (source_.runtime.clock.GetMonotonicTime() >= stall_time) {
    is_stalled_ = true;
    RaiseTarget(max_held_timestamp_);
  } else if (!stall_timer_.is_pending()) {
    stall_timer_.Start(stall_time, [this] { Advance(); });
  }
}

bool ChangeApplier::CanEndRoundAtLastDrop() const {
  if (progress_.standby_timestamp() == 0 || progress_.lacks_dropped_range()) return false;
  const std::vector<DroppedRange>& drops = next_batch_->dropped_ranges;
  const auto first_replaced = std::ranges::find_if(drops, [&](const DroppedRange& drop) {
    return OverlapsAnyRange(drop.range, next_batch_->table->ranges);
  });
  return first_replaced != drops.end() && first_replaced->timestamp == drops.back().timestamp;
}

bool ChangeApplier::AdoptDescription() {
  if (session_.HasWrites() || !ready_slices_.empty()) return false;
  const bool is_first = description_ == nullptr;
  if (is_first && is_resumed_ &&
      HasReplacedRange(*next_batch_->table, progress_.source_timestamp())) {
    failures_.Fail(MakeReplacedRangeError());
    return false;
  }
  if (is_first && !rollback_ && CanEndRoundAtLastDrop()) {
    // Earlier sessions may have written later changes.
    is_busy_ = true;
    rollback_.emplace(options_, failures_, session_, progress_.standby_timestamp());
    rollback_->Start([this] {
      is_busy_ = false;
      target_ = next_batch_->dropped_ranges.back().timestamp;
      Advance();
    });
    return false;
  }
  description_ = next_batch_->table;
  Timestamp target = target_;
  for (DroppedRange& drop : std::exchange(next_batch_->dropped_ranges, {})) {
    // The stream has lost the range's unread changes, so no earlier checkpoint is possible.
    target = std::max(target, drop.timestamp);
    pending_drops_.push_back(std::move(drop));
  }
  if (HasLostRange()) {
    failures_.Fail(absl::FailedPreconditionError(
        "the source lacks a range of the standby, and has no record of its drop. The standby keeps "
        "its last checkpoint; promote it with --source-lost, or create a new one"));
    return false;
  }
  // The rows of a range that replaces a pending one cannot wait if they precede the target.
  std::vector<schema::KeyRange> replaced_ranges;
  std::erase_if(pending_drops_, [&](const DroppedRange& drop) {
    if (drop.timestamp >= target || !OverlapsAnyRange(drop.range, description_->ranges))
      return false;
    replaced_ranges.push_back(drop.range);
    return true;
  });
  std::optional<proto::StandbyProgress> progress;
  if (!replaced_ranges.empty()) {
    if (!is_first) {
      failures_.Fail(MakeReplacedRangeError());
      return false;
    }
    if (std::ranges::any_of(session_.description().ranges, [&](const schema::KeyRange& range) {
          return OverlapsAnyRange(range, replaced_ranges);
        })) {
      progress = progress_;
      progress->set_lacks_dropped_range(true);
    }
  }
  AlterStandby(std::move(replaced_ranges), std::move(progress));
  RaiseTarget(target);
  return true;
}

bool ChangeApplier::HasLostRange() const {
  if (progress_.standby_timestamp() == 0) return false;
  const std::vector<schema::KeyRange> dropped_ranges = ListRanges(pending_drops_);
  return std::ranges::any_of(session_.description().ranges, [&](const schema::KeyRange& range) {
    return !HasRange(description_->ranges, range) && !OverlapsAnyRange(range, dropped_ranges);
  });
}

std::vector<schema::KeyRange> ChangeApplier::ListReplacedRanges() const {
  std::vector<schema::KeyRange> ranges = ListRanges(pending_drops_);
  std::erase_if(ranges, [&](const schema::KeyRange& range) {
    return !OverlapsAnyRange(range, description_->ranges);
  });
  return ranges;
}

// A provisional drop gets its timestamp later, and the new range takes writes meanwhile.
bool ChangeApplier::HasEarlyRowOfNewRange(const RowSlice& slice) const {
  const std::vector<schema::KeyRange> ranges = ListReplacedRanges();
  if (ranges.empty()) return false;
  const std::vector<uint32_t> column_indexes =
      description_->partition_schema.GetRangeColumnIndexes(*description_->schema);
  return std::ranges::any_of(slice.row_indexes, [&](uint32_t row_index) {
    if (GetRowTimestamp(slice.batch, row_index) > target_) return false;
    std::string key;
    for (const uint32_t index : column_indexes) {
      const schema::ColumnData& column = slice.batch.columns()[index];
      schema::AppendKeyPart(column.kind, column.GetCell(row_index).bytes, key);
    }
    return std::ranges::any_of(ranges, [&](const auto& range) { return range.Contains(key); });
  });
}

// The next session drops the range first, and does not try to end a round at the drop.
void ChangeApplier::RestartWithEarlyDrop() {
  progress_.set_lacks_dropped_range(true);
  failures_.Fail(MakeReplacedRangeError());
}

void ChangeApplier::AcceptRows(ChangeBatch batch) {
  const Timestamp resolved_timestamp = batch.cursor.GetResolvedTimestamp();
  if (batch.rows.row_count() != 0 ||
      resolved_timestamp > std::max(resolved_timestamp_, progress_.source_timestamp())) {
    progress_.clear_error();
  }
  if (resolved_timestamp > resolved_timestamp_) {
    const MonotonicTime now = source_.runtime.clock.GetMonotonicTime();
    resolution_interval_ = now - std::exchange(resolution_time_, now);
    stall_timer_.Cancel();
    is_stalled_ = false;
  }
  resolved_timestamp_ = resolved_timestamp;
  cursor_ = batch.cursor;
  *progress_.mutable_received_versions() = batch.cursor.log().last_update().received_versions();
  RowSlice slice = RowSlice::SelectAllRows(RowSlice::Kind::kChanges, std::move(batch.columns),
                                           std::move(batch.rows));
  if (HasEarlyRowOfNewRange(slice)) return RestartWithEarlyDrop();
  ReleaseRows(slice);
  if (slice.row_indexes.empty()) return;
  for (const uint32_t row_index : slice.row_indexes) {
    max_held_timestamp_ = std::max(max_held_timestamp_, GetRowTimestamp(slice.batch, row_index));
  }
  held_bytes_ += GetMemoryBytes(slice);
  held_slices_.push_back(std::move(slice));
}

void ChangeApplier::RaiseTarget(Timestamp timestamp) {
  if (timestamp <= target_) return;
  target_ = timestamp;
  has_round_ended_ = false;
  for (RowSlice& slice : held_slices_) {
    ReleaseRows(slice);
    if (slice.row_indexes.empty()) held_bytes_ -= GetMemoryBytes(slice);
  }
  std::erase_if(held_slices_, [](const RowSlice& slice) { return slice.row_indexes.empty(); });
}

void ChangeApplier::ReleaseRows(RowSlice& slice) {
  std::vector<uint32_t> ready_indexes;
  std::erase_if(slice.row_indexes, [&](uint32_t row_index) {
    if (GetRowTimestamp(slice.batch, row_index) > target_) return false;
    ready_indexes.push_back(row_index);
    return true;
  });
  if (ready_indexes.empty()) return;
  ready_slices_.push_back({slice.kind, slice.columns, slice.batch, std::move(ready_indexes)});
}

void ChangeApplier::WriteReadyRows() {
  std::vector<RowSlice> slices;
  uint64_t byte_count = 0;
  std::vector<RowSlice> ready_slices = std::exchange(ready_slices_, {});
  for (RowSlice& slice : ready_slices) {
    const bool is_last = &slice == &ready_slices.back();
    byte_count += slice.EstimateBytes();
    slices.push_back(std::move(slice));
    if (byte_count < kWriteBytes && !is_last) continue;
    byte_count = 0;
    const auto entry = write_start_prefixes_.insert(write_start_prefixes_.end(), sent_prefix_);
    // A range that overlaps a pending drop, and was dropped in turn, never reaches the standby.
    session_.WriteRows(std::exchange(slices, {}), session_.GetSourceColumnIds(),
                       /*skips_missing_ranges=*/!pending_drops_.empty(), [this, entry] {
                         write_start_prefixes_.erase(entry);
                         Advance();
                       });
  }
  sent_prefix_ = {cursor_, target_};
}

void ChangeApplier::UpdateResumePosition() {
  const auto& [cursor, target] =
      write_start_prefixes_.empty() ? sent_prefix_ : write_start_prefixes_.front();
  if (!cursor) return;
  const Timestamp timestamp = std::min(cursor->GetResolvedTimestamp(), target);
  if (timestamp > progress_.source_timestamp()) progress_.set_resume_timestamp(timestamp);
  const MonotonicTime now = source_.runtime.clock.GetMonotonicTime();
  if (now < next_span_update_time_) return;
  next_span_update_time_ = now + options_.report_interval;
  if (!progress_.resume_spans().empty() || Duration(target - timestamp) >= kMinLagForSpans) {
    CopySpans(*cursor, target, progress_);
  }
}

// The counter shows that the round's changes continue those of the last checkpoint.
void ChangeApplier::EndRound() {
  // The rows of a range that replaces a pending one cannot be written before the checkpoint.
  const bool may_skip = ListReplacedRanges().empty();
  if (counter_call_ != CounterCall::kNone) {
    if (may_skip) SkipCheckpoint();
    return;
  }
  is_busy_ = true;
  counter_call_ = CounterCall::kAwaited;
  const MonotonicTime start_time = source_.runtime.clock.GetMonotonicTime();
  if (may_skip) {
    counter_timer_.Start(start_time + std::max(kMinCounterWait, 2 * counter_latency_), [this] {
      counter_call_ = CounterCall::kOverdue;
      SkipCheckpoint();
    });
  }
  AdvanceSourceCounter(source_, session_.state(), progress_, options_.call_timeout,
                       std::bind_front(&ChangeApplier::FinishCounterCall, this, start_time));
}

void ChangeApplier::FinishCounterCall(MonotonicTime start_time, const absl::Status& status) {
  counter_timer_.Cancel();
  const bool is_awaited = std::exchange(counter_call_, CounterCall::kNone) == CounterCall::kAwaited;
  if (failures_.has_failed()) return;
  if (!status.ok() && !client::IsTransient(status)) return failures_.Fail(status);
  if (status.ok()) counter_latency_ = source_.runtime.clock.GetMonotonicTime() - start_time;
  if (!status.ok() && is_awaited) {
    if (!ListReplacedRanges().empty()) return failures_.Fail(status);
    return SkipCheckpoint();
  }
  if (!is_awaited) return Advance();
  FetchSnapshotTimestamp(session_.client(), options_.work_timeout,
                         failures_.Then([this](Timestamp now) { CommitCheckpoint(now); }));
}

// The source's tablets take writes without its masters. As in a catch-up, the standby gets them,
// and keeps its last checkpoint.
void ChangeApplier::SkipCheckpoint() {
  is_busy_ = false;
  has_round_ended_ = true;
  Advance();
}

void ChangeApplier::CommitCheckpoint(Timestamp standby_timestamp) {
  is_busy_ = false;
  has_round_ended_ = true;
  proto::StandbyProgress progress;
  progress.set_source_timestamp(target_);
  progress.set_standby_timestamp(standby_timestamp);
  progress.set_source_counter(progress_.source_counter());
  *progress.mutable_source_masters() = progress_.source_masters();
  *progress.mutable_received_versions() = progress_.received_versions();
  if (!std::exchange(has_free_name_, false) && pending_drops_.empty()) {
    progress_ = std::move(progress);
    session_.ReportProgress(progress_);
    CheckSourceName();
  } else {
    AlterStandby(ListRanges(std::exchange(pending_drops_, {})), std::move(progress));
  }
  Advance();
}

// Each refused alteration would displace the record of another DDL request.
void ChangeApplier::CheckSourceName() {
  const TableDescription& standby = session_.description();
  if (standby.name != MakeInterimName(standby.id.value()) ||
      std::exchange(is_checking_name_, true)) {
    return;
  }
  session_.client().core.OpenTable(description_->name, options_.call_timeout,
                                   [this](const auto& table) {
                                     is_checking_name_ = false;
                                     has_free_name_ = absl::IsNotFound(table.status());
                                   });
}

void ChangeApplier::AlterStandby(std::vector<schema::KeyRange> dropped_ranges,
                                 std::optional<proto::StandbyProgress> progress,
                                 bool is_name_free) {
  std::optional<proto::AlterTableRequest> request =
      PlanAlteration({*description_, session_.description(), session_.state(), dropped_ranges,
                      ListRanges(pending_drops_), is_name_free});
  if (!request) {
    if (progress) progress_ = *std::move(progress);
    return;
  }
  is_busy_ = true;
  auto on_altered = [this, dropped_ranges = std::move(dropped_ranges), progress,
                     is_name_free](const absl::Status& status) mutable {
    is_busy_ = false;
    if (absl::IsAlreadyExists(status) && is_name_free) {
      AlterStandby(std::move(dropped_ranges), std::move(progress), /*is_name_free=*/false);
    } else if (!status.ok()) {
      failures_.Fail(status);
    } else if (progress) {
      progress->set_source_counter(progress_.source_counter());
      progress->set_lost_history_error(progress_.lost_history_error());
      *progress->mutable_received_versions() = progress_.received_versions();
      progress_ = *std::move(progress);
    }
    Advance();
  };
  // No promotion undoes an alteration, so `description_` must not be from another history. The
  // counter that follows it is stored with it.
  AdvanceSourceCounter(
      source_, session_.state(), progress_, options_.call_timeout,
      failures_.Then([this, request = *std::move(request), progress = std::move(progress),
                      on_altered = std::move(on_altered)]() mutable {
        proto::StandbyProgress& stored =
            *request.mutable_standby_change()->mutable_state()->mutable_progress();
        stored = progress.value_or(progress_);
        stored.set_source_counter(progress_.source_counter());
        session_.Alter(std::move(request), std::move(on_altered));
      }));
}

}  // namespace nyala::standby
