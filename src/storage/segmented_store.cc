#include "storage/segmented_store.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "schema/row.h"
#include "storage/maintenance/clip_policy.h"
#include "storage/maintenance/delete_vector_policy.h"
#include "storage/maintenance/join_job.h"
#include "storage/maintenance/store_scheduler.h"

namespace nyala::storage {
namespace {

constexpr uint8_t kRetentionCheckPassCount = 10;

RowPresence ReadVersion(const Version& version, const schema::Schema& source,
                        const schema::Schema& target, std::string* value) {
  if (version.value == nullptr) return RowPresence::kAbsent;
  if (value == nullptr) return RowPresence::kPresent;
  if (&source == &target) {
    value->assign(version.value, version.value_size);
  } else {
    value->clear();
    schema::RowConverter(source, target)
        .AppendConverted({version.value, version.value_size}, *value);
  }
  return RowPresence::kPresent;
}

MemtablePrefix CaptureMemtable(const std::shared_ptr<Memtable>& memtable) {
  return {memtable, memtable->version_count(), memtable->memory_bytes(),
          memtable->last_timestamp()};
}

}  // namespace

SegmentedStore::SegmentedStore(StoreScheduler& scheduler, schema::SchemaRef schema,
                               const TabletStoreOptions& options, TabletStoreListener& listener,
                               DurableState state)
    : scheduler_(scheduler),
      listener_(listener),
      id_(scheduler.AddStore(*this)),
      table_id_(options.table_id),
      schema_(std::move(schema)),
      snapshot_schema_(schema_),
      last_timestamp_(state.last_timestamp),
      min_next_timestamp_(state.last_timestamp + 1),
      snapshot_timestamp_(state.last_timestamp),
      retention_(options, state.history_floor) {
  const bool is_empty = state.segments.live.empty() && state.segments.history.empty() &&
                        state.segments.purged_bounds.timestamp == 0;
  SetSegments(is_empty ? scheduler.empty_segments()
                       : std::make_shared<SegmentSet>(std::move(state.segments)));
  recorded_segments_ = segments_;
  if (has_clipped_segments_) scheduler.RequestCompactionSoon(id_);
}

SegmentedStore::~SegmentedStore() {
  if (is_cancelled_) *is_cancelled_ = true;
  scheduler_.RemoveStore(*this);
}

void SegmentedStore::StageVersion(Timestamp timestamp, std::string_view key,
                                  std::string_view value) {
  NYALA_CHECK(timestamp >= min_next_timestamp_, "version with timestamp ", timestamp,
              " is below the minimum of ", min_next_timestamp_);
  min_next_timestamp_ = last_timestamp_ = timestamp;
  idle_scan_count_ = 0;
  ++staged_row_count_;
  if (!memtable_) {
    memtable_ = std::make_shared<Memtable>(schema_, scheduler_.options().segment.block_row_count);
  }
  const uint64_t previous_bytes = memtable_->memory_bytes();
  memtable_->Append(timestamp, key, value);
  staged_bytes_ += memtable_->memory_bytes() - previous_bytes;
}

void SegmentedStore::AccountStagedRows() {
  if (staged_bytes_ == 0) return;
  compaction_.RecordWrite();
  unflushed_bytes_ += staged_bytes_;
  scheduler_.AddUnflushedBytes(std::exchange(staged_bytes_, 0));
  unprepared_row_count_ += staged_row_count_;
  scheduler_.scan_preparer().CountWrittenRows(std::exchange(staged_row_count_, 0));
  UpdatePreparationUrgency();

  const StorageOptions& options = scheduler_.options();
  if (!is_memtable_full_ && (unflushed_bytes_ >= options.max_memtable_bytes ||
                             memtable_->version_count() >= options.max_memtable_version_count)) {
    is_memtable_full_ = true;
    if (!is_flushing()) scheduler_.RequestCheckpointSoon(id_);
  }
}

// Without a running compaction, as on a full disk, waiting would not reduce the segment count.
Duration SegmentedStore::AdmitWrite(uint64_t byte_count) {
  if (excess_segment_count_ == 0 || !scheduler_.HasRunningCompactions()) return {};
  return write_pacer_.AdmitWrite(byte_count, excess_segment_count_,
                                 scheduler_.runtime().clock.GetMonotonicTime());
}

void SegmentedStore::SetScansExpected(bool are_scans_expected) {
  are_scans_expected_ = are_scans_expected;
  UpdatePreparationUrgency();
}

void SegmentedStore::UpdatePreparationUrgency() {
  if (!are_scans_expected_) {
    // This bounds what the first pass of a new leader reads from the disk.
    unprepared_row_count_ = std::min(unprepared_row_count_, due_row_count_);
    return;
  }
  const PreparationUrgency urgency = GetPreparationUrgency(unprepared_row_count_, due_row_count_);
  if (urgency <= preparation_urgency_) return;
  preparation_urgency_ = urgency;
  scheduler_.scan_preparer().QueueStore(id_, urgency);
}

// A new segment has no marks, and the marks of older ones may be incomplete for it. Its rows were
// counted when they were written, so they are not added.
void SegmentedStore::CountUnpreparedSegments(std::span<const SegmentRef> segments) {
  for (const SegmentRef& segment : segments) {
    if (segment->summary.kind != SegmentKind::kLive) continue;
    unprepared_row_count_ = std::max<uint64_t>(
        unprepared_row_count_, std::min<uint64_t>(segment->summary.row_count, INT32_MAX));
  }
  UpdatePreparationUrgency();
}

PreparationTask SegmentedStore::StartScanPreparation() {
  preparation_urgency_ = PreparationUrgency::kNone;
  return {CaptureContents(), std::exchange(unprepared_row_count_, 0)};
}

void SegmentedStore::SetSegments(std::shared_ptr<const SegmentSet> segments) {
  segments_ = std::move(segments);
  stored_bytes_ = SumSegmentBytes(segments_->live) + SumSegmentBytes(segments_->history);
  has_clipped_segments_ = segments_->GetClipRange() != schema::KeyRange();
  const size_t max_count = scheduler_.options().max_live_segment_count;
  excess_segment_count_ =
      std::clamp(live_segment_count(), max_count, max_count + UINT8_MAX) - max_count;
  due_row_count_ = ComputeDueRowCount(*segments_, scheduler_.options());
}

void SegmentedStore::PrefetchForStaging(int depth) const {
  if (!memtable_) return;
  depth == 0 ? memtable_->PrefetchFields() : memtable_->PrefetchFreeSpace();
}

void SegmentedStore::PrefetchState() const {
  PrefetchBytes(this, sizeof(*this));
  PrefetchBytes(segments_.get(), kControlBlockBytes + sizeof(SegmentSet), -kControlBlockBytes);
}

void SegmentedStore::FreezeMemtable() {
  min_next_timestamp_ = last_timestamp_ + 1;
  if (memtable_) frozen_memtables_.push_back(std::exchange(memtable_, nullptr));
}

void SegmentedStore::SetSchema(schema::SchemaRef schema) {
  FreezeMemtable();
  schema_ = std::move(schema);
  // The space of a dropped column is reclaimed only after a snapshot.
  if (!segments_->live.empty() || !frozen_memtables_.empty()) has_unrecorded_changes_ = true;
}

RowPresence SegmentedStore::LookUpInMemory(std::string_view key, std::string* value) {
  if (const Version* version = memtable_ ? memtable_->FindLatest(key) : nullptr) {
    return ReadVersion(*version, *schema_, *schema_, value);
  }
  for (size_t index = frozen_memtables_.size(); index-- > 0;) {
    Memtable& memtable = *frozen_memtables_[index];
    if (const Version* version = memtable.FindLatest(key)) {
      return ReadVersion(*version, *memtable.schema(), *schema_, value);
    }
  }
  return segments_->live.empty() ? RowPresence::kAbsent : RowPresence::kUnknown;
}

uint64_t SegmentedStore::CountUnindexedVersions() const {
  uint64_t count = memtable_ ? memtable_->CountUnindexedVersions() : 0;
  for (const auto& memtable : frozen_memtables_) count += memtable->CountUnindexedVersions();
  return count;
}

// The newest memtable goes first, since a flush may remove the others meanwhile.
void SegmentedStore::IndexVersions(uint64_t max_count) {
  const auto index_memtable = [&](Memtable& memtable) {
    const uint64_t count = std::min<uint64_t>(max_count, memtable.CountUnindexedVersions());
    if (count > 0) memtable.IndexVersions(count);
    max_count -= count;
  };
  if (memtable_) index_memtable(*memtable_);
  for (size_t index = frozen_memtables_.size(); index-- > 0;) {
    index_memtable(*frozen_memtables_[index]);
  }
}

std::shared_ptr<TabletContents> SegmentedStore::CaptureSegments() const {
  return std::make_shared<TabletContents>(
      TabletContents{scheduler_.resources(), id_, schema_, segments_, {}, last_timestamp_});
}

std::shared_ptr<TabletContents> SegmentedStore::CaptureContents() {
  min_next_timestamp_ = last_timestamp_ + 1;
  std::shared_ptr<TabletContents> contents = CaptureSegments();
  for (const auto& memtable : frozen_memtables_)
    contents->memtables.push_back(CaptureMemtable(memtable));
  if (memtable_) contents->memtables.push_back(CaptureMemtable(memtable_));
  return contents;
}

TabletView SegmentedStore::CreateLookupView() { return {CaptureSegments(), last_timestamp_}; }

absl::StatusOr<TabletView> SegmentedStore::CreateScanView(Timestamp timestamp) {
  if (timestamp < retention_.floor()) {
    return absl::OutOfRangeError(
        absl::StrCat("timestamp ", timestamp, " is older than the table's history retention of ",
                     std::chrono::duration<double>(retention_.duration()).count(),
                     " s; scan at timestamp ", retention_.floor(), " or later"));
  }
  scheduler_.history_pins().PinTimestamp(table_id_, timestamp);
  CountScan();
  are_scans_expected_ = true;
  // A sorted index or cached marks may know of versions that are newer than the view.
  timestamp = std::min(timestamp, last_timestamp_);
  std::shared_ptr<const TabletContents> contents = CaptureContents();
  if (contents->memtables.empty()) return TabletView(std::move(contents), timestamp);
  return TabletView(scheduler_.RegisterView(std::move(contents), timestamp), timestamp);
}

std::shared_ptr<ReplaceableContents> SegmentedStore::CaptureVersions(Timestamp timestamp) {
  return scheduler_.RegisterView(CaptureContents(), timestamp);
}

std::shared_ptr<const TabletContents> SegmentedStore::RecaptureContents(
    const schema::Schema& schema, Timestamp timestamp) {
  return &schema == schema_.get() && timestamp >= retention_.floor() ? CaptureContents() : nullptr;
}

void SegmentedStore::CountScan() {
  if (segments_->live.empty()) return;
  const StorageOptions& options = scheduler_.options();
  if (memtable_ && !is_flushing() && ++idle_scan_count_ == options.idle_memtable_scan_count) {
    scheduler_.RequestCheckpointSoon(id_);
  }
  compaction_.RecordScan(segments_->live.size());
  if (!compaction_.is_job_running() &&
      IsMergeAmortized(*segments_, compaction_.extra_visit_count(), options)) {
    scheduler_.RequestCompactionSoon(id_);
  }
}

HistoryRetention::Times SegmentedStore::GetRetentionTimes() const {
  const Timestamp time = scheduler_.GetServerTimestamp();
  return {scheduler_.options().subtract_clock_gaps(time, retention_.duration()), last_timestamp_};
}

Timestamp SegmentedStore::GetOldestPin() const {
  return scheduler_.history_pins().GetOldestPin(table_id_);
}

bool SegmentedStore::NeedsRetentionCheck() const {
  const bool may_have_superseded_rows = memtable_ || segments_->live.size() > 1;
  // An idle tablet without history does not read the clock.
  return (may_have_superseded_rows || !segments_->history.empty()) &&
         retention_.NeedsConfirmation(GetRetentionTimes(), *segments_, may_have_superseded_rows);
}

const CancellationFlag& SegmentedStore::GetCancellationFlag() {
  if (!is_cancelled_) is_cancelled_ = std::make_shared<std::atomic<bool>>(false);
  return is_cancelled_;
}

void SegmentedStore::StartPurge(PurgeBounds bounds) {
  if (purge_ || GetPurgedBounds().Covers(bounds)) return;
  // No version ends after `last_timestamp_`, so a higher floor would only refuse scans.
  const Timestamp floor = std::min(bounds.timestamp, last_timestamp_);
  retention_.ForceFloor(floor);
  DropExpiredHistory();
  purge_ = std::make_unique<PurgeProgress>(bounds, floor);
  scheduler_.RequestCheckpointSoon(id_);
}

void SegmentedStore::RecordFinishedPurge() {
  if (segments_->purged_bounds.Covers(purge_->bounds()) || !purge_->IsFinished(*segments_)) return;
  auto segments = std::make_shared<SegmentSet>(*segments_);
  PurgeBounds& purged = segments->purged_bounds;
  purged = {std::max(purged.timestamp, purge_->bounds().timestamp),
            std::max(purged.tombstone_timestamp, purge_->bounds().tombstone_timestamp)};
  SetSegments(std::move(segments));
  has_unrecorded_changes_ = true;
  scheduler_.RequestCheckpointSoon(id_);
}

void SegmentedStore::CreateSnapshot(SnapshotCallback on_done) {
  NYALA_CHECK(!is_flushing(), "CreateSnapshot() was called before the previous call completed");
  FreezeMemtable();
  snapshot_schema_ = schema_;
  snapshot_timestamp_ = last_timestamp_;
  is_memtable_full_ = false;
  if (purge_) purge_->RecordFlushStart();
  if (frozen_memtables_.empty()) return DeliverSnapshot(std::move(on_done));

  RaiseHistoryFloor();
  FlushTask task{.store_id = id_,
                 .is_cancelled = GetCancellationFlag(),
                 .history_floor = retention_.floor(),
                 .keeps_history_tombstones = KeepsHistoryTombstones(),
                 .has_older_segments = !segments_->live.empty()};
  const auto& resources = scheduler_.resources();
  // A memtable releases the counter after it has subtracted its bytes.
  const auto on_released = [resources](auto* /*counter*/) { resources->on_memory_released(); };
  for (const auto& memtable : frozen_memtables_) {
    memtable->ChargeMemory({&resources->frozen_memtable_bytes, on_released});
    task.memtables.push_back(memtable);
  }
  scheduler_.RemoveUnflushedBytes(std::exchange(unflushed_bytes_, 0));
  flushing_count_ = frozen_memtables_.size();
  on_snapshot_ = std::move(on_done);
  scheduler_.SubmitFlush(std::move(task));
}

void SegmentedStore::CompleteFlush(std::span<const SegmentRef> outputs) {
  auto segments = std::make_shared<SegmentSet>(*segments_);
  for (const SegmentRef& output : outputs) {
    segments->GetSegments(output->summary.kind).push_back(output);
  }
  SetSegments(std::move(segments));
  frozen_memtables_.erase(frozen_memtables_.begin(), frozen_memtables_.begin() + flushing_count_);
  if (is_memtable_full_) scheduler_.RequestCheckpointSoon(id_);
  CountUnpreparedSegments(outputs);
  DeliverSnapshot(std::exchange(on_snapshot_, nullptr));
}

void SegmentedStore::DeliverSnapshot(SnapshotCallback on_done) {
  has_unrecorded_changes_ = schema_ != snapshot_schema_;
  recorded_segments_ = segments_;
  if (purge_ && segments_->purged_bounds.Covers(purge_->bounds())) purge_.reset();
  if (purge_) {
    purge_->RecordFlushEnd();
    scheduler_.RequestCompactionSoon(id_);
  }
  on_done(EncodeSnapshot(snapshot_timestamp_, retention_.floor(), *segments_,
                         scheduler_.options().get_feature_level()));
}

TabletStore::ReconstructionTask SegmentedStore::PrepareReconstruction(
    std::vector<StoreSnapshot> snapshots) {
  const SegmentMerger::Settings settings{
      .schema = *snapshot_schema_,
      .keeps_tombstones = snapshot_schema_->version_column_index().has_value(),
      .keeps_history_tombstones = KeepsHistoryTombstones(),
      .shares_defaults = scheduler_.options().get_feature_level() >= kFencingFeatureLevel};
  return [snapshots = std::move(snapshots), settings, schema = snapshot_schema_,
          segment_options = scheduler_.options().GetSegmentOptions(),
          resources = scheduler_.resources(), &extent_store = scheduler_.extent_store()] {
    return JoinSnapshots(snapshots, settings, segment_options, *resources, extent_store);
  };
}

CompactionContext SegmentedStore::MakeCompactionContext(const SpaceBudget& budget) const {
  return {.schema = *snapshot_schema_,
          .options = scheduler_.options(),
          .extent_store = scheduler_.extent_store(),
          .budget = budget,
          .history_floor = retention_.ComputeFloor(GetRetentionTimes(), GetOldestPin()),
          .extra_visit_count = compaction_.extra_visit_count(),
          .is_idle = compaction_.IsIdle()};
}

std::optional<DeleteVectorTask> SegmentedStore::PlanDeleteVectorTask() {
  if (is_corrupt_ || are_compactions_stopped_) return std::nullopt;
  const CompactionContext context =
      MakeCompactionContext(scheduler_.extent_store().GetSpaceBudget());
  if (context.is_idle && memtable_ && !is_flushing() &&
      IsIdleFlushDue(segments_->live, memtable_->version_count())) {
    scheduler_.RequestCheckpointSoon(id_);
  }
  const std::optional<DeleteVectorAction> action = ChooseDeleteVectorAction(
      segments_->live, context, scheduler_.GetServerTimestamp(), compaction_.is_job_running());
  if (!action) return std::nullopt;
  std::shared_ptr<TabletContents> contents = CaptureSegments();
  contents->schema = snapshot_schema_;
  return DeleteVectorTask{*action, std::move(contents), GetCancellationFlag(),
                          context.history_floor};
}

void SegmentedStore::RecordDeleteVectors() {
  // Otherwise the next flush records them.
  if (unflushed_bytes_ == 0 && !is_flushing()) scheduler_.RequestCheckpointSoon(id_);
}

std::optional<CompactionTask> SegmentedStore::StartCompaction(const SpaceBudget& budget) {
  if (are_compactions_stopped_) return std::nullopt;
  if (is_corrupt_ || scheduler_.IsFlushStalled(id_)) return std::nullopt;
  const CompactionContext context = MakeCompactionContext(budget);
  CompactionPlan plan;
  if (compaction_.is_job_running()) {
    plan = PlanConcurrentMerge(compaction_.GetUnclaimedSegments(segments_->live), context);
  } else {
    if (purge_) {
      plan = purge_->PlanMerge(*segments_, context);
      RecordFinishedPurge();
    }
    if (plan.empty()) plan = PlanCompaction(*segments_, context);
    scheduler_.SetBlockedMergeBytes(id_, plan.blocked_bytes);
  }
  if (plan.empty()) return std::nullopt;
  compaction_.StartCompaction(plan, segments_->live);
  if (!plan.merged.empty()) RaiseHistoryFloor();
  return CompactionTask{id_,
                        GetCancellationFlag(),
                        std::move(plan),
                        snapshot_schema_,
                        retention_.floor(),
                        KeepsHistoryTombstones(),
                        scheduler_.options().get_feature_level() >= kFencingFeatureLevel};
}

// A backup needs the versions of the deletes at its snapshot, also of keys that were written again.
bool SegmentedStore::KeepsHistoryTombstones() const {
  return schema_->version_column_index() &&
         scheduler_.options().get_feature_level() >= kFencingFeatureLevel;
}

void SegmentedStore::CompleteCompaction(const CompactionPlan& plan,
                                        std::span<const SegmentRef> merge_outputs,
                                        std::span<const SegmentRef> copies) {
  // History may have expired meanwhile, but the live inputs are all still there, in their order.
  auto segments = std::make_shared<SegmentSet>(*segments_);
  for (size_t index = 0; index < copies.size(); ++index) {
    copies[index]->garbage = plan.relocated[index]->garbage;
    copies[index]->delete_vectors.SetVectors(plan.relocated[index]->delete_vectors.GetVectors());
    std::ranges::replace(segments->GetSegments(copies[index]->summary.kind), plan.relocated[index],
                         copies[index]);
  }
  for (const SegmentRef& output : merge_outputs) {
    if (output->summary.kind == SegmentKind::kLive) {
      std::ranges::replace(segments->live, plan.merged.front(), output);
    } else {
      segments->history.push_back(output);
    }
  }
  for (const SegmentRef& input : plan.merged)
    std::erase(segments->GetSegments(input->summary.kind), input);
  SetSegments(std::move(segments));
  CountUnpreparedSegments(merge_outputs);
  if (purge_) purge_->RecordCompaction(plan);
  compaction_.EndCompaction(plan);
  has_unrecorded_changes_ = true;
  // Otherwise a checkpoint would flush a small segment, and the next flush may come soon anyway.
  const bool is_space_low = scheduler_.extent_store().GetSpaceBudget().is_low;
  // A copy is of the last checkpoint, and the master waits until that is small.
  const bool shrinks_copy = HasExcessClippedBytes(*recorded_segments_, scheduler_.options()) &&
                            !HasExcessClippedBytes(*segments_, scheduler_.options());
  if ((unflushed_bytes_ == 0 || is_space_low || shrinks_copy) && !is_flushing())
    scheduler_.RequestCheckpointSoon(id_);
}

void SegmentedStore::DropExpiredHistory() {
  if (segments_->history.empty()) return;
  RaiseHistoryFloor();
  const auto is_expired = [&](const SegmentRef& segment) {
    return segment->summary.max_timestamp <= retention_.floor();
  };
  if (std::ranges::none_of(segments_->history, is_expired)) return;
  auto segments = std::make_shared<SegmentSet>(*segments_);
  std::erase_if(segments->history, is_expired);
  SetSegments(std::move(segments));
  has_unrecorded_changes_ = true;
}

bool SegmentedStore::MayMemtableSupersedeMuch() const {
  if (!memtable_ || segments_->live.empty()) return false;
  const CompactionContext context =
      MakeCompactionContext(scheduler_.extent_store().GetSpaceBudget());
  return compaction_.IsEarlyFlushDue(segments_->live, context, memtable_->version_count(),
                                     unflushed_bytes_);
}

void SegmentedStore::PerformMaintenance() {
  if (scheduler_.IsFlushStalled(id_)) {
    // A compaction frees its inputs only after the flush, whose space its outputs may have taken.
    if (compaction_.is_job_running() || segments_ == recorded_segments_) return;
    scheduler_.SetBlockedMergeBytes(id_, SumSegmentBytes(segments_->live));
    SetSegments(recorded_segments_);
    if (purge_) purge_->RepeatMerges();
    return;
  }
  DropExpiredHistory();
  compaction_.RecordMaintenancePass();
  // A full server gets no entries, so it does not learn of a shorter retention from them.
  if (compaction_.IsIdle() && compaction_.pass_count() % kRetentionCheckPassCount == 0 &&
      scheduler_.extent_store().GetSpaceBudget().is_low) {
    retention_.RequestConfirmation();
  }
  if (!is_flushing() &&
      (has_unrecorded_changes_ || is_memtable_full_ || MayMemtableSupersedeMuch())) {
    scheduler_.RequestCheckpointSoon(id_);
  }
  if (purge_ || !segments_->live.empty() || !segments_->history.empty()) {
    scheduler_.QueueForCompaction(id_);
  }
}

void SegmentedStore::ReportCorruption(const absl::Status& cause) {
  is_corrupt_ = true;
  scheduler_.SetBlockedMergeBytes(id_, 0);
  listener_.ReportCorruption(cause);
}

uint64_t SegmentedStore::EstimateRowCount() const {
  uint64_t row_count = memtable_ ? memtable_->version_count() : 0;
  for (const auto& memtable : frozen_memtables_) row_count += memtable->version_count();
  uint64_t tombstone_count = 0;
  for (const SegmentRef& segment : segments_->live) {
    const SegmentSummary& summary = segment->summary;
    row_count += summary.ScaleToClip(summary.row_count - summary.tombstone_count);
    if (segment != segments_->live.front())
      tombstone_count += summary.ScaleToClip(summary.tombstone_count);
  }
  return row_count - std::min(row_count, tombstone_count);
}

TabletStoreStatistics SegmentedStore::GetStatistics() const {
  TabletStoreStatistics statistics{.memtable_bytes = unflushed_bytes_};
  for (size_t index = 0; is_flushing() && index < flushing_count_; ++index) {
    statistics.memtable_bytes += frozen_memtables_[index]->memory_bytes();
  }
  statistics.segment_count = segments_->live.size() + segments_->history.size();
  statistics.stored_bytes = stored_bytes_;
  if (!has_clipped_segments_) return statistics;
  statistics.has_excess_clipped_bytes =
      HasExcessClippedBytes(*recorded_segments_, scheduler_.options());
  for (const auto* list : {&segments_->live, &segments_->history}) {
    for (const SegmentRef& segment : *list) statistics.stored_bytes -= segment->GetClippedBytes();
  }
  return statistics;
}

}  // namespace nyala::storage
