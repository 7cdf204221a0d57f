// Predicates, and the key ranges and partitions that they select.
#include <algorithm>
#include <limits>
#include <set>

#include "schema/partition_schema.h"
#include "schema/scan_spec.h"
#include "unit/schema/generators.h"

namespace nyala::schema {
namespace {

Predicate GeneratePredicate(const Column& column) {
  const auto kind = static_cast<PredicateKind>(1 + GenerateIndex(9));
  std::vector<Value> values(kind == PredicateKind::kIn ? GenerateIndex(4)
                                                       : size_t{kind < PredicateKind::kIn});
  for (Value& value : values) value = GenerateIndex(20) == 0 ? Value() : GenerateValue(column.type);
  return *MakePredicate(column, kind, values);
}

// Returns predicates on the key columns that `row` satisfies.
std::vector<Predicate> GenerateMatchingPredicates(const Schema& schema, const RowBuilder& row) {
  std::vector<Predicate> predicates;
  for (const uint32_t index : schema.key_column_indexes()) {
    const Column& column = schema.column(index);
    if (GenerateIndex(2) == 0) {
      predicates.push_back(
          {column.id, PredicateKind::kEqual, {std::string(row.cells()[index].bytes)}});
    }
    for (size_t attempt = GenerateIndex(5); attempt > 0; --attempt) {
      const Predicate predicate = GeneratePredicate(column);
      if (MatchesCell(predicate, column.type.kind, row.cells()[index])) {
        predicates.push_back(predicate);
      }
    }
  }
  return predicates;
}

std::vector<std::string> GenerateKeyColumnNames(const Schema& schema) {
  std::vector<std::string> names;
  for (const uint32_t index : schema.key_column_indexes()) {
    if (GenerateIndex(3) == 0) continue;
    names.insert(GenerateIndex(2) == 0 ? names.begin() : names.end(), schema.column(index).name);
  }
  return names;
}

// Returns ranges that cover all range keys.
std::vector<KeyRange> GenerateRanges(const Schema& schema, const PartitionSchema& partitioning) {
  std::vector<KeyRange> ranges(1);
  const std::vector<uint32_t> indexes = partitioning.GetRangeColumnIndexes(schema);
  if (indexes.empty()) return ranges;
  std::set<std::string> splits;
  for (size_t split_count = GenerateIndex(5); split_count > 0; --split_count) {
    std::vector<Value> values(1 + GenerateIndex(indexes.size()));
    for (size_t position = 0; position < values.size(); ++position) {
      values[position] = GenerateValue(schema.column(indexes[position]).type);
    }
    const std::string split = *partitioning.EncodeRangeBound(schema, values);
    RC_ASSERT(static_cast<bool>(*partitioning.DecodeRangeBound(schema, split) == values));
    splits.insert(split);
  }
  for (const std::string& split : splits) {
    ranges.back().upper = split;
    ranges.push_back({split});
  }
  return ranges;
}

// The expected results are those of pyarrow.compute.
TEST(PredicateTest, TreatsNanNegativeZeroAndNullAsArrowDoes) {
  constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
  const Column column{"weight", {TypeKind::kFloat64}};
  // One character for each of -0.0, 0.0, NaN and null.
  const auto evaluate = [&](PredicateKind kind, const std::vector<Value>& operands) {
    const Predicate predicate = *MakePredicate(column, kind, operands);
    std::string results;
    for (const double value : {-0.0, 0.0, kNan}) {
      const std::string bytes = *EncodeCell(column.type, value);
      results += MatchesCell(predicate, column.type.kind, Cell::FromBytes(bytes)) ? 'T' : 'F';
    }
    return results + (MatchesCell(predicate, column.type.kind, Cell::MakeNull()) ? 'T' : 'F');
  };
  EXPECT_EQ(evaluate(PredicateKind::kEqual, {0.0}), "TTFF");
  EXPECT_EQ(evaluate(PredicateKind::kNotEqual, {0.0}), "FFTF");
  EXPECT_EQ(evaluate(PredicateKind::kGreaterOrEqual, {0.0}), "TTFF");
  EXPECT_EQ(evaluate(PredicateKind::kLessOrEqual, {kNan}), "FFFF");
  EXPECT_EQ(evaluate(PredicateKind::kNotEqual, {Value()}), "FFFF");
  EXPECT_EQ(evaluate(PredicateKind::kIn, {0.0}), "FTFF");
  EXPECT_EQ(evaluate(PredicateKind::kIn, {kNan, Value()}), "FFTT");
  EXPECT_EQ(evaluate(PredicateKind::kIsNull, {}), "FFFT");
  EXPECT_EQ(evaluate(PredicateKind::kIsNotNull, {}), "TTTF");
  EXPECT_EQ(evaluate(PredicateKind::kNotLess, {0.0}), "TTTF");
  EXPECT_EQ(evaluate(PredicateKind::kNotLessOrEqual, {0.0}), "FFTF");
}

RC_GTEST_PROP(ScanSpecTest, KeyRangeHoldsEveryMatchingRow, ()) {
  const SchemaRef schema = GenerateSchema();
  RowBuilder row(*schema);
  SetValues(GenerateRow(*schema), row);
  const ScanSpec spec{{schema->column(0).id}, GenerateMatchingPredicates(*schema, row)};
  RC_ASSERT(spec.Validate(*schema).ok());
  RC_ASSERT(*ScanSpec::Decode(spec.Encode()) == spec);
  std::string key;
  RC_ASSERT(AppendKey(*schema, row.cells(), key).ok());
  RC_ASSERT(spec.DerivePrimaryKeyRange(*schema).Contains(key));
}

RC_GTEST_PROP(PartitionSchemaTest, RowIsInExactlyOnePartitionWhichIsNotPruned, ()) {
  const SchemaRef schema = GenerateSchema();
  const std::vector<std::string> hash_columns = GenerateKeyColumnNames(*schema);
  const auto bucket_count = static_cast<uint32_t>(hash_columns.empty() ? 0 : 1 + GenerateIndex(9));
  const PartitionSchema partitioning = *PartitionSchema::Create(*schema, hash_columns, bucket_count,
                                                                GenerateKeyColumnNames(*schema));
  RC_ASSERT(*PartitionSchema::Decode(*schema, partitioning.Encode()) == partitioning);
  RowBuilder row(*schema);
  SetValues(GenerateRow(*schema), row);
  std::string key;
  std::string partition_key;
  RC_ASSERT(AppendKey(*schema, row.cells(), key).ok());
  RC_ASSERT(partitioning.ComputePartitionKey(*schema, key, partition_key));

  const PartitionPruner pruner(*schema, partitioning, GenerateMatchingPredicates(*schema, row));
  const auto contains_row = [&](const KeyRange& range) { return range.Contains(partition_key); };
  int partition_count = 0;
  for (const KeyRange& range : GenerateRanges(*schema, partitioning)) {
    RC_ASSERT(partitioning.ValidateRange(*schema, range).ok());
    for (const KeyRange& partition :
         PartitionSchema::ListPartitions(range, partitioning.bucket_count())) {
      RC_ASSERT(PartitionSchema::GetRange(partition.lower, partition.upper) == range);
      if (!contains_row(partition)) continue;
      ++partition_count;
      RC_ASSERT(pruner.MayMatchRange(range));
      RC_ASSERT(pruner.MayMatchBucket(PartitionSchema::GetBucket(partition.lower),
                                      partitioning.bucket_count()));
    }
  }
  RC_ASSERT(partition_count == 1);
}

class SensorTableTest : public testing::Test {
 protected:
  Predicate Compare(size_t column_index, PredicateKind kind, int64_t value) const {
    return *MakePredicate(schema_->column(column_index), kind, std::vector<Value>{value});
  }
  std::string MakeKey(int64_t sensor, int64_t time) const {
    return *EncodeKey(*schema_, std::vector<Value>{sensor, time});
  }
  int64_t CountMatchingPartitions() const {
    const PartitionPruner pruner(*schema_, partitioning_, predicates_);
    return std::ranges::count_if(
        PartitionSchema::ListPartitions({}, 8), [&](const KeyRange& partition) {
          return pruner.MayMatchRange({}) &&
                 pruner.MayMatchBucket(PartitionSchema::GetBucket(partition.lower), 8);
        });
  }

