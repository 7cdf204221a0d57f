// Copies the buffers that an ArrowBuffers borrows.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "client/rows/arrow_column.h"

namespace nyala::client {

// Owns the copies. An array that several chunks share, such as a dictionary, is copied once.
class ArrowBufferCopier {
 public:
  // Returns the layout of a copy. Values of variable length have 64-bit offsets.
  static ArrowType::Layout GetCopiedLayout(ArrowType::Layout layout);

  // The result is valid for the lifetime of this object.
  ArrowBuffers CopyBuffers(const ArrowType& type, const ArrowBuffers& source);

 private:
  struct Copy {
    std::vector<uint8_t> validity;
    std::vector<int64_t> offsets;
    std::string values;
  };

  // The format, the three buffer pointers, the offset and the length.
  using SourceKey = std::tuple<std::string, const void*, const void*, const void*, size_t, size_t>;

  static Copy CopyElements(const ArrowType& type, const ArrowBuffers& source);

  std::map<SourceKey, Copy> copies_;
};

}  // namespace nyala::client
