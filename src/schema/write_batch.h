// The rows of a write, as they travel from the client into the log. A batch has no header, so
// batches in one schema version concatenate. Each row is:
//   operation (bit 7: partial) | varint key size | varint value size | key | presence | value
// Only a partial row has the presence bitmap, with one bit per value column. A delete has no value,
// unless the table has a version column.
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

struct WriteRow {
  Operation operation = Operation::kUpsert;
  std::string_view key;
  std::string_view presence;  // Empty if every value column is present.
  std::string_view value;     // A row value, or empty.
  std::string_view encoded;   // The whole row within its batch.

  bool IsPresent(const ColumnSlot& slot) const {
    return presence.empty() || TestBit(presence.data(), slot.position);
  }
};

// Appends a row to `batch`, and returns the encoded key within `batch`. `cells` has one element per
// column index; a delete reads only the key and version columns. Gives InvalidArgument, naming the
// column, and leaves `batch` unchanged if a cell is invalid for its column or for `operation`.
absl::StatusOr<std::string_view> AppendWriteRow(const Schema& schema, Operation operation,
                                                std::span<const Cell> cells, std::string& batch);

// Appends a row that is already encoded, without checks.
void AppendEncodedRow(Operation operation, std::string_view key, std::string_view presence,
                      std::string_view value, std::string& batch);

// Splits an untrusted batch into rows, without checking their contents.
class WriteBatchReader {
 public:
  static constexpr uint8_t kPartialFlag = 0x80;

  WriteBatchReader(const Schema& schema, std::string_view batch)
      : reader_(batch), bitmap_bytes_(schema.bitmap_bytes()) {}

  // Returns false at the end of the batch, or if it is malformed, which ok() tells.
  bool ReadRow(WriteRow& row) {
    if (reader_.empty()) return false;
    const char* start = reader_.remaining().data();
    const auto tag = reader_.ReadFixed<uint8_t>();
    const uint64_t key_size = reader_.ReadVarint();
    const uint64_t value_size = reader_.ReadVarint();
    row.operation = static_cast<Operation>(tag & ~kPartialFlag);
    row.key = reader_.ReadBytes(key_size);
    row.presence = reader_.ReadBytes((tag & kPartialFlag) != 0 ? bitmap_bytes_ : 0);
    row.value = reader_.ReadBytes(value_size);
    if (row.operation < Operation::kInsert || row.operation > Operation::kIncrement) {
      reader_.MarkFailed();
    }
    if (!reader_.ok()) return false;
    row.encoded = {start, reader_.remaining().data()};
    return true;
  }

  bool ok() const { return reader_.ok(); }

 private:
  ByteReader reader_;
  size_t bitmap_bytes_;
};

// Checks the value of an untrusted row against its operation. KeyDecoder checks the key.
absl::Status ValidateWriteValue(const Schema& schema, const WriteRow& row);

}  // namespace nyala::schema
