#include "client/routing/cached_table.h"

#include <algorithm>
#include <array>
#include <span>
#include <tuple>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/coding.h"
#include "client/rows/value_format.h"
#include "client/table_description.h"

namespace nyala::client {
namespace {

constexpr size_t kPrefixBytes = 15;
// A group of ranges has this fraction of `lookup_tablet_count`, so that one page of a master holds
// it.
constexpr size_t kRangeGroupDivisor = 4;
// A lookup that continues the previous one, as those of a scan do, asks for a larger page.
constexpr uint64_t kReadAheadFactor = 4;
// The wait for the leader master, before other servers are asked for a description.
constexpr Duration kStaleRequestDelay = 200ms;
// A client follows this many successive splits before it also asks a master, which lists all
// descendants at once.
constexpr uint8_t kMaxUnlistedDepth = 3;
constexpr int kRefreshesPerRollingInterval = 4;
constexpr Duration kMaxRollingRefreshInterval = 1min;
// Well below MasterOptions::split_parent_retention.
constexpr Duration kSplitCheckInterval = 3min;

// The first bytes of `key` and then its length, as a number. Keys whose prefixes differ are ordered
// like their prefixes, and keys of at most kPrefixBytes are equal if their prefixes are.
absl::uint128 ComputePrefix(std::string_view key) {
  std::array<char, kPrefixBytes + 1> bytes{};
  key.copy(bytes.data(), kPrefixBytes);
  bytes.back() = static_cast<char>(std::min(key.size(), bytes.size()));
  return absl::MakeUint128(__builtin_bswap64(LoadFixed<uint64_t>(bytes.data())),
                           __builtin_bswap64(LoadFixed<uint64_t>(bytes.data() + 8)));
}

std::string_view GetRangeKey(std::string_view partition_key) {
  return partition_key.substr(std::min(partition_key.size(), schema::kBucketBytes));
}

// The buckets from the first to before the second overlap `partition_keys`.
std::pair<uint32_t, uint32_t> GetBucketInterval(const schema::KeyRange& partition_keys) {
  const std::string& upper = partition_keys.upper;
  const bool ends_inside_bucket = upper.size() > schema::kBucketBytes;
  return {schema::PartitionSchema::GetBucket(partition_keys.lower),
          upper.empty() ? UINT32_MAX
                        : schema::PartitionSchema::GetBucket(upper) + (ends_inside_bucket ? 1 : 0)};
}

// Orders the descriptions of one table. The last two parts change without a new version.
auto GetRecency(const TableDescription& table) {
  return std::tuple(table.version, table.standby.value_or(TableDescription::Standby()).state,
                    !HasPendingTimestamp(table));
}

bool IsSameRange(const RangeLocations& cached, const proto::KeyRange& listed) {
  return cached.range().lower == listed.lower() && cached.range().upper == listed.upper() &&
         cached.bucket_count() == listed.bucket_count();
}

}  // namespace

bool LookupCoverage::Contains(std::string_view partition_key) const {
  return partition_keys.Contains(partition_key) && range_keys.Contains(GetRangeKey(partition_key));
}

CachedTable::CachedTable(CoreContext& context, MasterClient& masters, ServerDirectory& servers,
                         TableDescriptionRef description)
    : context_(context),
      masters_(masters),
      servers_(servers),
      shared_description_(std::make_shared<Synchronized<TableDescriptionRef>>(description)),
      description_(std::move(description)),
      confirmation_time_(context.scheduler().GetTime()),
      confirmation_wall_time_nanos_(context.runtime().clock.GetWallTimeNanos()),
      bucket_layout_(description_->bucket_layout) {}

void CachedTable::SetDescription(const TableDescription& description) {
  auto successor = std::make_shared<TableDescription>(description);
  successor->first_added_column_id = description_->first_added_column_id != 0
                                         ? description_->first_added_column_id
                                         : description_->schema->next_column_id();
  description_ = std::move(successor);
  shared_description_->SetValue(description_);
}

void CachedTable::UpdateDescription(TableDescriptionRef description) {
  if (GetRecency(*description) > GetRecency(*description_)) SetDescription(*description);
  ScheduleRollingRefresh();
  if (!std::exchange(is_split_check_scheduled_, true)) {
    TaskScheduler& scheduler = context_.scheduler();
    scheduler.ScheduleTimer(scheduler.GetTime() + kSplitCheckInterval,
                            [this] { CheckForSplits(); });
  }
}

void CachedTable::ScheduleSplitCheck() {
  TaskScheduler& scheduler = context_.scheduler();
  scheduler.ScheduleTimer(
      scheduler.GetTime() + context_.runtime().random.AddJitter(kSplitCheckInterval),
      [this] { CheckForSplits(); });
}

// Once a parent is deleted, only a master can name its children, and all masters may be down by the
// time of the next call.
void CachedTable::CheckForSplits() {
  const bool has_handle = shared_description_.use_count() > 1;
  if (!has_handle || absl::IsNotFound(master_status_)) {
    is_split_check_scheduled_ = false;
    return;
  }
  masters_.CallAnyMaster<proto::GetTableResponse>(
      proto::METHOD_GET_TABLE, MakeStaleRequest(),
      context_.scheduler().ComputeDeadline(context_.options().attempt_timeout),
      [this](const auto& response) {
        // The tablets of a standby with quarantined replicas do not show its damage.
        if (response.ok() && response->table().standby().is_damaged()) {
          AcceptTableInfo(response->table()).IgnoreError();
        }
        if (!response.ok() || response->child_tablet_count() == 0) return ScheduleSplitCheck();
        const SplitState state(response->table().version(), response->child_tablet_count());
        if (state == refreshed_split_state_) return ScheduleSplitCheck();
        for (const Entry& entry : entries_) entry.locations->MarkPartitionsStale();
        RefreshStalePartitions(state);
      });
}

void CachedTable::RefreshStalePartitions(SplitState state) {
  for (const Entry& entry : entries_) {
    const std::optional<uint32_t> bucket = entry.locations->TakeStaleBucket();
    if (!bucket) continue;
    return LookUpTablets(schema::MakePartition(*bucket, entry.locations->range()).lower,
                         [this, state](const auto& coverage) {
                           coverage.ok() ? RefreshStalePartitions(state) : ScheduleSplitCheck();
                         });
  }
  refreshed_split_state_ = state;
  ScheduleSplitCheck();
}

void CachedTable::ScheduleRollingRefresh() {
  if (!description_->rolling_ranges || std::exchange(is_rolling_refresh_scheduled_, true)) return;
  const Duration interval =
      std::min(description_->rolling_ranges->interval / kRefreshesPerRollingInterval,
               kMaxRollingRefreshInterval);
  TaskScheduler& scheduler = context_.scheduler();
  scheduler.ScheduleTimer(scheduler.GetTime() + context_.runtime().random.AddJitter(interval),
                          [this] { RefreshRollingRanges(); });
}

// Only ranges that are cached when a master outage begins can be used during it.
void CachedTable::RefreshRollingRanges() {
  const bool has_handle = shared_description_.use_count() > 1;
  if (!has_handle || absl::IsNotFound(master_status_)) {
    is_rolling_refresh_scheduled_ = false;
    return;
  }
  RefreshDescription([this](const absl::Status& status) {
    is_rolling_refresh_scheduled_ = false;
    ScheduleRollingRefresh();
    if (status.ok()) LookUpFutureRanges();
  });
}

void CachedTable::LookUpFutureRanges() {
  if (!description_->rolling_ranges) return;
  const std::span<const schema::KeyRange> ranges = description_->ranges;
  const size_t range_count =
      std::min<size_t>(ranges.size(), size_t{description_->rolling_ranges->ahead_count} + 1);
  for (const schema::KeyRange& range : ranges.last(range_count)) {
    const RangeLocationsRef* cached = FindRange(range.lower);
    const uint32_t bucket_count = description_->bucket_layout.GetBucketCount(range.lower);
    for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
      if (cached != nullptr && (*cached)->IsPartitionListed(bucket)) continue;
      return LookUpTablets(schema::MakePartition(bucket, range).lower,
                           [this, old_generation = generation_](const auto& /*coverage*/) {
                             if (generation_ != old_generation) LookUpFutureRanges();
                           });
    }
  }
}

