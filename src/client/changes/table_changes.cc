#include "client/changes/table_changes.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "client/changes/span_reader.h"
#include "client/read/scan_planner.h"
#include "client/rows/value_format.h"
#include "schema/tablet_bounds.h"

namespace nyala::client {
namespace {

constexpr Duration kDefaultResolvedInterval = 200ms;
constexpr Duration kResolvedIntervalPerTablet = 50us;
constexpr Duration kMinResolvedInterval = 10ms;
constexpr Duration kMaxResolvedInterval = 1h;
constexpr uint32_t kMaxConsumerCount = 65'536;

// Whether a range can be added without a drop.
bool HasGaps(const TableDescription& table) {
  std::string_view gap_start;
  for (const schema::KeyRange& range : table.ranges) {
    if (gap_start != range.lower) return true;
    if (range.upper.empty()) return false;
    gap_start = range.upper;
  }
  return true;
}

bool HasProvisionalDrop(const TableDescription& table) {
  return !table.dropped_ranges.empty() && table.dropped_ranges.back().is_provisional;
}

// A range that replaces a provisionally dropped one takes writes before the drop's final timestamp.
// A scan in that interval may have read either range, so no stream can continue it.
absl::Status CheckStartTimestamp(const TableDescription& table, const proto::ChangeCursor& cursor) {
  for (const TableDescription::DroppedRange& drop : table.dropped_ranges) {
    if (drop.timestamp <= cursor.drop_timestamp() || drop.provisional_timestamp == 0 ||
        drop.provisional_timestamp > cursor.start_timestamp() ||
        std::ranges::all_of(table.ranges, [&](const schema::KeyRange& range) {
          return schema::IntersectRanges(range, drop.range).IsEmpty();
        })) {
      continue;
    }
    return absl::OutOfRangeError(absl::StrCat(
        "the change stream starts at timestamp ", cursor.start_timestamp(),
        ", and a range was replaced between timestamps ", drop.provisional_timestamp, " and ",
        drop.timestamp, "; scan the table again, and stream from the scan's timestamp"));
  }
  return absl::OkStatus();
}

// The stream would report the loss of a range as a drop, and its consumer would delete the rows.
absl::Status CheckPresumedDrops(const TableDescription& table, const proto::ChangeCursor& cursor) {
  for (const TableDescription::DroppedRange& drop : table.dropped_ranges) {
    const Timestamp recovery_timestamp =
        drop.provisional_timestamp != 0 ? drop.provisional_timestamp : drop.timestamp;
    if (!drop.is_presumed || recovery_timestamp <= cursor.start_timestamp()) continue;
    return absl::OutOfRangeError(absl::StrCat(
        "the change stream starts at timestamp ", cursor.start_timestamp(),
        ", and `nyala master recover` may have lost a range at timestamp ", recovery_timestamp,
        "; scan the table again, and stream from the scan's timestamp"));
  }
  return absl::OkStatus();
}

// The last received drop is listed. A range that has given a version is listed, or its drop is.
absl::Status CheckReceivedRanges(const TableDescription& table, const proto::ChangeCursor& cursor) {
  const Timestamp drop_timestamp = cursor.drop_timestamp();
  if (drop_timestamp > cursor.start_timestamp() &&
      std::ranges::none_of(table.dropped_ranges, [&](const TableDescription::DroppedRange& drop) {
        return drop.is_merged ? drop.timestamp >= drop_timestamp : drop.timestamp == drop_timestamp;
      })) {
    return MakeLostHistoryError(absl::StrCat(
        "the catalog no longer has the drop of a range at timestamp ", drop_timestamp));
  }
  for (const proto::ReceivedVersion& version : cursor.received_versions()) {
    const std::string key = schema::PartitionSchema::GetRange(version.partition_start(), "").lower;
    const auto has_key = [&](const schema::KeyRange& range) { return range.Contains(key); };
    if (std::ranges::none_of(table.ranges, has_key) &&
        std::ranges::none_of(table.dropped_ranges, has_key,
                             &TableDescription::DroppedRange::range)) {
      return MakeLostHistoryError(
          absl::StrCat("the catalog no longer has the range of tablet ", version.tablet_id()));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckDescription(const TableDescription& table, const proto::ChangeCursor& cursor) {
  for (const char* name : {schema::kChangeTimestampColumnName, schema::kChangeDeletionColumnName}) {
    if (!table.schema->FindColumnByName(name)) continue;
    return absl::InvalidArgumentError(absl::StrCat("a change stream adds the column '", name,
                                                   "'; rename the table's column of that name"));
  }
  NYALA_RETURN_IF_ERROR(CheckStartTimestamp(table, cursor));
  NYALA_RETURN_IF_ERROR(CheckPresumedDrops(table, cursor));
  Timestamp min_timestamp = table.min_scan_timestamp;
  if (!table.dropped_ranges.empty() && table.dropped_ranges.front().is_merged &&
      table.dropped_ranges.front().timestamp > cursor.drop_timestamp()) {
    min_timestamp = std::max(min_timestamp, table.dropped_ranges.front().timestamp);
  }
  if (cursor.resolved_timestamp() >= min_timestamp) return CheckReceivedRanges(table, cursor);
  return absl::OutOfRangeError(
      absl::StrCat("the change stream is at timestamp ", cursor.resolved_timestamp(),
                   ", and the catalog has no history of the table before timestamp ", min_timestamp,
                   ", because it has expired or the masters were recovered"));
}

// Follows the table's description, and advances the resolved timestamp in rounds.
class TableChanges final : public ChangeSource, private SpanReader::Listener {
 public:
  TableChanges(const ChangeServices& services, CachedTable& table, proto::ChangeCursor start,
               std::optional<Duration> resolved_interval)
      : context_(services.scans.context),
        scheduler_(context_.scheduler()),
        table_(table),
        resolved_interval_(resolved_interval),
        start_cursor_(CursorLog::AppendUpdate(nullptr, start)),
        queue_(std::move(start)) {
    reader_.emplace(context_, services.servers, services.dispatcher, table, queue_,
                    static_cast<Listener&>(*this));
    StartRound();
  }

  const ChangeCursor& GetStartCursor() const override { return start_cursor_; }

  void ReadBatch(Duration timeout, ReadCallback on_done) override {
    if (on_read_) {
      return PostResult(std::move(on_done),
                        absl::FailedPreconditionError("the change stream has a read in progress"));
    }
    on_read_ = std::move(on_done);
    read_timer_ = scheduler_.ScheduleTimer(scheduler_.ComputeDeadline(timeout), guard_.Wrap([this] {
      FinishRead(absl::UnavailableError(DescribeDelay()));
    }));
    ServeRead();
  }

  void SetHorizon(std::optional<Timestamp> horizon) override {
    if (failure_.ok()) reader_->SetHorizon(horizon);
  }

 private:
  std::string DescribeDelay() const {
    return absl::StrCat("the change stream has not advanced from timestamp ",
                        queue_.cursor_fields().resolved_timestamp(), " within the timeout: ",
                        HasProvisionalDrop(*table_.description())
                            ? "a dropped range awaits its timestamp"
                            : reader_->DescribeDelay());
  }

  // The batches that precede a failure are still read.
  void ServeRead() {
    if (!on_read_) return;
    if (std::optional<ChangeBatch> batch = queue_.TakeBatch()) {
      FinishRead(*std::move(batch));
      if (failure_.ok()) reader_->DispatchReads();
    } else if (!failure_.ok()) {
      FinishRead(failure_);
    }
  }

  void FinishRead(absl::StatusOr<ChangeBatch> result) {
    scheduler_.CancelTimer(read_timer_);
    PostResult(std::exchange(on_read_, nullptr), std::move(result));
  }

  void PostResult(ReadCallback on_done, absl::StatusOr<ChangeBatch> result) {
    scheduler_.Post(
        guard_.Wrap([on_done = std::move(on_done), result = std::move(result)]() mutable {
          on_done(std::move(result));
        }));
  }

  // Returns whether the stream has the cached description. That of a provisional drop waits, since
  // the drop's timestamp will still rise. Only a first description does not: the stream then
  // withholds the drop, the ranges that replace it, and the resolved timestamp.
  bool AdoptDescription() {
    if (!failure_.ok()) return false;
    if (description_ == table_.description()) return true;
    if (description_ && table_.description()->version < description_->version) {
      OnFailure(MakeLostHistoryError(absl::StrCat("the catalog no longer has version ",
                                                  description_->version, " of table '",
                                                  description_->name, "'")));
      return false;
    }
    if (description_ && HasProvisionalDrop(*table_.description())) return false;
    if (absl::Status status = CheckDescription(*table_.description(), queue_.cursor_fields());
        !status.ok()) {
      OnFailure(AddTableName(*table_.description(), status));
      return false;
    }
    description_ = table_.description();
    queue_.AddDescription(description_);
    reader_->SetDescription(description_);
    ServeRead();
    return true;
  }

  void StartRound() {
    AdoptDescription();
    if (!failure_.ok()) return;
    if (!std::exchange(is_round_completed_, false)) CompleteRound();
    reader_->StartRound();
    const Duration interval = resolved_interval_.value_or(
        std::max(kDefaultResolvedInterval,
                 kResolvedIntervalPerTablet * static_cast<int64_t>(reader_->span_count())));
    scheduler_.ScheduleTimer(scheduler_.GetTime() + interval,
                             guard_.Wrap([this] { StartRound(); }));
  }

  void OnRoundCompleted() override {
    is_round_completed_ = true;
    CompleteRound();
  }

  void CompleteRound() {
    AdvanceResolvedTimestamp();
    if (std::exchange(is_fencing_catalog_, true)) return;
    const Timestamp timestamp = context_.observed_timestamp();
    table_.FenceDescription(timestamp,
                            scheduler_.ComputeDeadline(context_.options().attempt_timeout),
                            guard_.Wrap([this, timestamp](const absl::Status& status) {
                              is_fencing_catalog_ = false;
                              if (!HandleMasterStatus(status)) return;
                              catalog_timestamp_ = timestamp;
                              AdvanceResolvedTimestamp();
                            }));
  }

  // Returns whether the stream has the description that the master gave.
  bool HandleMasterStatus(const absl::Status& status) {
    // OutOfRange means that the master's clock has yet to follow a tablet server's.
    if (!status.ok() && !IsTransient(status) && !absl::IsOutOfRange(status) &&
        !absl::IsResourceExhausted(status)) {
      OnFailure(status);
    }
    return AdoptDescription() && status.ok();
  }

  // A drop follows all that the range's tablets have answered. Only an added range can so have
  // versions that no span holds back, and those follow `catalog_timestamp_`.
  void AdvanceResolvedTimestamp() {
    if (!description_ || !failure_.ok() || HasProvisionalDrop(*description_)) return;
    const Timestamp timestamp = reader_->ComputeMinTimestamp().value_or(catalog_timestamp_);
    queue_.AdvanceResolvedTimestamp(HasGaps(*description_) ? std::min(timestamp, catalog_timestamp_)
                                                           : timestamp);
    ServeRead();
  }

  void OnRowsQueued() override { ServeRead(); }

  void OnDescriptionOutdated() override {
    if (std::exchange(is_awaiting_description_, true)) return;
    table_.AwaitNewerDescription(guard_.Wrap([this](const absl::Status& status) {
      is_awaiting_description_ = false;
      HandleMasterStatus(status);
    }));
  }

  void OnFailure(const absl::Status& status) override {
    if (!failure_.ok()) return;
    failure_ = status;
    scheduler_.Post(guard_.Wrap([this] { reader_.reset(); }));
    ServeRead();
  }

  CoreContext& context_;
  TaskScheduler& scheduler_;
  CachedTable& table_;
  const std::optional<Duration> resolved_interval_;
  const ChangeCursor start_cursor_;
  ChangeQueue queue_;
  std::optional<SpanReader> reader_;  // Released after a failure.
  TableDescriptionRef description_;
  Timestamp catalog_timestamp_ = 0;  // Every later version of the table becomes visible after it.
  bool is_round_completed_ = true;
  bool is_fencing_catalog_ = false;
  bool is_awaiting_description_ = false;
  absl::Status failure_;
  ReadCallback on_read_;
  TaskScheduler::TimerKey read_timer_;
  CallbackGuard guard_;
};

// Leaves the timestamps unset unless `options` has a cursor.
absl::StatusOr<proto::ChangeCursor> MakeStartCursor(const ChangeStreamOptions& options,
                                                    ClusterId cluster_id, TableId table_id) {
  if (const std::optional<Duration> interval = options.resolved_interval;
      interval && (*interval < kMinResolvedInterval || *interval > kMaxResolvedInterval)) {
    return absl::InvalidArgumentError("resolved_interval must be between 10 ms and 1 hour");
  }
  proto::ChangeCursor cursor;
  cursor.set_cluster_id(cluster_id.value());
  cursor.set_table_id(table_id.value());
  cursor.set_consumer_index(options.consumer_index);
  cursor.set_consumer_count(options.consumer_count);
  if (!options.cursor.empty()) {
    NYALA_ASSIGN_OR_RETURN(cursor, DecodeChangeCursor(options.cursor));
    if (cursor.cluster_id() != cluster_id.value() || cursor.table_id() != table_id.value()) {
      return absl::InvalidArgumentError("the cursor belongs to another table or cluster");
    }
    if (options.start_timestamp) {
      return absl::InvalidArgumentError(
          "a change stream has a start_timestamp or a cursor, not both");
    }
    if ((options.consumer_index != 0 || options.consumer_count != 1) &&
        (options.consumer_index != cursor.consumer_index() ||
         options.consumer_count != cursor.consumer_count())) {
      return absl::InvalidArgumentError(absl::StrCat("the cursor belongs to consumer ",
                                                     cursor.consumer_index(), " of ",
                                                     cursor.consumer_count()));
    }
  }
  if (cursor.consumer_index() >= cursor.consumer_count() ||
      cursor.consumer_count() > kMaxConsumerCount) {
    return absl::InvalidArgumentError(
        absl::StrCat("consumer_index is ", cursor.consumer_index(), " and consumer_count is ",
                     cursor.consumer_count(),
                     "; the index must be below the count, which is at most ", kMaxConsumerCount));
  }
  return cursor;
}

}  // namespace

void OpenTableChanges(const ChangeServices& services, CachedTable& table,
                      ChangeStreamOptions options,
                      ResultCallback<std::shared_ptr<ChangeSource>> on_done) {
  CoreContext& context = services.scans.context;
  absl::StatusOr<proto::ChangeCursor> cursor =
      MakeStartCursor(options, context.cluster_id(), table.description()->id);
  if (!cursor.ok()) return on_done(AddTableName(*table.description(), cursor.status()));
  auto start_stream = [services, &table, interval = options.resolved_interval,
                       cursor = *std::move(cursor), on_done = std::move(on_done)](
                          const absl::Status& status, std::optional<Timestamp> timestamp) mutable {
    if (!status.ok()) return on_done(status);
    if (timestamp) {
      cursor.set_start_timestamp(*timestamp);
      cursor.set_resolved_timestamp(*timestamp);
      cursor.set_drop_timestamp(*timestamp);
    }
    if (const absl::Status refusal = CheckDescription(*table.description(), cursor); !refusal.ok())
      return on_done(AddTableName(*table.description(), refusal));
    on_done(std::make_shared<TableChanges>(services, table, std::move(cursor), interval));
  };
  const MonotonicTime deadline = context.scheduler().ComputeDeadline(options.timeout);
  if (!options.cursor.empty()) {
    // The cached description may be older than the cursor.
    return table.FenceDescription(
        0, deadline, [start_stream = std::move(start_stream)](const absl::Status& status) mutable {
          start_stream(status, std::nullopt);
        });
  }
  // The stream continues a scan at its start timestamp, and has the same limits.
  PlanScan(services.scans, table,
           {.options = {.columns = std::vector<std::string>(),
                        .timestamp = options.start_timestamp,
                        .timeout = options.timeout,
                        .skips_all_dropped_ranges = true},
            .confirms_schema = true},
           deadline,
           [start_stream = std::move(start_stream)](const absl::StatusOr<ScanPlan>& plan) mutable {
             start_stream(plan.status(), plan.ok() ? plan->timestamp : 0);
           });
}

}  // namespace nyala::client
