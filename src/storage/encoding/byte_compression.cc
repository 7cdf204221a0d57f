#include "storage/encoding/byte_compression.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <memory>
#include <span>

namespace nyala::storage {
namespace {

constexpr size_t kMinCompressedBytes = 128;
constexpr size_t kMaxLz4Ratio = 255;
// A Zstandard block of 128 KiB takes at least four bytes.
constexpr size_t kMaxZstandardRatio = 32'768;
// Compresses 30% to 60% faster than the default, into 1% to 7% more. See
// journal/decisions/segment-format.md.
constexpr int kLz4Acceleration = 4;
constexpr int kZstandardLevel = 1;
constexpr uint32_t kZstandardFlag = 1U << 31;

// Both functions append the compressed bytes and return their size, or 0 after a failure.
size_t CompressWithLz4(std::string_view bytes, PodBuffer<char>& output) {
  const int size = static_cast<int>(bytes.size());
  const int capacity = LZ4_compressBound(size);
  return LZ4_compress_fast(bytes.data(), output.Extend(capacity), size, capacity, kLz4Acceleration);
}

size_t CompressWithZstandard(std::string_view bytes, PodBuffer<char>& output) {
  // A context is scratch memory: no result depends on its earlier uses.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  const size_t capacity = ZSTD_compressBound(bytes.size());
  const size_t size = ZSTD_compressCCtx(kContext.get(), output.Extend(capacity), capacity,
                                        bytes.data(), bytes.size(), kZstandardLevel);
  return ZSTD_isError(size) != 0 ? 0 : size;
}

// Returns whether `stored`, which is compressed, fills `target` exactly.
bool DecompressBytes(const StoredBytes& stored, std::span<char> target) {
  if (stored.codec == Codec::kLz4) {
    const int size = static_cast<int>(target.size());
    return LZ4_decompress_safe(stored.bytes.data(), target.data(),
                               static_cast<int>(stored.bytes.size()), size) == size;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(kContext.get(), target.data(), target.size(), stored.bytes.data(),
                             stored.bytes.size()) == target.size();
}

}  // namespace

void EncodePlainBytes(std::string_view bytes, PodBuffer<char>& output) {
  StoreFixed<uint32_t>(output.Extend(sizeof(uint32_t)), 0);
  output.AppendAll(bytes);
}

bool EncodeBytes(std::string_view bytes, size_t min_saved_bytes, EncodingSet encodings,
                 PodBuffer<char>& output) {
  if (bytes.size() >= kMinCompressedBytes) {
    const size_t header_offset = output.size();
    output.Extend(sizeof(uint32_t));
    const bool uses_zstandard = encodings == EncodingSet::kCompact;
    const size_t size =
        uses_zstandard ? CompressWithZstandard(bytes, output) : CompressWithLz4(bytes, output);
    if (size != 0 && size + std::max(bytes.size() / 8, min_saved_bytes) <= bytes.size()) {
      StoreFixed<uint32_t>(output.data() + header_offset,
                           size | (uses_zstandard ? kZstandardFlag : 0));
      output.Resize(header_offset + sizeof(uint32_t) + size);
      return true;
    }
    output.Resize(header_offset);
  }
  EncodePlainBytes(bytes, output);
  return false;
}

StoredBytes ReadStoredBytes(ByteReader& reader, size_t plain_size) {
  const auto header = reader.ReadFixed<uint32_t>();
  if (header == 0) return {Codec::kNone, reader.ReadBytes(plain_size)};
  const bool uses_zstandard = (header & kZstandardFlag) != 0;
  const size_t size = header & ~kZstandardFlag;
  if (size > plain_size ||
      plain_size > size * (uses_zstandard ? kMaxZstandardRatio : kMaxLz4Ratio)) {
    reader.MarkFailed();
  }
  return {uses_zstandard ? Codec::kZstandard : Codec::kLz4, reader.ReadBytes(size)};
}

void DecodeBytes(ByteReader& reader, size_t plain_size, PodBuffer<char>& output) {
  const StoredBytes stored = ReadStoredBytes(reader, plain_size);
  if (!reader.ok()) return;
  if (stored.codec == Codec::kNone) return output.AppendAll(stored.bytes);
  if (!DecompressBytes(stored, {output.Extend(plain_size), plain_size})) reader.MarkFailed();
}

}  // namespace nyala::storage
