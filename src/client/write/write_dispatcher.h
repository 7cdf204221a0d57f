// Write calls, and the writer identity that makes them exactly-once.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "base/task_attempt.h"
#include "client/routing/tablet_dispatcher.h"
#include "client/write/idle_time_estimator.h"
#include "client/write/write_operation.h"
#include "proto/tserver_write.pb.h"

namespace nyala::client {

// Rows of one operation for one tablet, in order.
struct RowRun {
  WriteOperationRef operation;
  absl::InlinedVector<uint32_t, 4> row_indexes;
  uint64_t byte_count = 0;
  // Set within a batch, whose content never changes even if the operation is encoded again.
  std::shared_ptr<const EncodedRows> encoded_rows;
  bool was_withdrawn = false;  // It has returned from WithdrawnRows, and is now sent in its turn.
};

using RowRuns = absl::InlinedVector<RowRun, 1>;

struct WriteBatch : TabletCall {
  using TabletCall::TabletCall;

  virtual void OnApplied(const proto::WriteResponse::TabletResult& result) = 0;
  // An attempt was refused for lack of disk space, and will be retried.
  virtual void OnDiskFull() = 0;

  RowRuns runs;
  uint64_t sequence_number = 0;
  Timestamp issue_timestamp = 0;
  schema::SchemaVersion schema_version = 0;
};

// A core is one writer.
class WriteDispatcher : public TabletDispatcher {
 public:
  WriteDispatcher(CoreContext& context, ServerDirectory& servers);

  void SetTaskAttempt(const TaskAttempt& attempt) { task_attempt_ = attempt; }
  const TaskAttempt& task_attempt() const { return task_attempt_; }

  // Gives `batch` its identity, and holds the watermark at it.
  void IssueBatch(WriteBatch& batch);

  // The batch will not be sent again.
  void ResolveBatch(const WriteBatch& batch);

 private:
  void SendRequest(const RequestRef& request) override;
  void HandleApplied(const Request& request, std::shared_ptr<WriteBatch> batch,
                     const proto::WriteResponse::TabletResult& result);
  void SendWatermarks();

  const WriterId writer_id_;
  TaskAttempt task_attempt_;
  uint64_t last_sequence_number_ = 0;
  absl::btree_set<uint64_t> unresolved_numbers_;
  IdleTimeEstimator idle_time_;
  // About the size of the retry records that each server has gained since all batches were last
  // resolved.
  absl::flat_hash_map<const Server*, uint64_t> record_bytes_;
};

}  // namespace nyala::client
