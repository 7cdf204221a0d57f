// Resolves the columns of expressions, checks their types, and prepares their constants.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"
#include "query/like_pattern.h"
#include "query/query.h"
#include "schema/integer_set.h"

namespace nyala::query {

// The operand of kLike, or of kPredicate with kIn.
struct Matcher {
  LikePattern pattern;
  schema::IntegerSet integers;               // Also the bits of doubles.
  absl::flat_hash_set<std::string> strings;  // Also the bytes of decimals.
  bool matches_null = false;
};

// The arguments of arithmetic, of a comparison and the values of kIf have one element type, and the
// decimals among them one scale, except in a product.
struct CompiledExpression {
  // Only in a compiled expression: converts an integer or a decimal to the scale of `type`.
  static constexpr auto kToDecimal = static_cast<ExpressionKind>(0);

  ExpressionKind kind = ExpressionKind::kColumn;
  schema::DataType type;  // Of a value.
  size_t input_index = 0;
  std::vector<CompiledExpression> arguments;
  schema::PredicateKind predicate = schema::PredicateKind::kEqual;
  schema::Value constant;  // Never a bool, which a Vector holds as an integer.
  std::shared_ptr<const Matcher> matcher;

  // Sets the element of `is_input_used` of each input that this expression reads.
  void MarkInputs(std::vector<bool>& is_input_used) const;
};

schema::Int128 GetPowerOfTen(int exponent);

class ExpressionCompiler {
 public:
  // Both spans have one element per input, and outlive this object.
  ExpressionCompiler(std::span<const std::string> input_names,
                     std::span<const schema::DataType> input_types)
      : input_names_(input_names), input_types_(input_types) {}

  absl::StatusOr<CompiledExpression> CompileValue(const Expression& expression) const;
  absl::StatusOr<CompiledExpression> CompileCondition(const Expression& expression) const;

 private:
  // Checks the numbers of arguments and values, and compiles the arguments.
  absl::StatusOr<CompiledExpression> CompileArguments(const Expression& expression) const;

  std::span<const std::string> input_names_;
  std::span<const schema::DataType> input_types_;
};

}  // namespace nyala::query
