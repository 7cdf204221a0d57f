#include "client/changes/span_reader.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/coding.h"
#include "client/changes/change_source.h"

namespace nyala::client {
namespace {

// The read of a tablet that was up to date counts as this fraction of a page, or more.
constexpr uint64_t kMinPageDivisor = 1024;
// Between two reads of a span with a `delete_timestamp`, which cost a pass over the memtables.
constexpr Duration kDeleteCheckInterval = 1s;

uint64_t GetMinPageBytes(const CoreOptions& options) {
  return 1 + options.scan_page_bytes / kMinPageDivisor;
}

bool HasRange(const TableDescription& table, const schema::KeyRange& range) {
  const auto match =
      std::ranges::lower_bound(table.ranges, range.lower, {}, &schema::KeyRange::lower);
  return match != table.ranges.end() && *match == range;
}

// Whether `table` lists a drop of `range` that `previous` does not.
bool HasNewDrop(const TableDescription& previous, const TableDescription& table,
                const schema::KeyRange& range) {
  const Timestamp known_timestamp =
      previous.dropped_ranges.empty() ? 0 : previous.dropped_ranges.back().timestamp;
  for (auto drop = table.dropped_ranges.rbegin();
       drop != table.dropped_ranges.rend() && drop->timestamp > known_timestamp; ++drop) {
    if (drop->range.Contains(range.lower)) return true;
  }
  return false;
}

// Whether `range` replaces a provisionally dropped one, so that its rows must wait for the drop.
bool IsWithheld(const TableDescription& table, const schema::KeyRange& range) {
  for (auto drop = table.dropped_ranges.rbegin();
       drop != table.dropped_ranges.rend() && drop->is_provisional; ++drop) {
    if (!schema::IntersectRanges(drop->range, range).IsEmpty()) return true;
  }
  return false;
}

// Whether `tablet` is the one that has given `version`, or an ancestor, whose split was undone. A
// child has only a part of its parent's versions.
bool MustHaveVersion(const Tablet& tablet, const proto::ReceivedVersion& version) {
  return tablet.id.value() <= version.tablet_id() &&
         tablet.bounds.partition.lower == version.partition_start() &&
         tablet.bounds.primary_keys.Contains(version.start_key());
}

}  // namespace

struct SpanReader::Call : ChangeCall {
  Call(SpanReader& owner, Span& read_span)
      : ChangeCall(owner.table_, read_span.tablet), reader(owner), span(&read_span) {}

  bool IsAbandoned() const override { return span == nullptr; }
  void OnFailure(const CallFailure& failure) override { reader.HandleFailure(*span, failure); }
  void OnPagesRead(std::span<const ChangePage> pages, ColumnBatch rows) override {
    reader.HandlePages(pages, std::move(rows));
  }

  SpanReader& reader;
  Span* span;
};

SpanReader::SpanReader(CoreContext& context, ServerDirectory& servers, ChangeDispatcher& dispatcher,
                       CachedTable& table, ChangeQueue& queue, Listener& listener)
    : context_(context),
      dispatcher_(dispatcher),
      table_(table),
      queue_(queue),
      listener_(listener),
      watcher_(context, servers, table.description()->id,
               [this](const auto& response) { HandleChangedTablets(response); }) {}

SpanReader::~SpanReader() {
  for (const auto& span : spans_) EndCall(*span);
}

void SpanReader::SetDescription(TableDescriptionRef description) {
  const proto::ChangeCursor cursor = queue_.MergeCursor();
  const schema::ConsumerShare share{cursor.consumer_index(), cursor.consumer_count()};
  if (description_) RemoveSpans(*description);
  const schema::Schema& schema = *description->schema;
  if (!parameters_ || parameters_->schema_version != schema.version()) {
    parameters_ = std::make_shared<ChangeParameters>(
        ChangeParameters{schema.version(), schema::ListChangeTypes(schema), share});
    group_id_ = dispatcher_.CreateGroupId();
    for (const auto& span : spans_) {
      EndCall(*span);
      MarkDue(*span);
    }
  }
  for (const schema::KeyRange& range : description->ranges) {
    if (IsWithheld(*description, range)) continue;
    if (description_ && HasRange(*description_, range) && !IsWithheld(*description_, range) &&
        !HasNewDrop(*description_, *description, range)) {
      continue;
    }
    const uint32_t bucket_count = description->bucket_layout.GetBucketCount(range.lower);
    for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
      if (!share.OverlapsBucket(bucket, bucket_count)) continue;
      AddPartition({.bounds = {schema::MakePartition(bucket, range), {}},
                    .has_other_consumers = !share.ContainsBucket(bucket, bucket_count)},
                   cursor);
    }
  }
  description_ = std::move(description);
  last_lookup_key_.clear();
  BindSpans();
}

