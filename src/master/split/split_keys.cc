#include "master/split/split_keys.h"

#include <algorithm>
#include <string_view>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "schema/partition_schema.h"
#include "schema/value_text.h"

namespace nyala::master {
namespace {

// The boundary of a split that is requested at `primary_key`. Every split key comes from here, so
// none divides the rows of an atomic key prefix.
std::string ChooseSplitKey(const schema::Schema& schema, std::string_view primary_key) {
  return std::string(schema::GetAtomicKeyPrefix(schema, primary_key));
}

}  // namespace

absl::StatusOr<std::vector<SplitPoint>> DecodeSplitPoints(const proto::TableInfo& info,
                                                          const proto::SplitTableRequest& request) {
  if (request.primary_keys_size() > kMaxSplitRequestKeyCount) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a split of table '%s' names %d keys, but the limit of one request is %d",
                        info.name(), request.primary_keys_size(), kMaxSplitRequestKeyCount));
  }
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(info.schema()));
  NYALA_ASSIGN_OR_RETURN(const schema::PartitionSchema partition_schema,
                         schema::PartitionSchema::Decode(*schema, info.partition_schema()));
  std::vector<uint32_t> split_columns = schema->key_column_indexes();
  if (schema->atomic_key_column_count() != 0)
    split_columns.resize(schema->atomic_key_column_count());
  const bool is_range_key = partition_schema.GetRangeColumnIndexes(*schema) == split_columns;
  schema::KeyDecoder decoder(*schema);
  std::vector<SplitPoint> points;
  for (const std::string& primary_key : request.primary_keys()) {
    if (const absl::Status status = decoder.Validate(primary_key); !status.ok()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("primary_keys[%d] is not a primary key of table '%s': %s", points.size(),
                          info.name(), status.message()));
    }
    SplitPoint point{ChooseSplitKey(*schema, primary_key), primary_key, {}, is_range_key};
    NYALA_CHECK(partition_schema.ComputeHashedKey(*schema, primary_key, point.hashed_key));
    points.push_back(std::move(point));
  }
  std::ranges::sort(points);
  points.erase(std::unique(points.begin(), points.end()), points.end());
  return points;
}

absl::StatusOr<TabletId> FindTabletToSplit(const Table& table, const SplitPoint& point) {
  const std::string_view range_key =
      std::string_view(point.hashed_key).substr(schema::kBucketBytes);
  const int range_index = CountRangesBelow(table.info, range_key);
  if (range_index == table.info.ranges_size() ||
      range_key < table.info.ranges(range_index).lower()) {
    NYALA_ASSIGN_OR_RETURN(const auto schema, schema::Schema::Decode(table.info.schema()));
    return absl::InvalidArgumentError(
        absl::StrFormat("table '%s' cannot be split at %s, because none of its ranges has that key",
                        table.info.name(), schema::FormatKey(*schema, point.primary_key)));
  }
  const proto::KeyRange& range = table.info.ranges(range_index);
  if (point.is_range_key && point.split_key == range.lower()) return TabletId();
  std::string partition_key = point.hashed_key;
  schema::PartitionSchema::AssignBucket(range.bucket_count(), partition_key);
  const TabletId root_id =
      table.GetRangeRoots(range_index)[schema::PartitionSchema::GetBucket(partition_key)];
  const TabletId tablet_id = table.children.FindTablet(root_id, point.split_key);
  const proto::TabletLineage* lineage = table.children.FindLineage(tablet_id);
  return lineage != nullptr && lineage->key_start() == point.split_key ? TabletId() : tablet_id;
}

}  // namespace nyala::master
