// Applies a limit to groups, so that the result does not depend on their order of arrival.
#pragma once

#include <cstdint>

#include "query/compiled_query.h"
#include "query/vector.h"

namespace nyala::query {

// Returns the first `row_count` rows of two merged partial results without a common group, in the
// order of their group keys. The rows of one group keep their order.
Batch SelectFirstGroups(const CompiledQuery& query, Batch first, const Batch& second,
                        uint64_t row_count);

}  // namespace nyala::query
