// The loops that test rows. Each clears the byte of `mask` of every row for which the condition is
// unknown, or differs from `expected`.
#pragma once

#include "query/compiled_expression.h"
#include "query/interrupter.h"
#include "query/vector.h"

namespace nyala::query {

// `condition` is kPredicate or kLike.
void MaskByPredicate(const CompiledExpression& condition, const Vector& input, bool expected,
                     uint8_t* mask, schema::ByteBuffer& scratch, Interrupter& interrupter);

void MaskByComparison(const CompiledExpression& condition, const Vector& left, const Vector& right,
                      bool expected, uint8_t* mask, schema::ByteBuffer& scratch);

}  // namespace nyala::query
