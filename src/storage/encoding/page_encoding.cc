#include "storage/encoding/page_encoding.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "storage/encoding/byte_compression.h"
#include "storage/encoding/dictionary_builder.h"
#include "storage/encoding/integer_encoding.h"
#include "storage/encoding/value_range.h"

namespace nyala::storage {
namespace {

enum PageKind : uint8_t {
  kIntegers = 0,
  kStrings = 1,
  kDictionaryStrings = 2,
  kSortedStrings = 3,
  kSuffixedStrings = 4,
};
constexpr uint8_t kHasNulls = 0x80;

// Decompression costs about as much per short string as the rest of its scan.
constexpr size_t kMinSavedBytesPerString = 12;
constexpr size_t kSuffixBytes = sizeof(int64_t);
// In a column of long strings, a page that does not compress is followed by about this many times
// its size without an attempt. Those pages are smaller, since their size then only slows lookups.
constexpr size_t kUncompressedRunRatio = 16;
constexpr size_t kUncompressedPageDivisor = 4;

// The rows [begin, end) of a column.
struct RowRange {
  uint32_t begin;
  uint32_t end;

  uint32_t size() const { return end - begin; }
};

void EncodeHeader(const ColumnVector& column, RowRange rows, PageKind kind, EncodingSet encodings,
                  PodBuffer<char>& output) {
  const bool has_nulls = !column.nulls.empty();
  output.Append(static_cast<char>(kind | (has_nulls ? kHasNulls : 0)));
  if (!has_nulls) return;
  PodBuffer<int64_t> nulls(rows.size());
  std::copy_n(column.nulls.data() + rows.begin, rows.size(), nulls.data());
  EncodeIntegers(nulls, encodings, output);
}

// Returns whether the entries were compressed.
bool EncodeEntries(const ColumnVector& column, RowRange entries, EncodingSet encodings,
                   PodBuffer<char>& output, bool tries_compression = true) {
  const uint32_t* offsets = column.offsets.data() + entries.begin;
  PodBuffer<int64_t> sizes(entries.size());
  for (size_t index = 0; index < sizes.size(); ++index) {
    sizes[index] = offsets[index + 1] - offsets[index];
  }
  EncodeIntegers(sizes, encodings, output);
  const size_t byte_count = offsets[sizes.size()] - offsets[0];
  const std::string_view bytes(column.bytes.data() + offsets[0], byte_count);
  if (!tries_compression) {
    EncodePlainBytes(bytes, output);
    return false;
  }
  if (encodings == EncodingSet::kCompact && byte_count <= sizes.size() * kMaxZstandardStringBytes) {
    return EncodeBytes(bytes, 0, encodings, output);
  }
  return EncodeBytes(bytes, std::min(sizes.size() * kMinSavedBytesPerString, byte_count * 2 / 3),
                     std::min(encodings, EncodingSet::kFast), output);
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
                      EncodingSet encodings, PodBuffer<char>& output) {
  const auto entry_count = static_cast<uint32_t>(dictionary.GetEntryCount());
  EncodeHeader(column, {0, column.row_count}, kDictionaryStrings, encodings, output);
  AppendVarintTo(output, entry_count);
  EncodeEntries(dictionary, {0, entry_count}, encodings, output);
  EncodeIntegers(dictionary.GetPlainIntegers(), encodings, output);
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

bool AreStringsSorted(const ColumnVector& column, RowRange rows) {
  for (uint32_t row = rows.begin + 1; row < rows.end; ++row) {
    if (column.GetEntry(row - 1) > column.GetEntry(row)) return false;
  }
  return true;
}

// Returns the sequence of each string's last bytes as a big-endian integer, or nothing unless that
// is small. It is for keys that end with a timestamp or a counter.
PodBuffer<char> EncodeSuffixes(const ColumnVector& column, RowRange rows, EncodingSet encodings) {
  constexpr size_t kMaxEncodedSuffixBytes = 3;
  if (encodings == EncodingSet::kBasic) return {};
  // The attempt ends early if most suffixes change their first byte, as the end of a hash does.
  constexpr size_t kMaxLeadingJumpCount = 8;
  size_t jump_count = 0;
  PodBuffer<int64_t> suffixes(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::string_view string = column.GetEntry(rows.begin + index);
    if (string.size() < kSuffixBytes) return {};
    suffixes[index] = static_cast<int64_t>(
        __builtin_bswap64(LoadFixed<uint64_t>(string.data() + string.size() - kSuffixBytes)));
    if (index != 0 && (suffixes[index] ^ suffixes[index - 1]) >> 56 != 0 &&
        ++jump_count > kMaxLeadingJumpCount + index / 2) {
      return {};
    }
  }
  PodBuffer<char> sequence;
  EncodeIntegers(suffixes, encodings, sequence);
  if (sequence.size() > rows.size() * kMaxEncodedSuffixBytes) return {};
  return sequence;
}

// Omits the prefix that each string shares with the previous one.
void EncodeSortedStrings(const ColumnVector& column, RowRange rows, EncodingSet encodings,
                         PodBuffer<char>& output) {
  const PodBuffer<char> suffixes = EncodeSuffixes(column, rows, encodings);
  PodBuffer<int64_t> sizes(rows.size());
  PodBuffer<int64_t> shared_sizes(rows.size());
  PodBuffer<char> remainders(column.offsets[rows.end] - column.offsets[rows.begin]);
  char* remainder = remainders.data();
  std::string_view previous;
  for (size_t index = 0; index < rows.size(); ++index) {
    std::string_view string = column.GetEntry(rows.begin + index);
    sizes[index] = static_cast<int64_t>(string.size());
    if (!suffixes.empty()) string.remove_suffix(kSuffixBytes);
    const size_t shared_size = CountSharedBytes(std::exchange(previous, string), string);
    shared_sizes[index] = static_cast<int64_t>(shared_size);
    CopyPadded(remainder, string.substr(shared_size));
    remainder += string.size() - shared_size;
  }
  EncodeHeader(column, rows, suffixes.empty() ? kSortedStrings : kSuffixedStrings, encodings,
               output);
  output.AppendAll(suffixes);
  EncodeIntegers(sizes, encodings, output);
  EncodeIntegers(shared_sizes, encodings, output);
  EncodeBytes({remainders.data(), remainder}, 0, encodings, output);
}

// The first kPaddingBytes of the previous string, in registers. A load of them from the output
// would wait until the two stores that wrote them have completed.
class StringPrefix {
 public:
  void CopyTo(char* target) const {
    StoreFixed(target, low_);
    StoreFixed(target + sizeof(Bytes), high_);
  }

  // Keeps `shared_size` bytes, at most kPaddingBytes. `remainder` is padded on both sides.
  void ReplaceRemainder(size_t shared_size, const char* remainder) {
    constexpr Bytes kIndexes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    const auto limit = static_cast<int8_t>(shared_size);
    const char* source = remainder - shared_size;
    low_ = kIndexes < limit ? low_ : LoadFixed<Bytes>(source);
    high_ = kIndexes + 16 < limit ? high_ : LoadFixed<Bytes>(source + sizeof(Bytes));
  }

 private:
  using Bytes [[gnu::vector_size(kPaddingBytes / 2)]] = int8_t;

  Bytes low_{};
  Bytes high_{};
};

template <size_t kSuffixSize>
void DecodeSortedStrings(ByteReader& reader, uint32_t row_count, ColumnVector& column) {
  PodBuffer<int64_t> suffixes;
  PodBuffer<int64_t> sizes(row_count);
  PodBuffer<int64_t> shared_sizes(row_count);
  if (kSuffixSize != 0) DecodeIntegers(reader, {suffixes.Extend(row_count), row_count});
  DecodeIntegers(reader, sizes);
  DecodeIntegers(reader, shared_sizes);
  if (!reader.ok()) return;
  const size_t total_size = AppendOffsets(sizes, reader, column);
  const size_t total_shared_size = SumSizes(shared_sizes, reader);
  if (!reader.ok()) return;
  for (size_t row = 0; row < row_count; ++row) {
    const size_t previous_size = row == 0 ? kSuffixSize : sizes[row - 1];
    if (shared_sizes[row] + kSuffixSize > std::min<size_t>(sizes[row], previous_size)) {
      return reader.MarkFailed();
    }
  }
  PodBuffer<char> remainders(kPaddingBytes);
  DecodeBytes(reader, total_size - total_shared_size - row_count * kSuffixSize, remainders);
  if (!reader.ok()) return;

  column.ExtendRows(row_count);
  char* target = column.bytes.Extend(total_size);
  const char* previous = target;
  const char* remainder = remainders.data() + kPaddingBytes;
  StringPrefix prefix;
  for (size_t row = 0; row < row_count; ++row) {
    const size_t shared_size = shared_sizes[row];
    const size_t remainder_size = sizes[row] - shared_size - kSuffixSize;
    if (shared_size <= kPaddingBytes) {
      prefix.CopyTo(target);
      prefix.ReplaceRemainder(shared_size, remainder);
    } else {
      std::memcpy(target, previous, shared_size);
    }
    CopyPadded(target + shared_size, {remainder, remainder_size});
    remainder += remainder_size;
    previous = std::exchange(target, target + sizes[row]);
    if (kSuffixSize != 0) StoreFixed(target - kSuffixSize, __builtin_bswap64(suffixes[row]));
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

void EncodeColumnPages(ColumnVector& column, schema::TypeKind kind, EncodingSet encodings,
                       size_t string_page_bytes, PodBuffer<char>& output,
                       std::vector<EncodedPage>& pages) {
  size_t page_start = output.size();
  const auto end_page = [&](uint32_t row_count) {
    pages.push_back({row_count, static_cast<uint32_t>(output.size() - page_start)});
    page_start = output.size();
  };
  if (column.is_integer) {
    if (!column.nulls.empty()) FillNullIntegers(column);
    EncodeHeader(column, {0, column.row_count}, kIntegers, encodings, output);
    EncodeCellIntegers(column.GetPlainIntegers(), kind, encodings, output);
    return end_page(column.row_count);
  }
  if (const auto dictionary = BuildStringDictionary(column, string_page_bytes)) {
    EncodeDictionary(column, *dictionary, encodings, output);
    return end_page(column.row_count);
  }
  const uint32_t* offsets = column.offsets.data();
  const size_t total_bytes = offsets[column.row_count];
  const bool has_long_strings = total_bytes >= kMinBulkPageCount * string_page_bytes &&
                                total_bytes > column.row_count * kMaxZstandardStringBytes;
  size_t uncompressed_run_end = 0;
  for (RowRange rows{0, 0}; rows.end < column.row_count; rows.begin = rows.end) {
    const bool tries_compression = offsets[rows.begin] >= uncompressed_run_end;
    const size_t page_bytes =
        string_page_bytes / (tries_compression ? 1 : kUncompressedPageDivisor);
    rows.end = std::lower_bound(offsets + rows.begin + 1, offsets + column.row_count,
                                offsets[rows.begin] + page_bytes) -
               offsets;
    if (encodings == EncodingSet::kCompact && AreStringsSorted(column, rows)) {
      EncodeSortedStrings(column, rows, encodings, output);
    } else {
      EncodeHeader(column, rows, kStrings, encodings, output);
      const bool is_compressed = EncodeEntries(column, rows, encodings, output, tries_compression);
      if (has_long_strings && tries_compression && !is_compressed) {
        uncompressed_run_end = offsets[rows.end] + kUncompressedRunRatio * string_page_bytes;
      }
    }
    end_page(rows.size());
  }
}

void EncodeDictionaryPage(const ColumnVector& column, EncodingSet encodings,
                          PodBuffer<char>& output, std::vector<EncodedPage>& pages) {
  const size_t page_start = output.size();
  EncodeDictionary(column, column, encodings, output);
  pages.push_back({column.row_count, static_cast<uint32_t>(output.size() - page_start)});
}

void EncodeKeyPage(const ColumnVector& keys, EncodingSet encodings, PodBuffer<char>& output,
                   std::vector<EncodedPage>& pages) {
  const size_t page_start = output.size();
  EncodeSortedStrings(keys, {0, keys.row_count}, encodings, output);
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
    DecodeSortedStrings<0>(reader, row_count, column);
  } else if (kind == kSuffixedStrings) {
    DecodeSortedStrings<kSuffixBytes>(reader, row_count, column);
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
  const auto [codec, bytes] = ReadStoredBytes(reader, plain_size);
  if (!reader.ok() || !reader.empty() || codec == Codec::kZstandard) return false;

  const size_t first_row = output.GetRowCount();
  size_t end = output.GetValueByteCount();
  char* ends = output.end_offsets().Extend(row_count * sizeof(int32_t));
  for (size_t row = 0; row < row_count; ++row) {
    StoreFixed(ends + row * sizeof(int32_t), static_cast<int32_t>(end += sizes[row]));
  }
  if (codec == Codec::kNone) {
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
