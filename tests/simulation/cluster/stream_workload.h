// The consumers of one table's change stream. Each moves between the clients with only its cursor.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/checkers/stream_history.h"
#include "simulation/cluster/client_session.h"
#include "simulation/cluster/workload_table.h"

namespace nyala::simulation {

class StreamWorkload {
 public:
  StreamWorkload(WorkloadTable& table, size_t consumer_count)
      : table_(table), consumers_(consumer_count), history_(table.key_count(), consumer_count) {}

  size_t consumer_count() const { return consumers_.size(); }

  // `timestamp` precedes the table's first write.
  void SetStartTimestamp(Timestamp timestamp);

  // From then on, a stream may fail because of a recovery.
  void ExpectRecovery() { may_be_recovered_ = true; }

  // Reads some batches as a consumer that no client is running.
  void RunRandomConsumer(ClientSession& session, client::StatusCallback on_done);

  // Reads until the consumer has resolved every acknowledged write.
  void DrainConsumer(ClientSession& session, size_t consumer_index, client::StatusCallback on_done);

  void AddSnapshotReads() { history_.AddSnapshotReads(table_.history()); }

 private:
  struct Run;

  struct Consumer {
    std::optional<Timestamp> start_timestamp;  // Unset after a failure, and with a cursor.
    std::string cursor;
    uint64_t table_version = 0;
    std::weak_ptr<Run> run;
  };

  void StartRun(Run new_run);
  void ReadNextBatch(Run& run);
  absl::Status RecordBatch(Run& run, const ChangeBatch& batch);
  absl::Status RecordRow(Run& run, const ChangeBatch& batch, size_t row_index);
  void HandleError(Run& run, const absl::Status& status);
  static void FinishRun(Run& run, const absl::Status& status);

  WorkloadTable& table_;
  std::vector<Consumer> consumers_;
  StreamHistory history_;
  bool may_be_recovered_ = false;
};

}  // namespace nyala::simulation
