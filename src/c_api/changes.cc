// Change streams.
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "c_api/handles.h"
#include "c_api/values.h"

struct NyalaChangeStream {
  nyala::ChangeStream stream;
};

struct NyalaChangeBatch {
  nyala::ChangeBatch batch;
};

namespace nyala::c_api {
namespace {

absl::Status AppendBound(const TableDescription& table, const std::string& bound, OwnedList& list) {
  const schema::Schema& schema = *table.schema;
  const std::vector<uint32_t> indexes = table.partition_schema.GetRangeColumnIndexes(schema);
  NYALA_ASSIGN_OR_RETURN(std::vector<Value> values,
                         table.partition_schema.DecodeRangeBound(schema, bound));
  list.AppendInteger(std::ssize(values));
  for (size_t index = 0; index < values.size(); ++index) {
    list.AppendValue(schema.column(indexes[index]).type, std::move(values[index]));
  }
  return absl::OkStatus();
}

absl::StatusOr<ChangeStreamOptions> ImportOptions(const NyalaChangeStreamOptions* input,
                                                  int64_t timeout_ms) {
  ChangeStreamOptions options{.timeout = ImportTimeout(timeout_ms)};
  if (input == nullptr) return options;
  if (input->start_timestamp != nullptr) options.start_timestamp = *input->start_timestamp;
  if (input->cursor != nullptr) {
    if (input->cursor_size == 0) return absl::InvalidArgumentError("the cursor is empty");
    options.cursor.assign(input->cursor, input->cursor_size);
  }
  if (!std::in_range<uint32_t>(input->consumer_index) ||
      !std::in_range<uint32_t>(input->consumer_count)) {
    return absl::InvalidArgumentError("consumer_index or consumer_count is out of range");
  }
  options.consumer_index = static_cast<uint32_t>(input->consumer_index);
  if (input->consumer_count != 0)
    options.consumer_count = static_cast<uint32_t>(input->consumer_count);
  if (input->resolved_interval_ms != 0)
    options.resolved_interval = ImportDuration(input->resolved_interval_ms);
  return options;
}

}  // namespace

extern "C" {

NyalaError* NyalaStreamChanges(const NyalaTable* table, const NyalaChangeStreamOptions* options,
                               int64_t timeout_ms, NyalaChangeStream** stream) {
  absl::StatusOr<ChangeStreamOptions> imported = ImportOptions(options, timeout_ms);
  if (!imported.ok()) return ExportStatus(imported.status());
  return ExportResult(table->table.StreamChanges(*std::move(imported)), stream);
}

uint64_t NyalaGetStreamStartTimestamp(const NyalaChangeStream* stream) {
  return stream->stream.GetStartCursor().GetResolvedTimestamp();
}

NyalaError* NyalaReadChanges(NyalaChangeStream* stream, int64_t timeout_ms,
                             NyalaChangeBatch** batch) {
  return ExportResult(stream->stream.ReadBatch(ImportTimeout(timeout_ms)), batch);
}

void NyalaFreeChangeStream(NyalaChangeStream* stream) { FreeHandle(stream); }

NyalaError* NyalaListDroppedRanges(const NyalaChangeBatch* batch, NyalaList** ranges) {
  auto list = std::make_unique<OwnedList>();
  for (const TableDescription::DroppedRange& drop : batch->batch.dropped_ranges) {
    list->AppendInteger(static_cast<int64_t>(drop.timestamp));
    for (const std::string* bound : {&drop.range.lower, &drop.range.upper}) {
      if (NyalaError* error = ExportStatus(AppendBound(*batch->batch.table, *bound, *list))) {
        return error;
      }
    }
  }
  *ranges = list.release();
  return nullptr;
}

void NyalaExportChangeSchema(const NyalaChangeBatch* batch, ArrowSchema* schema) {
  ExportArrowSchema(*batch->batch.columns, schema);
}

void NyalaExportChangeRows(const NyalaChangeBatch* batch, ArrowArray* rows) {
  ExportArrowArray(batch->batch.rows, rows);
}

uint64_t NyalaGetChangeSchemaVersion(const NyalaChangeBatch* batch) {
  return batch->batch.table->schema->version();
}

uint64_t NyalaGetResolvedTimestamp(const NyalaChangeBatch* batch) {
  return batch->batch.cursor.GetResolvedTimestamp();
}

NyalaList* NyalaGetChangeCursor(const NyalaChangeBatch* batch) {
  auto list = std::make_unique<OwnedList>();
  list->AppendValue({TypeKind::kBinary}, batch->batch.cursor.Encode());
  return list.release();
}

void NyalaFreeChangeBatch(NyalaChangeBatch* batch) { FreeHandle(batch); }

}  // extern "C"
}  // namespace nyala::c_api
