// The sequential specification of DDL.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "simulation/checkers/linearizability.h"

namespace nyala::simulation {

// Each creation and alteration has a unique token, and adds both a column and a range that are
// named after it. A table in which the two sets differ shows half of an operation.
struct TableSummary {
  int64_t creation_token = 0;
  std::set<int64_t> column_tokens;
  std::set<int64_t> range_tokens;

  friend bool operator==(const TableSummary&, const TableSummary&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const TableSummary& table) {
    return Hash::combine(std::move(hash), table.creation_token, table.column_tokens,
                         table.range_tokens);
  }
};

struct CatalogState {
  std::map<std::string, TableSummary> tables;

  std::string Format() const;

  friend bool operator==(const CatalogState&, const CatalogState&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CatalogState& state) {
    return Hash::combine(std::move(hash), state.tables);
  }
};

struct CatalogOperation {
  enum class Kind { kCreate, kDrop, kAlter, kList, kOpen, kWrite };

  bool IsReadOnly() const { return kind >= Kind::kList || is_not_found; }
  bool Apply(CatalogState& state) const;
  std::string Format() const;

  OrderConstraints order;
  Kind kind = Kind::kList;
  std::string name;            // For kAlter, the new name or empty. For kWrite, the handle's.
  int64_t token = 0;           // kCreate and kAlter.
  int64_t creation_token = 0;  // Identifies the table of kAlter and kWrite.
  bool is_not_found = false;
  CatalogState result;  // kList and kOpen.
};

absl::Status CheckCatalogHistory(std::vector<CatalogOperation> operations);

}  // namespace nyala::simulation
