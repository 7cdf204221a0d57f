#include "client/changes/change_queue.h"

#include <algorithm>
#include <utility>

#include "schema/change_columns.h"

namespace nyala::client {
namespace {

uint64_t GetMemoryBytes(const ChangeBatch& batch) {
  constexpr uint64_t kOverheadBytes = 512;
  return kOverheadBytes + batch.rows.buffer().size();
}

}  // namespace

ChangeQueue::ChangeQueue(proto::ChangeCursor start) : update_(std::move(start)) { FinishUpdate(); }

proto::ChangeCursor ChangeQueue::MergeCursor() const {
  return CursorLog(log_, update_).MergeUpdates();
}

ChangeCursor ChangeQueue::FinishUpdate() {
  log_ = CursorLog::AppendUpdate(std::move(log_), update_);
  update_.clear_spans();
  return ChangeCursor(log_);
}

void ChangeQueue::AddDescription(TableDescriptionRef table) {
  if (!table_ || table->schema->version() != table_->schema->version()) {
    columns_ = std::make_shared<std::vector<Column>>(schema::ListChangeColumns(*table->schema));
    no_rows_ = ColumnBatch::MakeEmpty(schema::ListChangeTypes(*table->schema));
  }
  const bool is_new_version = !table_ || table->version != table_->version;
  table_ = std::move(table);
  if (!is_new_version) return;
  std::vector<TableDescription::DroppedRange> drops = table_->dropped_ranges;
  std::erase_if(drops, [&](const auto& drop) {
    return drop.is_provisional || drop.timestamp <= update_.drop_timestamp();
  });
  if (!drops.empty()) {
    proto::ChangeCursor cursor = MergeCursor();
    auto& spans = *cursor.mutable_spans();
    for (const TableDescription::DroppedRange& drop : drops) {
      cursor.set_drop_timestamp(std::max(cursor.drop_timestamp(), drop.timestamp));
      spans.erase(
          std::remove_if(spans.begin(), spans.end(),
                         [&](const proto::ChangeCursor::Span& span) {
                           return drop.range.Contains(
                               schema::PartitionSchema::GetRange(span.partition_start(), "").lower);
                         }),
          spans.end());
    }
    log_ = nullptr;
    update_ = std::move(cursor);
  }
  AddRows(no_rows_);
  batches_.back().dropped_ranges = std::move(drops);
}

void ChangeQueue::AddRows(ColumnBatch rows) {
  batches_.push_back({table_, {}, columns_, std::move(rows), FinishUpdate()});
  byte_count_ += GetMemoryBytes(batches_.back());
}

void ChangeQueue::AdvanceResolvedTimestamp(Timestamp timestamp) {
  if (timestamp <= update_.resolved_timestamp()) return;
  update_.set_resolved_timestamp(timestamp);
  if (batches_.empty()) return AddRows(no_rows_);
  batches_.back().cursor = FinishUpdate();
}

std::optional<ChangeBatch> ChangeQueue::TakeBatch() {
  if (batches_.empty()) return std::nullopt;
  std::optional<ChangeBatch> batch = std::move(batches_.front());
  batches_.pop_front();
  byte_count_ -= GetMemoryBytes(*batch);
  return batch;
}

}  // namespace nyala::client
