// The plain arguments and results of the client's operations.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "base/health_finding.h"
#include "base/ids.h"
#include "base/units.h"
#include "query/query.h"
#include "schema/bucket_layout.h"
#include "schema/column_batch.h"
#include "schema/partition_schema.h"
#include "schema/predicate.h"
#include "schema/schema.h"
#include "schema/schema_alteration.h"
#include "schema/write_batch.h"

namespace nyala {

namespace client {
class WriteOperation;
}  // namespace client

using schema::Column;
using schema::ColumnBatch;
using schema::DataType;
using schema::Operation;
using schema::PredicateKind;
using schema::TypeKind;
using schema::Value;

// An operation other than a write gives Unavailable when its timeout passes.
inline constexpr Duration kDefaultTimeout = 60s;

using PrimaryKey = std::vector<Value>;  // In primary key order.
using Row = std::vector<Value>;         // In column order.

// Values of the range columns, or of a prefix of them. No values is unbounded.
using RangeBound = std::vector<Value>;

struct Range {
  RangeBound lower;                // Inclusive.
  RangeBound upper;                // Exclusive.
  uint32_t hash_bucket_count = 0;  // Of a new range. 0 is the table's default.
};

// Makes the cluster add and drop ranges of the first range column, a timestamp or a date.
struct RollingRanges {
  Duration interval = 24h;
  std::optional<Duration> retention;  // A range is dropped this long after its upper bound.
  uint32_t ahead_count = 3;           // The number of intervals that exist beyond the current time.
};

struct TableDefinition {
  std::string name;
  std::vector<Column> columns;
  std::vector<std::string> primary_key;
  std::vector<std::string> hash_columns;
  uint32_t hash_bucket_count = 0;
  std::vector<std::string> range_columns;
  Range range_bounds;
  std::vector<RangeBound> range_splits;  // In any order.
  uint32_t replication_factor = 3;
  Duration history_retention = 24h;
  // Unless it is empty, a write with a lower value in this column than the stored row's is ignored.
  std::string version_column;
  // A prefix of `primary_key`, which includes all hash and range columns. Rows that are equal in it
  // always share a tablet, and Table::WriteAtomically() can write them together.
  std::vector<std::string> atomic_key_columns;
  std::vector<Range> ranges;  // Instead of `range_bounds` and `range_splits`. May leave gaps.
  std::optional<RollingRanges> rolling_ranges;  // Divides a last range without an upper bound.
  // The masters split large and busy tablets. Clients before release 0.6.0 cannot use such a table
  // after its first split.
  bool auto_split = true;
};

// All steps are applied as one.
struct TableAlteration {
  std::string new_name;  // Empty keeps the name.
  schema::SchemaAlteration columns;
  std::vector<Range> drop_ranges;
  std::vector<Range> add_ranges;
  std::optional<uint32_t> hash_bucket_count;  // The default for `add_ranges` and later ranges.
  std::optional<Duration> history_retention;
  std::optional<RollingRanges> rolling_ranges;
  bool stops_rolling = false;
  // For restores. Unless empty, the alteration fails if the table has another name, and a rename
  // ends the scans of earlier timestamps and the writes of the handles with that name.
  std::string expected_name;
  std::optional<bool> auto_split;
};

struct PurgeOptions {
  // A table with a version column then accepts any version for a key that was deleted.
  bool forget_deleted_keys = false;
  Duration timeout = 1h;
};

// One version of a table's catalog entry.
struct TableDescription {
  struct DroppedRange {
    schema::KeyRange range;
    Timestamp timestamp = 0;
    bool is_provisional = false;  // `timestamp` rises once the masters reach all tablets again.
    bool is_merged = false;       // It covers several expired drops, and the ranges between them.
    Timestamp provisional_timestamp = 0;  // The value from which `timestamp` rose, or 0.
    bool is_presumed = false;  // A recovery of the masters found a gap, and no record of a drop.
  };

  struct Standby {
    // It only moves forward, and does so without a new `version`. Reads need kFollowing.
    enum class State { kCopying, kFollowing, kDamaged };

    State state = State::kCopying;
    // Those of the source, which take effect at the promotion.
    Duration history_retention{};
    std::optional<RollingRanges> rolling_ranges;
  };

