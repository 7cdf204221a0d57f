#include "unit/master/model/table_requests.h"

#include "absl/strings/str_cat.h"
#include "schema/partition_schema.h"
#include "schema/schema_alteration.h"

namespace nyala::master {
namespace {

schema::SchemaRef MakeSchema() {
  return *schema::Schema::Create({{.name = "id"}, {.name = "time"}, {.name = "value"}},
                                 {"id", "time"});
}

}  // namespace

proto::KeyRange MakeTimeRange(int64_t lower, int64_t upper) {
  const schema::SchemaRef schema = MakeSchema();
  const auto partition_schema = *schema::PartitionSchema::Create(*schema, {}, 0, {"time"});
  const auto encode_bound = [&](const schema::Value& value) {
    return *partition_schema.EncodeRangeBound(*schema, {&value, 1});
  };
  proto::KeyRange range;
  range.set_lower(encode_bound(lower));
  range.set_upper(encode_bound(upper));
  return range;
}

proto::CreateTableRequest MakeCreateRequest(const std::string& name, uint32_t bucket_count,
                                            int range_count, uint32_t replication_factor) {
  const schema::SchemaRef schema = MakeSchema();
  std::vector<std::string> hash_columns;
  if (bucket_count > 1) hash_columns.emplace_back("id");
  proto::CreateTableRequest request;
  request.set_name(name);
  request.set_schema(schema->encoded());
  request.set_partition_schema(
      schema::PartitionSchema::Create(*schema, hash_columns, bucket_count, {"time"})->Encode());
  request.set_replication_factor(replication_factor);
  for (int64_t index = 0; index < range_count; ++index) {
    *request.add_ranges() = MakeTimeRange(10 * index, 10 * index + 10);
  }
  return request;
}

proto::CreateTableRequest MakeWideCreateRequest(uint32_t bucket_count, int added_column_count) {
  proto::CreateTableRequest request = MakeCreateRequest("wide", bucket_count);
  schema::SchemaAlteration alteration;
  for (int index = 0; index < added_column_count; ++index) {
    alteration.add_columns.push_back({.name = absl::StrCat("column", index),
                                      .type = {schema::TypeKind::kBinary},
                                      .default_bytes = std::string(schema::kMaxDefaultBytes, 'x')});
  }
  request.set_schema(
      alteration.ApplyTo(*schema::Schema::Decode(request.schema()).value()).value()->encoded());
  return request;
}

std::string EncodePrimaryKey(int64_t id, int64_t time) {
  return *schema::EncodeKey(*MakeSchema(), std::vector<schema::Value>{id, time});
}

proto::SplitTableRequest MakeSplitRequest(uint64_t table_id, const std::vector<int64_t>& ids,
                                          int64_t time) {
  proto::SplitTableRequest request;
  request.set_table_id(table_id);
  for (const int64_t id : ids) request.add_primary_keys(EncodePrimaryKey(id, time));
  return request;
}

std::string EncodeColumnAddition(const std::string& column_name) {
  return schema::SchemaAlteration{.add_columns = {{.name = column_name}}}.Encode();
}

}  // namespace nyala::master
