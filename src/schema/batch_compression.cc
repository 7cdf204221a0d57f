#include "schema/batch_compression.h"

#include <lz4.h>

#include <string>

#include "base/coding.h"
#include "base/units.h"

namespace nyala::schema {
namespace {

constexpr uint32_t kCompressedFormatVersion = 2;
constexpr uint64_t kRunBytes = 3 * sizeof(uint32_t);
constexpr uint64_t kMaxLz4Ratio = 255;
constexpr uint64_t kMaxPlainBytes = kGiB;

CompressedRun ReadRun(ByteReader& reader) {
  return {reader.ReadFixed<uint32_t>(), reader.ReadFixed<uint32_t>(), reader.ReadFixed<uint32_t>()};
}

}  // namespace

void WrapCompressedBatch(std::span<const CompressedRun> runs, EncodedColumnBatch& batch) {
  std::string header;
  AppendFixed(header, kCompressedFormatVersion);
  AppendFixed(header, static_cast<uint32_t>(runs.size()));
  AppendFixed(header, static_cast<uint32_t>(batch.byte_count));
  for (const CompressedRun& run : runs) {
    for (const uint32_t field : {run.offset, run.compressed_size, run.plain_size}) {
      AppendFixed(header, field);
    }
  }
  header.append(-(header.size() + batch.byte_count) % kBufferAlignment, '\0');
  batch.byte_count += header.size();
  batch.pieces.emplace(batch.pieces.begin(), std::move(header));
}

bool IsCompressedBatch(std::string_view bytes) {
  return ByteReader(bytes).ReadFixed<uint32_t>() == kCompressedFormatVersion;
}

std::optional<SharedBuffer> DecompressBatch(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadFixed<uint32_t>();
  const auto run_count = reader.ReadFixed<uint32_t>();
  const auto body_size = reader.ReadFixed<uint32_t>();
  const std::string_view runs = reader.ReadBytes(run_count * kRunBytes);
  reader.ReadBytes(-(3 * sizeof(uint32_t) + runs.size() + body_size) % kBufferAlignment);
  const std::string_view body = reader.ReadBytes(body_size);
  if (!reader.ok() || !reader.empty()) return std::nullopt;

  uint64_t plain_size = body.size();
  uint64_t end = 0;
  for (ByteReader run_reader(runs); !run_reader.empty();) {
    const CompressedRun run = ReadRun(run_reader);
    if (run.offset < end || run.plain_size > run.compressed_size * kMaxLz4Ratio)
      return std::nullopt;
    end = uint64_t{run.offset} + run.compressed_size;
    plain_size = plain_size - run.compressed_size + run.plain_size;
    if (end > body.size() || plain_size > kMaxPlainBytes) return std::nullopt;
  }

  ByteBuffer plain;
  plain.Reserve(plain_size);
  const auto copy_bytes = [&](std::string_view part) {
    part.copy(plain.Extend(part.size()), part.size());
  };
  end = 0;
  for (ByteReader run_reader(runs); !run_reader.empty();) {
    const CompressedRun run = ReadRun(run_reader);
    copy_bytes(body.substr(end, run.offset - end));
    const auto size = static_cast<int>(run.plain_size);
    if (LZ4_decompress_safe(body.data() + run.offset, plain.Extend(run.plain_size),
                            static_cast<int>(run.compressed_size), size) != size) {
      return std::nullopt;
    }
    end = uint64_t{run.offset} + run.compressed_size;
  }
  copy_bytes(body.substr(end));
  return plain.Release();
}

}  // namespace nyala::schema
