// The rows and expected values of one operation, kept so that they can be encoded for later
// schemas.
#pragma once

#include <memory>

#include "client/rows/row_encoder.h"
#include "nyala/row_batch.h"

namespace nyala::client {

class WriteInput {
 public:
  // Keeps no buffer that `operation` has borrowed.
  WriteInput(const TableDescriptionRef& table, RowOperation operation);

  Operation operation() const { return operation_.operation; }
  size_t row_count() const { return operation_.rows.GetRowCount(); }
  bool is_conditional() const { return operation_.expected.has_value(); }
  const std::shared_ptr<const EncodedRows>& encoded_rows() const { return encoded_rows_; }

  void Encode(const TableDescriptionRef& table);

  // Later encodings start from the current one, whose status is ok.
  void ReleaseCallerRows();

 private:
  RowOperation operation_;
  std::shared_ptr<const EncodedRows> encoded_rows_;
  bool has_caller_rows_ = true;
};

}  // namespace nyala::client
