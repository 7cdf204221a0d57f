// The functions of the C interface that write rows.
#include <future>
#include <optional>
#include <vector>

#include "absl/strings/str_cat.h"
#include "c_api/values.h"
#include "client/rows/row_encoder.h"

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
              kNyalaNotWritten == static_cast<int>(RowError::Code::kNotWritten) &&
              kNyalaConditionFailed == static_cast<int>(RowError::Code::kConditionFailed));

NyalaWrite* ExportWrite(const Table& table, Future<WriteResult> future) {
  std::promise<WriteResult> promise;
  auto* write = CreateHandle<NyalaWrite>(table, promise.get_future().share());
  future.OnReady([promise = std::move(promise)](WriteResult result) mutable {
    promise.set_value(std::move(result));
  });
  return write;
}

absl::StatusOr<RowBatch> ImportBatch(const NyalaRows* rows) {
  if (rows == nullptr) return absl::InvalidArgumentError("the rows of an operation are NULL");
  if (rows->schema != nullptr && rows->array != nullptr) {
    return RowBatch::ImportArrowArray(rows->schema, rows->array);
  }
  return ImportRows(ImportNames(rows->columns), rows->values);
}

// Takes all Arrow data of `input`, also if it fails.
absl::StatusOr<RowOperation> ImportOperation(const NyalaRowOperation& input) {
  absl::StatusOr<RowBatch> rows = ImportBatch(input.rows);
  std::optional<RowBatch> expected;
  if (input.expected != nullptr) {
    NYALA_ASSIGN_OR_RETURN(expected, ImportBatch(input.expected));
  }
  if (input.operation < kNyalaInsert || input.operation > kNyalaIncrement) {
    return absl::InvalidArgumentError(absl::StrCat(input.operation, " is not a NyalaOperation"));
  }
  NYALA_RETURN_IF_ERROR(rows.status());
  return RowOperation{static_cast<Operation>(input.operation), *std::move(rows),
                      std::move(expected)};
}

}  // namespace

extern "C" {

void NyalaSetTaskAttempt(const NyalaClient* client, const NyalaTaskAttempt* attempt) {
  NyalaSetConfirmedTaskAttempt(client, attempt, /*confirmation_timestamp=*/0);
}

void NyalaSetConfirmedTaskAttempt(const NyalaClient* client, const NyalaTaskAttempt* attempt,
                                  uint64_t confirmation_timestamp) {
  client->client.SetTaskAttempt({attempt->job_id, attempt->scheduler_id, attempt->start_timestamp,
                                 attempt->task_index, attempt->attempt_number,
                                 confirmation_timestamp});
}

NyalaError* NyalaRecordTaskAttempt(const NyalaTable* table, int32_t in_all_ranges,
                                   int64_t timeout_ms) {
  return ExportStatus(
      table->table.RecordTaskAttemptAsync(in_all_ranges != 0, ImportTimeout(timeout_ms)).Get());
}

NyalaError* NyalaValidateValues(const NyalaTable* table, NyalaNames columns,
                                const NyalaList* values) {
  const absl::StatusOr<RowBatch> rows = ImportRows(ImportNames(columns), values);
  if (!rows.ok()) return ExportStatus(rows.status());
  const auto encoded_rows = client::EncodedRows::Encode(table->table.GetDescription(),
                                                        Operation::kUpsert, rows->source());
  if (encoded_rows->problems().empty()) return ExportStatus(encoded_rows->status());
  return ExportStatus(absl::InvalidArgumentError(encoded_rows->problems().front().second));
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
  const NyalaRows batch{.schema = schema, .array = rows};
  const NyalaRowOperation row_operation{operation, &batch};
  return NyalaWriteOperation(writer, &row_operation, timeout_ms, write);
}

NyalaError* NyalaWriteValues(NyalaWriter* writer, int32_t operation, NyalaNames columns,
                             const NyalaList* values, int64_t timeout_ms, NyalaWrite** write) {
  const NyalaRows batch{.columns = columns, .values = values};
  const NyalaRowOperation row_operation{operation, &batch};
  return NyalaWriteOperation(writer, &row_operation, timeout_ms, write);
}

NyalaError* NyalaWriteOperation(NyalaWriter* writer, const NyalaRowOperation* operation,
                                int64_t timeout_ms, NyalaWrite** write) {
  absl::StatusOr<RowOperation> imported = ImportOperation(*operation);
  if (!imported.ok()) return ExportStatus(imported.status());
  *write = ExportWrite(writer->table,
                       writer->writer.WriteAsync(*std::move(imported), ImportTimeout(timeout_ms)));
  return nullptr;
}

NyalaError* NyalaWriteAtomically(NyalaWriter* writer, const NyalaRowOperation* const* operations,
                                 int64_t timeout_ms, NyalaWrite** write) {
  std::vector<RowOperation> group;
  absl::Status status;
  for (const NyalaRowOperation* operation : ImportPointers(operations)) {
    absl::StatusOr<RowOperation> imported = ImportOperation(*operation);
    status.Update(imported.status());
    if (imported.ok()) group.push_back(*std::move(imported));
  }
  if (!status.ok()) return ExportStatus(status);
  *write = ExportWrite(writer->table, writer->writer.WriteAtomicallyAsync(
                                          std::move(group), ImportTimeout(timeout_ms)));
  return nullptr;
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

NyalaList* NyalaListIgnoredRows(const NyalaWrite* write) {
  auto list = std::make_unique<OwnedList>();
  for (const size_t index : write->result.get().ignored_rows) {
    list->AppendInteger(static_cast<int64_t>(index));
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