void SpanReader::RemoveSpans(const TableDescription& description) {
  const auto is_dropped = [&](const Span* span) {
    const schema::KeyRange range = span->bounds.GetRange();
    return !HasRange(description, range) || HasNewDrop(*description_, description, range);
  };
  std::erase_if(due_spans_, is_dropped);
  std::erase_if(parked_spans_, is_dropped);
  std::erase_if(unbound_spans_, is_dropped);
  absl::erase_if(bound_spans_, [&](const auto& entry) { return is_dropped(entry.second); });
  std::erase_if(spans_, [&](const std::unique_ptr<Span>& span) {
    if (!is_dropped(span.get())) return false;
    span->is_due = false;
    EndCall(*span);
    SetNeedsFence(*span, false);
    return true;
  });
}

// The keys for which `cursor` has no span start at its resolved timestamp.
void SpanReader::AddPartition(const Span& partition, const proto::ChangeCursor& cursor) {
  const auto add_span = [&](schema::KeyRange keys, proto::ChangePosition position) {
    position.set_timestamp(std::max(position.timestamp(), cursor.resolved_timestamp()));
    Span span = partition;
    span.bounds.primary_keys = std::move(keys);
    span.position = std::move(position);
    for (const proto::ReceivedVersion& version : cursor.received_versions()) {
      if (version.partition_start() != span.bounds.partition.lower) continue;
      span.received_version = version;
      span.is_version_shared = true;
    }
    unbound_spans_.push_back(&AddSpan(std::move(span)));
  };
  std::string next_key;
  const std::string& partition_start = partition.bounds.partition.lower;
  for (auto stored = std::ranges::lower_bound(cursor.spans(), partition_start, {},
                                              &proto::ChangeCursor::Span::partition_start);
       stored != cursor.spans().end() && stored->partition_start() == partition_start; ++stored) {
    if (next_key < stored->start_key()) add_span({next_key, stored->start_key()}, {});
    add_span({stored->start_key(), stored->end_key()}, stored->position());
    if (stored->end_key().empty()) return;
    next_key = stored->end_key();
  }
  add_span({next_key, ""}, {});
}

SpanReader::Span& SpanReader::AddSpan(Span span) {
  span.needs_fence = false;
  Span& added = *spans_.emplace_back(std::make_unique<Span>(std::move(span)));
  SetNeedsFence(added, true);
  return added;
}

void SpanReader::RecordPosition(const Span& span) {
  proto::ChangeCursor::Span& stored = queue_.AddSpanPosition();
  stored.set_partition_start(span.bounds.partition.lower);
  stored.set_start_key(span.bounds.primary_keys.lower);
  stored.set_end_key(span.bounds.primary_keys.upper);
  *stored.mutable_position() = span.position;
}

// The cache of a later version may have the tablets of a range that was dropped and added again.
// Their rows must follow the drop.
void SpanReader::BindSpans() {
  if (unbound_spans_.empty()) return DispatchReads();
  if (table_.description() != description_ || table_.IsDescriptionOutdated()) {
    listener_.OnDescriptionOutdated();
    return DispatchReads();
  }
  std::vector<Span*> remaining_spans;
  // BindSpan() may append to the list.
  // NOLINTNEXTLINE(modernize-loop-convert)
  for (size_t index = 0; index < unbound_spans_.size(); ++index) {
    Span* span = unbound_spans_[index];
    if (!BindSpan(*span)) remaining_spans.push_back(span);
  }
  unbound_spans_ = std::move(remaining_spans);
  if (!unbound_spans_.empty()) LookUpPartition(unbound_spans_.front()->bounds.partition.lower);
  DispatchReads();
}

