// Snapshot scans of one table, and their repetition.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "simulation/cluster/client_session.h"
#include "simulation/cluster/query_model.h"
#include "simulation/cluster/workload_table.h"

namespace nyala::simulation {

class ScanWorkload {
 public:
  explicit ScanWorkload(WorkloadTable& table) : table_(table) {}

  // Scans without a timestamp, at that of an acknowledged write, or as an earlier scan did; or runs
  // a query over the rows of an earlier scan.
  void RunRandomScan(ClientSession& session, client::StatusCallback on_done);
  void ScanAllRows(ClientSession& session, client::StatusCallback on_done);

  // Succeeds at once if no scan has completed. Also succeeds if the snapshot may have expired or
  // lost a range, and the scan says so.
  void RepeatRandomScan(ClientSession& session, client::StatusCallback on_done);

 private:
  struct Query {
    size_t start_key = 0;
    size_t end_key = 0;
    std::optional<ColumnSet> projection;  // Never includes `extra`.
    std::optional<RowFilter> filter;
    std::optional<Timestamp> timestamp;
    bool is_ordered = false;
    std::optional<uint64_t> limit;  // Only with `is_ordered`.
  };

  struct Result {
    Query query;
    int64_t extra_generation = 0;
    std::map<size_t, WorkloadTable::ReturnedRow> rows;
  };

  struct RunningScan;

  Query GenerateQuery(SeededRandom& random) const;
  static ScanOptions MakeOptions(const Query& query);
  void Scan(ClientSession& session, const Query& query, const Result* earlier_result,
            client::StatusCallback on_done, std::optional<ModelQuery> model_query = {});
  void QueryRandomResult(ClientSession& session, client::StatusCallback on_done);
  const Result& SelectEarlierResult(SeededRandom& random) const;
  client::ResultCallback<std::shared_ptr<client::ScanStream>> MakeOpenCallback(
      std::unique_ptr<RunningScan> scan);
  // Finishes a scan that has no unread token.
  void ReadNextToken(std::unique_ptr<RunningScan> scan);
  void ReadNextBatch(std::unique_ptr<RunningScan> scan);
  absl::Status AddBatch(RunningScan& scan, const ColumnBatch& batch) const;
  absl::Status RecordResult(RunningScan& scan);
  void FinishWithError(RunningScan& scan, const absl::Status& status) const;
  absl::Status CompareResults(const Result& earlier, const Result& later) const;

  WorkloadTable& table_;
  std::deque<Result> results_;
};

}  // namespace nyala::simulation
