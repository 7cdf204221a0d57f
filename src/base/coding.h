// Little-endian and variable-length integer coding for the on-disk and wire formats.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace nyala {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kMaxVarintBytes = 10;

template <typename T>
T LoadFixed(const char* source) {
  static_assert(std::is_trivially_copyable_v<T>);
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
void StoreFixed(char* target, T value) {
  static_assert(std::is_trivially_copyable_v<T>);
  std::memcpy(target, &value, sizeof(T));
}

// Writes at most kMaxVarintBytes at `target`, and returns the end of what it wrote.
inline char* StoreVarint(char* target, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *target++ = static_cast<char>(value | 0x80);
  *target++ = static_cast<char>(value);
  return target;
}

template <typename T>
void AppendFixed(std::string& output, T value) {
  char bytes[sizeof(T)];
  StoreFixed(bytes, value);
  output.append(bytes, sizeof(T));
}

// Appends each of `values` as a varint.
template <typename... Values>
void AppendVarint(std::string& output, Values... values) {
  char bytes[kMaxVarintBytes * sizeof...(Values)];
  char* end = bytes;
  ((end = StoreVarint(end, static_cast<uint64_t>(values))), ...);
  output.append(bytes, end - bytes);
}

inline void AppendLengthPrefixed(std::string& output, std::string_view bytes) {
  AppendVarint(output, bytes.size());
  output.append(bytes);
}

// Reads untrusted bytes. A read past the end returns zero or an empty view and makes ok() false
// from then on, so a parser checks ok() once, before it uses what it read.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : remaining_(input) {}

  bool ok() const { return ok_; }
  bool empty() const { return remaining_.empty(); }
  std::string_view remaining() const { return remaining_; }

  void MarkFailed() {
    ok_ = false;
    remaining_ = {};
  }

  std::string_view ReadBytes(size_t size) {
    if (size > remaining_.size()) {
      MarkFailed();
      return {};
    }
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T ReadFixed() {
    const std::string_view bytes = ReadBytes(sizeof(T));
    return bytes.empty() ? T{} : LoadFixed<T>(bytes.data());
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (size_t index = 0; index < remaining_.size() && index < kMaxVarintBytes; ++index) {
      const auto byte = static_cast<uint8_t>(remaining_[index]);
      value |= uint64_t{byte & 0x7fU} << (7 * index);
      if (byte < 0x80) {
        remaining_.remove_prefix(index + 1);
        return value;
      }
    }
    MarkFailed();
    return 0;
  }

  // Reads the length of a list whose elements take at least one byte each, so that a corrupt
  // length cannot cause a large allocation or a long loop.
  size_t ReadCount() {
    const uint64_t count = ReadVarint();
    if (count <= remaining_.size()) return count;
    MarkFailed();
    return 0;
  }

  std::string_view ReadLengthPrefixed() { return ReadBytes(ReadVarint()); }

 private:
  std::string_view remaining_;
  bool ok_ = true;
};

}  // namespace nyala
