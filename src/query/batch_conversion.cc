#include "query/batch_conversion.h"

#include "base/check.h"
#include "base/coding.h"
#include "schema/row.h"

namespace nyala::query {
namespace {

// The element type of a Vector whose cells have the physical type `T`.
template <typename T>
using Element = std::conditional_t<std::is_floating_point_v<T>, double,
                                   std::conditional_t<sizeof(T) <= sizeof(int64_t), int64_t, T>>;

void AppendCells(const Vector& source, size_t begin, size_t end, schema::ColumnBuilder& output) {
  schema::VisitPhysicalType(source.kind(), [&]<typename T>(T) {
    const auto* values = source.GetValues<Element<T>>();
    const auto get_cell = [&](size_t row) {
      return source.IsNull(row) ? T{} : static_cast<T>(values[row]);
    };
    if constexpr (std::is_same_v<T, std::string_view>) {
      for (size_t row = begin; row < end; ++row) output.AppendBytes(get_cell(row));
    } else {
      char* cells = output.values().Extend((end - begin) * sizeof(T));
      for (size_t row = begin; row < end; ++row)
        StoreFixed(cells + (row - begin) * sizeof(T), get_cell(row));
    }
  });
  for (size_t row = begin; source.GetNulls() != nullptr && row < end; ++row) {
    if (source.IsNull(row)) output.MarkNull(row - begin);
  }
}

}  // namespace

void LoadRows(const schema::ColumnData& source, size_t begin, size_t end, Vector& output) {
  schema::VisitPhysicalType(source.kind, [&]<typename T>(T) {
    auto* values = output.Extend<Element<T>>(end - begin);
    for (size_t row = begin; row < end; ++row) {
      if constexpr (std::is_same_v<T, std::string_view>) {
        *values++ = source.GetCell(row).bytes;
      } else if (source.kind == TypeKind::kBool) {
        *values++ = schema::TestBit(source.values.data(), row) ? 1 : 0;
      } else {
        // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8 cell is a number.
        *values++ = LoadFixed<T>(source.values.data() + row * sizeof(T));
      }
    }
  });
  if (source.null_count == 0) return;
  uint8_t* nulls = output.GetMutableNulls() + output.size() - (end - begin);
  for (size_t row = begin; row < end; ++row)
    *nulls++ = schema::TestBit(source.validity.data(), row) ? 0 : 1;
}

schema::EncodedColumnBatch EncodeRows(const Batch& batch, size_t begin, size_t end) {
  const std::vector<TypeKind> kinds = batch.GetKinds();
  schema::ColumnBatchBuilder builder(kinds);
  for (size_t index = 0; index < kinds.size(); ++index) {
    AppendCells(batch.columns[index], begin, end, builder.column(index));
  }
  builder.AddRows(end - begin);
  return builder.Finish();
}

schema::ColumnBatch JoinPieces(const schema::EncodedColumnBatch& encoded,
                               std::span<const TypeKind> kinds) {
  if (encoded.row_count == 0) return {};
  schema::ByteBuffer bytes;
  bytes.Reserve(encoded.byte_count);
  for (const SharedBuffer& piece : encoded.pieces) {
    piece.view().copy(bytes.Extend(piece.size()), piece.size());
  }
  absl::StatusOr<schema::ColumnBatch> batch = schema::ColumnBatch::Decode(bytes.Release(), kinds);
  NYALA_CHECK(batch.ok(), batch.status().message());
  return *std::move(batch);
}

size_t FindSliceEnd(const Batch& batch, size_t begin, size_t max_bytes) {
  size_t row_bytes = 0;
  std::vector<const std::string_view*> string_columns;
  for (const Vector& column : batch.columns) {
    const size_t width = schema::GetFixedWidth(column.kind());
    row_bytes += width != 0 ? width : sizeof(int32_t);
    if (width == 0) string_columns.push_back(column.GetValues<std::string_view>());
  }
  size_t end = begin;
  for (size_t byte_count = 0; end < batch.row_count && byte_count <= max_bytes; ++end) {
    byte_count += row_bytes;
    for (const std::string_view* strings : string_columns) byte_count += strings[end].size();
  }
  return end;
}

}  // namespace nyala::query
