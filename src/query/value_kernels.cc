#include "query/value_kernels.h"

#include <algorithm>
#include <functional>

#include "base/checksum.h"
#include "base/cpu_dispatch.h"
#include "query/compiled_expression.h"

namespace nyala::query {
namespace {

using Kind = ExpressionKind;
__extension__ using Uint128 = unsigned __int128;

// Below this magnitude, a quotient in double arithmetic truncates to the exact integer quotient.
constexpr int64_t kMaxExactDividend = int64_t{1} << 53;

// `Operand` is unsigned for integers, because the elements of null rows may overflow.
template <typename T, typename Operand>
void ApplyOperator(Kind kind, const Vector& left, const Vector& right, Vector& output) {
  const auto apply = [&](auto function) {
    const T* values = left.GetValues<T>();
    std::transform(values, values + left.size(), right.GetValues<T>(),
                   output.Extend<T>(left.size()), function);
  };
  if (kind == Kind::kAdd) return apply(std::plus<Operand>());
  if (kind == Kind::kSubtract) return apply(std::minus<Operand>());
  if constexpr (std::is_same_v<T, double>) {
    if (kind == Kind::kDivide) return apply(std::divides<>());
  }
  apply(std::multiplies<Operand>());
}

NYALA_VECTORIZED void WriteArithmetic(Kind kind, const Vector& left, const Vector& right,
                                      Vector& output) {
  if (output.kind() == TypeKind::kFloat64)
    return ApplyOperator<double, double>(kind, left, right, output);
  if (output.kind() == TypeKind::kInt64)
    return ApplyOperator<int64_t, uint64_t>(kind, left, right, output);
  ApplyOperator<Int128, Uint128>(kind, left, right, output);
}

// Processors divide vectors of doubles, but not of integers.
NYALA_VECTORIZED void WriteDivisions(Kind kind, std::span<const int64_t> values, int64_t divisor,
                                     TypeKind type, int64_t* __restrict results) {
  uint64_t magnitude_bits = divisor;
  for (const int64_t value : values) magnitude_bits |= value ^ value >> 63;
  if (magnitude_bits < kMaxExactDividend) {
    std::ranges::transform(values, results, [=](int64_t value) {
      return static_cast<int64_t>(static_cast<double>(value) / static_cast<double>(divisor));
    });
  } else {
    std::ranges::transform(values, results, [=](int64_t value) { return value / divisor; });
  }
  if (kind == Kind::kRemainder) {
    for (size_t row = 0; row < values.size(); ++row)
      results[row] = values[row] - results[row] * divisor;
  } else if (kind == Kind::kBucket) {
    const int64_t minimum = std::numeric_limits<int64_t>::min() >> (64 - 8 * GetFixedWidth(type));
    const int64_t infinity = IsInteger(type) ? minimum : ~minimum;
    const int64_t finite_minimum = IsInteger(type) ? minimum : minimum + 2;
    for (size_t row = 0; row < values.size(); ++row) {
      const int64_t value = values[row];
      const int64_t multiple = results[row] * divisor;
      const int64_t start =
          multiple <= value ? multiple : std::max(multiple, finite_minimum + divisor) - divisor;
      results[row] = value == infinity || value < finite_minimum ? value : start;
    }
  }
}

NYALA_VECTORIZED void WriteFloats(const Vector& input, double divisor, double* __restrict results) {
  VisitElementType(input.kind(), [&]<typename T>(T) {
    if constexpr (!std::is_same_v<T, std::string_view>) {
      std::transform(input.GetValues<T>(), input.GetValues<T>() + input.size(), results,
                     [=](T value) {
                       return std::is_same_v<T, Int128> ? static_cast<double>(value) / divisor
                                                        : static_cast<double>(value);
                     });
    }
  });
}

NYALA_VECTORIZED void WriteRounded(Kind kind, std::span<const double> values,
                                   double* __restrict results) {
  std::ranges::transform(values, results, [=](double value) {
    return kind == Kind::kFloor ? std::floor(value) : std::round(value);
  });
}

uint64_t GetHashWord(int64_t value) { return value; }
uint64_t GetHashWord(double value) { return ConvertFloatToOrdinal(value); }
uint64_t GetHashWord(Int128 value) {
  return CombineHash(0, static_cast<uint64_t>(value >> 64)) ^ static_cast<uint64_t>(value);
}
uint64_t GetHashWord(std::string_view value) { return ComputeChecksum(value); }

}  // namespace

void FillWithConstant(const schema::Value& constant, size_t row_count, Vector& output) {
  const bool is_null = constant == schema::Value();
  VisitElementType(output.kind(), [&]<typename T>(T) {
    std::fill_n(output.Extend<T>(row_count), row_count, is_null ? T{} : GetConstant<T>(constant));
  });
  if (is_null) std::fill_n(output.GetMutableNulls(), row_count, 1);
}

void ComputeArithmetic(Kind kind, const Vector& left, const Vector& right, Vector& output) {
  WriteArithmetic(kind, left, right, output);
  output.AddNullsFrom(left);
  output.AddNullsFrom(right);
}

void DivideByConstant(Kind kind, const Vector& input, int64_t divisor, Vector& output) {
  WriteDivisions(kind, {input.GetValues<int64_t>(), input.size()}, divisor, output.kind(),
                 output.Extend<int64_t>(input.size()));
  output.AddNullsFrom(input);
}

void RoundFloats(Kind kind, const Vector& input, Vector& output) {
  WriteRounded(kind, {input.GetValues<double>(), input.size()},
               output.Extend<double>(input.size()));
  output.AddNullsFrom(input);
}

void ConvertToFloat(const Vector& input, int input_scale, Vector& output) {
  WriteFloats(input, static_cast<double>(GetPowerOfTen(input_scale)),
              output.Extend<double>(input.size()));
  output.AddNullsFrom(input);
}

void ConvertToDecimal(const Vector& input, int added_scale, Vector& output) {
  const auto multiply = [&, factor = Uint128(GetPowerOfTen(added_scale))](const auto* values) {
    std::transform(values, values + input.size(), output.Extend<Int128>(input.size()),
                   [=](Int128 value) { return value * factor; });
  };
  input.kind() == TypeKind::kDecimal128 ? multiply(input.GetValues<Int128>())
                                        : multiply(input.GetValues<int64_t>());
  output.AddNullsFrom(input);
}

void SelectByMask(const uint8_t* mask, const Vector& if_set, const Vector& if_clear,
                  Vector& output) {
  const size_t row_count = if_set.size();
  VisitElementType(output.kind(), [&]<typename T>(T) {
    const std::array sources = {if_clear.GetValues<T>(), if_set.GetValues<T>()};
    T* results = output.Extend<T>(row_count);
    for (size_t row = 0; row < row_count; ++row) results[row] = sources[mask[row]][row];
  });
  for (const uint8_t selecting_byte : {0, 1}) {
    const uint8_t* source_nulls = (selecting_byte != 0 ? if_set : if_clear).GetNulls();
    if (source_nulls == nullptr) continue;
    uint8_t* nulls = output.GetMutableNulls();
    for (size_t row = 0; row < row_count; ++row)
      nulls[row] |= source_nulls[row] & (mask[row] ^ selecting_byte ^ 1);
  }
}

void AddToHashes(const Vector& input, int64_t* hashes) {
  // Differs from GroupTable's, so that rows of one hash range still spread over its slots.
  constexpr uint64_t kSeed = 0x2545f4914f6cdd1d;
  VisitElementType(input.kind(), [&]<typename T>(T) {
    for (size_t row = 0; row < input.size(); ++row) {
      const uint64_t word = input.IsNull(row) ? kSeed : GetHashWord(input.GetValues<T>()[row]);
      hashes[row] =
          static_cast<int64_t>(std::rotl(CombineHash(hashes[row] + kSeed, word), 32) >> 1);
    }
  });
}

}  // namespace nyala::query
