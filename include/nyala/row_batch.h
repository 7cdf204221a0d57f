// The rows of a write.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "nyala/arrow.h"
#include "nyala/types.h"

namespace nyala {

namespace client {
class RowSource;
}  // namespace client

// One column in Arrow's layout, in memory that the caller provides.
struct ColumnBuffers {
  std::string name;
  DataType type;
  const void* values = nullptr;       // Cells, string contents, or one bit per row for kBool.
  const int32_t* offsets = nullptr;   // Strings only: one per row, and one more.
  const uint8_t* validity = nullptr;  // One bit per row, 0 for null. May be omitted.
};

// Immutable and thread-safe; copies share the rows. Columns are matched to a table by name, and a
// value is converted to its column's type only if that does not change it. A write reads borrowed
// buffers, and refers to them, only until the call that starts it returns.
class RowBatch {
 public:
  // Both take ownership of their arguments, also when they fail. The arrays are structs.
  static absl::StatusOr<RowBatch> ImportArrowArray(ArrowSchema* schema, ArrowArray* array);
  static absl::StatusOr<RowBatch> ImportArrowStream(ArrowArrayStream* stream);  // Reads all of it.

  // `owner` keeps the buffers alive.
  static RowBatch WrapColumns(size_t row_count, const std::vector<ColumnBuffers>& columns,
                              std::shared_ptr<const void> owner);

  explicit RowBatch(std::shared_ptr<const client::RowSource> source) : source_(std::move(source)) {}

  size_t GetRowCount() const;
  const client::RowSource& source() const { return *source_; }

 private:
  std::shared_ptr<const client::RowSource> source_;
};

// What a write does with some rows. See docs/conditional-writes.md.
struct RowOperation {
  Operation operation = Operation::kUpsert;
  RowBatch rows;
  // One row for all of `rows`, or one for each. A row is applied only if the stored row has these
  // values. A row that does not exist is null in every column. An insert has no expected values.
  std::optional<RowBatch> expected = std::nullopt;
};

// Collects rows of Values.
class RowBatchBuilder {
 public:
  explicit RowBatchBuilder(std::vector<std::string> column_names)
      : column_names_(std::move(column_names)) {}

  // The values have the types of `columns`, and are converted like Arrow values if the table's
  // types differ. If a column is from the table's schema and was replaced since, its times and
  // float32 values are refused.
  static RowBatchBuilder CreateTyped(const std::vector<Column>& columns);

  // One element per column name. An empty optional leaves the column out of this row, which differs
  // from null. A row of another length becomes a row error.
  RowBatchBuilder& AddRow(std::vector<std::optional<Value>> values);

  // Adds a row that the caller could not convert, so that it is reported with the other row errors.
  RowBatchBuilder& AddInvalidRow(std::string message);

  RowBatch Finish();  // Leaves the builder without rows.

  struct BuiltRow {
    std::vector<std::optional<Value>> values;
    absl::Status status;
  };

 private:
  std::vector<std::string> column_names_;
  std::vector<Column> columns_;  // Empty if the values take the table's types.
  std::vector<BuiltRow> rows_;
};

}  // namespace nyala
