#include "query/vector.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"
#include "base/cpu_dispatch.h"

namespace nyala::query {
namespace {

template <typename T>
void CompactElements(T* elements, RowIndexes rows) {
  for (size_t index = 0; index < rows.size(); ++index) elements[index] = elements[rows[index]];
}

NYALA_VECTORIZED void WriteOrdinals(std::span<const double> numbers, int64_t* __restrict ordinals) {
  std::ranges::transform(numbers, ordinals,
                         [](double number) { return ConvertFloatToSignedOrdinal(number); });
}

}  // namespace

std::string_view StringArena::StoreString(std::string_view string) {
  if (string.empty()) return "";
  if (string.size() > free_bytes_) {
    chunk_bytes_ =
        std::max<size_t>(string.size(), std::clamp<size_t>(2 * chunk_bytes_, 256, 256 * kKiB));
    free_bytes_ = chunk_bytes_;
    chunks_.push_back(std::make_unique_for_overwrite<char[]>(chunk_bytes_));
  }
  char* target = chunks_.back().get() + chunk_bytes_ - free_bytes_;
  free_bytes_ -= string.size();
  byte_count_ += string.size();
  return {target, string.copy(target, string.size())};
}

void StringArena::Clear() {
  if (chunks_.size() > 1) chunks_.erase(chunks_.begin(), chunks_.end() - 1);
  free_bytes_ = chunk_bytes_;
  byte_count_ = 0;
}

void Vector::AddNullsFrom(const Vector& source) {
  if (source.nulls_.empty()) return;
  uint8_t* nulls = GetMutableNulls();
  std::transform(nulls, nulls + size_, source.GetNulls(), nulls, std::bit_or<uint8_t>());
}

void Vector::AppendRows(const Vector& source, RowIndexes rows) {
  VisitElementType(kind_, [&]<typename T>(T) {
    const T* values = source.GetValues<T>();
    std::ranges::transform(rows, Extend<T>(rows.size()), [&](uint32_t row) {
      if constexpr (std::is_same_v<T, std::string_view>) {
        return strings_.StoreString(values[row]);
      } else {
        return values[row];
      }
    });
  });
  if (const uint8_t* nulls = source.GetNulls()) {
    std::ranges::transform(rows, GetMutableNulls() + size_ - rows.size(),
                           [=](uint32_t row) { return nulls[row]; });
  }
}

std::span<uint32_t> Vector::ExtendWithCodes(size_t count) {
  const size_t pending_code_count = std::exchange(pending_code_count_, 0) + count;
  Extend<std::string_view>(count);
  pending_code_count_ = pending_code_count;
  codes.resize(codes.size() + count);
  return std::span(codes).last(count);
}

void Vector::DecodePendingCodes() const {
  const size_t count = std::exchange(pending_code_count_, 0);
  if (count == 0) return;
  std::ranges::transform(std::span(codes).last(count),
                         reinterpret_cast<std::string_view*>(values_.data()) + size_ - count,
                         [entries = dictionary.data()](uint32_t code) { return entries[code]; });
}

void Vector::KeepRows(RowIndexes rows) {
  const bool has_only_codes = pending_code_count_ == size_;
  if (has_only_codes) {
    pending_code_count_ = rows.size();
  } else {
    DecodePendingCodes();
  }
  VisitElementType(kind_, [&]<typename T>(T) {
    if (!has_only_codes) CompactElements(reinterpret_cast<T*>(values_.data()), rows);
    values_.Truncate(rows.size() * sizeof(T));
  });
  const auto compact_if_present = [&](auto& elements) {
    if (elements.size() != size_) return elements.clear();
    CompactElements(elements.data(), rows);
    elements.resize(rows.size());
  };
  compact_if_present(nulls_);
  compact_if_present(codes);
  size_ = rows.size();
}

void Vector::Clear() {
  pending_code_count_ = 0;
  size_ = 0;
  values_.Truncate(0);
  nulls_.clear();
  strings_.Clear();
  dictionary.clear();
  codes.clear();
}

std::vector<TypeKind> Batch::GetKinds() const {
  std::vector<TypeKind> kinds(columns.size());
  std::ranges::transform(columns, kinds.begin(), &Vector::kind);
  return kinds;
}

size_t Batch::GetByteCount() const {
  size_t byte_count = 0;
  for (const Vector& column : columns) byte_count += column.GetByteCount();
  return byte_count;
}

void Batch::Clear() {
  for (Vector& column : columns) column.Clear();
  row_count = 0;
}

RowIndexes ListMaskedRows(std::span<const uint8_t> mask, schema::ByteBuffer& buffer) {
  constexpr size_t kStride = sizeof(Int128);
  auto* rows = ResizeBuffer<uint32_t>(buffer, mask.size());
  size_t count = 0;
  for (size_t start = 0; start < mask.size(); start += kStride) {
    const size_t end = std::min(start + kStride, mask.size());
    if (end - start == kStride &&
        LoadFixed<Int128>(reinterpret_cast<const char*>(&mask[start])) == 0)
      continue;
    for (size_t row = start; row < end; ++row) {
      rows[count] = row;
      count += mask[row];
    }
  }
  return {rows, count};
}

int64_t* ConvertFloatsToOrdinals(const Vector& numbers, schema::ByteBuffer& buffer) {
  auto* ordinals = ResizeBuffer<int64_t>(buffer, numbers.size());
  WriteOrdinals({numbers.GetValues<double>(), numbers.size()}, ordinals);
  return ordinals;
}

}  // namespace nyala::query
