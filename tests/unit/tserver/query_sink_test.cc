#include "tserver/scan/query_sink.h"

#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "simulation/runtime/simulated_world.h"

namespace nyala::tserver {
namespace {

// Returns the status of `spec` over one cell, with a query budget of 1 MiB.
absl::Status EvaluateQuery(const query::QuerySpec& spec, size_t cell_bytes) {
  const std::vector<schema::DataType> input_types = {{schema::TypeKind::kBinary}};
  const auto compiled = query::CompiledQuery::Compile(spec, input_types).value();
  simulation::SimulatedWorld world(1);
  QuerySink sink(*compiled, kMiB / 2, std::make_shared<QueryMemory>(kMiB),
                 world.AddNode("server").runtime().clock);
  const std::string cell(cell_bytes, 'x');
  *sink.evaluator().inputs()[0].Extend<std::string_view>(1) = cell;
  sink.AddRows(1);
  EXPECT_LT(sink.GetByteCount(), 5 * kMiB);
  return sink.evaluator().Finish().status();
}

absl::Status ComputeMaxima(size_t aggregate_count, size_t cell_bytes) {
  query::QuerySpec spec{.input_names = {"payload"}};
  for (size_t index = 0; index < aggregate_count; ++index) {
    spec.query.aggregates.push_back({absl::StrCat("max", index),
                                     query::AggregateFunction::kMax,
                                     {query::MakeColumn("payload")}});
  }
  return EvaluateQuery(spec, cell_bytes);
}

absl::Status ComputeGroups(size_t key_count, size_t cell_bytes) {
  query::QuerySpec spec{.input_names = {"payload"}};
  for (size_t index = 0; index < key_count; ++index) {
    spec.query.group_by.push_back({absl::StrCat("key", index), query::MakeColumn("payload")});
  }
  return EvaluateQuery(spec, cell_bytes);
}

TEST(QuerySinkTest, GroupKeysCannotMultiplyALargeCell) {
  EXPECT_TRUE(absl::IsInvalidArgument(ComputeGroups(32, kMiB)));
  EXPECT_EQ(ComputeGroups(2, kMiB), absl::OkStatus());
  EXPECT_EQ(ComputeGroups(32, kKiB), absl::OkStatus());
}

TEST(QuerySinkTest, AggregatesCannotMultiplyALargeCell) {
  EXPECT_TRUE(absl::IsInvalidArgument(ComputeMaxima(100, kMiB)));
  EXPECT_EQ(ComputeMaxima(4, kMiB), absl::OkStatus());
  EXPECT_EQ(ComputeMaxima(1000, kKiB), absl::OkStatus());
}

// Advances with each reading.
class SteppingClock final : public Clock {
 public:
  explicit SteppingClock(Duration step) : step_(step) {}

  MonotonicTime GetMonotonicTime() const override { return time_ += step_; }
  uint64_t GetWallTimeNanos() const override { return 0; }

 private:
  const Duration step_;
  mutable MonotonicTime time_;
};

// Counts the rows that match any of `pattern_count` patterns, for at most 1 s of computing.
absl::Status CountMatches(size_t pattern_count, Duration time_per_poll) {
  const std::vector<query::Expression> patterns(
      pattern_count, query::MakeLike(query::MakeColumn("payload"), "%y%"));
  query::QuerySpec spec{.input_names = {"payload"}};
  spec.query.aggregates.push_back({"count",
                                   query::AggregateFunction::kCount,
                                   {},
                                   query::MakeCall(query::ExpressionKind::kOr, patterns)});
  const std::vector<schema::DataType> input_types = {{schema::TypeKind::kString}};
  const auto compiled = query::CompiledQuery::Compile(spec, input_types).value();
  const SteppingClock clock(time_per_poll);
  QuerySink sink(*compiled, kMiB, std::make_shared<QueryMemory>(kMiB), clock,
                 [](Duration compute_time) { return compute_time > 1s; });
  sink.StartPage();
  *sink.evaluator().inputs()[0].Extend<std::string_view>(1) = "x";
  sink.AddRows(1);
  return sink.evaluator().Finish().status();
}

TEST(QuerySinkTest, ComputingInterruptsABatchButWaitingDoesNot) {
  EXPECT_TRUE(absl::IsAborted(CountMatches(2000, 1ms)));
  EXPECT_EQ(CountMatches(500, 1ms), absl::OkStatus());
  EXPECT_EQ(CountMatches(10, 1min), absl::OkStatus());
}

}  // namespace
}  // namespace nyala::tserver
