#include "client/rows/write_input.h"

#include <utility>

#include "client/rows/encoded_row_source.h"

namespace nyala::client {
namespace {

void CopyBorrowedBuffers(RowBatch& rows) {
  if (std::shared_ptr<const RowSource> copy = rows.source().CopyBorrowedBuffers()) {
    rows = RowBatch(std::move(copy));
  }
}

}  // namespace

WriteInput::WriteInput(const TableDescriptionRef& table, RowOperation operation)
    : operation_(std::move(operation)) {
  Encode(table);
  encoded_rows_->HasInvalidRows() ? CopyBorrowedBuffers(operation_.rows) : ReleaseCallerRows();
  if (operation_.expected) CopyBorrowedBuffers(*operation_.expected);
}

void WriteInput::Encode(const TableDescriptionRef& table) {
  encoded_rows_ =
      EncodedRows::Encode(table, operation_.operation, operation_.rows.source(),
                          operation_.expected ? &operation_.expected->source() : nullptr);
}

void WriteInput::ReleaseCallerRows() {
  if (!std::exchange(has_caller_rows_, false)) return;
  operation_.rows =
      RowBatch(std::make_shared<EncodedRowSource>(encoded_rows_, operation_.rows.source()));
}

}  // namespace nyala::client
