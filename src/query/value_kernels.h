// The loops that compute values. Each fills `output`, which is empty and has the result's kind.
#pragma once

#include "query/query.h"
#include "query/vector.h"

namespace nyala::query {

// The element of a Vector for CompiledExpression::constant, which is not null.
template <typename T>
T GetConstant(const schema::Value& constant) {
  return std::get<std::conditional_t<std::is_same_v<T, std::string_view>, std::string, T>>(
      constant);
}

inline uint64_t CombineHash(uint64_t hash, uint64_t word) {
  hash = (hash ^ word ^ word >> 32) * 0x9e3779b97f4a7c15;
  return (hash ^ hash >> 29) * 0xbf58476d1ce4e5b9;
}

void FillWithConstant(const schema::Value& constant, size_t row_count, Vector& output);
void ComputeArithmetic(ExpressionKind kind, const Vector& left, const Vector& right,
                       Vector& output);
// `kind` is kBucket, kQuotient or kRemainder, and `divisor` is positive.
void DivideByConstant(ExpressionKind kind, const Vector& input, int64_t divisor, Vector& output);
// `kind` is kFloor or kRound.
void RoundFloats(ExpressionKind kind, const Vector& input, Vector& output);
void ConvertToFloat(const Vector& input, int input_scale, Vector& output);
void ConvertToDecimal(const Vector& input, int added_scale, Vector& output);
void SelectByMask(const uint8_t* mask, const Vector& if_set, const Vector& if_clear,
                  Vector& output);

// Updates the hash of each row. The result is the same in every process.
void AddToHashes(const Vector& input, int64_t* hashes);

}  // namespace nyala::query
