// A tablet leader's writes and alterations, from their arrival until they are applied.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"
#include "base/shared_buffer.h"
#include "base/units.h"
#include "replication/command_compression.h"
#include "replication/state_machine.h"
#include "storage/pod_buffer.h"
#include "tserver/table_metadata.h"
#include "tserver/tablet_change.h"
#include "tserver/tablet_command.h"
#include "tserver/write/merge_budget.h"
#include "tserver/write/row_evaluator.h"
#include "tserver/write/row_reader.h"
#include "tserver/write/write_call.h"

namespace nyala::tserver {

class Tablet;

// Of the rows that one write sends to one tablet.
inline constexpr size_t kMaxWriteBytes = 64 * kMiB;

struct WriteAttempt {
  std::shared_ptr<WriteCall> call;
  uint32_t write_index = 0;
  schema::SchemaVersion schema_version = 0;
  WriteIdentity identity;
  std::string_view rows;          // Untrusted; lies in the attachment of `call`.
  uint64_t max_merged_bytes = 0;  // Its share of TabletServerOptions::max_merged_bytes.
  TaskAttempt task_attempt = {};
  uint64_t bounds_checksum = 0;

  // Set by WritePipeline::ValidateRows(), for `schema_version`.
  bool is_validated = false;
  bool needs_existing_rows = false;
  bool needs_existing_values = false;
  bool needs_existing_cells = false;
  bool has_invalid_values = false;
  bool has_conditions_or_groups = false;
  absl::Status batch_status;

  // The encoded command. Until it is proposed, both are empty or hold `rows` with no row errors.
  SharedBuffer payload;
  replication::PreparedCommand prepared_command;
};

// Proposes writes in arrival order. A write is evaluated against the state that the log will have
// when it is applied: the unapplied proposals, then the memtables, then the segments. Nothing is
// proposed while segments are being read, or while an alteration is unapplied, so that state and
// its schema hold still in between.
//
// Used only while the replica is a ready leader or has applied a split, and allocates nothing while
// it is idle.
class WritePipeline {
 public:
  using AlterationCallback = absl::AnyInvocable<void(std::optional<proto::TabletError>)>;

  explicit WritePipeline(Tablet& tablet) : tablet_(tablet) {}

  // Optional before SubmitWrite(): validates the rows, and encodes and compresses those that need
  // no evaluation. Changes only `attempt`, so it may be called in Executor::RunInParallel().
  void PrepareWrite(WriteAttempt& attempt) const;

  void SubmitWrite(WriteAttempt attempt);

  // `on_done` succeeds once `change`, or a later one, is applied.
  void SubmitAlteration(TabletChange change, AlterationCallback on_done);

  // Called after the tablet has applied the command at `index`.
  void OnApplied(LogIndex index, Timestamp timestamp, std::string_view row_errors);

  // Called periodically while memory for writes is scarce. Returns whether the tablet has applied
  // nothing for several calls, although it has proposed something. It then refuses all writes until
  // it applies a command.
  bool DetectStall();

  // After DetectStall(): tells the calls in progress to retry, which frees their memory and their
  // share of the writes in flight. The proposals stay, and may commit.
  void ReleaseStalledCalls();

  // Answers everything in progress with `error`.
  void Abort(const proto::TabletError& error);

  // Starts to load what the next OnApplied() accesses into the processor's cache.
  void PrefetchFirstProposal() const {
    if (!proposals_.empty()) storage::PrefetchBytes(&proposals_.front(), sizeof(Write));
  }

  bool HasProposedSplit() const;
  bool HasAlterations() const { return !alterations_.empty(); }
  bool IsIdle() const { return queue_.empty() && proposals_.empty() && alterations_.empty(); }

 private:
  struct Write : WriteAttempt {
    bool has_tracked_keys = false;   // In `evaluator_`.
    bool starts_evaluation = false;  // Its values are read before those of other writes.
    bool reads_first_group = false;  // Its share was too small for the group at its start.

    // Set when it is proposed. A repeated attempt has the index of the first, and no payload.
    LogIndex index = 0;
    std::string_view logged_rows;
    bool is_admitted_by_store = false;
    bool is_indexed = false;  // In `proposed_rows_`.
    MergeBudget::Reservation merged_bytes = {};
    // Set by ReleaseStalledCalls(), which clears `call` and `rows`.
    MergeBudget::Reservation stalled_bytes = {};
  };

  struct Alteration {
    TabletChange change;
    AlterationCallback on_done;
    LogIndex index = 0;  // Once it is proposed.
  };

  // The state of the keys that a run of queued writes reads.
  struct Evaluation {
    explicit Evaluation(schema::SchemaRef schema) : evaluator(std::move(schema)) {}

    RowEvaluator evaluator;
    std::vector<std::shared_ptr<WriteCall>> key_owners;
    std::vector<std::string> unknown_keys;  // Those that only the segments can resolve.
    int64_t remaining_value_bytes = 0;      // Values are read from memory until this is negative.
    bool is_reading = false;
    MergeBudget::Reservation group_bytes;  // For a read beyond the first write's share.
  };

  void ProcessQueue();
  Task MakeResumeTask() const;
  // Both return false if the evaluation must wait, and then arrange to resume.
  bool TryIndexVersions();
  bool TryReserveEvaluation(const Write& write);
  void ProcessAlteration();

  // Answers, or attaches to its earlier attempt, a write at the head of the queue that must not be
  // executed. Returns whether it did.
  bool ResolveWithoutExecuting(Write& write);
  std::optional<proto::TabletError> CheckTaskAttempt(const TaskAttempt& attempt) const;
  void RefuseFirstWrite(proto::TabletError error);
  void MoveFirstWriteToProposals(std::list<Write>::iterator position);

  void ValidateRows(WriteAttempt& write, TableMetadata::KeyScratch& scratch) const;
  absl::Status ValidateGroup(const schema::WriteRow& group,
                             TableMetadata::KeyScratch& scratch) const;
  void StartEvaluation();
  void TrackKeys(const Write& write, bool reads_values);
  void OnRowsRead(const std::vector<std::string>& keys, absl::StatusOr<RowReader::Values> values);
  void IndexProposedRows();
  void UnindexProposedRows(const Write& write);
  void ProposeFirstWrite();

  Tablet& tablet_;
  std::list<Write> queue_;
  std::list<Write> proposals_;  // In index order.
  // One for each of `proposals_`, in any order. Searching it is far cheaper than walking that list.
  absl::InlinedVector<WriterId, 2> proposal_writer_ids_;
  std::list<Alteration> alterations_;
  uint8_t stall_check_count_ = 0;  // Since the last applied command.
  bool is_evaluation_deferred_ = false;
  std::shared_ptr<Evaluation> evaluation_;  // A lookup in progress holds a weak reference.
  // The latest unapplied value of each key (nullopt for a delete). Proposals are added only when
  // some write needs an existing row, so a stream of full upserts never pays for it.
  absl::flat_hash_map<std::string_view, std::optional<std::string_view>> proposed_rows_;
};

}  // namespace nyala::tserver
