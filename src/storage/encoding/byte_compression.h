// General-purpose compression of the string contents of a page. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/coding.h"
#include "storage/encoding/encoding_set.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

enum class Codec : uint8_t { kNone, kLz4, kZstandard };

struct StoredBytes {
  Codec codec = Codec::kNone;
  std::string_view bytes;
};

// Appends `bytes`, uncompressed if compression saves less than an eighth or than `min_saved_bytes`.
// Their size is not stored. Returns whether they were compressed.
bool EncodeBytes(std::string_view bytes, size_t min_saved_bytes, EncodingSet encodings,
                 PodBuffer<char>& output);

// Like EncodeBytes(), without an attempt to compress.
void EncodePlainBytes(std::string_view bytes, PodBuffer<char>& output);

// Reads what EncodeBytes() appended for `plain_size` bytes. Malformed input fails `reader`.
StoredBytes ReadStoredBytes(ByteReader& reader, size_t plain_size);

// Like ReadStoredBytes(), but appends the decompressed bytes to `output`.
void DecodeBytes(ByteReader& reader, size_t plain_size, PodBuffer<char>& output);

}  // namespace nyala::storage
