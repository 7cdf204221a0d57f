// The columns that queries compute on.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "schema/column_batch.h"

namespace nyala::query {

using schema::Int128;
using schema::TypeKind;
using RowIndexes = std::span<const uint32_t>;

// Calls `visitor` with a default value of the type in which a Vector holds cells of `kind`: double,
// Int128, std::string_view, or for every other kind int64_t.
template <typename Visitor>
decltype(auto) VisitElementType(TypeKind kind, Visitor&& visitor) {
  if (schema::IsFloatingPoint(kind)) return visitor(double{});
  if (kind == TypeKind::kDecimal128) return visitor(Int128{});
  if (schema::GetFixedWidth(kind) == 0) return visitor(std::string_view{});
  return visitor(int64_t{});
}

inline constexpr int64_t kNegativeZeroOrdinal = -1;

// Maps numbers to integers in the same order, with -0.0 below 0.0. Every NaN gives the maximum.
inline int64_t ConvertFloatToSignedOrdinal(double number) {
  constexpr int64_t kMaximum = std::numeric_limits<int64_t>::max();
  const auto bits = std::bit_cast<int64_t>(number);
  return std::isnan(number) ? kMaximum : bits ^ (bits >> 63 & kMaximum);
}

// Likewise, but both zeros give 0.
inline int64_t ConvertFloatToOrdinal(double number) {
  return ConvertFloatToSignedOrdinal(number + 0.0);
}

inline double ConvertOrdinalToFloat(int64_t ordinal) {
  constexpr int64_t kMaximum = std::numeric_limits<int64_t>::max();
  if (ordinal == kMaximum) return std::numeric_limits<double>::quiet_NaN();
  return std::bit_cast<double>(ordinal ^ (ordinal >> 63 & kMaximum));
}

// Resizes `buffer` to `count` uninitialized elements.
template <typename T>
T* ResizeBuffer(schema::ByteBuffer& buffer, size_t count) {
  buffer.Truncate(0);
  return reinterpret_cast<T*>(buffer.Extend(count * sizeof(T)));
}

// Stores strings at stable addresses.
class StringArena {
 public:
  std::string_view StoreString(std::string_view string);
  void Clear();
  size_t byte_count() const { return byte_count_; }

 private:
  std::vector<std::unique_ptr<char[]>> chunks_;
  size_t chunk_bytes_ = 0;  // Of the last chunk.
  size_t free_bytes_ = 0;   // At its end.
  size_t byte_count_ = 0;
};

// The element of a null row is arbitrary, but safe to read.
class Vector {
 public:
  explicit Vector(TypeKind kind) : kind_(kind) {}

  TypeKind kind() const { return kind_; }
  size_t size() const { return size_; }
  size_t GetByteCount() const { return values_.size() + nulls_.size() + strings_.byte_count(); }

  template <typename T>
  const T* GetValues() const {
    if constexpr (std::is_same_v<T, std::string_view>) DecodePendingCodes();
    return reinterpret_cast<const T*>(values_.view().data());
  }

  // Appends `count` rows that are not null, and returns their uninitialized elements.
  template <typename T>
  T* Extend(size_t count) {
    if constexpr (std::is_same_v<T, std::string_view>) DecodePendingCodes();
    size_ += count;
    if (!nulls_.empty()) nulls_.resize(size_);
    return reinterpret_cast<T*>(values_.Extend(count * sizeof(T)));
  }

  // One byte per row, 1 for null. Null if no row has been marked.
  const uint8_t* GetNulls() const { return nulls_.empty() ? nullptr : nulls_.data(); }
  bool IsNull(size_t row) const { return !nulls_.empty() && nulls_[row] != 0; }
  uint8_t* GetMutableNulls() {
    nulls_.resize(size_);
    return nulls_.data();
  }
  // Marks the rows that are null in `source`, which has the same size.
  void AddNullsFrom(const Vector& source);

  // Holds the contents of string elements, unless they refer to another vector's.
  StringArena& strings() { return strings_; }

  // An optional second form of a string vector, by which work is done once per distinct value: row
  // N is dictionary[codes[N]]. It is present only if every row has a code.
  bool HasDictionary() const { return codes.size() == size_ && dictionary.size() < size_; }
  std::vector<std::string_view> dictionary;
  std::vector<uint32_t> codes;
  // Like Extend(), but returns the rows' codes. Their elements are filled when they are first read.
  std::span<uint32_t> ExtendWithCodes(size_t count);

  // Copies the contents of strings too.
  void AppendRows(const Vector& source, RowIndexes rows);
  // `rows` ascend.
  void KeepRows(RowIndexes rows);
  void Clear();

 private:
  void DecodePendingCodes() const;

  TypeKind kind_;
  size_t size_ = 0;
  mutable schema::ByteBuffer values_;
  mutable size_t pending_code_count_ = 0;  // This many last rows have only their codes.
  std::vector<uint8_t> nulls_;
  StringArena strings_;
};

struct Batch {
  explicit Batch(std::span<const TypeKind> kinds) : columns(kinds.begin(), kinds.end()) {}

  std::vector<TypeKind> GetKinds() const;
  size_t GetByteCount() const;
  void Clear();

  std::vector<Vector> columns;
  size_t row_count = 0;
};

// Returns the indexes of the bytes of `mask` that are 1, stored in `buffer`.
RowIndexes ListMaskedRows(std::span<const uint8_t> mask, schema::ByteBuffer& buffer);

// Returns ConvertFloatToSignedOrdinal() of each element of `numbers`, stored in `buffer`.
int64_t* ConvertFloatsToOrdinals(const Vector& numbers, schema::ByteBuffer& buffer);

}  // namespace nyala::query
