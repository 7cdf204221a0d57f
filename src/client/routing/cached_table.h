// One table's cached description and tablet locations.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/functional/function_ref.h"
#include "absl/numeric/int128.h"
#include "base/callback_guard.h"
#include "client/core_context.h"
#include "client/routing/master_client.h"
#include "client/routing/range_locations.h"
#include "client/routing/server_directory.h"
#include "client/routing/tablet.h"
#include "client/table_handle.h"
#include "proto/master.pb.h"
#include "schema/tablet_bounds.h"

namespace nyala::client {

// What one lookup has shown. It says nothing about operations that start later, so it is not
// cached.
struct LookupCoverage {
  bool Contains(std::string_view partition_key) const;

  schema::KeyRange partition_keys;
  schema::KeyRange range_keys;  // Restricts `partition_keys` in each hash bucket.
  bool is_confirmed = false;
};

struct OverlappingTablets {
  RangeLocationsRef range;
  std::vector<TabletHandle> handles;  // Of `range`, ordered by partition and then by primary key.
  // Of the first partition that needs a lookup. If it is set, `handles` is incomplete.
  std::optional<std::string> missing_partition_key;
};

// At most one lookup and one refresh are in flight; requests that arrive meanwhile share the next.
// Callbacks never run inside a call. A transient error means that the caller may ask again at once,
// and NotFound that the table was dropped.
class CachedTable {
 public:
  CachedTable(CoreContext& context, MasterClient& masters, ServerDirectory& servers,
              TableDescriptionRef description);

  const SharedDescription& shared_description() const { return shared_description_; }
  const TableDescriptionRef& description() const { return description_; }

  // Ignores a description that is not newer. With rolling ranges, the cache fetches the new ranges
  // ahead of need from then on, for as long as the table has a handle.
  void UpdateDescription(TableDescriptionRef description);

  // Reads the description from the confirmed leader, in a request that starts after this call. If
  // that is older than what the cache had before, the catalog was rolled back, and it replaces all.
  void RefreshDescription(StatusCallback on_done);

  // Likewise, in a request of its own. See GetTableRequest::fence_timestamp.
  void FenceDescription(Timestamp fence_timestamp, MonotonicTime deadline, StatusCallback on_done,
                        bool is_timestamp_from_user = false);

  // For a caller that knows description() to be outdated. Asks the leader master, and after a delay
  // the other masters and the tablet servers. The result may be outdated too, or the same as
  // before.
  void AwaitNewerDescription(StatusCallback on_done);

  // The time since the table was first opened, or since the start of the last request that the
  // leader master has answered with a description.
  Duration ComputeConfirmationAge() const;

  // Whether a lookup has shown a later version than that of description().
  bool IsDescriptionOutdated() const { return location_version_ > description_->version; }

  // Whether a lookup has shown the version of description().
  bool HasCurrentLocations() const { return location_version_ >= description_->version; }

  // That of the cached tablets, which may be newer or older than description(). It changes only
  // with generation().
  const schema::BucketLayout& bucket_layout() const { return bucket_layout_; }

  // Null if the tablet is not cached, or is dropped. Valid until the next call of any method.
  const TabletRef* FindTablet(std::string_view partition_key, std::string_view primary_key) const;

  // The tablets of `range` that overlap `bounds`, in the hash buckets that `pruner` allows. `range`
  // must be one of description(), and overlap bounds.GetRange().
  OverlappingTablets ListOverlappingTablets(const schema::KeyRange& range,
                                            const schema::TabletBounds& bounds,
                                            const schema::PartitionPruner& pruner) const;

  // Null unless a tablet of the range is cached. Valid until the cache changes.
  const RangeLocationsRef* FindRange(std::string_view range_key) const;

  // Whether `coverage` proves that no range holds `partition_key`.
  bool IsAbsent(std::string_view partition_key, const LookupCoverage& coverage) const;

  // Fetches a page of tablets that includes `partition_key`. Confirmed coverage comes from a
  // request that started after this call.
  void LookUpTablets(std::string partition_key, ResultCallback<LookupCoverage> on_done);

  // Fetches up to `lookup_tablet_count` tablets; of a table with more, its last ranges. Best
  // effort.
  void PrefetchTablets(Task on_done);

  // Asks for the members of a tablet that no known replica serves, after a jittered delay.
  void RefreshLocation(const Tablet& tablet);

  void MarkDropped(Tablet& tablet);

  // Retires `parent`, which has answered TABLET_SPLIT. Returns false if `error` is malformed.
  bool ApplySplit(Tablet& parent, const proto::TabletError& error);

  // `tablet` has answered as a leader, so it has not split, and the drop of its range has not
  // finished.
  void ConfirmRange(Tablet& tablet);
  // Whether any tablet of the range of `tablet` has done so recently, and `tablet` cannot have
  // split so long ago that its replicas are about to be deleted.
  bool IsRangeConfirmed(const Tablet& tablet) const;