void CachedTable::RefreshDescription(StatusCallback on_done) {
  refresh_waiters_.push_back(std::move(on_done));
  if (!is_refreshing_) StartRefresh();
}

void CachedTable::StartRefresh() {
  is_refreshing_ = !refresh_waiters_.empty();
  if (!is_refreshing_) return;
  FenceDescription(
      0, context_.scheduler().ComputeDeadline(context_.options().attempt_timeout),
      [this, waiters = std::exchange(refresh_waiters_, {})](const absl::Status& status) mutable {
        for (StatusCallback& on_done : waiters) on_done(status);
        StartRefresh();
      });
}

void CachedTable::FenceDescription(Timestamp fence_timestamp, MonotonicTime deadline,
                                   StatusCallback on_done, bool is_timestamp_from_user) {
  proto::GetTableRequest request;
  request.set_table_id(description_->id.value());
  request.set_fence_timestamp(fence_timestamp);
  request.set_is_timestamp_from_user(is_timestamp_from_user);
  context_.runtime().metrics.CountEvent("table_refreshes_total");
  masters_.Call<proto::GetTableResponse>(
      proto::METHOD_GET_TABLE, std::move(request), deadline,
      [this, known_version = GetKnownVersion(), rollback_count = rollback_count_,
       start_time = context_.scheduler().GetTime(),
       start_wall_time_nanos = context_.runtime().clock.GetWallTimeNanos(),
       on_done =
           std::move(on_done)](const absl::StatusOr<proto::GetTableResponse>& response) mutable {
        if (!response.ok()) return on_done(RecordMasterStatus(response.status()));
        const proto::TableInfo& info = response->table();
        const bool is_rolled_back =
            info.version() < known_version && rollback_count == rollback_count_;
        const absl::Status status = is_rolled_back ? AcceptRollback(info) : AcceptTableInfo(info);
        if (status.ok() && start_time > confirmation_time_) {
          confirmation_time_ = start_time;
          confirmation_wall_time_nanos_ = start_wall_time_nanos;
        }
        on_done(RecordMasterStatus(status));
      });
}

