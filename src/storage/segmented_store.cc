#include "storage/segmented_store.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "schema/row.h"
#include "storage/maintenance/store_scheduler.h"

namespace nyala::storage {
namespace {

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
      options_(options),
      schema_(std::move(schema)),
      snapshot_schema_(schema_),
      last_timestamp_(state.last_timestamp),
      min_next_timestamp_(state.last_timestamp + 1),
      snapshot_timestamp_(state.last_timestamp),
      history_floor_(state.history_floor) {
  SetSegments(std::make_shared<SegmentSet>(std::move(state.segments)));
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
  stored_bytes_ = 0;
  for (const auto* list : {&segments_->live, &segments_->history}) {
    for (const SegmentRef& segment : *list) stored_bytes_ += segment->GetSize();
  }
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
  if (timestamp < history_floor_) {
    return absl::OutOfRangeError(
        absl::StrCat("timestamp ", timestamp, " is older than the table's history retention of ",
                     std::chrono::duration<double>(options_.history_retention).count(),
                     " s; scan at timestamp ", history_floor_, " or later"));
  }
  scheduler_.history_pins().PinTimestamp(options_.table_id, timestamp);
  CountScan();
  are_scans_expected_ = true;
  // A sorted index or cached marks may know of versions that are newer than the view.
  return TabletView(CaptureContents(), std::min(timestamp, last_timestamp_));
}

void SegmentedStore::CountScan() {
  if (segments_->live.empty()) return;
  const StorageOptions& options = scheduler_.options();
  if (memtable_ && !is_flushing() && ++idle_scan_count_ == options.idle_memtable_scan_count) {
    scheduler_.RequestCheckpointSoon(id_);
  }
  extra_visit_count_ += segments_->live.size() - 1;
  if (!is_compacting_ && IsMergeAmortized(*segments_, extra_visit_count_, options)) {
    scheduler_.RequestCompactionSoon(id_);
  }
}

void SegmentedStore::RaiseHistoryFloor() {
  const Timestamp now = scheduler_.GetServerTimestamp();
  const Timestamp retention = options_.history_retention.count();
  // No version ends after last_timestamp_, so a higher floor would only refuse scans.
  history_floor_ = std::max(history_floor_,
                            std::min({now - std::min(now, retention), last_timestamp_,
                                      scheduler_.history_pins().GetOldestPin(options_.table_id)}));
}

const CancellationFlag& SegmentedStore::GetCancellationFlag() {
  if (!is_cancelled_) is_cancelled_ = std::make_shared<std::atomic<bool>>(false);
  return is_cancelled_;
}

void SegmentedStore::CreateSnapshot(SnapshotCallback on_done) {
  NYALA_CHECK(!is_flushing(), "CreateSnapshot() was called before the previous call completed");
  FreezeMemtable();
  snapshot_schema_ = schema_;
  snapshot_timestamp_ = last_timestamp_;
  is_memtable_full_ = false;
  if (frozen_memtables_.empty()) return DeliverSnapshot(std::move(on_done));

  RaiseHistoryFloor();
  FlushTask task{.store_id = id_,
                 .is_cancelled = GetCancellationFlag(),
                 .history_floor = history_floor_,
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
  for (const SegmentRef& output : outputs)
    segments->GetSegments(output->summary.kind).push_back(output);
  SetSegments(std::move(segments));
  frozen_memtables_.erase(frozen_memtables_.begin(), frozen_memtables_.begin() + flushing_count_);
  if (is_memtable_full_) scheduler_.RequestCheckpointSoon(id_);
  CountUnpreparedSegments(outputs);
  DeliverSnapshot(std::exchange(on_snapshot_, nullptr));
}

void SegmentedStore::DeliverSnapshot(SnapshotCallback on_done) {
  has_unrecorded_changes_ = schema_ != snapshot_schema_;
  on_done(EncodeSnapshot(snapshot_timestamp_, history_floor_, *segments_));
}

std::optional<CompactionTask> SegmentedStore::StartCompaction() {
  if (is_compacting_ || is_corrupt_) return std::nullopt;
  CompactionPlan plan = PlanCompaction(*segments_, *snapshot_schema_, extra_visit_count_,
                                       scheduler_.options(), scheduler_.extent_store());
  if (plan.empty()) return std::nullopt;
  is_compacting_ = true;
  if (plan.merged == segments_->live) extra_visit_count_ = 0;
  if (!plan.merged.empty()) RaiseHistoryFloor();
  return CompactionTask{id_,
                        GetCancellationFlag(),
                        std::move(plan),
                        snapshot_schema_,
                        history_floor_,
                        KeepsHistoryTombstones()};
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
  is_compacting_ = false;
  has_unrecorded_changes_ = true;
  // Otherwise a checkpoint would flush a small segment, and the next flush may come soon anyway.
  if (unflushed_bytes_ == 0 && !is_flushing()) scheduler_.RequestCheckpointSoon(id_);
}

void SegmentedStore::DropExpiredHistory() {
  if (segments_->history.empty()) return;
  RaiseHistoryFloor();
  const auto is_expired = [&](const SegmentRef& segment) {
    return segment->summary.max_timestamp <= history_floor_;
  };
  if (std::ranges::none_of(segments_->history, is_expired)) return;
  auto segments = std::make_shared<SegmentSet>(*segments_);
  std::erase_if(segments->history, is_expired);
  SetSegments(std::move(segments));
  has_unrecorded_changes_ = true;
}

void SegmentedStore::PerformMaintenance() {
  DropExpiredHistory();
  if ((has_unrecorded_changes_ || is_memtable_full_) && !is_flushing()) {
    scheduler_.RequestCheckpointSoon(id_);
  }
  if (!segments_->live.empty() || !segments_->history.empty()) scheduler_.QueueForCompaction(id_);
}

void SegmentedStore::ReportCorruption(const absl::Status& cause) {
  is_corrupt_ = true;
  listener_.ReportCorruption(cause);
}

uint64_t SegmentedStore::EstimateRowCount() const {
  uint64_t row_count = memtable_ ? memtable_->version_count() : 0;
  for (const auto& memtable : frozen_memtables_) row_count += memtable->version_count();
  uint64_t tombstone_count = 0;
  for (const SegmentRef& segment : segments_->live) {
    row_count += segment->summary.row_count - segment->summary.tombstone_count;
    if (segment != segments_->live.front()) tombstone_count += segment->summary.tombstone_count;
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
  return statistics;
}

}  // namespace nyala::storage
