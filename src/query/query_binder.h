// Divides a query between the storage scan and the evaluator.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "query/compiled_query.h"
#include "schema/scan_spec.h"

namespace nyala::query {

absl::StatusOr<const schema::Column*> FindColumn(const schema::Schema& schema,
                                                 const std::string& name);

// `spec` has the scan's columns and predicates. Moves into it the parts of the query's condition
// that are predicates on one column, since those prune tablets, key ranges and blocks. If anything
// else remains, replaces the projection with the query's inputs, and returns an encoded QuerySpec.
// Otherwise returns an empty string.
absl::StatusOr<std::string> BindQuery(const Query& query, const schema::Schema& schema,
                                      schema::ScanSpec& spec);

// Returns the index of a column among the outputs, after appending it if they lack it.
// `encoded_query` is empty, or has passed PreparedQuery::Prepare().
size_t AddOutputColumn(schema::ColumnId id, schema::ScanSpec& spec, std::string& encoded_query);

// The groups whose hash has a remainder.
struct HashRange {
  int64_t modulus = 1;
  int64_t remainder = 0;
};

// `encoded_query` has passed PreparedQuery::Prepare().
std::string RestrictToHashRange(std::string_view encoded_query, HashRange range);

// An encoded QuerySpec, ready for evaluation.
struct PreparedQuery {
  // `spec` is valid in `schema`.
  static absl::StatusOr<PreparedQuery> Prepare(std::string_view encoded_query,
                                               const schema::Schema& schema,
                                               const schema::ScanSpec& spec);

  bool IsReduction() const { return compiled && compiled->merge_query; }

  std::shared_ptr<const CompiledQuery> compiled;
  std::vector<schema::Column> partial_columns;
  std::vector<schema::Column> result_columns;
};

}  // namespace nyala::query