// The monotonic clock stops while the machine is suspended, and the wall clock may be set back.
Duration CachedTable::ComputeConfirmationAge() const {
  return std::max<Duration>(
      context_.scheduler().GetTime() - confirmation_time_,
      Duration(context_.runtime().clock.GetWallTimeNanos() - confirmation_wall_time_nanos_));
}

// The cached tablets may not exist, and those that count as dropped may be back.
absl::Status CachedTable::AcceptRollback(const proto::TableInfo& info) {
  NYALA_ASSIGN_OR_RETURN(const TableDescriptionRef description, DecodeTableInfo(info));
  context_.runtime().logger.LogWarning(
      "Table '%s' has returned from version %d to %d, because the catalog was rolled back",
      info.name(), GetKnownVersion(), info.version());
  ++rollback_count_;
  ++generation_;
  RemoveRanges({}, [](const RangeLocations&) { return true; });
  location_version_ = 0;
  bucket_layout_ = description->bucket_layout;
  SetDescription(*description);
  ScheduleRollingRefresh();
  return absl::OkStatus();
}

absl::Status CachedTable::AcceptTableInfo(const proto::TableInfo& info) {
  NYALA_ASSIGN_OR_RETURN(TableDescriptionRef description, DecodeTableInfo(info));
  context_.ObserveTimestamp(info.timestamp());
  UpdateDescription(std::move(description));
  return absl::OkStatus();
}

// Any version that the catalog has published will do, because a tablet accepts only requests in its
// own schema version, and that rises whenever a name passes to another column or table.
void CachedTable::AwaitNewerDescription(StatusCallback on_done) {
  description_waiters_.push_back(std::move(on_done));
  if (description_wait_guard_) return;
  const CallbackGuard& guard = description_wait_guard_.emplace();
  outdated_description_ = description_;
  RefreshDescription(
      guard.Wrap([this](const absl::Status& status) { FinishDescriptionWait(status); }));
  TaskScheduler& scheduler = context_.scheduler();
  scheduler.ScheduleTimer(scheduler.GetTime() + kStaleRequestDelay, guard.Wrap([this] {
    AskAnyMaster();
    AskTabletServers(context_.runtime().random.GenerateBelow(UINT32_MAX), /*asked_count=*/0);
  }));
}

proto::GetTableRequest CachedTable::MakeStaleRequest() const {
  proto::GetTableRequest request;
  request.set_table_id(description_->id.value());
  request.set_allow_stale(true);
  return request;
}

void CachedTable::AskAnyMaster() {
  masters_.CallAnyMaster<proto::GetTableResponse>(
      proto::METHOD_GET_TABLE, MakeStaleRequest(),
      context_.scheduler().ComputeDeadline(context_.options().attempt_timeout),
      description_wait_guard_->Wrap([this](const auto& response) {
        if (response.ok()) HandleStaleResponse(*response);
      }));
}

