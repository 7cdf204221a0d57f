// Makes a standby table writable, with the rows of one snapshot of its source.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/executor.h"
#include "standby/rollback.h"

namespace nyala::standby {

struct PromotionOptions {
  std::string table_name;
  // Takes the last checkpoint without the source. Otherwise the source becomes read-only, and the
  // promotion waits for all of its rows.
  bool is_source_lost = false;
  // With `is_source_lost`: keeps the changes after the checkpoint that have reached the standby.
  bool keeps_later_changes = false;
  // With `is_source_lost`: accepts a checkpoint that lacks a replaced range.
  bool allows_missing_range = false;
  Duration timeout = 60s;  // Of each wait for a replicator.
};

// See proto::StandbyPromotion.
struct PromotionResult {
  Timestamp source_timestamp = 0;
  bool lacks_dropped_range = false;
  bool has_later_changes = false;
  bool was_promoted_before = false;
  uint64_t rolled_back_key_count = 0;
};

// Used on the loop. It must outlive `on_done`. An interrupted promotion can be repeated.
class Promotion {
 public:
  Promotion(const Runtime& runtime, StandbyOptions standby_options, PromotionOptions options,
            ResultCallback<PromotionResult> on_done);

 private:
  // The masters refuse an attempt whose view of the session is outdated.
  struct Attempt {
    explicit Attempt(Promotion& promotion);

    FailureHandler failures;
    TableSession session;
    std::optional<Rollback> rollback;
  };

  void PollTable(Duration delay = {});
  void FindEarlierPromotion(absl::Status not_found);
  void HandleStatus(const proto::StandbyStatus& table);
  void FreezeSource();
  void WaitForName(const proto::StandbyStatus& table);
  void WaitForReplicator(const proto::StandbyStatus& table);
  void ScheduleLeaseRenewal();
  void RollBack();
  void CheckSourceIsFrozen();
  void ReturnTable(absl::Status refusal);  // To the replicators, and then fails.
  void MakeWritable();
  void Fail(const absl::Status& status);

  const Runtime& runtime_;
  const StandbyOptions standby_options_;
  const PromotionOptions options_;
  ResultCallback<PromotionResult> on_done_;
  FailureHandler failures_{[this](const absl::Status& status) { Fail(status); }};
  TableClient client_;
  std::optional<TableClient> source_;
  uint64_t table_id_ = 0;
  bool may_have_frozen_source_ = false;
  std::optional<Timestamp> final_timestamp_;          // No write of the source follows it.
  std::optional<Timestamp> first_written_timestamp_;  // At the first wait for the replicator.
  std::string frozen_schema_;                         // Of the source, encoded.
  MonotonicTime deadline_;
  Timer timer_;
  std::unique_ptr<Attempt> attempt_;
};

}  // namespace nyala::standby
