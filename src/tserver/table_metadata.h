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

// Describes one schema version of a table. Only the const methods are thread-safe.
class TableMetadata {
 public:
  // One thread's buffers for ValidateKey().
  struct KeyScratch {
    explicit KeyScratch(const schema::Schema& schema) : decoder(schema) {}

    schema::KeyDecoder decoder;
    std::string partition_key;
  };

  static std::string Encode(TableId table_id, std::string_view schema,
                            std::string_view partition_schema, uint64_t history_retention_ms);
  static absl::StatusOr<std::shared_ptr<TableMetadata>> Decode(std::string_view bytes);

  TableMetadata(TableId table_id, schema::SchemaRef schema,
                schema::PartitionSchema partition_schema, uint64_t history_retention_ms);

  TableId table_id() const { return table_id_; }
  const schema::SchemaRef& schema() const { return schema_; }
  const schema::PartitionSchema& partition_schema() const { return partition_schema_; }
  Duration GetHistoryRetention() const;

  // Encodes this table with another schema.
  std::string EncodeWithSchema(std::string_view schema) const;

  // Checks an untrusted key, and that it belongs to the tablet with `partition`.
  absl::Status ValidateKey(std::string_view key, const schema::KeyRange& partition,
                           KeyScratch& scratch) const;
  KeyScratch& loop_key_scratch() { return loop_key_scratch_; }

  // Checks that rows in this version can be read through `later_schema`.
  absl::Status CheckSuccessor(const schema::Schema& later_schema) const;

 private:
  TableId table_id_;
  schema::SchemaRef schema_;
  schema::PartitionSchema partition_schema_;
  uint64_t history_retention_ms_;
  KeyScratch loop_key_scratch_;
};

class TableRegistry {
 public:
  // Decodes the result of TableMetadata::Encode(). Equal bytes give the same object.
  absl::StatusOr<std::shared_ptr<TableMetadata>> InternTable(std::string_view bytes);

 private:
  std::map<std::string, std::weak_ptr<TableMetadata>, std::less<>> tables_;
};

}  // namespace nyala::tserver
