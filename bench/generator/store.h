// The operations that the load generator needs from the system under test.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "generator/row_buffer.h"
#include "generator/table_model.h"

namespace nyala::bench {

// Callbacks run exactly once, on any thread, within about the workload's request timeout.
using WriteCallback = std::function<void(const absl::StatusOr<uint64_t>& timestamp)>;
// `row` has every column, and no rows if the key does not exist.
using GetCallback = std::function<void(const absl::StatusOr<BatchView>& row)>;

struct ScanRequest {
  size_t column_count = 0;
  std::optional<int64_t> min_event_time;  // Inclusive.
  std::optional<double> max_value;        // Exclusive.
  std::optional<uint64_t> timestamp;
  std::string replicas;  // As in AnalystSpec. Empty is the leader.
};

struct RowLocation {
  std::string tablet_id;
  std::string leader_address;
  std::vector<std::string> replica_addresses;
};

// One client's access to one table.
class TableClient {
 public:
  virtual ~TableClient() = default;

  // Writes to one key apply in the order of the calls. May block for back pressure.
  virtual void Write(WriteKind kind, RowBuffer rows, WriteCallback callback) = 0;
  // `key` has one row.
  virtual void Get(RowBuffer key, GetCallback callback) = 0;
  // Blocks, calls `consume_batch` on the calling thread, and returns the snapshot's timestamp.
  virtual absl::StatusOr<uint64_t> Scan(
      const ScanRequest& request, const std::function<void(const BatchView&)>& consume_batch) = 0;
  // Blocks. Every earlier range has been dropped, and `range_index` is not the last. A rolling
  // table gets its next range in the same step.
  virtual absl::Status DropRange(uint32_t range_index) = 0;
  // Blocks, and returns the location of each key. It may date from the first call after the last
  // ForgetLocations().
  virtual absl::StatusOr<std::vector<RowLocation>> LocateRows(RowBuffer keys) = 0;
  virtual void ForgetLocations() {}
};

// Lets a store divide its threads among clients, and relax the order of writes.
enum class ClientRole { kAppendWriter, kOrderedWriter, kSmallClient, kAnalyst, kOccasionalReader };

// Thread-safe.
class Store {
 public:
  virtual ~Store() = default;

  virtual absl::Status CreateTable(const TableModel& model) = 0;
  // Makes a client with its own connections and location cache. `model` must outlive it.
  virtual absl::StatusOr<std::unique_ptr<TableClient>> OpenTable(const TableModel& model,
                                                                 ClientRole role) = 0;
  // "request_count" and "master_lookup_count" of all clients in `role`, where the store has them.
  virtual std::map<std::string, int64_t> GetClientCounters(ClientRole role) = 0;
};

}  // namespace nyala::bench
