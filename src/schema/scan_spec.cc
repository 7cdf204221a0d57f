#include "schema/scan_spec.h"

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::schema {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kChangeScanFormatVersion = 2;
constexpr uint8_t kDeletionScanFormatVersion = 3;
constexpr uint8_t kStartStateScanFormatVersion = 4;
constexpr size_t kMaxPredicateCount = 10'000;
constexpr size_t kMaxOperandCount = 1'000'000;  // In all predicates together.
// A page holds a copy for each, and at least one block of rows.
constexpr size_t kMaxColumnRepetitionCount = 4;

absl::Status MakeLimitError() {
  return absl::InvalidArgumentError(
      absl::StrCat("a scan has at most ", kMaxColumnCount, " columns, ", kMaxPredicateCount,
                   " predicates and ", kMaxOperandCount, " predicate values"));
}

ScanSpec ReadHeader(ByteReader& reader) {
  const uint64_t format_version = reader.ReadVarint();
  if (format_version == kChangeScanFormatVersion ||
      format_version == kStartStateScanFormatVersion) {
    const auto start = reader.ReadFixed<Timestamp>();
    return {.change_start = start,
            .returns_start_states = start != 0 && format_version == kStartStateScanFormatVersion};
  }
  if (format_version == kDeletionScanFormatVersion) {
    return {.deletion_start = reader.ReadFixed<Timestamp>()};
  }
  if (format_version != kFormatVersion) reader.MarkFailed();
  return {};
}

void AppendHeader(const ScanSpec& spec, std::string& bytes) {
  const Timestamp start = spec.change_start != 0 ? spec.change_start : spec.deletion_start;
  if (start == 0) return AppendVarint(bytes, kFormatVersion);
  const uint8_t change_version =
      spec.returns_start_states ? kStartStateScanFormatVersion : kChangeScanFormatVersion;
  AppendVarint(bytes, spec.change_start != 0 ? change_version : kDeletionScanFormatVersion);
  AppendFixed(bytes, start);
}

}  // namespace

Timestamp ScanSpec::DecodeChangeStart(std::string_view bytes) {
  ByteReader reader(bytes);
  return ReadHeader(reader).change_start;
}

std::string ScanSpec::Encode() const {
  std::string bytes;
  AppendHeader(*this, bytes);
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
  ScanSpec spec = ReadHeader(reader);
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
  if (deletion_start != 0 && (change_start != 0 || !schema.version_column_index())) {
    return absl::InvalidArgumentError(
        "a scan of deletes needs a version column, and cannot be a scan of changes");
  }
  std::vector<size_t> repetition_counts(schema.columns().size());
  for (const ColumnId id : projection) {
    const std::optional<size_t> index = schema.FindColumnById(id);
    if (!index) {
      return absl::InvalidArgumentError(
          absl::StrCat("the projection names column ID ", id, ", which does not exist"));
    }
    if (++repetition_counts[*index] > kMaxColumnRepetitionCount) {
      return absl::InvalidArgumentError(absl::StrCat("the projection names column '",
                                                     schema.column(*index).name, "' more than ",
                                                     kMaxColumnRepetitionCount, " times"));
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