  struct FormerColumnName {
    std::string name;
    schema::ColumnId column_id = 0;
    Timestamp end_timestamp = 0;
  };

  TableId id;
  std::string name;
  uint64_t version = 0;
  schema::SchemaRef schema;
  schema::PartitionSchema partition_schema;
  std::vector<schema::KeyRange> ranges;  // Sorted. See PartitionSchema::DecodeRangeBound().
  std::vector<DroppedRange> dropped_ranges;
  uint32_t replication_factor = 0;
  Duration history_retention{};
  Timestamp min_scan_timestamp = 0;  // Usually that of the table's creation.
  Timestamp name_timestamp = 0;      // Below it, `name` may have belonged to another table.
  std::vector<FormerColumnName> former_column_names;
  std::vector<std::string> reassigned_names;  // Former names that another table has taken.
  // Of `ranges`. The count in `partition_schema` is the default for new ones.
  schema::BucketLayout bucket_layout;
  std::optional<RollingRanges> rolling_ranges;
  bool auto_split = false;
  std::optional<Standby> standby;
  // The columns from this ID on were added after the client had opened the table. 0 if unknown.
  schema::ColumnId first_added_column_id = 0;
  // That of this version, if the tablets learn of each later addition of ranges. Otherwise 0.
  Timestamp recorded_additions_timestamp = 0;
};

using TableDescriptionRef = std::shared_ptr<const TableDescription>;

struct RowError {
  // With kNotWritten the row may be valid: the write failed after other rows were applied, or
  // another row of its atomic write was rejected.
  enum class Code {
    kKeyExists,
    kKeyNotFound,
    kInvalidValue,
    kNoRange,
    kNotWritten,
    kConditionFailed
  };

  size_t index =
      0;  // Within the RowBatch. The rows of an atomic write count across its operations.
  Code code = Code::kInvalidValue;
  std::string message;
};

enum class WriteOutcome {
  kApplied,     // Every row is on the disks of a majority.
  kRowErrors,   // `row_errors` were rejected, and every other row is applied.
  kNotApplied,  // No row is applied, and none will be.
  kUnknown,     // Some rows may or may not be applied. Table::RetryWrite() continues to wait.
};

struct WriteResult {
  WriteOutcome outcome = WriteOutcome::kApplied;
  // OK only for kApplied. With kNotApplied: Unavailable (the timeout passed), NotFound (the table
  // was dropped), InvalidArgument (the columns do not fit the table) or Cancelled.
  absl::Status status;
  Timestamp timestamp = 0;                            // A scan at it includes the applied rows.
  std::vector<RowError> row_errors;                   // Sorted by index.
  std::shared_ptr<client::WriteOperation> operation;  // The identity of a kUnknown write.
  // For kUnknown: a retry may still find the outcome. If false, it stays unknown for good.
  bool can_retry = false;
  // The sorted indexes of the rows that the version column has ignored, from feature level 5.
  std::vector<size_t> ignored_rows;
};

struct GetResult {
  TableDescriptionRef table;             // Describes the columns of `rows`.
  std::vector<std::optional<Row>> rows;  // One per key; empty where no row exists.
};

struct Filter {
  std::string column;
  PredicateKind kind = PredicateKind::kEqual;
  std::vector<Value> values;  // One for a comparison, any number for kIn, otherwise none.
};

// Which replica of each tablet reads its rows. The rows are the same in every case: the leaders fix
// the snapshot, and take over from a follower that lags or fails.
enum class ScanReplicas : uint8_t {
  kLeader = 0,
  kFollower = 1,  // A random follower.
  kAny = 2,       // A random voter, which spreads concurrent scans of one tablet over its servers.
};

struct ScanOptions {
  std::optional<std::vector<std::string>> columns;  // Unset is all. Empty only counts the rows.
  std::vector<Filter> filters;                      // A row must satisfy all of them.
  // Unset chooses one that covers every write acknowledged before the scan began.
  std::optional<Timestamp> timestamp;
  std::optional<uint64_t> limit;
  bool is_ordered = false;             // By primary key.
  Duration timeout = kDefaultTimeout;  // For opening the scan, and for each page of each tablet.
  ScanReplicas replicas = ScanReplicas::kLeader;
  // Tablet by tablet, and by primary key within each. Cheaper than `is_ordered`, which overrides
  // it.
  bool has_repeatable_order = false;
  // Evaluated by the servers. `limit` applies to its result. A reduction cannot have a primary key
  // order, and only its partial results can be split into tokens.
  query::Query query;
  // Leaves the merging of a reduction's partial results to the caller. See docs/queries.md.
  bool returns_partial_results = false;
  // Fetches no rows until the first read, which costs one more round trip.
  bool defers_read_ahead = false;
  // Returns the last state of each key that changed after this and up to `timestamp`, with one more
  // column, `_is_deleted`. The other value columns of a deleted row are null. Such a scan has no
  // filter, order or query.
  std::optional<Timestamp> change_start_timestamp;
  // For promotions, from feature level 5: that scan returns instead the state of each such key at
  // `change_start_timestamp`. A key that had no row is deleted.
  bool returns_start_states = false;
  // Lets that scan leave out the ranges that were dropped in its interval, instead of failing.
  bool skips_dropped_ranges = false;
  // For backups: leaves out every dropped range, also one that existed at `timestamp`.
  bool skips_all_dropped_ranges = false;
  // For backups of a table with a version column: returns instead the remembered deletes after
  // this, with only their key and version. Below feature level 3, one whose key was written again
  // may be left out.
  std::optional<Timestamp> deletion_start_timestamp;
  // For backups, which identify columns by position: the scan and its tokens stay valid when the
  // name of a column passes to another one.
  bool ignores_column_names = false;
  // For standby tables, which identify tables and columns by ID: also permits a timestamp at which
  // their names had another meaning.
  bool ignores_former_names = false;
  // The values in `filters` and `query` are in the units of this schema's columns. The scan fails
  // if such a column has been replaced by one with other units. Null is the table's cached schema.
  schema::SchemaRef value_schema;

