// A query as it is sent with a ScanSpec.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "query/query.h"

namespace nyala::query {

inline constexpr size_t kMaxExpressionDepth = 100;
inline constexpr size_t kMaxGroupKeyCount = 32;

struct QuerySpec {
  Query query;
  // What `query` calls each column of the scan's projection. A rename does not change them.
  std::vector<std::string> input_names;
  std::vector<std::string> output_names;  // Of inputs. Unused by an aggregation.

  std::string Encode() const;
  // Also enforces the size limits of a query.
  static absl::StatusOr<QuerySpec> Decode(std::string_view bytes);
};

absl::Status MakeQueryLimitError();

}  // namespace nyala::query
