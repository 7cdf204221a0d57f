// Random queries of a workload table, and their results as computed row by row.
#pragma once

#include <map>
#include <vector>

#include "simulation/cluster/workload_table.h"

namespace nyala::simulation {

// For a scan whose only column is `id`.
struct ModelQuery {
  query::Query query;
  std::vector<Row> expected_rows;  // Sorted.
};

// `rows` have all columns.
ModelQuery GenerateModelQuery(SeededRandom& random,
                              const std::map<size_t, WorkloadTable::ReturnedRow>& rows);

}  // namespace nyala::simulation