  SchemaRef schema_ = *Schema::Create({{"sensor"}, {"time"}}, {"sensor", "time"});
  PartitionSchema partitioning_ = *PartitionSchema::Create(*schema_, {"sensor"}, 8, {"time"});
  std::vector<Predicate> predicates_ = {Compare(0, PredicateKind::kEqual, 7),
                                        Compare(1, PredicateKind::kGreater, 9),
                                        Compare(1, PredicateKind::kLess, 20)};
};

TEST_F(SensorTableTest, BoundsAreTight) {
  EXPECT_EQ((ScanSpec{{}, predicates_}.DerivePrimaryKeyRange(*schema_)),
            (KeyRange{MakeKey(7, 10), MakeKey(7, 20)}));
  EXPECT_EQ(CountMatchingPartitions(), 1);
  predicates_.push_back(Compare(1, PredicateKind::kGreaterOrEqual, 20));
  EXPECT_TRUE((ScanSpec{{}, predicates_}.DerivePrimaryKeyRange(*schema_).IsEmpty()));
  EXPECT_EQ(CountMatchingPartitions(), 0);
}

// Stored tables depend on these buckets.
TEST_F(SensorTableTest, BucketsNeverChange) {
  std::vector<uint32_t> buckets;
  std::string partition_key;
  for (int64_t sensor = 0; sensor < 10; ++sensor) {
    ASSERT_TRUE(partitioning_.ComputePartitionKey(*schema_, MakeKey(sensor, 0), partition_key));
    buckets.push_back(PartitionSchema::GetBucket(partition_key));
  }
  EXPECT_EQ(buckets, (std::vector<uint32_t>{5, 6, 5, 5, 3, 6, 5, 2, 0, 6}));
}

}  // namespace
}  // namespace nyala::schema
