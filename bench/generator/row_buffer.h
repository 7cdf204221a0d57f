// Columnar rows in Arrow's layout, without nulls. A batch holds a prefix of its table's columns.
#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

namespace nyala::bench {

enum class WriteKind { kUpsert, kUpdate, kDelete };

enum class ColumnType { kInt32, kInt64, kFloat64, kTimestamp, kString, kBinary };

// Returns 0 for a type of variable size.
constexpr size_t GetValueSize(ColumnType type) {
  if (type == ColumnType::kString || type == ColumnType::kBinary) return 0;
  return type == ColumnType::kInt32 ? 4 : 8;
}

struct ColumnSpec {
  std::string name;
  ColumnType type;
};

struct ColumnView {
  template <typename Value>
  Value GetValue(size_t row_index) const {
    Value value;
    std::memcpy(&value, data + row_index * sizeof(Value), sizeof(Value));
    return value;
  }

  std::string_view GetBytes(size_t row_index) const {
    return {data + offsets[row_index],
            static_cast<size_t>(offsets[row_index + 1] - offsets[row_index])};
  }

  const char* data = nullptr;
  const int32_t* offsets = nullptr;  // Only for types of variable size.
};

struct BatchView {
  size_t row_count = 0;
  std::vector<ColumnView> columns;
};

struct ColumnBuffer {
  template <typename Value>
  void AppendValue(Value value) {
    data.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }

  void AppendBytes(std::string_view bytes) {
    data.append(bytes);
    offsets.push_back(static_cast<int32_t>(data.size()));
  }

  std::string data;
  std::vector<int32_t> offsets = {0};
};

struct RowBuffer {
  explicit RowBuffer(size_t column_count) : columns(column_count) {}

  BatchView GetView() const {
    BatchView view{.row_count = row_count};
    for (const ColumnBuffer& column : columns) {
      view.columns.push_back({column.data.data(), column.offsets.data()});
    }
    return view;
  }

  size_t row_count = 0;
  std::vector<ColumnBuffer> columns;
};

}  // namespace nyala::bench