// The first read is fenced, so that no deposed leader of an earlier, dropped range answers it.
bool SpanReader::BindSpan(Span& span) {
  schema::KeyRange& keys = span.bounds.primary_keys;
  const TabletRef* cached = table_.FindTablet(span.bounds.partition.lower, keys.lower);
  if (cached == nullptr || (*cached)->bounds.partition != span.bounds.partition) return false;
  const TabletRef tablet = *cached;
  if (const std::string& end_key = tablet->bounds.primary_keys.upper;
      !end_key.empty() && keys.Contains(end_key)) {
    span.is_version_shared = span.received_version.timestamp() != 0;
    Span& right = AddSpan(span);
    right.bounds.primary_keys.lower = keys.upper = end_key;
    unbound_spans_.push_back(&right);
    RecordPosition(span);
    RecordPosition(right);
  }
  span.tablet = tablet;
  span.leadership_id = 0;
  if (keys == tablet->bounds.primary_keys && MustHaveVersion(*tablet, span.received_version)) {
    ClaimSharedVersion(span);
  }
  bound_spans_.emplace(tablet->id, &span);
  for (Server* voter : tablet->voters) watcher_.AddServer(*voter);
  SetNeedsFence(span, true);
  span.is_due = false;
  MarkDue(span);
  return true;
}

void SpanReader::UnbindSpan(Span& span) {
  auto entry = bound_spans_.lower_bound(std::exchange(span.tablet, nullptr)->id);
  while (entry->second != &span) ++entry;
  bound_spans_.erase(entry);
  unbound_spans_.push_back(&span);
}

// A key that a lookup has not resolved waits for the next round.
void SpanReader::LookUpPartition(const std::string& partition_key) {
  if (is_looking_up_ || std::exchange(last_lookup_key_, partition_key) == partition_key) return;
  is_looking_up_ = true;
  table_.LookUpTablets(partition_key, guard_.Wrap([this](const auto& /*coverage*/) {
    is_looking_up_ = false;
    BindSpans();
  }));
}

void SpanReader::StartRound() {
  is_round_open_ = true;
  for (const auto& span : spans_) {
    if (!std::exchange(span->had_rows, false)) {
      SetNeedsFence(*span, true);
      MarkDue(*span);
    }
    if (!span->tablet) continue;
    for (Server* voter : span->tablet->voters) watcher_.AddServer(*voter);
    ShrinkFailingCall(*span);
  }
  watcher_.RemoveUnusedServers();
  last_lookup_key_.clear();
  BindSpans();
  CheckRound();
}

// A call is repeated until its tablet has a leader, and must not hold the other tablets' buffer.
void SpanReader::ShrinkFailingCall(Span& span) {
  if (!span.call || span.call->byte_count <= GetMinPageBytes(context_.options()) ||
      (span.call->last_server == nullptr && IsHealthy(span.tablet->leader))) {
    return;
  }
  span.page_bytes = 0;
  MarkDue(span);
  EndCall(span);
}

void SpanReader::CheckRound() {
  if (unfenced_span_count_ == 0 && std::exchange(is_round_open_, false)) {
    listener_.OnRoundCompleted();
  }
}

void SpanReader::SetNeedsFence(Span& span, bool needs_fence) {
  if (std::exchange(span.needs_fence, needs_fence) == needs_fence) return;
  needs_fence ? ++unfenced_span_count_ : --unfenced_span_count_;
}

void SpanReader::MarkDue(Span& span) {
  if (!std::exchange(span.is_due, true) && span.tablet && !span.call) due_spans_.push_back(&span);
}

void SpanReader::HandleChangedTablets(const proto::WatchTableResponse& response) {
  for (const uint64_t tablet_id : response.tablet_ids()) {
    const auto [first, last] = bound_spans_.equal_range(TabletId(tablet_id));
    for (auto entry = first; entry != last; ++entry) MarkDue(*entry->second);
  }
  DispatchReads();
}

