// Encodes a RowBatch for one version of a table.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "nyala/types.h"

namespace nyala::client {

class RowEncoder;

// The rows behind a RowBatch. Immutable.
class RowSource {
 public:
  virtual ~RowSource() = default;

  virtual size_t GetRowCount() const = 0;
  virtual const std::vector<std::string>& GetColumnNames() const = 0;

  // Checks that the type of the source's column can be converted to that of `column`.
  virtual absl::Status CheckColumnType(size_t source_index, const Column& column) const = 0;

  // False if the caller may have rounded its values to the types of the table's columns.
  virtual bool HasExactValues() const { return false; }

  // Of all string contents; only an estimate.
  virtual size_t EstimateStringBytes() const = 0;

  // Returns the same rows in memory of their own, or null if this source borrows none.
  virtual std::shared_ptr<const RowSource> CopyBorrowedBuffers() const { return nullptr; }

  // Passes every row to `encoder`, in order.
  virtual void EmitRows(RowEncoder& encoder) const = 0;
};

// Immutable once built.
class EncodedRows {
 public:
  using Problem = std::pair<size_t, std::string>;  // A row's index, and why it is invalid.

  // If the columns of `source` or `expected` do not fit `table`, status() says why and every row is
  // invalid. `expected` is as in RowOperation, or null.
  static std::shared_ptr<const EncodedRows> Encode(TableDescriptionRef table, Operation operation,
                                                   const RowSource& source,
                                                   const RowSource* expected = nullptr);

  // Makes one row, an atomic group, from all rows of `parts`. It is invalid if one of them is.
  static std::shared_ptr<const EncodedRows> EncodeGroup(TableDescriptionRef table,
                                                        std::span<const EncodedRows* const> parts);

  const TableDescription& table() const { return *table_; }
  const absl::Status& status() const { return status_; }
  bool HasInvalidRows() const { return !status_.ok() || !problems_.empty(); }
  size_t row_count() const { return offsets_.empty() ? 0 : offsets_.size() - 1; }  // If ok.
  size_t byte_count() const { return bytes_.size(); }
  size_t GetMemoryBytes() const {
    return bytes_.capacity() + hashed_keys_.capacity() + offsets_.capacity() * sizeof(Offsets);
  }

  // Empty for an invalid row.
  std::string_view GetRow(size_t row_index) const {
    if (!status_.ok()) return {};
    return {bytes_.data() + offsets_[row_index].row, bytes_.data() + offsets_[row_index + 1].row};
  }

  // For a valid row. See PartitionSchema::ComputeHashedKey().
  std::string_view GetHashedKey(size_t row_index) const {
    return {hashed_keys_.data() + offsets_[row_index].hashed_key,
            hashed_keys_.data() + offsets_[row_index + 1].hashed_key};
  }
  std::string_view GetPrimaryKey(size_t row_index) const;
  std::string FormatPrimaryKey(size_t row_index) const;

  // For an invalid row.
  std::string GetRowProblem(size_t row_index) const;
  // Sorted. Those of a group have the indexes of the rows within it.
  const std::vector<Problem>& problems() const { return problems_; }

 private:
  friend class RowEncoder;

  struct Offsets {
    size_t row = 0;
    size_t hashed_key = 0;
  };

  // Each "row" of the result is a condition.
  static EncodedRows EncodeConditions(TableDescriptionRef table, const RowSource& expected);

  TableDescriptionRef table_;
  absl::Status status_;
  std::string bytes_;
  std::string hashed_keys_;
  std::vector<Offsets> offsets_;  // Of each row, and of the end.
  std::vector<Problem> problems_;
};

// Receives the rows of a RowSource.
class RowEncoder {
 public:
  // Copies one of the source's columns to `cell`.
  struct Binding {
    size_t source_index = 0;
    const Column* column = nullptr;
    schema::Cell* cell = nullptr;
  };

  // `conditions` has one element, or one per row, or is null.
  RowEncoder(Operation operation, const EncodedRows* conditions, EncodedRows& output);
  explicit RowEncoder(EncodedRows& conditions);  // Encodes expected values.

  absl::Status BindColumns(const RowSource& source);
  std::span<const Binding> bindings() const { return bindings_; }

  // Encodes the row in the bindings' cells.
  void AddRow();
  // For a replicated upsert: encodes the row as a tablet logs its delete. With a value in the
  // version column, that is a deleted value.
  void AddLoggedDelete();
  void AddInvalidRow(const absl::Status& problem);

 private:
  // Returns the condition of the row in the bindings' cells.
  absl::StatusOr<std::string_view> GetCondition() const;
  void FinishRow(std::string_view key);

  const std::optional<Operation> operation_;  // Unset for expected values.
  const EncodedRows* const conditions_ = nullptr;
  const schema::Schema& schema_;
  EncodedRows& output_;
  std::vector<schema::Cell> cells_;
  std::vector<Binding> bindings_;
  std::string hashed_key_;
};

}  // namespace nyala::client
