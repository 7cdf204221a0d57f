// Reads the tablets of a change stream.
//
// A *span* is an interval of the primary keys of one partition, with the position up to which its
// versions have been queued. It is *bound* to the tablet that has its keys, and divided when that
// splits.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/callback_guard.h"
#include "client/changes/change_dispatcher.h"
#include "client/changes/change_queue.h"
#include "client/changes/table_watcher.h"

namespace nyala::client {

class SpanReader {
 public:
  // No method destroys the reader.
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void OnRowsQueued() = 0;
    // Every span has answered since the last StartRound().
    virtual void OnRoundCompleted() = 0;
    virtual void OnDescriptionOutdated() = 0;
    virtual void OnFailure(const absl::Status& status) = 0;
  };

  SpanReader(CoreContext& context, ServerDirectory& servers, ChangeDispatcher& dispatcher,
             CachedTable& table, ChangeQueue& queue, Listener& listener);
  ~SpanReader();

  // Follows the ranges and the schema of `description`, which the queue has been given.
  void SetDescription(TableDescriptionRef description);

  // Fences each tablet that has had no rows since the last call.
  void StartRound();

  // Sends the reads that are due, as far as the queue has room.
  void DispatchReads();

  void SetHorizon(std::optional<Timestamp> horizon);  // See ChangeSource.

  // All versions of all spans up to it have been queued. Unset without spans.
  std::optional<Timestamp> ComputeMinTimestamp() const;
  size_t span_count() const { return spans_.size(); }

  // Why the resolved timestamp does not advance.
  std::string DescribeDelay() const;

 private:
  struct Call;

  struct Span {
    schema::TabletBounds bounds;
    bool has_other_consumers = false;
    proto::ChangePosition position;
    TabletRef tablet;  // Null while it is unbound.
    std::shared_ptr<Call> call;
    uint64_t page_bytes = 0;  // For the next call.
    bool is_due = false;      // It is to be read, after `call` if it has one.
    bool needs_fence = false;
    bool had_rows = false;  // In this round.
    // See ReadChangesRequest. `tablet` must have the version, unless its timestamp is 0. If it is
    // shared, the tablet of any one span of the partition that shares it must. A span stops sharing
    // it alone only if its tablet lacks it.
    proto::ReceivedVersion received_version;
    bool is_version_shared = false;
    uint64_t leadership_id = 0;
    Timestamp delete_timestamp = 0;  // Of the last deletes, until a leader has checked them.
    MonotonicTime next_delete_check_time;
  };

  void RemoveSpans(const TableDescription& description);
  void AddPartition(const Span& partition, const proto::ChangeCursor& cursor);
  Span& AddSpan(Span span);
  void RecordPosition(const Span& span);
  void BindSpans();
  bool BindSpan(Span& span);
  void UnbindSpan(Span& span);
  void LookUpPartition(const std::string& partition_key);
  void MarkDue(Span& span);
  void SetNeedsFence(Span& span, bool needs_fence);
  void ShrinkFailingCall(Span& span);
  void EndCall(Span& span);
  void HandleChangedTablets(const proto::WatchTableResponse& response);
  void HandlePages(std::span<const ChangePage> pages, ColumnBatch rows);
  std::vector<Span*> ListSpansSharingVersion(const Span& span) const;
  void ClaimSharedVersion(Span& span);
  absl::Status CheckHistory(const ChangePage& page);
  void RecordReceivedVersion(Span& span, const ChangePage& page, const ColumnBatch& rows,
                             size_t first_row_index);
  void HandleFailure(Span& span, const CallFailure& failure);
  void CheckRound();

  CoreContext& context_;
  ChangeDispatcher& dispatcher_;
  CachedTable& table_;
  ChangeQueue& queue_;
  Listener& listener_;
  TableWatcher watcher_;
  TableDescriptionRef description_;
  std::shared_ptr<const ChangeParameters> parameters_;
  uint64_t group_id_ = 0;

  std::vector<std::unique_ptr<Span>> spans_;
  std::vector<Span*> unbound_spans_;
  absl::btree_multimap<TabletId, Span*> bound_spans_;
  std::deque<Span*> due_spans_;  // Those that are due, are bound, and have no call.
  std::optional<Timestamp> horizon_;
  std::vector<Span*> parked_spans_;  // Taken from `due_spans_`, because they are at the horizon.
  uint64_t requested_bytes_ = 0;
  size_t unfenced_span_count_ = 0;
  bool is_round_open_ = false;
  bool is_looking_up_ = false;
  std::string last_lookup_key_;  // Of this round.
  CallbackGuard guard_;
};

}  // namespace nyala::client
