// What the tablets of one table have in common, stored once per server.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/units.h"
#include "replication/common_state.h"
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
  static absl::StatusOr<std::shared_ptr<TableMetadata>> Decode(replication::CommonStateRef encoded);

  TableMetadata(replication::CommonStateRef encoded, TableId table_id, schema::SchemaRef schema,
                schema::PartitionSchema partition_schema, uint64_t history_retention_ms);

  const replication::CommonStateRef& encoded() const { return encoded_; }
  TableId table_id() const { return table_id_; }
  const schema::SchemaRef& schema() const { return schema_; }
  const schema::PartitionSchema& partition_schema() const { return partition_schema_; }
  Duration GetHistoryRetention() const;

  // Checks an untrusted key, and that it belongs to the tablet with `partition`.
  absl::Status ValidateKey(std::string_view key, const schema::KeyRange& partition,
                           KeyScratch& scratch) const;
  KeyScratch& loop_key_scratch() { return loop_key_scratch_; }

  // Fails unless `later_schema` is an alteration of this version. Keeps its last result, which is
  // valid until the next call, so that the tablets of a table share the work.
  absl::StatusOr<std::string_view> EncodePatch(const schema::SchemaRef& later_schema);

 private:
  friend class TableRegistry;

  // Checks that rows in this version can be read through `later_schema`.
  absl::Status CheckSuccessor(const schema::Schema& later_schema) const;

  replication::CommonStateRef encoded_;
  TableId table_id_;
  schema::SchemaRef schema_;
  schema::PartitionSchema partition_schema_;
  uint64_t history_retention_ms_;
  KeyScratch loop_key_scratch_;

  schema::SchemaRef proposed_schema_;
  std::string proposed_patch_;
  std::string applied_patch_;
  std::weak_ptr<TableMetadata> successor_;  // The result of `applied_patch_`.
};

class TableRegistry {
 public:
  // Decodes the result of TableMetadata::Encode(). Equal bytes give the same object.
  absl::StatusOr<std::shared_ptr<TableMetadata>> InternTable(replication::CommonStateRef encoded);

  // Both return a later version of `table`. A retention of 0 keeps that of `table`.
  absl::StatusOr<std::shared_ptr<TableMetadata>> ApplySchema(const TableMetadata& table,
                                                             std::string_view schema,
                                                             uint64_t history_retention_ms = 0);
  absl::StatusOr<std::shared_ptr<TableMetadata>> ApplyPatch(TableMetadata& table,
                                                            std::string_view patch,
                                                            uint64_t history_retention_ms);

  // Returns `table` for a range with `bucket_count` buckets.
  absl::StatusOr<std::shared_ptr<TableMetadata>> ApplyBucketCount(const TableMetadata& table,
                                                                  uint32_t bucket_count);

 private:
  std::map<uint64_t, std::weak_ptr<TableMetadata>> tables_;  // By CommonState::id.
};

}  // namespace nyala::tserver
