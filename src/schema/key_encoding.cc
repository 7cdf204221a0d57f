// A fixed-width part is big-endian with the sign bit inverted. A string part has each 00 byte
// replaced by 00 01, and ends with 00 00.
#include "schema/key_encoding.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::schema {
namespace {

constexpr std::string_view kEscapedZero("\0\1", 2);
constexpr std::string_view kTerminator("\0\0", 2);
constexpr char kSignBit = '\x80';

// Returns the size of the string part at the start of `key`, or 0 if it is malformed.
size_t GetStringPartSize(std::string_view key) {
  for (size_t index = key.find('\0'); index != std::string_view::npos && index + 1 < key.size();
       index = key.find('\0', index + 2)) {
    if (key[index + 1] == kTerminator[1]) return index + 2;
    if (key[index + 1] != kEscapedZero[1]) break;
  }
  return 0;
}

void ReverseBytes(std::string_view source, char* target) {
  if (source.size() == sizeof(uint64_t)) {
    StoreFixed(target, __builtin_bswap64(LoadFixed<uint64_t>(source.data())));
  } else {
    std::ranges::reverse_copy(source, target);
  }
}

absl::Status CheckKeySize(size_t size) {
  if (size <= kMaxKeyBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat("the encoded primary key has ", size,
                                                 " bytes, more than the limit of ", kMaxKeyBytes));
}

absl::Status AppendKeyParts(const Schema& schema, std::span<const Cell> cells,
                            std::string& output) {
  const size_t start = output.size();
  for (const uint32_t index : schema.key_column_indexes()) {
    const Column& column = schema.column(index);
    if (!cells[index].has_value()) {
      return MakeColumnError(column, "a primary key column cannot be null or left out");
    }
    NYALA_RETURN_IF_ERROR(ValidateColumnCell(column, cells[index]));
    AppendKeyPart(column.type.kind, cells[index].bytes, output);
  }
  return CheckKeySize(output.size() - start);
}

}  // namespace

void AppendKeyPart(TypeKind kind, std::string_view cell_bytes, std::string& output) {
  if (GetFixedWidth(kind) != 0) {
    std::array<char, sizeof(Int128)> part{};
    ReverseBytes(cell_bytes, part.data());
    part[0] ^= kSignBit;
    output.append(part.data(), cell_bytes.size());
    return;
  }
  for (size_t zero = cell_bytes.find('\0'); zero != std::string_view::npos;
       zero = cell_bytes.find('\0')) {
    output.append(cell_bytes.substr(0, zero)).append(kEscapedZero);
    cell_bytes.remove_prefix(zero + 1);
  }
  output.append(cell_bytes).append(kTerminator);
}

size_t GetKeyPartSize(TypeKind kind, std::string_view key) {
  const size_t width = GetFixedWidth(kind);
  if (width == 0) return GetStringPartSize(key);
  return width <= key.size() ? width : 0;
}

absl::Status AppendKey(const Schema& schema, std::span<const Cell> cells, std::string& output) {
  const size_t start = output.size();
  absl::Status status = AppendKeyParts(schema, cells, output);
  if (!status.ok()) output.resize(start);
  return status;
}

absl::StatusOr<std::string> EncodeKey(const Schema& schema, std::span<const Value> values) {
  const std::vector<uint32_t>& indexes = schema.key_column_indexes();
  if (values.size() != indexes.size()) {
    return absl::InvalidArgumentError(absl::StrCat("the primary key has ", indexes.size(),
                                                   " columns, but got ", values.size(), " values"));
  }
  std::string key;
  for (size_t position = 0; position < values.size(); ++position) {
    const Column& column = schema.column(indexes[position]);
    const absl::StatusOr<std::string> bytes = EncodeCell(column.type, values[position]);
    if (!bytes.ok()) return MakeColumnError(column, bytes.status().message());
    AppendKeyPart(column.type.kind, *bytes, key);
  }
  NYALA_RETURN_IF_ERROR(CheckKeySize(key.size()));
  return key;
}

bool SplitKey(const Schema& schema, std::string_view key, KeyParts& parts) {
  size_t position = 0;
  for (const uint32_t index : schema.key_column_indexes()) {
    const size_t size = GetKeyPartSize(schema.column(index).type.kind, key);
    if (size == 0) return false;
    parts[position++] = key.substr(0, size);
    key.remove_prefix(size);
  }
  return key.empty();
}

std::string_view GetAtomicKeyPrefix(const Schema& schema, std::string_view key) {
  size_t prefix_size = 0;
  for (size_t position = 0; position < schema.atomic_key_column_count(); ++position) {
    const TypeKind kind = schema.column(schema.key_column_indexes()[position]).type.kind;
    const size_t part_size = GetKeyPartSize(kind, key.substr(prefix_size));
    if (part_size == 0) return key;
    prefix_size += part_size;
  }
  return prefix_size == 0 ? key : key.substr(0, prefix_size);
}

std::string_view DecodeKeyPart(TypeKind kind, std::string_view part, std::string& scratch) {
  if (GetFixedWidth(kind) != 0) {
    if (scratch.size() != part.size()) scratch.resize(part.size());
    ReverseBytes(part, scratch.data());
    scratch.back() ^= kSignBit;
    return scratch;
  }
  part.remove_suffix(kTerminator.size());
  size_t zero = part.find('\0');
  if (zero == std::string_view::npos) return part;
  scratch.clear();
  for (; zero != std::string_view::npos; zero = part.find('\0')) {
    scratch.append(part.substr(0, zero + 1));
    part.remove_prefix(zero + kEscapedZero.size());
  }
  return scratch.append(part);
}

KeyDecoder::KeyDecoder(const Schema& schema)
    : schema_(schema), scratch_(schema.key_column_indexes().size()) {}

bool KeyDecoder::Decode(std::string_view key) {
  if (!SplitKey(schema_, key, parts_)) return false;
  for (size_t position = 0; position < scratch_.size(); ++position) {
    const TypeKind kind = schema_.column(schema_.key_column_indexes()[position]).type.kind;
    cells_[position] = DecodeKeyPart(kind, parts_[position], scratch_[position]);
  }
  return true;
}

absl::Status KeyDecoder::Validate(std::string_view key) {
  NYALA_RETURN_IF_ERROR(CheckKeySize(key.size()));
  if (!Decode(key)) return absl::InvalidArgumentError("the encoded primary key is malformed");
  for (size_t position = 0; position < scratch_.size(); ++position) {
    const Column& column = schema_.column(schema_.key_column_indexes()[position]);
    if (!HasInvalidCells(column.type.kind)) continue;
    NYALA_RETURN_IF_ERROR(ValidateColumnCell(column, Cell::FromBytes(cells_[position])));
  }
  return absl::OkStatus();
}

std::string GetPrefixSuccessor(std::string_view prefix) {
  std::string successor(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!successor.empty()) {
    successor.back() = static_cast<char>(static_cast<uint8_t>(successor.back()) + 1);
  }
  return successor;
}

}  // namespace nyala::schema
