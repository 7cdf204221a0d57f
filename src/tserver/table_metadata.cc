#include "tserver/table_metadata.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/coding.h"
#include "tserver/schema_patch.h"

namespace nyala::tserver {

std::string TableMetadata::Encode(TableId table_id, std::string_view schema,
                                  std::string_view partition_schema,
                                  uint64_t history_retention_ms) {
  std::string bytes;
  AppendVarint(bytes, table_id.value(), history_retention_ms);
  AppendLengthPrefixed(bytes, schema);
  AppendLengthPrefixed(bytes, partition_schema);
  return bytes;
}

absl::StatusOr<std::shared_ptr<TableMetadata>> TableMetadata::Decode(
    replication::CommonStateRef encoded) {
  ByteReader reader(encoded->bytes);
  const TableId table_id(reader.ReadVarint());
  const uint64_t history_retention_ms = reader.ReadVarint();
  NYALA_ASSIGN_OR_RETURN(schema::SchemaRef schema,
                         schema::Schema::Decode(reader.ReadLengthPrefixed()));
  NYALA_ASSIGN_OR_RETURN(schema::PartitionSchema partition_schema,
                         schema::PartitionSchema::Decode(*schema, reader.ReadLengthPrefixed()));
  return std::make_shared<TableMetadata>(std::move(encoded), table_id, std::move(schema),
                                         std::move(partition_schema), history_retention_ms);
}

TableMetadata::TableMetadata(replication::CommonStateRef encoded, TableId table_id,
                             schema::SchemaRef schema, schema::PartitionSchema partition_schema,
                             uint64_t history_retention_ms)
    : encoded_(std::move(encoded)),
      table_id_(table_id),
      schema_(std::move(schema)),
      partition_schema_(std::move(partition_schema)),
      history_retention_ms_(history_retention_ms),
      loop_key_scratch_(*schema_) {}

Duration TableMetadata::GetHistoryRetention() const {
  constexpr uint64_t kMaxMilliseconds = Duration::max() / 1ms;
  return std::chrono::milliseconds(std::min(history_retention_ms_, kMaxMilliseconds));
}

absl::StatusOr<std::string_view> TableMetadata::EncodePatch(const schema::SchemaRef& later_schema) {
  if (proposed_schema_ != later_schema) {
    NYALA_RETURN_IF_ERROR(CheckSuccessor(*later_schema));
    proposed_schema_ = later_schema;
    proposed_patch_ = EncodeSchemaPatch(*schema_, *later_schema);
  }
  return std::string_view(proposed_patch_);
}

absl::Status TableMetadata::ValidateKey(std::string_view key, const schema::KeyRange& partition,
                                        KeyScratch& scratch) const {
  NYALA_RETURN_IF_ERROR(scratch.decoder.Validate(key));
  partition_schema_.ComputePartitionKey(scratch.decoder.parts(), scratch.partition_key);
  if (partition.Contains(scratch.partition_key)) return absl::OkStatus();
  return absl::InvalidArgumentError("the primary key belongs to another tablet");
}

absl::Status TableMetadata::CheckSuccessor(const schema::Schema& later_schema) const {
  bool is_compatible =
      later_schema.next_column_id() >= schema_->next_column_id() &&
      later_schema.key_column_indexes().size() == schema_->key_column_indexes().size();
  for (size_t index = 0; index < later_schema.column_count(); ++index) {
    schema::Column column = later_schema.column(index);
    const schema::ColumnSlot& slot = later_schema.slot(index);
    if (const std::optional<size_t> earlier_index = schema_->FindColumnById(column.id)) {
      const schema::ColumnSlot& earlier_slot = schema_->slot(*earlier_index);
      column.name = schema_->column(*earlier_index).name;
      is_compatible &= column == schema_->column(*earlier_index) &&
                       slot.is_key == earlier_slot.is_key &&
                       (!slot.is_key || slot.position == earlier_slot.position);
    } else {
      is_compatible &=
          column.id >= schema_->next_column_id() && !column.GetDefaultCell().is_absent();
    }
  }
  if (is_compatible) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("schema version ", later_schema.version(), " is not an alteration of version ",
                   schema_->version(), " of table ", table_id_.value()));
}

absl::StatusOr<std::shared_ptr<TableMetadata>> TableRegistry::InternTable(
    replication::CommonStateRef encoded) {
  if (const auto entry = tables_.find(encoded->id); entry != tables_.end()) {
    if (std::shared_ptr<TableMetadata> table = entry->second.lock()) return table;
  }
  NYALA_ASSIGN_OR_RETURN(std::shared_ptr<TableMetadata> table,
                         TableMetadata::Decode(std::move(encoded)));
  std::erase_if(tables_, [](const auto& entry) { return entry.second.expired(); });
  tables_.emplace(table->encoded()->id, table);
  return table;
}

absl::StatusOr<std::shared_ptr<TableMetadata>> TableRegistry::ApplySchema(
    const TableMetadata& table, std::string_view schema, uint64_t history_retention_ms) {
  if (history_retention_ms == 0) history_retention_ms = table.history_retention_ms_;
  NYALA_ASSIGN_OR_RETURN(
      std::shared_ptr<TableMetadata> successor,
      InternTable(std::make_shared<const replication::CommonState>(TableMetadata::Encode(
          table.table_id_, schema, table.partition_schema_.Encode(), history_retention_ms))));
  NYALA_RETURN_IF_ERROR(table.CheckSuccessor(*successor->schema()));
  return successor;
}

absl::StatusOr<std::shared_ptr<TableMetadata>> TableRegistry::ApplyPatch(
    TableMetadata& table, std::string_view patch, uint64_t history_retention_ms) {
  if (history_retention_ms == 0) history_retention_ms = table.history_retention_ms_;
  if (std::shared_ptr<TableMetadata> known = table.successor_.lock();
      known && table.applied_patch_ == patch &&
      known->history_retention_ms_ == history_retention_ms) {
    return known;
  }
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, ApplySchemaPatch(*table.schema(), patch));
  NYALA_ASSIGN_OR_RETURN(std::shared_ptr<TableMetadata> successor,
                         ApplySchema(table, schema->encoded(), history_retention_ms));
  table.applied_patch_ = patch;
  table.successor_ = successor;
  return successor;
}

absl::StatusOr<std::shared_ptr<TableMetadata>> TableRegistry::ApplyBucketCount(
    const TableMetadata& table, uint32_t bucket_count) {
  NYALA_ASSIGN_OR_RETURN(const schema::PartitionSchema partition_schema,
                         table.partition_schema_.WithBucketCount(bucket_count));
  return InternTable(std::make_shared<const replication::CommonState>(
      TableMetadata::Encode(table.table_id_, table.schema_->encoded(), partition_schema.Encode(),
                            table.history_retention_ms_)));
}

}  // namespace nyala::tserver
