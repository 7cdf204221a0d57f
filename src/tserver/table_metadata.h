// What the tablets of one table have in common, stored once per server.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/units.h"
#include "schema/key_encoding.h"
#include "schema/partition_schema.h"
#include "schema/schema.h"

namespace nyala::tserver {

// Describes one schema version of a table. Used on the loop only.
class TableMetadata {
 public:
  static std::string Encode(TableId table_id, std::string_view schema,
                            std::string_view partition_schema, uint64_t history_retention_ms);
  static absl::StatusOr<std::shared_ptr<TableMetadata>> Decode(std::string_view bytes);

  TableMetadata(TableId table_id, schema::SchemaRef schema,
                schema::PartitionSchema partition_schema, uint64_t history_retention_ms);

  TableId table_id() const { return table_id_; }
  const schema::SchemaRef& schema() const { return schema_; }
  Duration GetHistoryRetention() const;

  // Encodes this table with another schema.
  std::string EncodeWithSchema(std::string_view schema) const;

  // Checks an untrusted key, and that it belongs to the tablet with `partition`.
  absl::Status ValidateKey(std::string_view key, const schema::KeyRange& partition);

  // Checks that rows in this version can be read through `later_schema`.
  absl::Status CheckSuccessor(const schema::Schema& later_schema) const;

 private:
  TableId table_id_;
  schema::SchemaRef schema_;
  schema::PartitionSchema partition_schema_;
  uint64_t history_retention_ms_;
  schema::KeyDecoder key_decoder_;
  std::string partition_key_;
};

class TableRegistry {
 public:
  // Decodes the result of TableMetadata::Encode(). Equal bytes give the same object.
  absl::StatusOr<std::shared_ptr<TableMetadata>> InternTable(std::string_view bytes);

 private:
  std::map<std::string, std::weak_ptr<TableMetadata>, std::less<>> tables_;
};

}  // namespace nyala::tserver
