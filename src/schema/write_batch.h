// The rows of a write, as they travel from the client into the log. A batch has no header, so
// batches in one schema version concatenate. Each row is:
//   operation and flags | varint key size | varint value size | key | presence | value | condition
// Only a partial row has the presence bitmap, with one bit per value column. A delete has no value,
// unless the table has a version column. Only a conditional row has the length-prefixed condition.
//
// An *atomic group* has the form of one row. Its value is a batch, and its key is that of the
// batch's first row. Conditions and groups need kRelease06FeatureLevel, and are never logged.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/coding.h"
#include "schema/row.h"
#include "schema/schema.h"

namespace nyala::schema {

// A column that is left out keeps its value in an existing row, and gets its default in a new one.
// A new row is rejected if it leaves out a non-nullable column without a default.
enum class Operation : uint8_t {
  kInsert = 1,
  kUpsert = 2,
  kUpdate = 3,
  kDelete = 4,
  kIncrement = 5,  // Adds the cells that are present to integer columns of an existing row.
};

inline constexpr auto kGroupOperation = static_cast<Operation>(6);

// Of the rows of an atomic group: as sent, as they exist before it, and as they are logged.
inline constexpr size_t kMaxGroupBytes = 32 * kMiB;

struct WriteRow {
  Operation operation = Operation::kUpsert;
  std::string_view key;
  std::string_view presence;   // Empty if every value column is present.
  std::string_view value;      // A row value, or empty.
  std::string_view encoded;    // The whole row within its batch.
  std::string_view condition;  // See row_condition.h. Empty if the row is unconditional.

  bool IsGroup() const { return operation == kGroupOperation; }
  bool IsPresent(const ColumnSlot& slot) const {
    return presence.empty() || TestBit(presence.data(), slot.position);
  }
};

// Appends a row to `batch`, and returns the encoded key within `batch`. `cells` has one element per
// column index; a delete reads only the key and version columns. Gives InvalidArgument, naming the
// column, and leaves `batch` unchanged if a cell is invalid for its column or for `operation`.
absl::StatusOr<std::string_view> AppendWriteRow(const Schema& schema, Operation operation,
                                                std::span<const Cell> cells, std::string& batch,
                                                std::string_view condition = {});

// Appends a row that is already encoded, without checks.
void AppendEncodedRow(Operation operation, std::string_view key, std::string_view presence,
                      std::string_view value, std::string& batch);

// Splits an untrusted batch into rows, without checking their contents.
class WriteBatchReader {
 public:
  static constexpr uint8_t kPartialFlag = 0x80;
  static constexpr uint8_t kConditionFlag = 0x40;

  WriteBatchReader(const Schema& schema, std::string_view batch)
      : reader_(batch), bitmap_bytes_(schema.bitmap_bytes()) {}

  // Returns false at the end of the batch, or if it is malformed, which ok() tells.
  bool ReadRow(WriteRow& row) {
    if (reader_.empty()) return false;
    const char* start = reader_.remaining().data();
    const auto tag = reader_.ReadFixed<uint8_t>();
    const uint64_t key_size = reader_.ReadVarint();
    const uint64_t value_size = reader_.ReadVarint();
    row.operation = static_cast<Operation>(tag & ~(kPartialFlag | kConditionFlag));
    row.key = reader_.ReadBytes(key_size);
    row.presence = reader_.ReadBytes((tag & kPartialFlag) != 0 ? bitmap_bytes_ : 0);
    row.value = reader_.ReadBytes(value_size);
    row.condition = {};
    if ((tag & kConditionFlag) != 0) {
      row.condition = reader_.ReadLengthPrefixed();
      if (row.condition.empty()) reader_.MarkFailed();
    }
    if (row.operation < Operation::kInsert || row.operation > kGroupOperation) reader_.MarkFailed();
    if (!reader_.ok()) return false;
    row.encoded = {start, reader_.remaining().data()};
    return true;
  }

  bool ok() const { return reader_.ok(); }

 private:
  ByteReader reader_;
  size_t bitmap_bytes_;
};

// Passes each row of `batch` to `visit_row`, and the rows of a group instead of the group. Returns
// false if `batch` or a group is malformed.
template <typename RowVisitor>
bool VisitWriteRows(const Schema& schema, std::string_view batch, RowVisitor visit_row) {
  WriteBatchReader reader(schema, batch);
  for (WriteRow row; reader.ReadRow(row);) {
    if (!row.IsGroup()) {
      visit_row(row);
      continue;
    }
    if (!row.presence.empty() || !row.condition.empty()) return false;
    WriteBatchReader group_reader(schema, row.value);
    while (group_reader.ReadRow(row)) {
      if (row.IsGroup()) return false;
      visit_row(row);
    }
    if (!group_reader.ok()) return false;
  }
  return reader.ok();
}

// Checks that the table has atomic key columns, that all rows of `group` have the values of its key
// in them, and its size.
absl::Status ValidateGroup(const Schema& schema, const WriteRow& group);

// Checks the value and the condition of an untrusted row, which is no group, against its operation.
// KeyDecoder checks the key.
absl::Status ValidateWriteValue(const Schema& schema, const WriteRow& row);

}  // namespace nyala::schema
