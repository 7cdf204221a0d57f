// What a scan is asked to read, and the tablets and snapshot that it will read.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/strings/str_cat.h"
#include "client/read/scan_tablets.h"
#include "nyala/types.h"
#include "query/query_binder.h"
#include "schema/scan_spec.h"

namespace nyala::client {

// One tablet's part of a scan. After a split, it covers that tablet's descendants.
struct ScanToken {
  std::string Encode() const;
  static absl::StatusOr<ScanToken> Decode(std::string_view bytes);

  ClusterId cluster_id;
  TableId table_id;
  Timestamp timestamp = 0;
  schema::SchemaVersion schema_version = 0;  // In which `spec` is valid.
  schema::ScanSpec spec;
  std::string encoded_query;
  schema::TabletBounds bounds;
  std::optional<uint64_t> limit;
  bool is_ordered = false;
  ScanReplicas replicas = ScanReplicas::kLeader;
  bool ignores_column_names = false;
};

struct ScanQuery {
  // Whether the caller chose a timestamp that is over an hour ahead of every one that a server is
  // known to have reached. If a server refuses it, it is wrong. A nearer one may come from a write
  // of another client after a clock jump, and is refused only until the clocks agree.
  bool IsTimestampImplausible(Timestamp observed_timestamp) const {
    return options.timestamp > observed_timestamp + Duration(1h).count();
  }

  absl::Status MakeTimeoutError(const std::string& delay_cause) const {
    return absl::UnavailableError(absl::StrCat(
        "the scan timed out: ", clock_refusal.ok() ? delay_cause : clock_refusal.message()));
  }

  ScanOptions options;
  std::optional<ScanToken> token;  // Replaces the columns, filters and query of `options`.
  bool confirms_schema = false;    // With the master, because no tablet will be asked.
  absl::Status clock_refusal;      // The last refusal of the timestamp as in the future.
};

// A replica that has applied the entry can serve a scan at any timestamp up to `timestamp`.
struct TabletFence {
  Timestamp timestamp = 0;
  LogIndex entry_index = 0;  // Zero if the leader reported no entry.
  Timestamp entry_timestamp = 0;
};

struct ScanPlan {
  TableDescriptionRef table;
  Timestamp timestamp = 0;
  Timestamp planning_timestamp = 0;  // As in ScanRequest.
  schema::KeyRange primary_keys;     // A token's. The scan reads no other row.
  schema::ScanSpec spec;
  std::string encoded_query;  // Empty if `spec` says everything.
  query::PreparedQuery query;
  std::vector<Column> columns;        // Of the scan's batches.
  std::vector<TypeKind> page_types;   // Those of `columns`, and then any from AddKeyColumns().
  std::vector<size_t> key_positions;  // From AddKeyColumns().
  ScanTablets tablets;
  std::vector<TabletFence> fences;  // Of `tablets`. Empty with ScanReplicas::kLeader.
};

// Gives a scan of rows with a limit an order, so that each repetition keeps the same rows.
ScanOptions MakeLimitRepeatable(ScanOptions options);

// Resolves the names and values of `query` in the schema of `plan.table`, and sets the members of
// `plan` from `spec` to `page_types`.
absl::Status BindScanQuery(const ScanQuery& query, ScanPlan& plan);

// Makes the pages end with whichever primary key columns they lack.
absl::Status AddKeyColumns(ScanPlan& plan);

// Fails if `batch`, of a scan of changes, has a delete without its version. No mirror can apply it.
absl::Status CheckDeleteVersions(const ScanPlan& plan, const ColumnBatch& batch);

}  // namespace nyala::client
