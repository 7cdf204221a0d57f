// Primary keys, encoded so that byte order is key order. An encoded key is the concatenation of one
// self-delimiting part per key column, so it is never empty and never a prefix of another key. It
// is the same in every schema version.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "schema/schema.h"

namespace nyala::schema {

// The encoded keys in [lower, upper). An empty bound is unbounded.
struct KeyRange {
  std::string lower;
  std::string upper;

  bool Contains(std::string_view key) const {
    return key >= lower && (upper.empty() || key < upper);
  }
  bool IsEmpty() const { return !upper.empty() && lower >= upper; }

  friend bool operator==(const KeyRange&, const KeyRange&) = default;
};

void AppendKeyPart(TypeKind kind, std::string_view cell_bytes, std::string& output);

// Returns the size of the part at the start of `key`, or 0 if it is malformed.
size_t GetKeyPartSize(TypeKind kind, std::string_view key);

// `cells` has one element per column index; only the key columns are read. Gives InvalidArgument,
// and leaves `output` unchanged, if one is absent, null or invalid, or if the key is too long.
absl::Status AppendKey(const Schema& schema, std::span<const Cell> cells, std::string& output);

// `values` are in key order.
absl::StatusOr<std::string> EncodeKey(const Schema& schema, std::span<const Value> values);

// Finds the part of each key column, in key order. Returns false if `key` is malformed.
using KeyParts = std::array<std::string_view, kMaxKeyColumnCount>;
bool SplitKey(const Schema& schema, std::string_view key, KeyParts& parts);

// Returns the parts of the atomic key columns at the start of `key`. Returns all of `key` if the
// table has none, or if `key` ends before them. No bound of a tablet is longer than its own prefix.
std::string_view GetAtomicKeyPrefix(const Schema& schema, std::string_view key);

// Returns the cell bytes of a part that SplitKey() found. They lie in `part` or in `scratch`.
std::string_view DecodeKeyPart(TypeKind kind, std::string_view part, std::string& scratch);

// Decodes keys without allocating per key. `schema` must outlive it.
class KeyDecoder {
 public:
  explicit KeyDecoder(const Schema& schema);

  // Returns false if `key` is malformed.
  bool Decode(std::string_view key);

  // Decodes an untrusted key, and checks its size and its cells.
  absl::Status Validate(std::string_view key);

  // Valid until the next call, while the key is alive. `position` is in key order.
  std::string_view GetCellBytes(size_t position) const { return cells_[position]; }
  const KeyParts& parts() const { return parts_; }

 private:
  const Schema& schema_;
  KeyParts parts_;
  KeyParts cells_;
  std::vector<std::string> scratch_;
};

// Returns the lowest string above all that start with `prefix`, or an empty one if there is none.
std::string GetPrefixSuccessor(std::string_view prefix);

}  // namespace nyala::schema
