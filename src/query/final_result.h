// Turns the partial result of all rows into what the caller of a query asked for.
#pragma once

#include <vector>

#include "query/compiled_query.h"
#include "query/vector.h"

namespace nyala::query {

// `query` is compiled from `spec`, and `inputs` are the columns of the scan's projection. In a
// partial result, the second column of an aggregate is named like the first, with ":2" appended.
std::vector<schema::Column> DescribeResult(const QuerySpec& spec, const CompiledQuery& query,
                                           std::span<const schema::Column> inputs, bool is_partial);

// The result may refer to the same strings as `partial`.
absl::StatusOr<Batch> FinalizeResult(const CompiledQuery& query,
                                     std::span<const schema::Column> result_columns, Batch partial);

}  // namespace nyala::query
