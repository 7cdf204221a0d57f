#include "client/rows/arrow_buffer_copier.h"

#include "schema/row.h"

namespace nyala::client {

using Layout = ArrowType::Layout;

Layout ArrowBufferCopier::GetCopiedLayout(Layout layout) {
  return layout == Layout::kOffsets32 || layout == Layout::kViews ? Layout::kOffsets64 : layout;
}

ArrowBuffers ArrowBufferCopier::CopyBuffers(const ArrowType& type, const ArrowBuffers& source) {
  const auto [entry, is_new] = copies_.try_emplace(
      {type.format, source.validity, source.offsets, source.values, source.offset, source.length});
  Copy& copy = entry->second;
  if (is_new) copy = CopyElements(type, source);
  ArrowBuffers result;
  if (source.validity != nullptr) result.validity = copy.validity.data();
  result.offsets = copy.offsets.data();
  result.values = copy.values.data();
  result.length = source.length;
  return result;
}

ArrowBufferCopier::Copy ArrowBufferCopier::CopyElements(const ArrowType& type,
                                                        const ArrowBuffers& source) {
  const size_t bitmap_bytes = (source.length + 7) / 8;
  Copy copy{.offsets = {0}};
  if (source.validity != nullptr) {
    copy.validity.resize(bitmap_bytes);
    for (size_t index = 0; index < source.length; ++index) {
      if (!source.IsNull(index)) copy.validity[index / 8] |= 1U << (index % 8);
    }
  }
  if (type.layout == Layout::kBits) {
    copy.values.resize(bitmap_bytes);
    for (size_t index = 0; index < source.length; ++index) {
      if (source.GetValue(type, index).number != 0) schema::SetBit(copy.values.data(), index);
    }
  } else if (type.layout == Layout::kFixed && source.length != 0) {
    copy.values.assign(source.GetBytes(type, 0).data(), source.length * type.width);
  } else if (GetCopiedLayout(type.layout) == Layout::kOffsets64) {
    for (size_t index = 0; index < source.length; ++index) {
      if (!source.IsNull(index)) copy.values += source.GetBytes(type, index);
      copy.offsets.push_back(std::ssize(copy.values));
    }
  }
  return copy;
}

}  // namespace nyala::client