  bool IsOrderedWithinTablets() const { return is_ordered || has_repeatable_order; }
};

// Independent parts of one snapshot scan, one per tablet, for Client::OpenScanToken().
struct ScanTokens {
  Timestamp timestamp = 0;
  std::vector<Column> columns;
  std::vector<std::string> tokens;   // Opaque bytes.
  std::vector<uint64_t> tablet_ids;  // Of each token.
};

struct TabletLocation {
  uint64_t tablet_id = 0;
  // The tablet's partition keys; see schema::BucketLayout::AssignBucket().
  schema::KeyRange partition;
  std::string leader_address;  // Empty if unknown.
  std::vector<std::string> voter_addresses;
  // Within its partition, the tablet has the primary keys from `key_start` to before `key_end`.
  // Each holds the values of the first key columns, and is empty if no split has set that bound.
  std::vector<Value> key_start;
  std::vector<Value> key_end;
  uint64_t root_tablet_id = 0;  // The partition's only tablet before any split.
};

// See docs/operations.md.
enum class ServerMode : uint8_t { kNormal, kMaintenance, kDraining };

// What a tablet server still holds after its mode was set.
struct ServerModeProgress {
  uint32_t replica_count = 0;
  uint32_t leader_count = 0;
};

// A tablet that has lost its majority for good.
struct TabletRecoveryResult {
  uint64_t tablet_id = 0;
  std::string table_name;
  std::string survivor_address;
  std::string refusal;  // Empty if the tablet was rebuilt, or could be in a dry run.
  // Writes that were acknowledged after this timestamp may be lost.
  uint64_t last_timestamp = 0;
  // Log entries that were not known to be committed, and are now applied.
  uint64_t uncommitted_entry_count = 0;
  bool is_corrupt = false;  // The survivor has damage that no other survivor has repaired.
  // A server whose log has unreadable blocks that may hold later writes. Usually empty.
  std::string unreadable_log_address;
};

struct MasterRecoveryResult {
  std::string source_address;   // Of the master with the most recent copy of the catalog.
  uint64_t last_timestamp = 0;  // Of that copy. Later DDL may be lost, unless `findings` lists it.
  std::vector<std::string> findings;  // How the tablet servers' replicas differ from the copy.
};

enum class MasterChange : uint8_t { kAdd, kRemove };

// A server whose disk is low takes no new replica. One whose disk is full also stores no new rows.
enum class DiskLevel : uint8_t { kNormal, kLow, kFull };

struct TabletServerStatus {
  uint64_t server_id = 0;
  std::string address;
  std::string http_address;
  std::string location;
  bool is_live = false;
  uint32_t replica_count = 0;
  uint32_t leader_count = 0;
  ServerMode mode = ServerMode::kNormal;
  // The remaining fields are those of its last heartbeat, if the leader master has received one.
  std::string version;
  uint64_t stored_bytes = 0;
  uint64_t free_bytes = 0;
  DiskLevel disk_level = DiskLevel::kNormal;
  std::string degradation;  // Why it leads no tablet although it runs. Usually empty.
  // Of tablets that a recovery of the masters has omitted. A drain does not move them.
  uint32_t omitted_replica_count = 0;
  bool may_have_omitted_replicas = false;  // It has not reported its replicas to the leader master.
  // Outside the normal mode: a quorum of voters or witnesses that needs this server, or empty.
  std::string stop_blocked_reason;
};

// The leader master's view.
struct ClusterStatus {
  uint64_t cluster_id = 0;
  std::string leader_master;
  std::vector<std::string> masters;
  std::vector<TabletServerStatus> tservers;
  std::string repair_blocked_reason;  // Empty unless a repair has no target.
  uint64_t tablet_count = 0;
  uint64_t under_replicated_count = 0;
  uint64_t unavailable_count = 0;
  uint32_t feature_level = 0;  // See docs/upgrades.md.
};

// The heaviest come first. A `caller` is an address, with the certificate's role and name under
// TLS.
struct ClusterActivity {
  struct RunningScan {
    uint64_t scan_id = 0;  // Its high half is the client ID.
    std::string table_name;
    std::string caller;
    double age_seconds = 0;
    double busy_seconds = 0;  // The sum of the durations of its requests.
    uint64_t byte_count = 0;
  };
  struct ClientLoad {
    uint32_t client_id = 0;
    std::string caller;
    double concurrency = 0;  // The mean number of its requests in progress.
    double writes_per_second = 0;
    double gets_per_second = 0;
    double scan_requests_per_second = 0;
    double bytes_per_second = 0;
  };
  // Of a server or a table, over its replicas, or of a tablet, on its leader.
  struct Usage {
    uint64_t id = 0;
    std::string name;         // The server's address, or the table's name.
    double load_percent = 0;  // Of one core, estimated from the requests.
    uint64_t data_bytes = 0;
  };

