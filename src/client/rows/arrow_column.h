// Reads one column in an Arrow layout.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "client/rows/value_conversion.h"
#include "nyala/arrow.h"

namespace nyala::client {

// A parsed Arrow format string.
struct ArrowType {
  enum class Layout { kNull, kBits, kFixed, kOffsets32, kOffsets64, kViews };

  static absl::StatusOr<ArrowType> Parse(std::string_view format);

  std::string FormatName() const;

  std::string format;
  Layout layout = Layout::kFixed;
  SourceValue::Kind kind = SourceValue::Kind::kExact;
  size_t width = 0;  // kFixed only.
  bool is_unsigned = false;
  int scale = 0;
  int64_t nanos_per_unit = 1;
  std::optional<DataType> column_type;  // The one that a table would use for it.
  bool has_cell_layout = false;         // Its values are cells of `column_type` as they are.
};

// The Arrow format string of `type`.
std::string GetArrowFormat(const DataType& type);

// A step from the index of an element to an index in another array.
struct ArrowEncoding {
  enum class Kind { kDictionary, kRunEnd };

  Kind kind = Kind::kDictionary;
  ArrowType index_type;  // Of the dictionary indexes or the run ends.
};

// The type of a field's values, and the encodings around them.
struct ArrowField {
  static absl::StatusOr<ArrowField> Parse(const ArrowSchema& schema);

  ArrowType type;
  std::vector<ArrowEncoding> encodings;  // The outermost first.
  bool is_uuid = false;
};

// Borrows the buffers of an array.
struct ArrowBuffers {
  // Checks the buffer count of `array`, and that it has `length` elements after `parent_offset`.
  static absl::StatusOr<ArrowBuffers> Create(const ArrowType& type, const ArrowArray& array,
                                             int64_t parent_offset, int64_t length);

  bool IsNull(size_t index) const {
    return validity != nullptr &&
           ((validity[(offset + index) / 8] >> ((offset + index) % 8)) & 1) == 0;
  }

  // For every layout except kNull and kBits.
  std::string_view GetBytes(const ArrowType& type, size_t index) const {
    index += offset;
    if (type.layout == ArrowType::Layout::kFixed) return {values + index * type.width, type.width};
    if (type.layout != ArrowType::Layout::kOffsets32) return GetUncommonBytes(type, index);
    const auto* starts = static_cast<const int32_t*>(offsets);
    return {values + starts[index], static_cast<size_t>(starts[index + 1] - starts[index])};
  }

  SourceValue GetValue(const ArrowType& type, size_t index) const;

  const uint8_t* validity = nullptr;
  const void* offsets = nullptr;  // Or the views.
  const char* values = nullptr;
  const void* const* view_buffers = nullptr;
  size_t offset = 0;
  size_t length = 0;

 private:
  std::string_view GetUncommonBytes(const ArrowType& type, size_t buffer_index) const;
};

// Borrows the arrays of an ArrowField.
struct ArrowColumn {
  static absl::StatusOr<ArrowColumn> Create(const ArrowField& field, const ArrowArray& array,
                                            int64_t parent_offset, int64_t length);

  // Returns the index in `values` of element `index`, or nullopt if an encoding makes it null.
  absl::StatusOr<std::optional<size_t>> ResolveIndex(const ArrowField& field, size_t index) const;

  struct Indexes {
    ArrowBuffers buffers;
    size_t logical_offset = 0;  // Of a run-end encoded array.
    size_t value_count = 0;     // The length of the array that the indexes refer to.
  };

  ArrowBuffers values;
  std::vector<Indexes> indexes;  // For each of the field's encodings.
};

}  // namespace nyala::client
