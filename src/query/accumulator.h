// The state of one aggregate, for every group.
#pragma once

#include <memory>
#include <span>

#include "absl/status/status.h"
#include "query/group_table.h"
#include "query/query.h"

namespace nyala::query {

class Accumulator {
 public:
  virtual ~Accumulator() = default;

  // Adds the rows whose byte of `mask` is 1. Every group's ID is below `group_count`.
  virtual void AddRows(const GroupedRows& rows, size_t group_count,
                       std::span<const Vector* const> arguments, const uint8_t* mask) = 0;

  virtual size_t GetByteCount() const = 0;

  // Fills the aggregate's columns of a partial result; see CompiledAggregate. Strings refer to this
  // accumulator. Gives InvalidArgument if a sum has overflowed.
  virtual absl::Status ExportStates(std::span<Vector> columns) const = 0;
};

std::unique_ptr<Accumulator> CreateCountAccumulator();
// For kSum and kAverage.
std::unique_ptr<Accumulator> CreateSumAccumulator(TypeKind kind);
// For kMin and kMax, which have one argument, and kArgMin and kArgMax, which have two.
std::unique_ptr<Accumulator> CreateExtremumAccumulator(bool is_maximum,
                                                       std::span<const TypeKind> argument_kinds);

absl::Status MakeSumOverflowError();

}  // namespace nyala::query
