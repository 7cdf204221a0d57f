#include "schema/scan_spec.h"

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::schema {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kChangeScanFormatVersion = 2;
constexpr size_t kMaxPredicateCount = 10'000;
constexpr size_t kMaxOperandCount = 1'000'000;  // In all predicates together.

absl::Status MakeLimitError() {
  return absl::InvalidArgumentError(
      absl::StrCat("a scan has at most ", kMaxColumnCount, " columns, ", kMaxPredicateCount,
                   " predicates and ", kMaxOperandCount, " predicate values"));
}

// Returns ScanSpec::change_start.
Timestamp ReadHeader(ByteReader& reader) {
  const uint64_t format_version = reader.ReadVarint();
  if (format_version == kChangeScanFormatVersion) return reader.ReadFixed<Timestamp>();
  if (format_version != kFormatVersion) reader.MarkFailed();
  return 0;
}

}  // namespace

Timestamp ScanSpec::DecodeChangeStart(std::string_view bytes) {
  ByteReader reader(bytes);
  return ReadHeader(reader);
}

std::string ScanSpec::Encode() const {
  std::string bytes;
  AppendVarint(bytes, change_start != 0 ? kChangeScanFormatVersion : kFormatVersion);
  if (change_start != 0) AppendFixed(bytes, change_start);
  AppendVarint(bytes, projection.size());
  for (const ColumnId id : projection) AppendVarint(bytes, id);
  AppendVarint(bytes, predicates.size());
  for (const Predicate& predicate : predicates) {
    AppendVarint(bytes, predicate.column_id, predicate.kind, predicate.list_has_null,
                 predicate.operands.size());
    for (const std::string& operand : predicate.operands) AppendLengthPrefixed(bytes, operand);
  }
  if (max_page_row_count != 0) AppendVarint(bytes, max_page_row_count);
  return bytes;
}

absl::StatusOr<ScanSpec> ScanSpec::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  ScanSpec spec{.change_start = ReadHeader(reader)};
  const size_t column_count = reader.ReadCount();
  if (column_count > kMaxColumnCount) return MakeLimitError();
  spec.projection.resize(column_count);
  for (ColumnId& id : spec.projection) id = static_cast<ColumnId>(reader.ReadVarint());
  const size_t predicate_count = reader.ReadCount();
  if (predicate_count > kMaxPredicateCount) return MakeLimitError();
  spec.predicates.resize(predicate_count);
  size_t total_operand_count = 0;
  for (Predicate& predicate : spec.predicates) {
    predicate.column_id = static_cast<ColumnId>(reader.ReadVarint());
    predicate.kind = reader.ReadFixed<PredicateKind>();
    predicate.list_has_null = reader.ReadVarint() != 0;
    const size_t operand_count = reader.ReadCount();
    total_operand_count += operand_count;
    if (total_operand_count > kMaxOperandCount) return MakeLimitError();
    predicate.operands.resize(operand_count);
    for (std::string& operand : predicate.operands) operand = reader.ReadLengthPrefixed();
  }
  if (!reader.empty()) spec.max_page_row_count = reader.ReadVarint();
  if (!reader.ok() || !reader.empty()) {
    return absl::InvalidArgumentError("malformed scan specification");
  }
  return spec;
}

absl::Status ScanSpec::Validate(const Schema& schema) const {
  if (change_start != 0 && !predicates.empty()) {
    return absl::InvalidArgumentError("a scan of changes cannot have a filter");
  }
  for (const ColumnId id : projection) {
    if (!schema.FindColumnById(id)) {
      return absl::InvalidArgumentError(
          absl::StrCat("the projection names column ID ", id, ", which does not exist"));
    }
  }
  for (const Predicate& predicate : predicates) {
    NYALA_RETURN_IF_ERROR(ValidatePredicate(schema, predicate));
  }
  return absl::OkStatus();
}

std::vector<TypeKind> ScanSpec::GetProjectedTypes(const Schema& schema) const {
  std::vector<TypeKind> types;
  types.reserve(projection.size());
  for (const ColumnId id : projection) {
    const std::optional<size_t> index = schema.FindColumnById(id);
    NYALA_CHECK(index, "the projection was not validated: no column has ID ", id);
    types.push_back(schema.column(*index).type.kind);
  }
  if (change_start != 0) types.push_back(TypeKind::kBool);
  return types;
}

}  // namespace nyala::schema
