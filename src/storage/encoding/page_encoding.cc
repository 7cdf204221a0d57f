#include "storage/encoding/page_encoding.h"

#include <lz4.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "storage/encoding/dictionary_builder.h"
#include "storage/encoding/integer_encoding.h"
#include "storage/encoding/value_range.h"

namespace nyala::storage {
namespace {

enum PageKind : uint8_t { kIntegers = 0, kStrings = 1, kDictionaryStrings = 2, kSortedStrings = 3 };
constexpr uint8_t kHasNulls = 0x80;

constexpr size_t kMinCompressedBytes = 128;
// Decompression costs about as much per short string as the rest of its scan.
constexpr size_t kMinSavedBytesPerString = 12;
constexpr size_t kMaxLz4Ratio = 255;
// Compresses 30% to 60% faster than the default, into 1% to 7% more. See
// journal/decisions/segment-format.md.
constexpr int kLz4Acceleration = 4;

// The rows [begin, end) of a column.
struct RowRange {
  uint32_t begin;
  uint32_t end;

  uint32_t size() const { return end - begin; }
};

void EncodeHeader(const ColumnVector& column, RowRange rows, PageKind kind,
                  PodBuffer<char>& output) {
  const bool has_nulls = !column.nulls.empty();
  output.Append(static_cast<char>(kind | (has_nulls ? kHasNulls : 0)));
  if (!has_nulls) return;
  PodBuffer<int64_t> nulls(rows.size());
  std::copy_n(column.nulls.data() + rows.begin, rows.size(), nulls.data());
  EncodeIntegers(nulls, output);
}

// Stores the LZ4 size and the compressed bytes, or zero and the bytes if LZ4 saves less than an
// eighth or than `min_saved_bytes`.
void EncodeBytes(std::string_view bytes, size_t min_saved_bytes, PodBuffer<char>& output) {
  const size_t start = output.size();
  if (bytes.size() >= kMinCompressedBytes) {
    const int size = static_cast<int>(bytes.size());
    const int capacity = LZ4_compressBound(size);
    char* target = output.Extend(sizeof(uint32_t) + capacity);
    const int compressed_size = LZ4_compress_fast(bytes.data(), target + sizeof(uint32_t), size,
                                                  capacity, kLz4Acceleration);
    if (compressed_size > 0 &&
        compressed_size + std::max(bytes.size() / 8, min_saved_bytes) <= bytes.size()) {
      StoreFixed<uint32_t>(target, compressed_size);
      output.Resize(start + sizeof(uint32_t) + compressed_size);
      return;
    }
    output.Resize(start);
  }
  StoreFixed<uint32_t>(output.Extend(sizeof(uint32_t)), 0);
  output.AppendAll(bytes);
}

void DecodeBytes(ByteReader& reader, size_t size, PodBuffer<char>& output) {
  const auto compressed_size = reader.ReadFixed<uint32_t>();
  if (compressed_size == 0) return output.AppendAll(reader.ReadBytes(size));
  const std::string_view compressed = reader.ReadBytes(compressed_size);
  if (!reader.ok() || size > compressed.size() * kMaxLz4Ratio ||
      LZ4_decompress_safe(compressed.data(), output.Extend(size), static_cast<int>(compressed_size),
                          static_cast<int>(size)) != static_cast<int>(size)) {
    reader.MarkFailed();
  }
}

void EncodeEntries(const ColumnVector& column, RowRange entries, PodBuffer<char>& output) {
  const uint32_t* offsets = column.offsets.data() + entries.begin;
  PodBuffer<int64_t> sizes(entries.size());
  for (size_t index = 0; index < sizes.size(); ++index) {
    sizes[index] = offsets[index + 1] - offsets[index];
  }
  EncodeIntegers(sizes, output);
  const size_t byte_count = offsets[sizes.size()] - offsets[0];
  EncodeBytes({column.bytes.data() + offsets[0], byte_count},
              std::min(sizes.size() * kMinSavedBytesPerString, byte_count * 2 / 3), output);
}

// Returns the sum of `sizes`, or fails `reader` if it exceeds kMaxColumnBytes.
size_t SumSizes(std::span<const int64_t> sizes, ByteReader& reader) {
  uint64_t sum = 0;
  uint64_t all_bits = 0;
  for (const int64_t size : sizes) {
    sum += size;
    all_bits |= size;
  }
  if (all_bits >= 2 * kMaxColumnBytes || sum > kMaxColumnBytes) reader.MarkFailed();
  return sum;
}

// Appends the offsets of entries with `sizes`, and returns their total size.
size_t AppendOffsets(std::span<const int64_t> sizes, ByteReader& reader, ColumnVector& column) {
  const size_t total_size = SumSizes(sizes, reader);
  if (column.bytes.size() + total_size > kMaxColumnBytes) reader.MarkFailed();
  if (!reader.ok()) return 0;
  const bool is_first = column.offsets.empty();
  uint32_t* offsets = column.offsets.Extend(sizes.size() + (is_first ? 1 : 0));
  if (is_first) *offsets++ = 0;
  auto end = static_cast<uint32_t>(column.bytes.size());
  for (const int64_t size : sizes) *offsets++ = end += size;
  return total_size;
}

void DecodeEntries(ByteReader& reader, size_t entry_count, ColumnVector& column) {
  PodBuffer<int64_t> sizes(entry_count);
  DecodeIntegers(reader, sizes);
  if (!reader.ok()) return;
  const size_t total_size = AppendOffsets(sizes, reader, column);
  if (reader.ok()) DecodeBytes(reader, total_size, column.bytes);
}

// `column` has the null flags of `dictionary`.
void EncodeDictionary(const ColumnVector& column, const ColumnVector& dictionary,
                      PodBuffer<char>& output) {
  const auto entry_count = static_cast<uint32_t>(dictionary.GetEntryCount());
  EncodeHeader(column, {0, column.row_count}, kDictionaryStrings, output);
  AppendVarintTo(output, entry_count);
  EncodeEntries(dictionary, {0, entry_count}, output);
  EncodeIntegers(dictionary.GetPlainIntegers(), output);
}

void DecodeDictionary(ByteReader& reader, uint32_t row_count, ColumnVector& column) {
  const uint64_t entry_count = reader.ReadVarint();
  if (entry_count == 0 || entry_count > row_count || column.row_count != 0) {
    return reader.MarkFailed();
  }
  column.has_dictionary = true;
  DecodeEntries(reader, entry_count, column);
  const std::span<int64_t> codes(column.ExtendIntegers(row_count), row_count);
  DecodeIntegers(reader, codes);
  if (!reader.ok()) return;
  uint64_t max_code = 0;
  for (const int64_t code : codes) max_code = std::max<uint64_t>(max_code, code);
  if (max_code >= entry_count) reader.MarkFailed();
}

// Both strings are padded.
size_t CountSharedBytes(std::string_view left, std::string_view right) {
  const size_t limit = std::min(left.size(), right.size());
  for (size_t offset = 0; offset < limit; offset += sizeof(uint64_t)) {
    const uint64_t difference =
        LoadFixed<uint64_t>(left.data() + offset) ^ LoadFixed<uint64_t>(right.data() + offset);
    if (difference != 0) return std::min(limit, offset + std::countr_zero(difference) / 8);
  }
  return limit;
}

void DecodeSortedStrings(ByteReader& reader, uint32_t row_count, ColumnVector& column) {
  PodBuffer<int64_t> sizes(row_count);
  PodBuffer<int64_t> shared_sizes(row_count);
  DecodeIntegers(reader, sizes);
  DecodeIntegers(reader, shared_sizes);
  if (!reader.ok()) return;
  const size_t total_size = AppendOffsets(sizes, reader, column);
  const size_t total_shared_size = SumSizes(shared_sizes, reader);
  if (!reader.ok()) return;
  for (size_t row = 0; row < row_count; ++row) {
    if (shared_sizes[row] > std::min(sizes[row], row == 0 ? 0 : sizes[row - 1])) {
      return reader.MarkFailed();
    }
  }
  PodBuffer<char> suffixes;
  DecodeBytes(reader, total_size - total_shared_size, suffixes);
  if (!reader.ok()) return;

  column.ExtendRows(row_count);
  char* target = column.bytes.Extend(total_size);
  const char* previous = target;
  const char* suffix = suffixes.data();
  for (size_t row = 0; row < row_count; ++row) {
    const size_t shared_size = shared_sizes[row];
    const size_t suffix_size = sizes[row] - shared_size;
    if (shared_size <= kPaddingBytes) {
      // The ranges overlap, so the bytes go through registers.
      StoreFixed(target, LoadFixed<std::array<char, kPaddingBytes>>(previous));
    } else {
      std::memcpy(target, previous, shared_size);
    }
    CopyPadded(target + shared_size, {suffix, suffix_size});
    suffix += suffix_size;
    previous = std::exchange(target, target + sizes[row]);
  }
}

// Repeats the previous value in null rows, which widens no range and breaks no run.
void FillNullIntegers(ColumnVector& column) {
  auto* values = reinterpret_cast<int64_t*>(column.codes.data());
  const size_t first_value = std::ranges::find(column.nulls, 0) - column.nulls.begin();
  int64_t previous = first_value < column.row_count ? values[first_value] : 0;
  for (size_t row = 0; row < column.row_count; ++row) {
    values[row] = previous = column.nulls[row] != 0 ? previous : values[row];
  }
}

}  // namespace

std::optional<ColumnVector> BuildStringDictionary(const ColumnVector& column, size_t max_bytes) {
  const auto hash_row = [&](uint32_t row) {
    const std::string_view string = column.GetEntry(row);
    if (string.size() > sizeof(Ordinal)) return ComputeChecksum(string);
    const Ordinal prefix = GetPaddedStringOrdinal(string);
    return MixHashBits(MixHashBits(static_cast<uint64_t>(prefix >> 64)) +
                       static_cast<uint64_t>(prefix));
  };
  const auto are_rows_equal = [&](uint32_t left_row, uint32_t right_row) {
    const std::string_view left = column.GetEntry(left_row);
    const std::string_view right = column.GetEntry(right_row);
    if (left.size() > sizeof(Ordinal)) return left == right;
    return left.size() == right.size() &&
           GetPaddedStringOrdinal(left) == GetPaddedStringOrdinal(right);
  };
  size_t entry_bytes = 0;
  const auto accept_entry = [&](uint32_t row) {
    return (entry_bytes += column.GetEntry(row).size()) <= max_bytes;
  };
  Dictionary dictionary;
  if (!BuildDictionary(column.row_count, hash_row, are_rows_equal, accept_entry, dictionary)) {
    return std::nullopt;
  }
  ColumnVector entries(false);
  entries.AppendPaddedStrings(dictionary.first_rows.size(), [&](size_t entry) {
    return column.GetEntry(dictionary.first_rows[entry]);
  });
  entries.has_dictionary = true;
  entries.row_count = 0;
  std::ranges::copy(dictionary.codes, entries.ExtendIntegers(column.row_count));
  return entries;
}

void EncodeColumnPages(ColumnVector& column, size_t string_page_bytes, PodBuffer<char>& output,
                       std::vector<EncodedPage>& pages) {
  size_t page_start = output.size();
  const auto end_page = [&](uint32_t row_count) {
    pages.push_back({row_count, static_cast<uint32_t>(output.size() - page_start)});
    page_start = output.size();
  };
  if (column.is_integer) {
    if (!column.nulls.empty()) FillNullIntegers(column);
    EncodeHeader(column, {0, column.row_count}, kIntegers, output);
    EncodeIntegers(column.GetPlainIntegers(), output);
    return end_page(column.row_count);
  }
  if (const auto dictionary = BuildStringDictionary(column, string_page_bytes)) {
    EncodeDictionary(column, *dictionary, output);
    return end_page(column.row_count);
  }
  const uint32_t* offsets = column.offsets.data();
  for (RowRange rows{0, 0}; rows.end < column.row_count; rows.begin = rows.end) {
    rows.end = std::lower_bound(offsets + rows.begin + 1, offsets + column.row_count,
                                offsets[rows.begin] + string_page_bytes) -
               offsets;
    EncodeHeader(column, rows, kStrings, output);
    EncodeEntries(column, rows, output);
    end_page(rows.size());
  }
}

void EncodeDictionaryPage(const ColumnVector& column, PodBuffer<char>& output,
                          std::vector<EncodedPage>& pages) {
  const size_t page_start = output.size();
  EncodeDictionary(column, column, output);
  pages.push_back({column.row_count, static_cast<uint32_t>(output.size() - page_start)});
}

void EncodeKeyPage(const ColumnVector& keys, PodBuffer<char>& output,
                   std::vector<EncodedPage>& pages) {
  PodBuffer<int64_t> sizes(keys.row_count);
  PodBuffer<int64_t> shared_sizes(keys.row_count);
  PodBuffer<char> suffixes(keys.bytes.size());
  char* suffix = suffixes.data();
  for (size_t row = 0; row < keys.row_count; ++row) {
    const std::string_view key = keys.GetEntry(row);
    const size_t shared_size = row == 0 ? 0 : CountSharedBytes(keys.GetEntry(row - 1), key);
    sizes[row] = static_cast<int64_t>(key.size());
    shared_sizes[row] = static_cast<int64_t>(shared_size);
    CopyPadded(suffix, key.substr(shared_size));
    suffix += key.size() - shared_size;
  }
  const size_t page_start = output.size();
  EncodeHeader(keys, {0, keys.row_count}, kSortedStrings, output);
  EncodeIntegers(sizes, output);
  EncodeIntegers(shared_sizes, output);
  EncodeBytes({suffixes.data(), suffix}, 0, output);
  pages.push_back({keys.row_count, static_cast<uint32_t>(output.size() - page_start)});
}

bool AppendDecodedPage(std::string_view page, uint32_t row_count, ColumnVector& column) {
  ByteReader reader(page);
  const auto header = reader.ReadFixed<uint8_t>();
  const int kind = header & ~kHasNulls;
  if (row_count == 0 || row_count > kMaxSequenceLength || column.has_dictionary ||
      column.is_integer != (kind == kIntegers)) {
    return false;
  }
  PodBuffer<int64_t> nulls;
  if ((header & kHasNulls) != 0) DecodeIntegers(reader, {nulls.Extend(row_count), row_count});

  if (kind == kIntegers) {
    DecodeIntegers(reader, {column.ExtendIntegers(row_count), row_count});
  } else if (kind == kStrings) {
    column.ExtendRows(row_count);
    DecodeEntries(reader, row_count, column);
  } else if (kind == kDictionaryStrings) {
    DecodeDictionary(reader, row_count, column);
  } else if (kind == kSortedStrings) {
    DecodeSortedStrings(reader, row_count, column);
  } else {
    return false;
  }
  if (!reader.ok() || !reader.empty()) return false;

  if (!nulls.empty()) {
    const size_t first_row = column.row_count - row_count;
    column.MarkNull(first_row);  // Allocates the flags.
    std::ranges::transform(nulls, column.nulls.data() + first_row,
                           [](int64_t flag) { return flag != 0; });
  }
  return true;
}

bool TryForwardStringPage(const SharedBuffer& page, uint32_t row_count,
                          schema::ColumnBuilder& output) {
  ByteReader reader(page.view());
  const auto header = reader.ReadFixed<uint8_t>();
  if ((header & ~kHasNulls) != kStrings || row_count == 0 || row_count > kMaxSequenceLength)
    return false;
  PodBuffer<int64_t> nulls;
  if ((header & kHasNulls) != 0) DecodeIntegers(reader, {nulls.Extend(row_count), row_count});
  PodBuffer<int64_t> sizes(row_count);
  DecodeIntegers(reader, sizes);
  if (!reader.ok()) return false;
  const size_t plain_size = SumSizes(sizes, reader);
  const auto compressed_size = reader.ReadFixed<uint32_t>();
  const std::string_view bytes =
      reader.ReadBytes(compressed_size == 0 ? plain_size : compressed_size);
  if (!reader.ok() || !reader.empty() || bytes.size() > plain_size ||
      plain_size > bytes.size() * kMaxLz4Ratio) {
    return false;
  }

  const size_t first_row = output.GetRowCount();
  size_t end = output.GetValueByteCount();
  char* ends = output.end_offsets().Extend(row_count * sizeof(int32_t));
  for (size_t row = 0; row < row_count; ++row) {
    StoreFixed(ends + row * sizeof(int32_t), static_cast<int32_t>(end += sizes[row]));
  }
  if (compressed_size == 0) {
    bytes.copy(output.values().Extend(bytes.size()), bytes.size());
  } else {
    output.AppendCompressedValues(page.Slice(bytes), plain_size);
  }
  for (size_t row = 0; row < nulls.size(); ++row) {
    if (nulls[row] != 0) output.MarkNull(first_row + row);
  }
  return true;
}

}  // namespace nyala::storage
