// Lets rows that were encoded for one schema version be encoded for a later one.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/rows/row_encoder.h"

namespace nyala::client {

// Checks that cells which were made for `former` can be stored in `column`, which has its name now.
// `has_exact_values` is false if the caller may have rounded its values to the type of `former`.
absl::Status CheckReplacedColumn(const Column& former, const Column& column, bool has_exact_values);

class EncodedRowSource : public RowSource {
 public:
  // `rows` is the encoding of `source`, to which this keeps no reference.
  EncodedRowSource(std::shared_ptr<const EncodedRows> rows, const RowSource& source);

  size_t GetRowCount() const override { return row_count_; }
  const std::vector<std::string>& GetColumnNames() const override { return names_; }
  absl::Status CheckColumnType(size_t source_index, const Column& column) const override;
  size_t EstimateStringBytes() const override { return 0; }
  void EmitRows(RowEncoder& encoder) const override;

 private:
  size_t GetColumnIndex(size_t source_index) const;

  const std::shared_ptr<const EncodedRows> rows_;
  const size_t row_count_;
  const std::vector<std::string> names_;
  const bool has_exact_values_;
};

}  // namespace nyala::client