void SpanReader::DispatchReads() {
  const CoreOptions& options = context_.options();
  while (!due_spans_.empty() &&
         requested_bytes_ + queue_.byte_count() < options.scan_buffer_bytes) {
    Span& span = *due_spans_.front();
    due_spans_.pop_front();
    if (horizon_ && span.position.timestamp() >= *horizon_) {
      parked_spans_.push_back(&span);
      continue;
    }
    span.is_due = false;
    span.call = std::make_shared<Call>(*this, span);
    Call& call = *span.call;
    call.parameters = parameters_;
    call.group_id = group_id_;
    call.byte_count = std::max(span.page_bytes, GetMinPageBytes(options));
    call.is_catching_up = span.page_bytes == options.scan_page_bytes;
    call.read.set_tablet_id(span.tablet->id.value());
    call.read.set_bounds_checksum(call.ComputeBoundsChecksum());
    *call.read.mutable_position() = span.position;
    call.read.set_start_key(span.bounds.primary_keys.lower);
    call.read.set_end_key(span.bounds.primary_keys.upper);
    call.read.set_fences_clock(span.needs_fence);
    call.read.set_has_other_consumers(span.has_other_consumers);
    call.read.set_received_timestamp(span.received_version.timestamp());
    call.read.set_leadership_id(span.leadership_id);
    if (span.delete_timestamp > span.received_version.timestamp() &&
        context_.scheduler().GetTime() >= span.next_delete_check_time) {
      call.read.set_delete_timestamp(span.delete_timestamp);
    }
    requested_bytes_ += call.byte_count;
    dispatcher_.Dispatch(span.call);
  }
}

void SpanReader::SetHorizon(std::optional<Timestamp> horizon) {
  if (std::exchange(horizon_, horizon) == horizon) return;
  due_spans_.insert(due_spans_.end(), parked_spans_.begin(), parked_spans_.end());
  parked_spans_.clear();
  DispatchReads();
}

void SpanReader::EndCall(Span& span) {
  const std::shared_ptr<Call> call = std::exchange(span.call, nullptr);
  if (!call) return;
  call->span = nullptr;
  requested_bytes_ -= call->byte_count;
  if (span.is_due) due_spans_.push_back(&span);
}

// Without `span` itself.
std::vector<SpanReader::Span*> SpanReader::ListSpansSharingVersion(const Span& span) const {
  std::vector<Span*> spans;
  if (!span.is_version_shared) return spans;
  for (const auto& other : spans_) {
    if (other.get() != &span && other->is_version_shared &&
        other->received_version.timestamp() == span.received_version.timestamp() &&
        other->bounds.partition.lower == span.bounds.partition.lower) {
      spans.push_back(other.get());
    }
  }
  return spans;
}

// The caller knows that the keys of `span` have the version, or replaces it by a later one.
void SpanReader::ClaimSharedVersion(Span& span) {
  for (Span* other : ListSpansSharingVersion(span)) {
    other->received_version.Clear();
    other->is_version_shared = false;
  }
  span.is_version_shared = false;
}

absl::Status SpanReader::CheckHistory(const ChangePage& page) {
  const auto& [call, result] = page;
  if (result.recovery_timestamp() > queue_.cursor_fields().start_timestamp()) {
    return absl::FailedPreconditionError(absl::StrCat(
        "tablet ", call->tablet->id.value(), " was rebuilt by a forced recovery at timestamp ",
        result.recovery_timestamp(),
        ", which may have lost changes; scan the table, and stream from the scan's timestamp"));
  }
  Span& span = *static_cast<Call&>(*call).span;
  // A shared version stays shared if the tablet does not lack it: the leader may have found only
  // the delete of an absent key, or have skipped the search because of its own history floor.
  // Another span may have claimed the version since the request.
  if (!result.lacks_received_version() || span.received_version.timestamp() == 0) {
    return absl::OkStatus();
  }
  if (!ListSpansSharingVersion(span).empty()) {
    span.received_version.Clear();
    span.is_version_shared = false;
    return absl::OkStatus();
  }
  return MakeLostHistoryError(absl::StrCat("tablet ", call->tablet->id.value(),
                                           " no longer has its write of timestamp ",
                                           call->read.received_timestamp()));
}