  // Caches a page that starts at `start_key`, of the ranges that overlap `range_keys`.
  // `request_generation` is generation() at the time of the request.
  absl::StatusOr<LookupCoverage> MergeLocations(
      std::string_view start_key, const schema::KeyRange& range_keys,
      const proto::GetLocationsResponse& response,
      std::optional<uint64_t> request_generation = std::nullopt);

  // Rises whenever FindTablet() may give another result.
  uint64_t generation() const { return generation_; }

  // Why an operation that needs a lookup or a refresh has timed out.
  std::string DescribeMasterDelay() const;

 private:
  // The prefixes of the range's bounds decide most searches without reading the range.
  struct Entry {
    bool EndsBefore(std::string_view range_key) const {
      return !locations->range().upper.empty() && locations->range().upper <= range_key;
    }

    absl::uint128 start_prefix;
    absl::uint128 end_prefix;
    RangeLocationsRef locations;
  };

  struct LookupWaiter {
    std::string partition_key;
    ResultCallback<LookupCoverage> on_done;
  };

  // The table's version, and GetTableResponse.child_tablet_count.
  using SplitState = std::pair<uint64_t, uint64_t>;

  bool IsPartitionListed(std::string_view partition_key) const;
  bool IsPartitionUsable(std::string_view partition_key) const;
  schema::KeyRange ChooseRangeKeys(std::string_view partition_key) const;
  void PrefetchTabletsFrom(std::string partition_key, Task on_done);
  void RemoveRanges(const schema::KeyRange& range_keys,
                    absl::FunctionRef<bool(const RangeLocations&)> is_dropped);
  void RemoveUnlistedRanges(const LookupCoverage& coverage,
                            const proto::GetLocationsResponse& response);
  std::vector<RangeLocationsRef> AddListedRanges(const proto::GetLocationsResponse& response);
  void UpdateBucketLayout(const proto::GetLocationsResponse& response);
  void SetDescription(const TableDescription& description);
  uint64_t GetKnownVersion() const { return std::max(description_->version, location_version_); }
  absl::Status AcceptRollback(const proto::TableInfo& info);
  void StartRefresh();
  absl::Status AcceptTableInfo(const proto::TableInfo& info);
  proto::GetTableRequest MakeStaleRequest() const;
  void AskAnyMaster();
  void AskTabletServers(uint64_t first_index, uint32_t asked_count);
  void HandleStaleResponse(const proto::GetTableResponse& response);
  void FinishDescriptionWait(const absl::Status& status);
  void ScheduleSplitCheck();
  void CheckForSplits();
  void RefreshStalePartitions(SplitState state);
  void ScheduleRollingRefresh();
  void RefreshRollingRanges();
  void LookUpFutureRanges();
  void RefreshLocationsFrom(const std::string& partition_key);
  void FinishLocationRefresh();
  void StartLookup();
  void FinishLookup(std::vector<LookupWaiter> waiters, const absl::StatusOr<LookupCoverage>& result,
                    bool has_cache_changed);
  bool MayAskFollower(std::string_view partition_key) const;
  absl::Status RecordMasterStatus(absl::Status status);

  CoreContext& context_;
  MasterClient& masters_;
  ServerDirectory& servers_;
  SharedDescription shared_description_;
  TableDescriptionRef description_;
  absl::Status master_status_;       // Of the last lookup or refresh.
  MonotonicTime confirmation_time_;  // See ComputeConfirmationAge().
  int64_t confirmation_wall_time_nanos_;

  ServerNumbering server_numbering_;
  std::vector<Entry> entries_;  // Disjoint, in range key order.
  size_t fetched_tablet_count_ = 0;
  std::string next_page_key_;      // Of the bucket that follows the last page.
  uint64_t location_version_ = 0;  // The highest table version in any lookup.
  schema::BucketLayout bucket_layout_;
  uint64_t generation_ = 0;
  uint64_t rollback_count_ = 0;  // Versions are comparable only while it stays the same.
  bool fits_one_page_ = true;    // The ranges of one lookup, unless a lookup has shown otherwise.

  std::vector<StatusCallback> refresh_waiters_;
  bool is_refreshing_ = false;
  std::vector<StatusCallback> description_waiters_;
  std::optional<CallbackGuard> description_wait_guard_;  // Set while there are such waiters.
  TableDescriptionRef outdated_description_;             // Likewise.
  bool is_rolling_refresh_scheduled_ = false;
  bool is_split_check_scheduled_ = false;
  SplitState refreshed_split_state_;  // Every cached partition was looked up in it, or later.
  std::vector<LookupWaiter> lookup_waiters_;
  bool is_looking_up_ = false;
  RetryState lookup_retry_;  // Counts lookups that left their key unresolved.
  absl::btree_set<std::string> stale_partition_keys_;
  bool is_refreshing_locations_ = false;
  MonotonicTime last_location_refresh_time_;
};

}  // namespace nyala::client
