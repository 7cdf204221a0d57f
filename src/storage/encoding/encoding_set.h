// The encodings among which a page encoder chooses. See journal/decisions/page-encodings.md.
#pragma once

#include <cstdint>

namespace nyala::storage {

// Each set includes the earlier ones. A decoder accepts all.
enum class EncodingSet : uint8_t {
  kBasic,    // Readable below feature level 5.
  kFast,     // Adds patches, common factors, decimal floats and integer suffixes of keys.
  kCompact,  // Adds Zstandard, which takes several times as long as LZ4.
};

}  // namespace nyala::storage
