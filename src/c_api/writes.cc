// The functions of the C interface that write rows.
#include <future>

#include "absl/strings/str_cat.h"
#include "c_api/values.h"

struct NyalaWriter {
  nyala::Table table;
  nyala::Writer writer;
};

struct NyalaWrite {
  nyala::Table table;
  std::shared_future<nyala::WriteResult> result;
};

namespace nyala::c_api {
namespace {

static_assert(kNyalaIncrement == static_cast<int>(Operation::kIncrement) &&
              kNyalaNotWritten == static_cast<int>(RowError::Code::kNotWritten));

NyalaWrite* ExportWrite(const Table& table, Future<WriteResult> future) {
  std::promise<WriteResult> promise;
  auto* write = CreateHandle<NyalaWrite>(table, promise.get_future().share());
  future.OnReady([promise = std::move(promise)](WriteResult result) mutable {
    promise.set_value(std::move(result));
  });
  return write;
}

NyalaError* StartWrite(NyalaWriter& writer, int32_t operation, absl::StatusOr<RowBatch> rows,
                       int64_t timeout_ms, NyalaWrite** write) {
  if (operation < kNyalaInsert || operation > kNyalaIncrement) {
    rows = absl::InvalidArgumentError(absl::StrCat(operation, " is not a NyalaOperation"));
  }
  if (!rows.ok()) return ExportStatus(rows.status());
  *write = ExportWrite(writer.table,
                       writer.writer.WriteAsync(static_cast<Operation>(operation), *std::move(rows),
                                                ImportTimeout(timeout_ms)));
  return nullptr;
}

}  // namespace

extern "C" {

void NyalaSetTaskAttempt(const NyalaClient* client, const NyalaTaskAttempt* attempt) {
  client->client.SetTaskAttempt({attempt->job_id, attempt->scheduler_id, attempt->start_timestamp,
                                 attempt->task_index, attempt->attempt_number});
}

NyalaWriter* NyalaCreateWriter(const NyalaTable* table) {
  return CreateHandle<NyalaWriter>(table->table, Writer(table->table));
}

NyalaWriter* NyalaCreateRestrictedWriter(const NyalaTable* table, NyalaNames deletable_columns) {
  return CreateHandle<NyalaWriter>(
      table->table, Writer(table->table, {.deletable_columns = ImportNames(deletable_columns)}));
}

void NyalaFreeWriter(NyalaWriter* writer) { FreeHandle(writer); }

NyalaError* NyalaWriteArrow(NyalaWriter* writer, int32_t operation, ArrowSchema* schema,
                            ArrowArray* rows, int64_t timeout_ms, NyalaWrite** write) {
  return StartWrite(*writer, operation, RowBatch::ImportArrowArray(schema, rows), timeout_ms,
                    write);
}

NyalaError* NyalaWriteValues(NyalaWriter* writer, int32_t operation, NyalaNames columns,
                             const NyalaList* values, int64_t timeout_ms, NyalaWrite** write) {
  return StartWrite(*writer, operation, ImportRows(ImportNames(columns), values), timeout_ms,
                    write);
}

int32_t NyalaWaitForWrite(const NyalaWrite* write, int64_t wait_ms) {
  const Duration wait_time = std::min(ImportDuration(wait_ms), kMaxTimeout);
  return write->result.wait_for(wait_time) == std::future_status::ready ? 1 : 0;
}

NyalaError* NyalaGetWriteResult(const NyalaWrite* write, uint64_t* timestamp) {
  const WriteResult& result = write->result.get();
  *timestamp = result.timestamp;
  NyalaError* error = ExportStatus(result.status);
  if (result.outcome == WriteOutcome::kRowErrors) error->code = kNyalaRowErrors;
  if (result.outcome == WriteOutcome::kUnknown) error->code = kNyalaOutcomeUnknown;
  return error;
}

NyalaList* NyalaListRowErrors(const NyalaWrite* write) {
  auto list = std::make_unique<OwnedList>();
  for (const RowError& error : write->result.get().row_errors) {
    list->AppendInteger(static_cast<int64_t>(error.index));
    list->AppendInteger(static_cast<int64_t>(error.code));
    list->AppendText(error.message);
  }
  return list.release();
}

NyalaError* NyalaRetryWrite(const NyalaWrite* write, int64_t timeout_ms, NyalaWrite** retry) {
  const WriteResult& result = write->result.get();
  if (result.outcome != WriteOutcome::kUnknown) {
    return ExportStatus(
        absl::InvalidArgumentError("only a write with an unknown outcome can be retried"));
  }
  *retry =
      ExportWrite(write->table, write->table.RetryWriteAsync(result, ImportTimeout(timeout_ms)));
  return nullptr;
}

int32_t NyalaCanRetryWrite(const NyalaWrite* write) {
  return write->result.get().can_retry ? 1 : 0;
}

void NyalaFreeWrite(NyalaWrite* write) { FreeHandle(write); }

}  // extern "C"
}  // namespace nyala::c_api
