#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/check.h"
#include "query/query_evaluator.h"
#include "simulation/runtime/seeded_random.h"

namespace nyala::query {
namespace {

using schema::PredicateKind;
using simulation::SeededRandom;
using Cell = std::optional<int64_t>;
using InputRow = std::array<Cell, 2>;  // The int64 columns "a" and "b".

std::string EncodeQuery(Query query) {
  return QuerySpec{std::move(query), {"a", "b"}, {"a", "b"}}.Encode();
}

absl::StatusOr<std::shared_ptr<const CompiledQuery>> CompileQuery(std::string_view encoded) {
  NYALA_ASSIGN_OR_RETURN(const QuerySpec spec, QuerySpec::Decode(encoded));
  return CompiledQuery::Compile(spec, std::vector<schema::DataType>(2));
}

// Each call draws a range and a run length, and so selects one of GroupTable's strategies.
std::vector<InputRow> AddRandomRows(SeededRandom& random, QueryEvaluator& evaluator) {
  constexpr std::array<uint64_t, 5> kOrigins = {0, 0, -uint64_t{50}, uint64_t{1} << 53,
                                                (uint64_t{1} << 63) - 20};
  std::vector<InputRow> rows(random.GenerateLogUniform(1, 600));
  for (size_t column = 0; column < 2; ++column) {
    const uint64_t origin = kOrigins[random.GenerateBelow(kOrigins.size())];
    const uint64_t range = random.GenerateLogUniform(1, 5000);
    const uint64_t run_length = random.GenerateLogUniform(1, 200);
    const int null_percent = random.GenerateBool() ? 0 : 20;
    Vector& input = evaluator.inputs()[column];
    Cell cell = 0;
    for (InputRow& row : rows) {
      if (random.GenerateBelow(run_length) == 0) {
        cell = static_cast<int64_t>(origin + random.GenerateBelow(range));
        if (random.GenerateBool(null_percent)) cell.reset();
      }
      row[column] = cell;
      *input.Extend<int64_t>(1) = cell.value_or(static_cast<int64_t>(random.GenerateUint64()));
      if (!cell) input.GetMutableNulls()[input.size() - 1] = 1;
    }
  }
  evaluator.AddRows(rows.size());
  return rows;
}

Cell GetCell(const Batch& batch, size_t column, size_t row) {
  const Vector& values = batch.columns[column];
  return values.IsNull(row) ? Cell() : values.GetValues<int64_t>()[row];
}

Cell RoundDown(Cell cell, int64_t width) {
  if (!cell) return cell;
  const Int128 start = *cell - (Int128{*cell} % width + width) % width;
  return static_cast<int64_t>(std::max<Int128>(start, std::numeric_limits<int64_t>::min()));
}

TEST(QueryEvaluatorTest, GroupsAsAnOrderedMapDoes) {
  struct State {
    int64_t count = 0;
    Int128 sum = 0;
    Cell maximum;
  };
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SeededRandom random(seed);
    const auto width = static_cast<int64_t>(random.GenerateLogUniform(1, 1000));
    const auto query =
        CompileQuery(
            EncodeQuery(
                {.group_by = {{"a", MakeColumn("a")}, {"b", MakeBucket(MakeColumn("b"), width)}},
                 .aggregates = {{"count"},
                                {"sum", AggregateFunction::kSum, {MakeColumn("b")}},
                                {"max", AggregateFunction::kMax, {MakeColumn("b")}}}}))
            .value();
    QueryEvaluator evaluator(*query);
    std::map<InputRow, State> expected;
    for (int batch_index = 0; batch_index < 20; ++batch_index) {
      for (const auto& [a, b] : AddRandomRows(random, evaluator)) {
        State& state = expected[{a, RoundDown(b, width)}];
        state = {state.count + 1, state.sum + b.value_or(0), std::max(state.maximum, b)};
      }
    }
    const Batch result = evaluator.Finish().value();
    ASSERT_EQ(result.row_count, expected.size()) << "seed " << seed;
    for (size_t row = 0; row < result.row_count; ++row) {
      const State& state = expected[{GetCell(result, 0, row), GetCell(result, 1, row)}];
      ASSERT_EQ(GetCell(result, 2, row), state.count) << "seed " << seed;
      ASSERT_TRUE(result.columns[3].GetValues<Int128>()[row] == state.sum) << "seed " << seed;
      ASSERT_EQ(GetCell(result, 4, row), state.maximum) << "seed " << seed;
    }
  }
}

TEST(QueryEvaluatorTest, KeepsTheFirstRowsOfEachGroupInOrder) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SeededRandom random(seed);
    const size_t rows_per_group = random.GenerateLogUniform(1, 100);
    const auto query =
        CompileQuery(EncodeQuery({.group_by = {{"a", MakeColumn("a")}},
                                  .order_by = {{MakeColumn("b"), /*is_descending=*/true}},
                                  .rows_per_group = rows_per_group}))
            .value();
    QueryEvaluator evaluator(*query);
    std::map<Cell, std::vector<Cell>> expected;
    for (int batch_index = 0; batch_index < 20; ++batch_index) {
      for (const auto& [a, b] : AddRandomRows(random, evaluator)) expected[a].push_back(b);
    }
    for (auto& [key, cells] : expected) {
      std::ranges::sort(cells, std::greater<>());
      cells.resize(std::min(cells.size(), rows_per_group));
    }
    const Batch result = evaluator.Finish().value();
    std::map<Cell, std::vector<Cell>> actual;
    for (size_t row = 0; row < result.row_count; ++row)
      actual[GetCell(result, 0, row)].push_back(GetCell(result, 1, row));
    ASSERT_TRUE(actual == expected) << "seed " << seed;
  }
}

