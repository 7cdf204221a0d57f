#include "row_hashes.h"

#include <array>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "client/rows/arrow_column.h"
#include "query/batch_conversion.h"
#include "query/value_kernels.h"

namespace nyala::python {
namespace {

using client::ArrowBuffers;
using client::ArrowField;

absl::StatusOr<ColumnBatch> CopyColumn(const ArrowSchema& schema, const ArrowArray& batch,
                                       int64_t column_index) {
  NYALA_ASSIGN_OR_RETURN(const ArrowField field, ArrowField::Parse(*schema.children[column_index]));
  const client::ArrowType& type = field.type;
  if (!field.encodings.empty() || !type.column_type ||
      client::GetArrowFormat(*type.column_type) != type.format) {
    return absl::InvalidArgumentError(
        absl::StrCat("column ", column_index, " has an Arrow type that no scan returns"));
  }
  NYALA_ASSIGN_OR_RETURN(
      const ArrowBuffers buffers,
      ArrowBuffers::Create(type, *batch.children[column_index], batch.offset, batch.length));
  const std::array kinds = {type.column_type->kind};
  schema::ColumnBatchBuilder builder(kinds);
  schema::ColumnBuilder& column = builder.column(0);
  for (size_t row = 0; row < buffers.length; ++row) {
    if (buffers.IsNull(row)) {
      column.AppendNull();
    } else if (column.kind() == TypeKind::kBool) {
      const auto cell = static_cast<char>(buffers.GetValue(type, row).number);
      column.AppendBytes({&cell, 1});
    } else {
      column.AppendBytes(buffers.GetBytes(type, row));
    }
  }
  builder.AddRows(buffers.length);
  return query::JoinPieces(builder.Finish(), kinds);
}

}  // namespace

absl::StatusOr<uint64_t> SumRowHashes(const ArrowSchema& schema, const ArrowArray& batch) {
  if (batch.length == 0) return 0;
  std::vector<int64_t> hashes(batch.length);
  for (int64_t index = 0; index < schema.n_children; ++index) {
    NYALA_ASSIGN_OR_RETURN(const ColumnBatch copy, CopyColumn(schema, batch, index));
    query::Vector values(copy.columns()[0].kind);
    query::LoadRows(copy.columns()[0], 0, hashes.size(), values);
    query::AddToHashes(values, hashes.data());
  }
  uint64_t sum = 0;
  for (const int64_t hash : hashes) sum += static_cast<uint64_t>(hash);
  return sum;
}

}  // namespace nyala::python
