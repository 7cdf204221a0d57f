// Reads the latest rows of a snapshot whose segments may be damaged, without a storage engine.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "schema/schema.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

// The encoded keys in [first_key, last_key]. An empty bound is unbounded, and a bound need not be a
// valid key.
struct ClosedKeyRange {
  std::string first_key;
  std::string last_key;

  bool EndsBefore(std::string_view key) const { return !last_key.empty() && last_key < key; }
  bool Contains(std::string_view key) const { return first_key <= key && !EndsBefore(key); }
};

// The last row value of each key that was written after a snapshot, or nullopt for a delete.
using LoggedRowMap = absl::btree_map<std::string, std::optional<std::string>>;

// A row is *stale* if it is readable, but a later version or delete of its key may be unreadable.
enum class StaleRows : uint8_t { kSkip, kInclude };

struct SalvageScanResult {
  // Sorted and disjoint. They contain every key whose latest version may be unreadable.
  std::vector<ClosedKeyRange> damaged_ranges;
  uint64_t unreadable_row_count = 0;  // An upper bound, since it includes unreadable deletes.
  uint64_t stale_row_count = 0;
};

using SalvagedRowVisitor =
    absl::FunctionRef<absl::Status(std::string_view key, std::string_view value)>;

// Visits, in key order, the latest row value of each key, including the deleted values of a table
// with a version column. All values are in `schema`, which may be later than that of `snapshot`.
// Blocks, and holds one block of each live segment in memory.
absl::StatusOr<SalvageScanResult> SalvageRows(const schema::Schema& schema,
                                              const StoreSnapshot& snapshot,
                                              const LoggedRowMap& logged_rows, StaleRows stale_rows,
                                              SalvagedRowVisitor visit_row);

}  // namespace nyala::storage