// Only the servers that led a tablet during the alteration have the description.
void CachedTable::AskTabletServers(uint64_t first_index, uint32_t asked_count) {
  const uint32_t server_count = server_numbering_.server_count();
  if (!description_wait_guard_ || asked_count >= server_count) return;
  Server& server = *server_numbering_.GetServer(
      1 + static_cast<uint32_t>((first_index + asked_count) % server_count));
  context_.rpc_client().Call<proto::GetTableResponse>(
      servers_.prober().PrepareRequest(server, context_.options().attempt_timeout),
      proto::METHOD_GET_TABLE, MakeStaleRequest(), {},
      description_wait_guard_->Wrap([this, first_index, asked_count](const auto& reply) {
        if (reply.ok()) HandleStaleResponse(reply->message);
        AskTabletServers(first_index, asked_count + 1);
      }));
}

void CachedTable::HandleStaleResponse(const proto::GetTableResponse& response) {
  AcceptTableInfo(response.table()).IgnoreError();
  if (description_ != outdated_description_) FinishDescriptionWait(absl::OkStatus());
}

void CachedTable::FinishDescriptionWait(const absl::Status& status) {
  description_wait_guard_.reset();
  outdated_description_.reset();
  context_.scheduler().Post([status, waiters = std::exchange(description_waiters_, {})]() mutable {
    for (StatusCallback& on_done : waiters) on_done(status);
  });
}

absl::Status CachedTable::RecordMasterStatus(absl::Status status) {
  if (absl::IsNotFound(status)) {
    status = absl::NotFoundError(absl::StrCat("table '", description_->name, "' was dropped"));
    RemoveRanges({}, [](const RangeLocations&) { return true; });
  }
  master_status_ = status;
  return status;
}

std::string CachedTable::DescribeMasterDelay() const {
  if (!master_status_.ok())
    return std::string(AddTableName(*description_, master_status_).message());
  return absl::StrCat("no master has given the current schema and tablets of table '",
                      description_->name, "'");
}

const RangeLocationsRef* CachedTable::FindRange(std::string_view range_key) const {
  if (entries_.empty()) return nullptr;
  const absl::uint128 prefix = ComputePrefix(range_key);
  // Branch-free, because the comparisons of scattered keys are unpredictable.
  const Entry* entry = entries_.data();
  for (size_t count = entries_.size(); count > 1; count -= count / 2) {
    entry += static_cast<size_t>(entry[count / 2].start_prefix <= prefix) * (count / 2);
  }
  if (prefix < entry->start_prefix) return nullptr;
  if (range_key.size() <= kPrefixBytes ||
      (prefix != entry->start_prefix && prefix != entry->end_prefix)) {
    return prefix < entry->end_prefix ? &entry->locations : nullptr;
  }
  entry = std::partition_point(entries_.data(), entry, [&](const Entry& candidate) {
    return candidate.EndsBefore(range_key);
  });
  return entry->locations->range().Contains(range_key) ? &entry->locations : nullptr;
}

const TabletRef* CachedTable::FindTablet(std::string_view partition_key,
                                         std::string_view primary_key) const {
  const RangeLocationsRef* range = FindRange(GetRangeKey(partition_key));
  if (range == nullptr) return nullptr;
  return (*range)->FindTablet(schema::PartitionSchema::GetBucket(partition_key), primary_key);
}

OverlappingTablets CachedTable::ListOverlappingTablets(
    const schema::KeyRange& range, const schema::TabletBounds& bounds,
    const schema::PartitionPruner& pruner) const {
  OverlappingTablets tablets;
  const uint32_t bucket_count = description_->bucket_layout.GetBucketCount(range.lower);
  // A cached range with other bounds or buckets was dropped.
  const RangeLocationsRef* cached = FindRange(range.lower);
  if (cached != nullptr && (*cached)->range() == range &&
      (*cached)->bucket_count() == bucket_count) {
    tablets.range = *cached;
  }
  const auto [first_bucket, end_bucket] = GetBucketInterval(bounds.partition);
  for (uint32_t bucket = first_bucket; bucket < std::min(end_bucket, bucket_count); ++bucket) {
    if (!pruner.MayMatchBucket(bucket, bucket_count)) continue;
    if (!tablets.range ||
        !tablets.range->AppendPartitionTablets(bucket, bounds.primary_keys, tablets.handles)) {
      tablets.missing_partition_key = schema::MakePartition(bucket, range).lower;
      break;
    }
  }
  return tablets;
}

bool CachedTable::IsPartitionUsable(std::string_view partition_key) const {
  const RangeLocationsRef* range = FindRange(GetRangeKey(partition_key));
  return range != nullptr &&
         (*range)->IsPartitionUsable(schema::PartitionSchema::GetBucket(partition_key));
}