  std::vector<RunningScan> scans;
  std::vector<ClientLoad> clients;
  uint32_t unanswered_server_count = 0;
  // The busiest and the largest, by load.
  std::vector<Usage> servers;
  std::vector<Usage> tables;
  std::vector<Usage> tablets;
};

struct ClusterCheckOptions {
  bool verify_checksums = false;
  Duration master_timeout = 5s;       // A master group without a leader for this long is unhealthy.
  Duration checksum_timeout = 10min;  // For each batch of up to 1,024 tablets of one leader.
};

// The servers' own view.
struct ClusterHealth {
  struct UnhealthyTablet {
    uint64_t tablet_id = 0;
    std::string table_name;
    std::string reason;
  };

  bool is_healthy = false;  // `state` is at most a warning.
  HealthState state = HealthState::kUnavailable;
  std::vector<HealthFinding> findings;  // The most severe first.
  ClusterStatus status;  // With the liveness and the counts that the servers themselves gave.
  uint64_t tablet_count = 0;
  uint64_t under_replicated_count = 0;  // Has a leader, but not exactly its caught-up voters.
  uint64_t unavailable_count = 0;       // Has no leader with a live majority.
  uint64_t checksum_mismatch_count = 0;
  std::vector<UnhealthyTablet> unhealthy_tablets;
  std::vector<std::string> problems;  // The messages of the findings that are no warnings.
  // Not OK if the caller's certificate or role was refused. The verdict is then not the cluster's.
  absl::Status refusal;
};

}  // namespace nyala
