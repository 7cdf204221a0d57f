#include "simulation/cluster/query_model.h"

#include <algorithm>
#include <functional>

namespace nyala::simulation {
namespace {

using query::MakeColumn;
using ReturnedRow = WorkloadTable::ReturnedRow;

// Returns the model of the condition.
std::function<bool(const ReturnedRow&)> AddCondition(SeededRandom& random, query::Query& query) {
  if (random.GenerateBool()) return [](const ReturnedRow&) { return true; };
  const auto bound = static_cast<int64_t>(random.GenerateLogUniform(64, 65'536));
  query.condition =
      MakeCall(query::ExpressionKind::kOr,
               {MakeCall(query::ExpressionKind::kNot,
                         {MakePredicate(MakeColumn("tag"), PredicateKind::kLess, {bound})}),
                MakeLike(MakeColumn("label"), "%3")});
  return [bound](const ReturnedRow& row) {
    return row.cells[kTagColumn] >= bound || row.key % 7 == 3;
  };
}

// Returns a function from a row's key to its group's.
std::function<Row(int64_t)> AddGroupKey(SeededRandom& random, query::Query& query) {
  if (random.GenerateBool(30)) return [](int64_t) { return Row(); };
  if (random.GenerateBool()) {
    query.group_by = {{"label", MakeColumn("label")}};
    return [](int64_t key) { return Row{WorkloadTable::MakePrimaryKey(key)[1]}; };
  }
  const auto width = static_cast<int64_t>(random.GenerateLogUniform(1, 32));
  query.group_by = {{"bucket", MakeBucket(MakeColumn("id"), width)}};
  return [width](int64_t key) { return Row{key / width * width}; };
}

std::vector<query::Aggregate> ListAggregates() {
  using enum query::AggregateFunction;
  return {{"row_count", kCount},
          {"counter_sum", kSum, {MakeColumn("counter")}},
          {"max_tag", kMax, {MakeColumn("tag")}},
          {"last_counter", kArgMax, {MakeColumn("counter"), MakeColumn("id")}}};
}

// `rows` are in key order.
void AppendAggregates(const std::vector<ReturnedRow>& rows, Row& output) {
  schema::Int128 counter_sum = 0;
  std::optional<int64_t> max_tag;
  Value last_counter;
  for (const ReturnedRow& row : rows) {
    counter_sum += last_counter.emplace<int64_t>(row.cells[kCounterColumn].value_or(0));
    max_tag = std::max(max_tag, row.cells[kTagColumn]);
  }
  output.insert(output.end(),
                {int64_t{std::ssize(rows)}, rows.empty() ? Value() : Value(counter_sum),
                 max_tag ? Value(*max_tag) : Value(), last_counter});
}

}  // namespace

ModelQuery GenerateModelQuery(SeededRandom& random, const std::map<size_t, ReturnedRow>& rows) {
  ModelQuery result;
  query::Query& query = result.query;
  const auto matches = AddCondition(random, query);
  const auto get_group_key = AddGroupKey(random, query);
  if (random.GenerateBool(60)) {
    query.aggregates = ListAggregates();
  } else if (!query.group_by.empty() || random.GenerateBool()) {
    query.order_by = {{MakeColumn("counter"), /*is_descending=*/true}, {MakeColumn("id")}};
    query.rows_per_group = random.GenerateLogUniform(1, 8);
  }

  std::map<Row, std::vector<ReturnedRow>> groups;
  if (query.group_by.empty()) groups.emplace();
  for (const auto& [key, row] : rows) {
    if (matches(row)) groups[get_group_key(static_cast<int64_t>(key))].push_back(row);
  }
  for (auto& [group_key, members] : groups) {
    if (query.IsAggregation()) {
      AppendAggregates(members, result.expected_rows.emplace_back(group_key));
      continue;
    }
    std::ranges::stable_sort(members, std::greater<>(),
                             [](const ReturnedRow& row) { return row.cells[kCounterColumn]; });
    if (query.IsReduction() && members.size() > query.rows_per_group)
      members.resize(query.rows_per_group);
    for (const ReturnedRow& row : members)
      result.expected_rows.push_back({static_cast<int64_t>(row.key)});
  }
  std::ranges::sort(result.expected_rows);
  return result;
}

}  // namespace nyala::simulation