bool CachedTable::IsPartitionListed(std::string_view partition_key) const {
  const RangeLocationsRef* range = FindRange(GetRangeKey(partition_key));
  return range != nullptr &&
         (*range)->IsPartitionListed(schema::PartitionSchema::GetBucket(partition_key));
}

bool CachedTable::IsAbsent(std::string_view partition_key, const LookupCoverage& coverage) const {
  return coverage.is_confirmed && coverage.Contains(partition_key) &&
         !IsPartitionListed(partition_key);
}

void CachedTable::MarkDropped(Tablet& tablet) {
  tablet.is_dropped = true;
  ++generation_;
}

bool CachedTable::ApplySplit(Tablet& parent, const proto::TabletError& error) {
  if (parent.IsRetired()) return true;
  const proto::TabletSplit& split = error.split();
  const schema::KeyRange& keys = parent.bounds.primary_keys;
  if (split.split_key() == keys.lower || !keys.Contains(split.split_key()) ||
      std::min(split.left_tablet_id(), split.right_tablet_id()) <= parent.id.value()) {
    return false;
  }
  context_.runtime().metrics.CountEvent("splits_followed_total");
  // The removal of a range would have marked `parent` dropped.
  (*FindRange(GetRangeKey(parent.bounds.partition.lower)))->ApplySplit(parent, error, servers_);
  ++generation_;
  if (parent.unlisted_depth >= kMaxUnlistedDepth) RefreshLocation(parent);
  return true;
}

void CachedTable::ConfirmRange(Tablet& tablet) {
  tablet.confirmation_time = context_.scheduler().GetTime();
  if (const RangeLocationsRef* range = FindRange(GetRangeKey(tablet.bounds.partition.lower))) {
    (*range)->confirmation_time = context_.scheduler().GetTime();
  }
}

bool CachedTable::IsRangeConfirmed(const Tablet& tablet) const {
  const RangeLocationsRef* range = FindRange(GetRangeKey(tablet.bounds.partition.lower));
  const MonotonicTime now = context_.scheduler().GetTime();
  const CoreOptions& options = context_.options();
  return range != nullptr &&
         now < (*range)->confirmation_time + options.range_confirmation_lifetime &&
         now < tablet.confirmation_time + options.tablet_confirmation_lifetime;
}

void CachedTable::LookUpTablets(std::string partition_key, ResultCallback<LookupCoverage> on_done) {
  lookup_waiters_.push_back({std::move(partition_key), std::move(on_done)});
  if (is_looking_up_) return;
  is_looking_up_ = true;
  context_.scheduler().RunAfterIo([this] { StartLookup(); });
}

// A large table is looked up in groups of neighboring ranges, across all hash buckets, so that a
// client of a few ranges does not fetch the others. The groups are counted from the last range, and
// together contain every key.
schema::KeyRange CachedTable::ChooseRangeKeys(std::string_view partition_key) const {
  const std::vector<schema::KeyRange>& ranges = description_->ranges;
  const size_t bucket_count = description_->partition_schema.bucket_count();
  const size_t max_tablet_count = context_.options().lookup_tablet_count;
  if (ranges.size() * bucket_count <= max_tablet_count) return {};
  const size_t group_size =
      std::max<size_t>(max_tablet_count / kRangeGroupDivisor / bucket_count, 1);
  const size_t later_range_count =
      ranges.end() - std::ranges::upper_bound(ranges.begin() + 1, ranges.end(),
                                              GetRangeKey(partition_key), {},
                                              &schema::KeyRange::lower);
  const size_t end = ranges.size() - later_range_count / group_size * group_size;
  return {end > group_size ? ranges[end - group_size].lower : "",
          end < ranges.size() ? ranges[end].lower : ""};
}

void CachedTable::PrefetchTablets(Task on_done) {
  std::string partition_key(schema::kBucketBytes, '\0');
  if (!description_->ranges.empty()) partition_key += description_->ranges.back().lower;
  PrefetchTabletsFrom(std::move(partition_key), std::move(on_done));
}

void CachedTable::PrefetchTabletsFrom(std::string partition_key, Task on_done) {
  LookUpTablets(std::move(partition_key),
                [this, on_done = std::move(on_done)](const auto& coverage) mutable {
                  if (!coverage.ok() || coverage->partition_keys.upper.empty() ||
                      fetched_tablet_count_ >= context_.options().lookup_tablet_count) {
                    return on_done();
                  }
                  std::string next_key = coverage->partition_keys.upper;
                  // The next page must be of the same group of ranges.
                  if (!coverage->range_keys.Contains(GetRangeKey(next_key))) return on_done();
                  PrefetchTabletsFrom(std::move(next_key), std::move(on_done));
                });
}

