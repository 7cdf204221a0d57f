// Applies a change stream to a standby table, in rounds that each end with a checkpoint.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/executor.h"
#include "standby/rollback.h"
#include "standby/table_definition.h"
#include "standby/table_session.h"

namespace nyala::standby {

// A round has a *target*, a timestamp of the source. It writes the changes up to the target, and
// holds the later ones. Once the stream has resolved the target and the writes have ended, a
// snapshot of the standby equals the source's at the target, and the two timestamps are a
// *checkpoint*. A round ends without one while the source's masters do not answer. While the
// resolved timestamp stands still, the target follows the received changes.
//
// A drop of a range is *pending* until a checkpoint at or after it, and is committed together with
// that. Until then the previous checkpoint needs the range.
class ChangeApplier {
 public:
  // Continues from `progress`, and keeps it up to date.
  ChangeApplier(const StandbyOptions& options, FailureHandler& failures, TableClient& source,
                TableSession& session, proto::StandbyProgress& progress)
      : options_(options),
        failures_(failures),
        source_(source),
        session_(session),
        progress_(progress) {}

  void Start();

 private:
  // Of the call that precedes a checkpoint. The answer to an overdue one permits none.
  enum class CounterCall { kNone, kAwaited, kOverdue };

  // The stream's changes up to `cursor`, except those after `target`.
  struct StreamPrefix {
    std::optional<ChangeCursor> cursor;
    Timestamp target = 0;
  };

  void OpenStream();
  void ReopenStreamLater();
  void ReadBatch();
  void HandleStreamFailure(const absl::Status& status);
  void Advance();
  void ReleaseRowsOfStalledRound();
  // For the first batch: whether the source has replaced ranges only with its last drop.
  bool CanEndRoundAtLastDrop() const;
  // Returns whether the rows of `next_batch_` may follow.
  bool AdoptDescription();
  // Whether the source lacks a range of the last checkpoint, and has no record of its drop.
  bool HasLostRange() const;
  // Of the pending drops that a range of the source overlaps.
  std::vector<schema::KeyRange> ListReplacedRanges() const;
  bool HasEarlyRowOfNewRange(const RowSlice& slice) const;
  void RestartWithEarlyDrop();
  void AcceptRows(ChangeBatch batch);
  void RaiseTarget(Timestamp timestamp);
  // Moves the rows up to the target from `slice` to `ready_slices_`.
  void ReleaseRows(RowSlice& slice);
  void WriteReadyRows();
  void UpdateResumePosition();
  void EndRound();
  void FinishCounterCall(MonotonicTime start_time, const absl::Status& status);
  void SkipCheckpoint();
  void CommitCheckpoint(Timestamp standby_timestamp);
  // Sets `has_free_name_` if the standby has its interim name, and no table has the source's.
  void CheckSourceName();
  // Gives the standby the definition of `description_`, without the rows in `dropped_ranges`.
  // `progress` replaces `progress_` in the same step.
  void AlterStandby(std::vector<schema::KeyRange> dropped_ranges,
                    std::optional<proto::StandbyProgress> progress, bool is_name_free = true);

  const StandbyOptions& options_;
  FailureHandler& failures_;
  TableClient& source_;
  TableSession& session_;
  proto::StandbyProgress& progress_;

  std::shared_ptr<client::ChangeSource> stream_;
  Timer reopen_timer_{source_.runtime.executor};
  bool is_resumed_ = false;  // The stream starts after the checkpoint.
  bool is_reading_ = false;
  std::optional<ChangeBatch> next_batch_;
  TableDescriptionRef description_;  // Of the source.
  std::vector<DroppedRange> pending_drops_;
  std::optional<Rollback> rollback_;
  bool is_checking_name_ = false;
  bool has_free_name_ = false;
  CounterCall counter_call_ = CounterCall::kNone;
  Duration counter_latency_{};
  Timer counter_timer_{source_.runtime.executor};

  Timestamp target_ = 0;                // The standby has no later change.
  std::optional<ChangeCursor> cursor_;  // After the last accepted batch.
  Timestamp resolved_timestamp_ = 0;
  MonotonicTime resolution_time_;   // When that last rose.
  Duration resolution_interval_{};  // Since the rise before.
  bool is_stalled_ = false;         // The target has followed the changes since that rise.
  Timer stall_timer_{source_.runtime.executor};
  bool has_round_ended_ = false;
  bool has_horizon_ = false;  // For the rest of the round, the stream stops at the target.
  bool is_busy_ = false;      // With a checkpoint or an alteration, so nothing may be written.
  std::deque<RowSlice> held_slices_;  // In the stream's order.
  uint64_t held_bytes_ = 0;
  Timestamp max_held_timestamp_ = 0;
  std::vector<RowSlice> ready_slices_;
  StreamPrefix sent_prefix_;                      // It is written, or in a write in progress.
  std::list<StreamPrefix> write_start_prefixes_;  // Its value before each write in progress.
  MonotonicTime next_span_update_time_;
};

}  // namespace nyala::standby
