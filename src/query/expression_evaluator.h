// Evaluates compiled expressions on a batch, a whole vector at a time.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "query/compiled_expression.h"
#include "query/interrupter.h"
#include "query/vector.h"

namespace nyala::query {

class ExpressionEvaluator {
 public:
  // The results that are computed while a Scope exists are valid until it is destroyed.
  class Scope {
   public:
    explicit Scope(ExpressionEvaluator& evaluator)
        : evaluator_(evaluator), slot_count_(evaluator.used_slot_count_) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { evaluator_.used_slot_count_ = slot_count_; }

   private:
    ExpressionEvaluator& evaluator_;
    const size_t slot_count_;
  };

  ExpressionEvaluator(const Batch& inputs, Interrupter& interrupter)
      : inputs_(inputs), interrupter_(interrupter) {}

  // The results then have their usual sizes, but arbitrary contents.
  bool is_interrupted() const { return interrupter_.is_interrupted(); }

  size_t row_count() const { return inputs_.row_count; }

  const Vector& EvaluateValue(const CompiledExpression& expression);

  // Returns one byte per row, which is 1 if `condition` is true.
  uint8_t* EvaluateCondition(const CompiledExpression& condition);

  // Returns one byte per row, each of which is 1.
  uint8_t* CreateMask();

 private:
  // The buffers of one intermediate result, which later batches use again.
  struct Slot {
    std::map<TypeKind, Vector> vectors;
    schema::ByteBuffer mask;
  };

  Slot& AcquireSlot();
  void ComputeValue(const CompiledExpression& expression, Vector& output);
  // Clears the bytes of the rows for which `condition` is unknown, or differs from `expected`.
  void MaskRows(const CompiledExpression& condition, bool expected, uint8_t* mask);
  void MaskByAnyArgument(const CompiledExpression& condition, bool expected, uint8_t* mask);

  const Batch& inputs_;
  Interrupter& interrupter_;
  std::vector<std::unique_ptr<Slot>> slots_;
  size_t used_slot_count_ = 0;
  schema::ByteBuffer scratch_;
};

}  // namespace nyala::query