void CachedTable::RefreshLocation(const Tablet& tablet) {
  stale_partition_keys_.insert(tablet.bounds.partition.lower);
  if (std::exchange(is_refreshing_locations_, true)) return;
  const CoreOptions& options = context_.options();
  Random& random = context_.runtime().random;
  const MonotonicTime start_time =
      std::max(context_.scheduler().GetTime() + random.AddJitter(options.min_retry_delay),
               last_location_refresh_time_ + random.AddJitter(options.lookup_delay));
  context_.scheduler().ScheduleTimer(start_time, [this] { RefreshLocationsFrom(""); });
}

// One pass in key order, with one lookup per page that has a stale tablet. A tablet that is left
// out is reported again by its call's next failure.
void CachedTable::RefreshLocationsFrom(const std::string& partition_key) {
  const auto stale_key = stale_partition_keys_.lower_bound(partition_key);
  if (stale_key == stale_partition_keys_.end()) return FinishLocationRefresh();
  LookUpTablets(*stale_key, [this, key = *stale_key](const auto& coverage) {
    if (!coverage.ok()) return FinishLocationRefresh();
    absl::erase_if(stale_partition_keys_,
                   [&](const std::string& other_key) { return coverage->Contains(other_key); });
    RefreshLocationsFrom(key + '\0');
  });
}

void CachedTable::FinishLocationRefresh() {
  stale_partition_keys_.clear();
  is_refreshing_locations_ = false;
  last_location_refresh_time_ = context_.scheduler().GetTime();
}

void CachedTable::StartLookup() {
  is_looking_up_ = !lookup_waiters_.empty();
  if (!is_looking_up_) return;
  // The oldest waiter decides. Ranges that fit one page are fetched whole.
  schema::KeyRange range_keys = ChooseRangeKeys(lookup_waiters_.front().partition_key);
  const std::string start_key = fits_one_page_ ? "" : lookup_waiters_.front().partition_key;
  proto::GetLocationsRequest request;
  request.set_table_id(description_->id.value());
  request.set_supports_splits(true);
  request.set_partition_start(start_key);
  request.mutable_range_keys()->set_lower(range_keys.lower);
  request.mutable_range_keys()->set_upper(range_keys.upper);
  const bool is_sequential = !start_key.empty() && start_key == next_page_key_;
  request.set_max_tablet_count(static_cast<uint32_t>(std::min<uint64_t>(
      context_.options().lookup_tablet_count * (is_sequential ? kReadAheadFactor : 1),
      UINT32_MAX)));
  proto::GetLocationsRequest stale_request = request;
  stale_request.set_allow_stale(true);
  const bool may_ask_follower = MayAskFollower(lookup_waiters_.front().partition_key);
  auto on_done = [this, start_key, range_keys = std::move(range_keys),
                  request_generation = generation_, waiters = std::exchange(lookup_waiters_, {})](
                     const absl::StatusOr<proto::GetLocationsResponse>& response) mutable {
    const absl::Status status = RecordMasterStatus(response.status());
    const uint64_t old_generation = generation_;
    absl::StatusOr<LookupCoverage> coverage =
        status.ok() ? MergeLocations(start_key, range_keys, *response, request_generation)
                    : absl::StatusOr<LookupCoverage>(status);
    FinishLookup(std::move(waiters), coverage, generation_ != old_generation);
  };
  context_.runtime().metrics.CountEvent("location_lookups_total");
  const MonotonicTime deadline =
      context_.scheduler().ComputeDeadline(context_.options().attempt_timeout);
  if (may_ask_follower) {
    masters_.CallAnyMaster<proto::GetLocationsResponse>(
        proto::METHOD_GET_LOCATIONS, std::move(stale_request), deadline, std::move(on_done));
  } else {
    masters_.Call<proto::GetLocationsResponse>(
        proto::METHOD_GET_LOCATIONS, std::move(request), deadline, std::move(on_done),
        std::make_unique<proto::GetLocationsRequest>(std::move(stale_request)));
  }
}

