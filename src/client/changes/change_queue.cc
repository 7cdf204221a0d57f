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

template <typename Elements>
void RemovePartitions(const schema::KeyRange& range, Elements& elements) {
  const auto is_in_range = [&](const auto& element) {
    return range.Contains(schema::PartitionSchema::GetRange(element.partition_start(), "").lower);
  };
  elements.erase(std::remove_if(elements.begin(), elements.end(), is_in_range), elements.end());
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
    for (const TableDescription::DroppedRange& drop : drops) {
      cursor.set_drop_timestamp(std::max(cursor.drop_timestamp(), drop.timestamp));
      RemovePartitions(drop.range, *cursor.mutable_spans());
      RemovePartitions(drop.range, *cursor.mutable_received_versions());
    }
    log_ = nullptr;
    update_ = std::move(cursor);
  }
  AddRows(no_rows_);
  batches_.back().dropped_ranges = std::move(drops);
}

// The newest version is the first that a restore undoes, but one of the restored history may follow
// before its tablet has answered again. So the cursor also keeps the last version up to the
// resolved timestamp, and the first after it, which will succeed that one.
void ChangeQueue::AddReceivedVersion(const proto::ReceivedVersion& version) {
  auto& versions = *update_.mutable_received_versions();
  *versions.Add() = version;
  std::ranges::stable_sort(versions, {}, &proto::ReceivedVersion::timestamp);
  const auto resolved_count =
      static_cast<int>(std::ranges::count_if(versions, [&](const proto::ReceivedVersion& each) {
        return each.timestamp() <= update_.resolved_timestamp();
      }));
  versions.DeleteSubrange(std::min(resolved_count + 1, versions.size()),
                          std::max(versions.size() - resolved_count - 2, 0));
  versions.DeleteSubrange(0, std::max(resolved_count - 1, 0));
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