TEST(QueryEvaluatorTest, NamesTheFaultOfAnInvalidQuery) {
  const auto get_error = [](Query query) {
    return std::string(CompileQuery(EncodeQuery(std::move(query))).status().message());
  };
  const Expression a = MakeColumn("a");
  const Expression square = MakeCall(ExpressionKind::kMultiply, {a, a});
  Expression deep = MakePredicate(a, PredicateKind::kIsNull);
  for (size_t depth = 0; depth < kMaxExpressionDepth; ++depth)
    deep = MakeCall(ExpressionKind::kNot, {deep});
  using testing::HasSubstr;
  EXPECT_THAT(get_error({.condition = a}), HasSubstr("a condition is expected"));
  EXPECT_THAT(get_error({.condition = MakeLike(a, "%")}),
              HasSubstr("LIKE is not defined for int64"));
  EXPECT_THAT(get_error({.condition = deep}), HasSubstr("nested at most 100 deep"));
  EXPECT_THAT(get_error({.group_by = {{"c", MakeColumn("c")}}}), HasSubstr("no column 'c'"));
  EXPECT_THAT(get_error({.aggregates = {{"n", AggregateFunction::kArgMax, {a}}}}),
              HasSubstr("takes 2 arguments"));
  EXPECT_THAT(get_error({.order_by = {{MakeCall(ExpressionKind::kMultiply, {square, a})}}}),
              HasSubstr("needs 57 digits"));
}

TEST(QueryEvaluatorTest, RefusesOrEvaluatesEveryDamagedSpecification) {
  const Expression a = MakeColumn("a");
  const Expression test = MakePredicate(a, PredicateKind::kIn, {1, 2});
  const Expression sum =
      MakeCall(ExpressionKind::kAdd, {a, MakeLiteral({TypeKind::kDecimal128, 5, 2}, Int128{7})});
  const std::string encoded = EncodeQuery(
      {.condition = MakeCall(ExpressionKind::kOr,
                             {test, MakeComparison(a, PredicateKind::kLess, MakeColumn("b"))}),
       .group_by = {{"g", MakeBucket(a, 3)}},
       .aggregates = {{"s",
                       AggregateFunction::kAverage,
                       {MakeCall(ExpressionKind::kIf, {test, sum, a})},
                       test}}});
  SeededRandom random(1);
  int evaluated_count = 0;
  for (size_t offset = 0; offset < encoded.size(); ++offset) {
    EXPECT_FALSE(CompileQuery(encoded.substr(0, offset)).ok());
    std::string damaged = encoded;
    for (damaged[offset] = 0; damaged[offset] < 40; ++damaged[offset]) {
      const auto query = CompileQuery(damaged);
      if (!query.ok()) continue;
      QueryEvaluator evaluator(**query);
      const size_t row_count = AddRandomRows(random, evaluator).size();
      EXPECT_LE(evaluator.Finish().value().row_count, row_count);
      ++evaluated_count;
    }
  }
  EXPECT_GT(evaluated_count, 100);
}

}  // namespace
}  // namespace nyala::query
