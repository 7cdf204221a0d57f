#include "storage/segment/delete_vector.h"

#include <algorithm>
#include <array>

#include "base/coding.h"

namespace nyala::storage {
namespace {

// For each byte of a bitmap: 8 bytes, which are 0 for a set bit and otherwise 1.
constexpr auto kVisibilityMasks = [] {
  std::array<uint64_t, 256> masks{};
  for (uint64_t bits = 0; bits < masks.size(); ++bits) {
    for (int bit = 0; bit < 8; ++bit) masks[bits] |= (~bits >> bit & 1) << (8 * bit);
  }
  return masks;
}();

}  // namespace

void DeleteVector::AddRow(uint16_t row, Timestamp end) {
  rows.Append(row);
  ends.Append(end);
  max_end = std::max(max_end, end);
}

void DeleteVector::AddRowsEndingIn(const DeleteVector& source, Timestamp first_end,
                                   Timestamp last_end) {
  for (size_t index = 0; index < source.rows.size(); ++index) {
    const Timestamp end = source.ends[index];
    if (end >= first_end && end <= last_end) AddRow(source.rows[index], end);
  }
}

DeleteVector DeleteVector::CombineWith(const DeleteVector& added) const {
  DeleteVector result{.complete_through = std::max(GetCompleteThrough(), added.complete_through),
                      .max_end = std::max(max_end, added.max_end),
                      .bitmap_max_end = bitmap_max_end,
                      .bitmap_row_count = bitmap_row_count};
  result.rows.Reserve(rows.size() + added.rows.size());
  result.ends.Reserve(rows.size() + added.rows.size());
  for (const DeleteVector* part : {this, &added}) {
    if (part->rows.empty()) continue;
    result.rows.AppendAll(part->rows);
    result.ends.AppendAll(part->ends);
  }
  if (!bitmap.empty()) result.bitmap.AppendAll(bitmap);
  return result;
}

void DeleteVector::MaskRows(Timestamp timestamp, uint8_t* mask) const {
  char* word = reinterpret_cast<char*>(mask);
  for (const char bits : bitmap) {
    StoreFixed(word, LoadFixed<uint64_t>(word) & kVisibilityMasks[static_cast<uint8_t>(bits)]);
    word += sizeof(uint64_t);
  }
  const uint16_t* listed_rows = rows.data();
  const size_t count = rows.size();
  if (timestamp >= max_end) {
    for (size_t index = 0; index < count; ++index) mask[listed_rows[index]] = 0;
    return;
  }
  for (size_t index = 0; index < count; ++index) {
    mask[listed_rows[index]] &= ends[index] > timestamp ? 1 : 0;
  }
}

size_t DeleteVector::CountRows(Timestamp timestamp) const {
  if (timestamp >= max_end) return bitmap_row_count + rows.size();
  return bitmap_row_count +
         std::ranges::count_if(ends, [=](Timestamp end) { return end <= timestamp; });
}

}  // namespace nyala::storage
