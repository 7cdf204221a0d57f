#include "query/compiled_expression.h"

#include <algorithm>
#include <array>
#include <bit>

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::query {
namespace {

using schema::DataType;
using schema::PredicateKind;
using schema::TypeKind;
using schema::Value;
using Kind = ExpressionKind;

constexpr int kAnyCount = -1;

struct Signature {
  Kind kind;
  const char* name;
  int argument_count;
  int value_count = 0;
};

constexpr auto kSignatures = std::to_array<Signature>({
    {Kind::kColumn, "a column", 0},
    {Kind::kLiteral, "a literal", 0, 1},
    {Kind::kAdd, "an addition", 2},
    {Kind::kSubtract, "a subtraction", 2},
    {Kind::kMultiply, "a multiplication", 2},
    {Kind::kDivide, "a division", 2},
    {Kind::kToFloat, "a conversion to float64", 1},
    {Kind::kBucket, "a bucket", 1, 1},
    {Kind::kQuotient, "a quotient", 1, 1},
    {Kind::kRemainder, "a remainder", 1, 1},
    {Kind::kIf, "IF", 3},
    {Kind::kHash, "a hash", kAnyCount},
    {Kind::kFloor, "floor", 1},
    {Kind::kRound, "round", 1},
    {Kind::kAnd, "AND", kAnyCount},
    {Kind::kOr, "OR", kAnyCount},
    {Kind::kNot, "NOT", 1},
    {Kind::kPredicate, "a predicate", 1, kAnyCount},
    {Kind::kCompare, "a comparison", 2},
    {Kind::kCompareTotalOrder, "a comparison", 2},
    {Kind::kLike, "LIKE", 1, 1},
});

const Signature* FindSignature(Kind kind) {
  const auto* signature = std::ranges::find(kSignatures, kind, &Signature::kind);
  return signature == kSignatures.end() ? nullptr : signature;
}

template <typename... Parts>
absl::Status MakeError(const CompiledExpression& node, const Parts&... parts) {
  return absl::InvalidArgumentError(absl::StrCat(FindSignature(node.kind)->name, parts...));
}

absl::Status MakeTypeError(const CompiledExpression& node) {
  std::string types;
  for (const CompiledExpression& argument : node.arguments) {
    if (argument.kind >= Kind::kAnd) continue;
    absl::StrAppend(&types, types.empty() ? "" : " and ", FormatType(argument.type));
  }
  return MakeError(node, " is not defined for ", types);
}

bool IsNumber(const DataType& type) {
  return IsInteger(type.kind) || IsFloatingPoint(type.kind) || type.kind == TypeKind::kDecimal128;
}

// The digits before the decimal point of an integer or a decimal type.
int CountIntegerDigits(const DataType& type) {
  constexpr std::array kDigitsByLogWidth = {3, 5, 10, 19};
  if (type.kind == TypeKind::kDecimal128) return type.precision - type.scale;
  return kDigitsByLogWidth[std::countr_zero(GetFixedWidth(type.kind))];
}

void WrapInConversion(CompiledExpression& node, Kind kind, DataType type) {
  CompiledExpression conversion{kind, std::move(type)};
  conversion.arguments.push_back(std::move(node));
  node = std::move(conversion);
}

// Converts the last two arguments of `node` for its operation, and returns the result's type.
absl::StatusOr<DataType> UnifyOperands(CompiledExpression& node) {
  const std::span operands = std::span(node.arguments).last(2);
  DataType left = operands[0].type;
  const DataType right = operands[1].type;
  const bool is_arithmetic = node.kind >= Kind::kAdd && node.kind <= Kind::kDivide;
  if (!IsNumber(left) || !IsNumber(right)) {
    if (is_arithmetic || left.kind != right.kind) return MakeTypeError(node);
    return left;
  }
  if (!is_arithmetic && left == right) return left;
  if (IsFloatingPoint(left.kind) || IsFloatingPoint(right.kind) || node.kind == Kind::kDivide) {
    for (CompiledExpression& operand : operands) {
      if (!IsFloatingPoint(operand.type.kind))
        WrapInConversion(operand, Kind::kToFloat, {TypeKind::kFloat64});
    }
    return DataType{TypeKind::kFloat64};
  }
  const TypeKind widest_kind = std::max(left.kind, right.kind);
  if (widest_kind <= (is_arithmetic ? TypeKind::kInt32 : TypeKind::kInt64))
    return DataType{TypeKind::kInt64};

  const bool is_product = node.kind == Kind::kMultiply;
  const int scale = is_product ? left.scale + right.scale : std::max(left.scale, right.scale);
  const int precision =
      scale + (is_product ? CountIntegerDigits(left) + CountIntegerDigits(right)
                          : std::max(CountIntegerDigits(left), CountIntegerDigits(right)) +
                                int{is_arithmetic});
  if (precision > schema::kMaxDecimalPrecision) {
    return MakeError(node, " of ", FormatType(left), " and ", FormatType(right), " needs ",
                     precision, " digits, more than the limit of 38");
  }
  DataType result{TypeKind::kDecimal128, static_cast<uint8_t>(precision),
                  static_cast<uint8_t>(scale)};
  for (CompiledExpression& operand : operands) {
    DataType type = result;
    if (is_product) type.scale = operand.type.scale;
    if (operand.type.kind != type.kind || operand.type.scale != type.scale) {
      WrapInConversion(operand, CompiledExpression::kToDecimal, type);
    }
  }
  return result;
}

Value DecodeConstant(TypeKind kind, std::string_view bytes) {
  return DecodeCell(kind == TypeKind::kBool ? TypeKind::kInt8 : kind,
                    schema::Cell::FromBytes(bytes));
}

absl::Status CompileLiteral(const Expression& literal, CompiledExpression& node) {
  node.type = literal.type;
  if (literal.values[0] == Value()) return ValidateType(literal.type);
  NYALA_ASSIGN_OR_RETURN(const std::string bytes, EncodeCell(literal.type, literal.values[0]));
  node.constant = DecodeConstant(literal.type.kind, bytes);
  return absl::OkStatus();
}

absl::Status CompileDivisor(const Value& value, CompiledExpression& node) {
  node.type = node.arguments[0].type;
  node.constant = value;
  const bool is_time = node.type.kind == TypeKind::kDate || node.type.kind == TypeKind::kTimestamp;
  if (!IsInteger(node.type.kind) && !(is_time && node.kind == Kind::kBucket))
    return MakeTypeError(node);
  if (node.kind == Kind::kBucket && !is_time) node.type = {TypeKind::kInt64};
  const auto* divisor = std::get_if<int64_t>(&value);
  return divisor != nullptr && *divisor > 0
             ? absl::OkStatus()
             : MakeError(node, " needs a positive integer as its width or divisor");
}

absl::Status CompilePredicate(const Expression& expression, CompiledExpression& node) {
  const schema::Column column{expression.arguments[0].column, node.arguments[0].type};
  const TypeKind kind = column.type.kind;
  NYALA_ASSIGN_OR_RETURN(schema::Predicate predicate,
                         schema::MakePredicate(column, node.predicate, expression.values));
  if (node.predicate != PredicateKind::kIn) {
    if (!predicate.operands.empty()) node.constant = DecodeConstant(kind, predicate.operands[0]);
    return absl::OkStatus();
  }
  Matcher matcher{.matches_null = predicate.list_has_null};
  std::vector<int64_t> integers;
  for (std::string& operand : predicate.operands) {
    if (GetFixedWidth(kind) == 0 || kind == TypeKind::kDecimal128) {
      matcher.strings.insert(std::move(operand));
    } else {
      const Value value = DecodeConstant(kind, operand);
      integers.push_back(IsFloatingPoint(kind) ? std::bit_cast<int64_t>(std::get<double>(value))
                                               : std::get<int64_t>(value));
    }
  }
  matcher.integers = schema::IntegerSet(integers);
  node.matcher = std::make_shared<Matcher>(std::move(matcher));
  return absl::OkStatus();
}

absl::Status CompileLike(const Value& value, CompiledExpression& node) {
  if (node.arguments[0].type.kind != TypeKind::kString) return MakeTypeError(node);
  NYALA_ASSIGN_OR_RETURN(const std::string text, EncodeCell({TypeKind::kString}, value));
  NYALA_ASSIGN_OR_RETURN(LikePattern pattern, LikePattern::Parse(text));
  node.matcher = std::make_shared<Matcher>(Matcher{std::move(pattern)});
  return absl::OkStatus();
}

}  // namespace

schema::Int128 GetPowerOfTen(int exponent) {
  schema::Int128 power = 1;
  for (; exponent > 0; --exponent) power *= 10;
  return power;
}

void CompiledExpression::MarkInputs(std::vector<bool>& is_input_used) const {
  if (kind == Kind::kColumn) is_input_used[input_index] = true;
  for (const CompiledExpression& argument : arguments) argument.MarkInputs(is_input_used);
}

absl::StatusOr<CompiledExpression> ExpressionCompiler::CompileArguments(
    const Expression& expression) const {
  const Signature* signature = FindSignature(expression.kind);
  if (signature == nullptr) {
    return absl::InvalidArgumentError(
        absl::StrCat("unknown expression kind ", static_cast<int>(expression.kind)));
  }
  CompiledExpression node{.kind = expression.kind, .predicate = expression.predicate};
  if (signature->argument_count != kAnyCount &&
      signature->argument_count != std::ssize(expression.arguments)) {
    return MakeError(node, " takes ", signature->argument_count, " arguments, not ",
                     expression.arguments.size());
  }
  if (signature->value_count != kAnyCount &&
      signature->value_count != std::ssize(expression.values)) {
    return MakeError(node, " takes ", signature->value_count, " values, not ",
                     expression.values.size());
  }
  for (const Expression& argument : expression.arguments) {
    const bool is_condition = (node.kind >= Kind::kAnd && node.kind <= Kind::kNot) ||
                              (node.kind == Kind::kIf && node.arguments.empty());
    NYALA_ASSIGN_OR_RETURN(node.arguments.emplace_back(),
                           is_condition ? CompileCondition(argument) : CompileValue(argument));
  }
  return node;
}

absl::StatusOr<CompiledExpression> ExpressionCompiler::CompileValue(
    const Expression& expression) const {
  NYALA_ASSIGN_OR_RETURN(CompiledExpression node, CompileArguments(expression));
  switch (node.kind) {
    case Kind::kColumn:
      node.input_index = std::ranges::find(input_names_, expression.column) - input_names_.begin();
      if (node.input_index == input_names_.size()) {
        return absl::InvalidArgumentError(
            absl::StrCat("there is no column '", expression.column, "'"));
      }
      node.type = input_types_[node.input_index];
      return node;
    case Kind::kLiteral:
      NYALA_RETURN_IF_ERROR(CompileLiteral(expression, node));
      return node;
    case Kind::kToFloat:
      if (!IsNumber(node.arguments[0].type)) return MakeTypeError(node);
      node.type = {TypeKind::kFloat64};
      return node;
    case Kind::kBucket:
    case Kind::kQuotient:
    case Kind::kRemainder:
      NYALA_RETURN_IF_ERROR(CompileDivisor(expression.values[0], node));
      return node;
    case Kind::kFloor:
    case Kind::kRound:
      node.type = node.arguments[0].type;
      if (node.type.kind != TypeKind::kFloat64) return MakeTypeError(node);
      return node;
    case Kind::kHash:
      return node;
    default:
      if (node.kind >= Kind::kAnd)
        return MakeError(node, " is a condition, but a value is expected");
      NYALA_ASSIGN_OR_RETURN(node.type, UnifyOperands(node));
      return node;
  }
}

absl::StatusOr<CompiledExpression> ExpressionCompiler::CompileCondition(
    const Expression& expression) const {
  NYALA_ASSIGN_OR_RETURN(CompiledExpression node, CompileArguments(expression));
  if (node.kind < Kind::kAnd) return MakeError(node, " is a value, but a condition is expected");
  if (node.kind == Kind::kPredicate) {
    NYALA_RETURN_IF_ERROR(CompilePredicate(expression, node));
  } else if (node.kind == Kind::kLike) {
    NYALA_RETURN_IF_ERROR(CompileLike(expression.values[0], node));
  } else if (node.kind == Kind::kCompare || node.kind == Kind::kCompareTotalOrder) {
    if (!IsComparison(node.predicate)) {
      return MakeError(node, " cannot use predicate ", static_cast<int>(node.predicate));
    }
    NYALA_RETURN_IF_ERROR(UnifyOperands(node).status());
  }
  return node;
}

}  // namespace nyala::query
