#include "query/expression_evaluator.h"

#include <algorithm>
#include <cstring>

#include "query/condition_kernels.h"
#include "query/value_kernels.h"

namespace nyala::query {

using Kind = ExpressionKind;

ExpressionEvaluator::Slot& ExpressionEvaluator::AcquireSlot() {
  if (used_slot_count_ == slots_.size()) slots_.push_back(std::make_unique<Slot>());
  return *slots_[used_slot_count_++];
}

uint8_t* ExpressionEvaluator::CreateMask() {
  auto* mask = ResizeBuffer<uint8_t>(AcquireSlot().mask, row_count());
  std::fill_n(mask, row_count(), 1);
  return mask;
}

const Vector& ExpressionEvaluator::EvaluateValue(const CompiledExpression& expression) {
  const TypeKind kind = expression.type.kind;
  // The size of strings is unknown without a pass over them.
  const bool is_string = kind == TypeKind::kString || kind == TypeKind::kBinary;
  interrupter_.AddWork(is_string ? Interrupter::kPollWorkUnits : row_count());
  if (expression.kind == Kind::kColumn) return inputs_.columns[expression.input_index];
  Vector& output = AcquireSlot().vectors.try_emplace(kind, kind).first->second;
  output.Clear();
  const Scope scope(*this);
  ComputeValue(expression, output);
  return output;
}

void ExpressionEvaluator::ComputeValue(const CompiledExpression& expression, Vector& output) {
  const std::vector<CompiledExpression>& arguments = expression.arguments;
  if (expression.kind == CompiledExpression::kToDecimal) {
    return ConvertToDecimal(EvaluateValue(arguments[0]),
                            expression.type.scale - arguments[0].type.scale, output);
  }
  switch (expression.kind) {
    case Kind::kLiteral:
      return FillWithConstant(expression.constant, row_count(), output);
    case Kind::kToFloat:
      return ConvertToFloat(EvaluateValue(arguments[0]), arguments[0].type.scale, output);
    case Kind::kFloor:
    case Kind::kRound:
      return RoundFloats(expression.kind, EvaluateValue(arguments[0]), output);
    case Kind::kBucket:
    case Kind::kQuotient:
    case Kind::kRemainder:
      return DivideByConstant(expression.kind, EvaluateValue(arguments[0]),
                              std::get<int64_t>(expression.constant), output);
    case Kind::kIf:
      return SelectByMask(EvaluateCondition(arguments[0]), EvaluateValue(arguments[1]),
                          EvaluateValue(arguments[2]), output);
    case Kind::kHash: {
      auto* hashes = output.Extend<int64_t>(row_count());
      std::fill_n(hashes, row_count(), 0);
      for (const CompiledExpression& argument : arguments) {
        if (is_interrupted()) break;
        const Scope scope(*this);
        AddToHashes(EvaluateValue(argument), hashes);
      }
      return;
    }
    default:
      ComputeArithmetic(expression.kind, EvaluateValue(arguments[0]), EvaluateValue(arguments[1]),
                        output);
  }
}

uint8_t* ExpressionEvaluator::EvaluateCondition(const CompiledExpression& condition) {
  uint8_t* mask = CreateMask();
  MaskRows(condition, true, mask);
  return mask;
}

void ExpressionEvaluator::MaskRows(const CompiledExpression& condition, bool expected,
                                   uint8_t* mask) {
  if (is_interrupted()) std::fill_n(mask, row_count(), 0);
  if (std::memchr(mask, 1, row_count()) == nullptr) return;
  const Scope scope(*this);
  const std::vector<CompiledExpression>& arguments = condition.arguments;
  switch (condition.kind) {
    case Kind::kNot:
      return MaskRows(arguments[0], !expected, mask);
    case Kind::kAnd:
    case Kind::kOr:
      if (expected == (condition.kind == Kind::kOr))
        return MaskByAnyArgument(condition, expected, mask);
      for (const CompiledExpression& argument : arguments) MaskRows(argument, expected, mask);
      return;
    case Kind::kPredicate:
    case Kind::kLike:
      return MaskByPredicate(condition, EvaluateValue(arguments[0]), expected, mask, scratch_,
                             interrupter_);
    default:
      MaskByComparison(condition, EvaluateValue(arguments[0]), EvaluateValue(arguments[1]),
                       expected, mask, scratch_);
  }
}

void ExpressionEvaluator::MaskByAnyArgument(const CompiledExpression& condition, bool expected,
                                            uint8_t* mask) {
  const auto remove_subset = [count = row_count()](uint8_t* rows, const uint8_t* subset) {
    std::transform(rows, rows + count, subset, rows, std::bit_xor<uint8_t>());
  };
  uint8_t* unmatched = CreateMask();
  uint8_t* matched = CreateMask();
  std::copy_n(mask, row_count(), unmatched);
  for (const CompiledExpression& argument : condition.arguments) {
    std::copy_n(unmatched, row_count(), matched);
    MaskRows(argument, expected, matched);
    remove_subset(unmatched, matched);
  }
  remove_subset(mask, unmatched);
}

}  // namespace nyala::query
