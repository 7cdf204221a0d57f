#include "standby/rollback.h"

#include <optional>
#include <utility>
#include <vector>

namespace nyala::standby {

void Rollback::Start(Task on_done) {
  on_done_ = std::move(on_done);
  TableClient& client = session_.client();
  // The drop of a range was committed with the checkpoint, or before it.
  client.core.OpenScan(*client.table,
                       {.timeout = options_.work_timeout,
                        .change_start_timestamp = timestamp_,
                        .returns_start_states = true,
                        .skips_all_dropped_ranges = true,
                        .ignores_former_names = true},
                       failures_.Then([this](std::shared_ptr<client::ScanStream> scan) {
                         columns_ = std::make_shared<const std::vector<Column>>(scan->GetColumns());
                         scan_ = std::move(scan);
                         Advance();
                       }));
}

void Rollback::Advance() {
  if (failures_.has_failed() || is_reading_ || session_.IsWriteWindowFull()) return;
  if (!scan_) {
    if (!session_.HasWrites()) std::exchange(on_done_, nullptr)();
    return;
  }
  is_reading_ = true;
  scan_->ReadBatch(failures_.Then([this](std::optional<ColumnBatch> batch) {
    is_reading_ = false;
    batch ? WriteBatch(*std::move(batch)) : scan_.reset();
    Advance();
  }));
}

void Rollback::WriteBatch(ColumnBatch batch) {
  key_count_ += batch.row_count();
  std::vector<schema::ColumnId> column_ids;
  for (const Column& column : session_.description().schema->columns()) {
    column_ids.push_back(column.id);
  }
  session_.WriteRows(
      {RowSlice::SelectAllRows(RowSlice::Kind::kChanges, columns_, std::move(batch))},
      std::move(column_ids), /*skips_missing_ranges=*/false, [this] { Advance(); });
}

}  // namespace nyala::standby