// The rows of `page` start at `first_row_index`. A delete may have had no effect, and then leaves
// no version, so it counts only once a leader has checked it.
void SpanReader::RecordReceivedVersion(Span& span, const ChangePage& page, const ColumnBatch& rows,
                                       size_t first_row_index) {
  if (page.result.leadership_id() == 0) return;
  span.leadership_id = page.result.leadership_id();
  Timestamp timestamp = 0;
  if (page.call->read.delete_timestamp() != 0) {
    span.next_delete_check_time = context_.scheduler().GetTime() + kDeleteCheckInterval;
    if (page.result.is_delete_persistent()) timestamp = span.delete_timestamp;
    span.delete_timestamp = 0;
  }
  const size_t end_index =
      std::min<size_t>(first_row_index + page.result.row_count(), rows.row_count());
  for (size_t index = first_row_index; index < end_index; ++index) {
    const auto& columns = rows.columns();
    const bool is_deleted = columns.back().GetCell(index).bytes[0] != 0;
    Timestamp& maximum = is_deleted ? span.delete_timestamp : timestamp;
    maximum = std::max(maximum, LoadFixed<Timestamp>(columns[columns.size() - 2].values.data() +
                                                     index * sizeof(Timestamp)));
  }
  proto::ReceivedVersion& version = span.received_version;
  if (timestamp <= version.timestamp()) return;
  ClaimSharedVersion(span);
  version.set_timestamp(timestamp);
  version.set_tablet_id(span.tablet->id.value());
  version.set_partition_start(span.bounds.partition.lower);
  version.set_start_key(span.bounds.primary_keys.lower);
  queue_.AddReceivedVersion(version);
}

void SpanReader::HandlePages(std::span<const ChangePage> pages, ColumnBatch rows) {
  for (const ChangePage& page : pages) {
    if (const absl::Status status = CheckHistory(page); !status.ok()) {
      return listener_.OnFailure(status);
    }
  }
  const uint64_t max_page_bytes = context_.options().scan_page_bytes;
  const uint64_t row_bytes = rows.buffer().size() / std::max<size_t>(rows.row_count(), 1);
  size_t first_row_index = 0;
  for (const ChangePage& page : pages) {
    const auto& [call, result] = page;
    Span& span = *static_cast<Call&>(*call).span;
    RecordReceivedVersion(span, page, rows, first_row_index);
    first_row_index += result.row_count();
    if (call->read.fences_clock()) SetNeedsFence(span, false);
    span.position = result.position();
    span.page_bytes = std::min(
        result.has_more() ? std::max(4 * span.page_bytes, max_page_bytes / 4)
                          : std::min(2 * row_bytes * result.row_count(), max_page_bytes / 2),
        max_page_bytes);
    if (result.has_more()) MarkDue(span);
    EndCall(span);
    if (result.row_count() == 0) continue;
    span.had_rows = true;
    RecordPosition(span);
  }
  if (rows.row_count() != 0) {
    queue_.AddRows(std::move(rows));
    listener_.OnRowsQueued();
  }
  DispatchReads();
  CheckRound();
}

void SpanReader::HandleFailure(Span& span, const CallFailure& failure) {
  span.is_due = false;
  EndCall(span);
  switch (failure.code) {
    case proto::TabletError::TABLET_SPLIT:
    case proto::TabletError::TABLET_DROPPED:
      UnbindSpan(span);
      if (unbound_spans_.size() > 1) return DispatchReads();
      return context_.scheduler().Post(guard_.Wrap([this] { BindSpans(); }));
    case proto::TabletError::SCHEMA_OUTDATED:
      listener_.OnDescriptionOutdated();
      return DispatchReads();
    default:
      return listener_.OnFailure(failure.status);
  }
}

std::optional<Timestamp> SpanReader::ComputeMinTimestamp() const {
  if (spans_.empty()) return std::nullopt;
  Timestamp timestamp = spans_.front()->position.timestamp();
  for (const auto& span : spans_) timestamp = std::min(timestamp, span->position.timestamp());
  return timestamp;
}

std::string SpanReader::DescribeDelay() const {
  const auto oldest = std::ranges::min_element(
      spans_, {}, [](const auto& span) { return span->position.timestamp(); });
  return oldest != spans_.end() && (*oldest)->call ? (*oldest)->call->DescribeDelay()
                                                   : table_.DescribeMasterDelay();
}

}  // namespace nyala::client
