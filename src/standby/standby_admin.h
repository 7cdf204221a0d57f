// The commands of `nyala replication`, except the promotion.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/executor.h"
#include "standby/cluster_calls.h"

namespace nyala::standby {

struct CreationOptions {
  std::vector<std::string> source_masters;
  std::string source_table_name;
  std::string table_name;           // Empty is that of the source.
  uint32_t replication_factor = 0;  // 0 is that of the source.
};

// Fails unless `cluster` has a standby table called `table_name`.
absl::StatusOr<proto::StandbyStatus> FindStandbyTable(
    const proto::GetClusterStatusResponse& cluster, const std::string& table_name);

// Runs one command, on the loop. It must outlive the command's callback.
class StandbyAdmin {
 public:
  StandbyAdmin(const Runtime& runtime, StandbyOptions options)
      : options_(std::move(options)), client_(runtime, options_.client) {}

  // Creates an empty standby table, which a replicator then fills. If the source has that standby
  // already, with other addresses of its masters, replaces those.
  void CreateReplication(CreationOptions options, StatusCallback on_done);

  // The table stays read-only, with the rows that it has.
  void DropReplication(const std::string& table_name, StatusCallback on_done);

  // For a table that is no standby. Once it has succeeded, no earlier write can still be applied.
  void SetReadOnly(const std::string& table_name, bool is_read_only, StatusCallback on_done);

  void ListStandbyTables(ResultCallback<std::vector<proto::StandbyStatus>> on_done);

 private:
  void FetchInitializedStatus(TableClient& client,
                              ResultCallback<proto::GetClusterStatusResponse> on_done,
                              int attempt_count = 0);
  void CreateOrUpdateStandbyTable(const CreationOptions& options, uint64_t source_cluster_id);
  void SendCreation();
  void CreateStandbyTable(const CreationOptions& options, uint64_t source_cluster_id);
  void EndReplication(const std::string& table_name);
  void Finish() { on_done_(absl::OkStatus()); }

  const StandbyOptions options_;
  TableClient client_;
  std::optional<TableClient> source_;
  proto::CreateTableRequest creation_;
  Timer timer_{client_.runtime.executor};
  StatusCallback on_done_;
  FailureHandler failures_{[this](const absl::Status& status) { on_done_(status); }};
};

}  // namespace nyala::standby