// Followers share the load of filling cold caches. The leader is asked about a tablet that is
// cached but failing, a key outside the known ranges, a new version, and whatever a follower left
// open.
bool CachedTable::MayAskFollower(std::string_view partition_key) const {
  if (lookup_retry_.failure_count > 0 || IsPartitionListed(partition_key)) return false;
  if (absl::IsNotFound(master_status_)) return false;
  if (entries_.empty()) return true;
  const std::string_view range_key = GetRangeKey(partition_key);
  return HasCurrentLocations() &&
         std::ranges::any_of(description_->ranges, [&](const schema::KeyRange& range) {
           return range.Contains(range_key);
         });
}

void CachedTable::FinishLookup(std::vector<LookupWaiter> waiters,
                               const absl::StatusOr<LookupCoverage>& result,
                               bool has_cache_changed) {
  const std::string& first_key = waiters.front().partition_key;
  const bool is_resolved = result.ok() && result->is_confirmed &&
                           (IsPartitionUsable(first_key) || IsAbsent(first_key, *result));
  std::vector<LookupWaiter> later_waiters = std::exchange(lookup_waiters_, {});
  std::erase_if(waiters, [&](LookupWaiter& waiter) {
    if (!result.ok() || result->Contains(waiter.partition_key)) return false;
    lookup_waiters_.push_back(std::move(waiter));
    return true;
  });
  std::erase_if(later_waiters, [&](LookupWaiter& waiter) {
    if (result.ok() && result->Contains(waiter.partition_key) &&
        IsPartitionUsable(waiter.partition_key)) {
      return false;
    }
    lookup_waiters_.push_back(std::move(waiter));
    return true;
  });
  for (LookupWaiter& waiter : waiters) waiter.on_done(result);
  for (LookupWaiter& waiter : later_waiters)
    waiter.on_done(
        LookupCoverage{result->partition_keys, result->range_keys, /*is_confirmed=*/false});

  if (is_resolved || has_cache_changed || lookup_waiters_.empty()) {
    lookup_retry_ = {};
    StartLookup();
  } else {
    context_.scheduler().RecordFailure(lookup_retry_);
    context_.scheduler().ScheduleRetry(lookup_retry_, [this] { StartLookup(); });
  }
}

void CachedTable::UpdateBucketLayout(const proto::GetLocationsResponse& response) {
  schema::BucketLayout layout;
  for (const proto::KeyRange& step : response.bucket_steps()) {
    layout.AppendRange(step.lower(), step.bucket_count());
  }
  if (layout.empty() || layout == bucket_layout_) return;
  // The bucket count of a range never changes, so a range with another count was dropped.
  RemoveRanges({}, [&](const RangeLocations& cached) {
    return !layout.HasBucketCount(cached.range(), cached.bucket_count());
  });
  bucket_layout_ = std::move(layout);
  ++generation_;
}

absl::StatusOr<LookupCoverage> CachedTable::MergeLocations(
    std::string_view start_key, const schema::KeyRange& range_keys,
    const proto::GetLocationsResponse& response, std::optional<uint64_t> request_generation) {
  // A split that the client has followed since its request may be later than the page.
  const uint64_t first_certain_id = response.lists_all_splits() && generation_ == request_generation
                                        ? UINT64_MAX
                                        : response.first_certain_tablet_id();
  LookupCoverage coverage{.partition_keys = {.lower = std::string(start_key)},
                          .range_keys = range_keys};
  // The response may just be late, so only a later request can prove a rollback.
  if (response.is_confirmed() && response.table_version() < GetKnownVersion()) {
    RefreshDescription([](const absl::Status& /*status*/) {});
  }
  if (response.table_version() < location_version_) return coverage;
  NYALA_ASSIGN_OR_RETURN(const auto locations, rpc::DecodeLocations(response));
  coverage.is_confirmed = response.is_confirmed();
  schema::KeyRange& keys = coverage.partition_keys;
  if (!locations.empty()) {
    keys.lower =
        std::min(keys.lower, rpc::ExpandLocation(response, locations.front()).partition_start());
    if (response.has_more()) {
      keys.upper = rpc::ExpandLocation(response, locations.back()).partition_end();
      next_page_key_ =
          schema::MakePartition(locations.back().bucket + 1, {response.ranges(0).lower()}).lower;
    }
  }
  if (start_key.empty()) fits_one_page_ = !response.has_more();
  // Scans need the description of this version, perhaps when no master answers any more.
  if (response.table_version() > std::max(location_version_, description_->version)) {
    RefreshDescription([](const absl::Status& /*status*/) {});
  }
  location_version_ = response.table_version();
  UpdateBucketLayout(response);
  context_.ObserveTimestamp(response.table_timestamp());
  std::vector<uint32_t> server_numbers;
  for (const proto::ServerAddress& server : response.servers()) {
    server_numbers.push_back(
        server_numbering_.GetNumber(&servers_.AddServer(server, /*is_from_master=*/true)));
  }

  // This version is at least as new as the one that listed the cached tablets.
  RemoveUnlistedRanges(coverage, response);
  const std::vector<RangeLocationsRef> ranges = AddListedRanges(response);
  auto first = locations.begin();  // Of the partition.
  for (auto last = first; last != locations.end(); ++last) {
    if (last->lineage != nullptr && !last->lineage->key_end().empty()) continue;
    const size_t new_tablet_count = ranges[last->range_index]->ApplyPartition(
        response, {std::exchange(first, last + 1), last + 1}, first_certain_id, server_numbers,
        servers_);
    generation_ += new_tablet_count;
    fetched_tablet_count_ += new_tablet_count;
  }
  return coverage;
}

