#include "schema/predicate.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::schema {
namespace {

absl::Status CheckOperandCount(const Column& column, PredicateKind kind, size_t count) {
  if (kind < PredicateKind::kEqual || kind > PredicateKind::kNotLessOrEqual) {
    return MakeColumnError(column, absl::StrCat("unknown predicate ", static_cast<int>(kind)));
  }
  if (IsNegatedBound(kind) && !IsFloatingPoint(column.type.kind)) {
    return MakeColumnError(column, "kNotLess and kNotLessOrEqual require a floating-point column");
  }
  const size_t expected_count = IsComparison(kind) ? 1 : 0;
  if (kind == PredicateKind::kIn || count == expected_count) return absl::OkStatus();
  return MakeColumnError(
      column, absl::StrCat("the predicate takes ", expected_count, " values, not ", count));
}

bool IsNan(TypeKind type, std::string_view bytes) {
  return (type == TypeKind::kFloat32 && std::isnan(LoadFixed<float>(bytes.data()))) ||
         (type == TypeKind::kFloat64 && std::isnan(LoadFixed<double>(bytes.data())));
}

// `order` is the result of comparing a cell with the operand.
bool MatchesOrder(PredicateKind kind, int order) {
  switch (kind) {
    case PredicateKind::kEqual:
      return order == 0;
    case PredicateKind::kNotEqual:
      return order != 0;
    case PredicateKind::kLess:
      return order < 0;
    case PredicateKind::kLessOrEqual:
      return order <= 0;
    case PredicateKind::kGreater:
    case PredicateKind::kNotLessOrEqual:
      return order > 0;
    default:
      return order >= 0;
  }
}

// Narrows a range by the predicates on successive key columns, for as long as each column has only
// one possible value.
class KeyRangeBuilder {
 public:
  // Returns whether the column has at most one possible value.
  bool AddColumn(const Column& column, std::span<const Predicate> predicates) {
    std::string only_key;
    for (const Predicate& predicate : predicates) {
      if (predicate.column_id != column.id) continue;
      if (predicate.operands.empty()) {
        is_empty_ |= predicate.kind != PredicateKind::kIsNotNull;
        continue;
      }
      const auto [minimum, maximum] = std::ranges::minmax_element(
          predicate.operands, [&](const std::string& left, const std::string& right) {
            return CompareCells(column.type.kind, left, right) < 0;
          });
      std::string lowest_key = prefix_;
      AppendKeyPart(column.type.kind, *minimum, lowest_key);
      std::string highest_key = prefix_;
      AppendKeyPart(column.type.kind, *maximum, highest_key);
      ApplyBounds(predicate.kind, lowest_key, highest_key);
      if (predicate.kind == PredicateKind::kEqual ||
          (predicate.kind == PredicateKind::kIn && minimum == maximum)) {
        only_key = lowest_key;
      }
    }
    prefix_ = only_key;
    return !only_key.empty();
  }

  KeyRange GetRange() const { return is_empty_ ? KeyRange{"\1", "\1"} : range_; }

 private:
  void ApplyBounds(PredicateKind kind, const std::string& lowest_key,
                   const std::string& highest_key) {
    const bool is_list = kind == PredicateKind::kEqual || kind == PredicateKind::kIn;
    if (is_list || kind == PredicateKind::kGreaterOrEqual) RaiseLowerBound(lowest_key);
    if (is_list || kind == PredicateKind::kLessOrEqual) {
      ReduceUpperBound(GetPrefixSuccessor(highest_key));
    }
    if (kind == PredicateKind::kLess) ReduceUpperBound(highest_key);
    if (kind == PredicateKind::kGreater) {
      const std::string successor = GetPrefixSuccessor(lowest_key);
      is_empty_ |= successor.empty();
      RaiseLowerBound(successor);
    }
  }

  void RaiseLowerBound(const std::string& key) { range_.lower = std::max(range_.lower, key); }

  void ReduceUpperBound(const std::string& key) {
    if (!key.empty() && (range_.upper.empty() || key < range_.upper)) range_.upper = key;
  }

  KeyRange range_;
  std::string prefix_;
  bool is_empty_ = false;
};

}  // namespace

absl::StatusOr<Predicate> MakePredicate(const Column& column, PredicateKind kind,
                                        std::span<const Value> values) {
  NYALA_RETURN_IF_ERROR(CheckOperandCount(column, kind, values.size()));
  Predicate predicate{column.id, kind};
  for (const Value& value : values) {
    if (std::holds_alternative<std::monostate>(value)) {
      predicate.list_has_null = kind == PredicateKind::kIn;
      predicate.kind = PredicateKind::kIn;
      continue;
    }
    absl::StatusOr<std::string> bytes = EncodeCell(column.type, value);
    if (!bytes.ok()) return MakeColumnError(column, bytes.status().message());
    predicate.operands.push_back(*std::move(bytes));
  }
  std::ranges::sort(predicate.operands);
  predicate.operands.erase(std::unique(predicate.operands.begin(), predicate.operands.end()),
                           predicate.operands.end());
  return predicate;
}

absl::Status ValidatePredicate(const Schema& schema, const Predicate& predicate) {
  const std::optional<size_t> index = schema.FindColumnById(predicate.column_id);
  if (!index) {
    return absl::InvalidArgumentError(absl::StrCat("a predicate names column ID ",
                                                   predicate.column_id, ", which does not exist"));
  }
  const Column& column = schema.column(*index);
  NYALA_RETURN_IF_ERROR(CheckOperandCount(column, predicate.kind, predicate.operands.size()));
  if (predicate.list_has_null && predicate.kind != PredicateKind::kIn) {
    return MakeColumnError(column, "only an IN predicate can list null");
  }
  if (std::ranges::adjacent_find(predicate.operands, std::greater_equal<>()) !=
      predicate.operands.end()) {
    return MakeColumnError(column, "the operands of an IN predicate must be unique and sorted");
  }
  const size_t width = GetFixedWidth(column.type.kind);
  for (const std::string& operand : predicate.operands) {
    if (width != 0 && operand.size() != width) {
      return MakeColumnError(
          column, absl::StrCat("an operand has ", operand.size(), " bytes instead of ", width));
    }
  }
  return absl::OkStatus();
}

bool MatchesCell(const Predicate& predicate, TypeKind type, Cell cell) {
  const PredicateKind kind = predicate.kind;
  if (!cell.has_value()) return kind == PredicateKind::kIsNull || predicate.list_has_null;
  if (kind == PredicateKind::kIn) {
    return std::binary_search(predicate.operands.begin(), predicate.operands.end(), cell.bytes);
  }
  if (!IsComparison(kind)) return kind == PredicateKind::kIsNotNull;
  const std::string& operand = predicate.operands[0];
  if (IsNan(type, cell.bytes) || IsNan(type, operand)) {
    return kind == PredicateKind::kNotEqual || IsNegatedBound(kind);
  }
  return MatchesOrder(kind, CompareCells(type, cell.bytes, operand));
}

KeyRange DeriveKeyRange(const Schema& schema, std::span<const uint32_t> column_indexes,
                        std::span<const Predicate> predicates) {
  KeyRangeBuilder builder;
  for (const uint32_t index : column_indexes) {
    if (!builder.AddColumn(schema.column(index), predicates)) break;
  }
  return builder.GetRange();
}

}  // namespace nyala::schema
