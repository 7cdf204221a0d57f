#include "query/condition_kernels.h"

#include <algorithm>
#include <functional>

#include "base/cpu_dispatch.h"
#include "query/value_kernels.h"

namespace nyala::query {
namespace {

using schema::PredicateKind;

// `get_left` and `get_right` map a row's index to its operands.
template <typename GetLeft, typename GetRight>
void CompareRows(PredicateKind kind, size_t row_count, GetLeft get_left, GetRight get_right,
                 uint8_t* __restrict results) {
  const uint8_t flip = kind == PredicateKind::kNotEqual || IsNegatedBound(kind) ? 1 : 0;
  const auto apply = [&](auto compare) {
    for (size_t row = 0; row < row_count; ++row)
      results[row] = (compare(get_left(row), get_right(row)) ? 1 : 0) ^ flip;
  };
  switch (kind) {
    case PredicateKind::kLess:
    case PredicateKind::kNotLess:
      return apply(std::less<>());
    case PredicateKind::kLessOrEqual:
    case PredicateKind::kNotLessOrEqual:
      return apply(std::less_equal<>());
    case PredicateKind::kGreater:
      return apply(std::greater<>());
    case PredicateKind::kGreaterOrEqual:
      return apply(std::greater_equal<>());
    default:
      return apply(std::equal_to<>());
  }
}

bool IsListed(const Matcher& list, int64_t value) { return list.integers.Contains(value); }
bool IsListed(const Matcher& list, double value) {
  return IsListed(list, std::bit_cast<int64_t>(value));
}
bool IsListed(const Matcher& list, std::string_view value) {
  return list.strings.contains(absl::string_view(value.data(), value.size()));
}
bool IsListed(const Matcher& list, Int128 value) {
  return IsListed(list, std::string_view(reinterpret_cast<const char*>(&value), sizeof(value)));
}

template <typename T>
void TestElements(const CompiledExpression& condition, std::span<const T> values, uint8_t* results,
                  Interrupter& interrupter) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    if (condition.kind == ExpressionKind::kLike)
      return condition.matcher->pattern.MatchAll(values, results, interrupter);
  }
  if (condition.predicate == PredicateKind::kIn) {
    std::ranges::transform(values, results,
                           [&](T value) { return IsListed(*condition.matcher, value); });
    return;
  }
  CompareRows(
      condition.predicate, values.size(), [values](size_t row) { return values[row]; },
      [constant = GetConstant<T>(condition.constant)](size_t) { return constant; }, results);
}

NYALA_VECTORIZED const uint8_t* TestRows(const CompiledExpression& condition, const Vector& input,
                                         schema::ByteBuffer& scratch, Interrupter& interrupter) {
  auto* results = ResizeBuffer<uint8_t>(scratch, input.size() + input.dictionary.size());
  if (input.HasDictionary()) {
    uint8_t* entry_results = results + input.size();
    TestElements<std::string_view>(condition, input.dictionary, entry_results, interrupter);
    std::ranges::transform(input.codes, results,
                           [=](uint32_t code) { return entry_results[code]; });
  } else {
    VisitElementType(input.kind(), [&]<typename T>(T) {
      TestElements<T>(condition, {input.GetValues<T>(), input.size()}, results, interrupter);
    });
  }
  return results;
}

NYALA_VECTORIZED void CompareVectors(const CompiledExpression& condition, const Vector& left,
                                     const Vector& right, uint8_t* results) {
  const auto compare = [&](auto make_getter) {
    CompareRows(condition.predicate, left.size(), make_getter(left), make_getter(right), results);
  };
  if (condition.kind == ExpressionKind::kCompareTotalOrder && IsFloatingPoint(left.kind())) {
    return compare([](const Vector& input) {
      return [values = input.GetValues<double>()](size_t row) {
        return ConvertFloatToOrdinal(values[row]);
      };
    });
  }
  VisitElementType(left.kind(), [&]<typename T>(T) {
    compare([](const Vector& input) {
      return [values = input.GetValues<T>()](size_t row) { return values[row]; };
    });
  });
}

// Null `flags` are all 0.
NYALA_VECTORIZED void MaskByFlags(const uint8_t* __restrict flags, bool expected, size_t row_count,
                                  uint8_t* __restrict mask) {
  if (flags != nullptr) {
    const uint8_t flip = expected ? 0 : 1;
    for (size_t row = 0; row < row_count; ++row) mask[row] &= flags[row] ^ flip;
  } else if (expected) {
    std::fill_n(mask, row_count, 0);
  }
}

}  // namespace

void MaskByPredicate(const CompiledExpression& condition, const Vector& input, bool expected,
                     uint8_t* mask, schema::ByteBuffer& scratch, Interrupter& interrupter) {
  const size_t row_count = input.size();
  if (!condition.matcher && !IsComparison(condition.predicate)) {
    return MaskByFlags(input.GetNulls(),
                       expected == (condition.predicate == PredicateKind::kIsNull), row_count,
                       mask);
  }
  if (!condition.matcher && condition.constant == schema::Value()) {
    std::fill_n(mask, row_count, 0);
    return;
  }
  const uint8_t* results = TestRows(condition, input, scratch, interrupter);
  if (condition.matcher && condition.matcher->matches_null && expected) {
    for (size_t row = 0; row < row_count; ++row) mask[row] &= input.IsNull(row) ? 1 : results[row];
    return;
  }
  MaskByFlags(results, expected, row_count, mask);
  MaskByFlags(input.GetNulls(), false, row_count, mask);
}

void MaskByComparison(const CompiledExpression& condition, const Vector& left, const Vector& right,
                      bool expected, uint8_t* mask, schema::ByteBuffer& scratch) {
  auto* results = ResizeBuffer<uint8_t>(scratch, left.size());
  CompareVectors(condition, left, right, results);
  MaskByFlags(results, expected, left.size(), mask);
  for (const Vector* input : {&left, &right})
    MaskByFlags(input->GetNulls(), false, left.size(), mask);
}

}  // namespace nyala::query