// Visits only the ranges that overlap `range_keys`.
void CachedTable::RemoveRanges(const schema::KeyRange& range_keys,
                               absl::FunctionRef<bool(const RangeLocations&)> is_dropped) {
  const auto first = std::ranges::partition_point(
      entries_, [&](const Entry& entry) { return entry.EndsBefore(range_keys.lower); });
  const auto last = std::partition_point(first, entries_.end(), [&](const Entry& entry) {
    return range_keys.upper.empty() || entry.locations->range().lower < range_keys.upper;
  });
  const auto removed = std::remove_if(first, last, [&](const Entry& entry) {
    if (!is_dropped(*entry.locations)) return false;
    entry.locations->MarkDropped();
    ++generation_;
    return true;
  });
  entries_.erase(removed, last);
}

// A range is dropped as a whole, so one covered tablet that the page lacks proves that.
void CachedTable::RemoveUnlistedRanges(const LookupCoverage& coverage,
                                       const proto::GetLocationsResponse& response) {
  const schema::KeyRange& keys = coverage.partition_keys;
  const uint32_t first_bucket = schema::PartitionSchema::GetBucket(keys.lower);
  const auto& listed = response.ranges();
  // The next bucket covers each range that a later one does.
  for (const uint32_t bucket : {first_bucket, first_bucket + 1}) {
    schema::KeyRange covered = schema::MakePartition(bucket, coverage.range_keys);
    covered.lower = std::max(covered.lower, keys.lower);
    if (!keys.upper.empty()) covered.upper = std::min(covered.upper, keys.upper);
    if (covered.upper <= covered.lower) continue;
    RemoveRanges(schema::PartitionSchema::GetRange(covered.lower, covered.upper),
                 [&](const RangeLocations& cached) {
                   if (bucket >= cached.bucket_count()) return false;
                   const auto match = std::partition_point(
                       listed.begin(), listed.end(), [&](const proto::KeyRange& range) {
                         return range.lower() < cached.range().lower;
                       });
                   return match == listed.end() || !IsSameRange(cached, *match);
                 });
  }
}

// A listed range may reach beyond the requested range keys. What it overlaps there was dropped.
std::vector<RangeLocationsRef> CachedTable::AddListedRanges(
    const proto::GetLocationsResponse& response) {
  std::vector<RangeLocationsRef> ranges;
  std::vector<Entry> new_entries;
  for (const proto::KeyRange& listed : response.ranges()) {
    const RangeLocationsRef* cached = FindRange(listed.lower());
    if (cached != nullptr && IsSameRange(**cached, listed)) {
      ranges.push_back(*cached);
      continue;
    }
    schema::KeyRange range{listed.lower(), listed.upper()};
    RemoveRanges(range, [](const RangeLocations&) { return true; });
    ranges.push_back(std::make_shared<RangeLocations>(std::move(range), listed.bucket_count(),
                                                      server_numbering_,
                                                      context_.scheduler().GetTime()));
    new_entries.push_back(
        {ComputePrefix(listed.lower()),
         listed.upper().empty() ? absl::Uint128Max() : ComputePrefix(listed.upper()),
         ranges.back()});
  }
  const auto first_new = entries_.insert(entries_.end(), new_entries.begin(), new_entries.end());
  std::ranges::inplace_merge(entries_, first_new, [](const Entry& left, const Entry& right) {
    return left.locations->range().lower < right.locations->range().lower;
  });
  return ranges;
}

}  // namespace nyala::client
