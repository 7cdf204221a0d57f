// The C interface to the client. See docs/c-interface.md.
//
// A function that can fail returns NULL, or an error that the caller frees. It sets its last
// parameters only on success. It copies what it keeps of its arguments, except for Arrow arrays.
// Handles are thread-safe, except scanners, and can be freed in any order. In the structs, zero or
// NULL selects the default, and so does a `timeout_ms` of 0, which is a minute. Text is UTF-8.
#pragma once

#include <stdint.h>

#include "nyala/arrow_abi.h"

#ifdef __cplusplus
extern "C" {
#endif

// Errors.

typedef struct NyalaError NyalaError;

enum NyalaErrorCode {
  kNyalaOtherError = 0,
  kNyalaInvalidArgument = 1,
  kNyalaNotFound = 2,
  kNyalaAlreadyExists = 3,
  kNyalaPermissionDenied = 4,
  kNyalaSnapshotExpired = 5,
  kNyalaUnavailable = 6,
  kNyalaRowErrors = 7,       // Some rows of a write were rejected, and the others are applied.
  kNyalaOutcomeUnknown = 8,  // A write may or may not be applied.
};

int32_t NyalaGetErrorCode(const NyalaError* error);
const char* NyalaGetErrorMessage(const NyalaError* error);  // Valid until the error is freed.
void NyalaFreeError(NyalaError* error);

// Values. One is converted to its column's type only if that does not change it.

enum NyalaType {
  kNyalaNull = 0,
  kNyalaBool = 1,  // This and the next four use `integer`.
  kNyalaInt8 = 2,
  kNyalaInt16 = 3,
  kNyalaInt32 = 4,
  kNyalaInt64 = 5,
  kNyalaFloat32 = 6,  // Both use `real`.
  kNyalaFloat64 = 7,
  kNyalaString = 8,  // Both use `bytes` and `size`.
  kNyalaBinary = 9,
  kNyalaDate = 10,       // `integer` days since the Unix epoch.
  kNyalaTimestamp = 11,  // `integer` microseconds since the Unix epoch, without a time zone.
  kNyalaDecimal = 12,    // `scale`, and the unscaled number in 16 little-endian `bytes`.
  kNyalaInstant = 13,    // Like kNyalaTimestamp, for a column with a time zone.
  // A value of the calling language that no type holds. `bytes` and `size` are the error message.
  kNyalaUnrepresentable = 14,
};

typedef struct NyalaValue {
  int32_t type;
  int32_t scale;
  union {
    int64_t integer;
    double real;
    const char* bytes;
  };
  uint64_t size;
} NyalaValue;

typedef struct NyalaList {
  const NyalaValue* values;
  uint64_t count;
} NyalaList;

void NyalaFreeList(NyalaList* list);  // Only one that this library has returned.

typedef const char* const* NyalaNames;  // Ends with NULL.

// Clients and tables. The fields are those of the C++ structs in types.h.

typedef struct NyalaClient NyalaClient;
typedef struct NyalaTable NyalaTable;

typedef struct NyalaRange {
  const NyalaList* lower;
  const NyalaList* upper;
  int64_t hash_bucket_count;
} NyalaRange;

typedef struct NyalaRollingRanges {
  int64_t interval_ms;
  int64_t retention_ms;
  int64_t ahead_count;
} NyalaRollingRanges;

// What a table gets from its creation or from an alteration.
typedef struct NyalaTableSettings {
  const char* name;
  const struct ArrowSchema* new_columns;
  const NyalaList* defaults;            // One per new column. A null value is no default.
  const NyalaRange* const* new_ranges;  // Ends with NULL.
  const NyalaRollingRanges* rolling_ranges;
  int64_t hash_bucket_count;
  int64_t history_retention_ms;
  int64_t auto_split;  // Positive turns it on, and negative off. A new table has it by default.
} NyalaTableSettings;

typedef struct NyalaTableDefinition {
  NyalaTableSettings settings;
  NyalaNames primary_key;
  NyalaNames hash_columns;
  NyalaNames range_columns;
  const char* version_column;
  int64_t replication_factor;
  NyalaNames atomic_key_columns;
} NyalaTableDefinition;

typedef struct NyalaTableAlteration {
  NyalaTableSettings settings;
  NyalaNames drop_columns;
  NyalaNames rename_columns;             // Pairs of an old and a new name.
  const NyalaRange* const* drop_ranges;  // Ends with NULL.
  int64_t stops_rolling;
} NyalaTableAlteration;

// `masters` is HOST:PORT,... Without a `certificate_directory`, the client does not use TLS.
NyalaError* NyalaConnect(const char* masters, const char* certificate_directory,
                         NyalaClient** client);
// Ends all operations of the client and of its tables, and waits until their rows are released.
void NyalaCloseClient(const NyalaClient* client);
void NyalaFreeClient(NyalaClient* client);

NyalaError* NyalaReadClusterId(const NyalaClient* client, int64_t timeout_ms, uint64_t* cluster_id);
NyalaError* NyalaListTables(const NyalaClient* client, int64_t timeout_ms, NyalaList** names);
NyalaError* NyalaDropTable(const NyalaClient* client, const char* name, int64_t timeout_ms);
NyalaError* NyalaCreateTable(const NyalaClient* client, const NyalaTableDefinition* definition,
                             int64_t timeout_ms, NyalaTable** table);
NyalaError* NyalaOpenTable(const NyalaClient* client, const char* name, int64_t timeout_ms,
                           NyalaTable** table);
NyalaError* NyalaAlterTable(const NyalaTable* table, const NyalaTableAlteration* alteration,
                            int64_t timeout_ms);
// Splits the tablet that has `key`, the values of all key columns, so that `key` starts a tablet.
// If the table has atomic key columns, only those count, and `key` may end after them.
NyalaError* NyalaSplitTablet(const NyalaTable* table, const NyalaList* key, int64_t timeout_ms);
uint64_t NyalaGetTableId(const NyalaTable* table);  // Unique within the cluster.
void NyalaFreeTable(NyalaTable* table);

// These describe the latest version that the client has seen.
void NyalaExportTableSchema(const NyalaTable* table, struct ArrowSchema* schema);
NyalaList* NyalaGetPrimaryKey(const NyalaTable* table);
NyalaList* NyalaGetColumnNames(const NyalaTable* table);
// Each column's name and ID in turn. A rename keeps the ID, and no other column ever gets it.
NyalaList* NyalaGetColumnIds(const NyalaTable* table);
NyalaList* NyalaGetVersionColumn(const NyalaTable* table);  // One name, or none.
NyalaList* NyalaGetAtomicKeyColumns(const NyalaTable* table);
// Fails for the first row whose values an upsert would reject. Takes the arguments of
// NyalaWriteValues(), and sends no request.
NyalaError* NyalaValidateValues(const NyalaTable* table, NyalaNames columns,
                                const NyalaList* values);

// Linearizable. `row` gets each column's name and value in turn, or nothing if there is no row.
NyalaError* NyalaGetRow(const NyalaTable* table, const NyalaList* key, int64_t timeout_ms,
                        NyalaList** row);

// Writes. Those of one client apply to each key in the order of the calls.

typedef struct NyalaWriter NyalaWriter;
typedef struct NyalaWrite NyalaWrite;

enum NyalaOperation {
  kNyalaInsert = 1,
  kNyalaUpsert = 2,
  kNyalaUpdate = 3,
  kNyalaDelete = 4,
  kNyalaIncrement = 5,
};

enum NyalaRowErrorCode {
  kNyalaKeyExists = 0,
  kNyalaKeyNotFound = 1,
  kNyalaInvalidValue = 2,
  kNyalaNoRange = 3,
  // The row may be valid: the write failed after other rows were applied, or another row of its
  // atomic write was rejected.
  kNyalaNotWritten = 4,
  kNyalaConditionFailed = 5,
};

// Either `schema` and `array`, as in NyalaWriteArrow(), or the arguments of NyalaWriteValues().
typedef struct NyalaRows {
  NyalaNames columns;
  const NyalaList* values;
  struct ArrowSchema* schema;
  struct ArrowArray* array;
} NyalaRows;

// The fields are those of nyala::RowOperation. See docs/conditional-writes.md.
typedef struct NyalaRowOperation {
  int64_t operation;
  const NyalaRows* rows;
  const NyalaRows* expected;  // NULL, one row for all `rows`, or one for each.
} NyalaRowOperation;

// The fields are those of nyala::TaskAttempt.
typedef struct NyalaTaskAttempt {
  uint64_t job_id;
  uint64_t scheduler_id;
  uint64_t start_timestamp;
  uint64_t task_index;
  uint64_t attempt_number;
} NyalaTaskAttempt;

// As Client::SetTaskAttempt().
void NyalaSetTaskAttempt(const NyalaClient* client, const NyalaTaskAttempt* attempt);
// Likewise, with TaskAttempt::confirmation_timestamp.
void NyalaSetConfirmedTaskAttempt(const NyalaClient* client, const NyalaTaskAttempt* attempt,
                                  uint64_t confirmation_timestamp);
// As Table::RecordTaskAttemptAsync().
NyalaError* NyalaRecordTaskAttempt(const NyalaTable* table, int32_t in_all_ranges,
                                   int64_t timeout_ms);

NyalaWriter* NyalaCreateWriter(const NyalaTable* table);
// Sets WriterOptions::deletable_columns.
NyalaWriter* NyalaCreateRestrictedWriter(const NyalaTable* table, NyalaNames deletable_columns);
void NyalaFreeWriter(NyalaWriter* writer);  // Does not wait for its writes.

// Both start a write, and block only while the writer has too many bytes in flight. The first
// releases `schema` and `rows`, also if it fails, and `rows` perhaps later on another thread. The
// second takes one value per column for each row in turn.
NyalaError* NyalaWriteArrow(NyalaWriter* writer, int32_t operation, struct ArrowSchema* schema,
                            struct ArrowArray* rows, int64_t timeout_ms, NyalaWrite** write);
NyalaError* NyalaWriteValues(NyalaWriter* writer, int32_t operation, NyalaNames columns,
                             const NyalaList* values, int64_t timeout_ms, NyalaWrite** write);
// Likewise. Both release all Arrow data. The second applies all rows at one timestamp, or none, and
// its `operations` end with NULL.
NyalaError* NyalaWriteOperation(NyalaWriter* writer, const NyalaRowOperation* operation,
                                int64_t timeout_ms, NyalaWrite** write);
NyalaError* NyalaWriteAtomically(NyalaWriter* writer, const NyalaRowOperation* const* operations,
                                 int64_t timeout_ms, NyalaWrite** write);

// Returns whether the write has its result. Blocks for at most `wait_ms`, which may be 0.
int32_t NyalaWaitForWrite(const NyalaWrite* write, int64_t wait_ms);
// The next four wait for the result. A scan at `timestamp`, which is always set, has the rows.
NyalaError* NyalaGetWriteResult(const NyalaWrite* write, uint64_t* timestamp);
// Gives the index, the NyalaRowErrorCode and the message of each rejected row in turn.
NyalaList* NyalaListRowErrors(const NyalaWrite* write);
// Gives the index of each row that the version column has ignored.
NyalaList* NyalaListIgnoredRows(const NyalaWrite* write);
// After kNyalaOutcomeUnknown: continues the write under its identity, so that it applies once.
NyalaError* NyalaRetryWrite(const NyalaWrite* write, int64_t timeout_ms, NyalaWrite** retry);
// After kNyalaOutcomeUnknown: 1 if a retry may find the outcome, or 0 if it stays unknown.
int32_t NyalaCanRetryWrite(const NyalaWrite* write);
void NyalaFreeWrite(NyalaWrite* write);  // Does not cancel it.

// Scans of one snapshot.

typedef struct NyalaScanner NyalaScanner;

// In SQL's three-valued logic. schema/predicate.h says how floating-point values compare.
enum NyalaConditionKind {
  kNyalaEqual = 1,
  kNyalaNotEqual = 2,
  kNyalaLess = 3,
  kNyalaLessOrEqual = 4,
  kNyalaGreater = 5,
  kNyalaGreaterOrEqual = 6,
  kNyalaIn = 7,
  kNyalaIsNull = 8,
  kNyalaIsNotNull = 9,
  kNyalaAnd = 32,  // These three use only `operands`.
  kNyalaOr = 33,
  kNyalaNot = 34,
  kNyalaLike = 38,
};

typedef struct NyalaCondition {
  int64_t kind;
  const char* column;
  const NyalaList* values;
  const struct NyalaCondition* const* operands;  // Ends with NULL.
} NyalaCondition;

enum NyalaAggregateFunction {
  kNyalaCount = 1,  // Without a column, counts the rows.
  kNyalaSum = 2,
  kNyalaMin = 3,
  kNyalaMax = 4,
  kNyalaAverage = 5,
};

typedef struct NyalaAggregate {
  const char* name;
  int64_t function;
  const char* column;
} NyalaAggregate;

typedef struct NyalaScanOptions {
  NyalaNames columns;  // NULL is all. An empty list only counts the rows.
  const NyalaCondition* condition;
  NyalaNames group_by;
  const NyalaAggregate* const* aggregates;  // Ends with NULL.
  uint64_t timestamp;
  const uint64_t* change_start_timestamp;
  const uint64_t* limit;
  int64_t is_ordered;
} NyalaScanOptions;

// The timeout applies to opening the scan, and to each page of each tablet.
NyalaError* NyalaOpenScan(const NyalaTable* table, const NyalaScanOptions* options,
                          int64_t timeout_ms, NyalaScanner** scanner);
// Splits one snapshot scan by tablet. Any process can open a token.
NyalaError* NyalaCreateScanTokens(const NyalaTable* table, const NyalaScanOptions* options,
                                  int64_t timeout_ms, NyalaList** tokens);
NyalaError* NyalaOpenScanToken(const NyalaClient* client, const char* token, uint64_t token_size,
                               int64_t timeout_ms, NyalaScanner** scanner);

uint64_t NyalaGetScanTimestamp(const NyalaScanner* scanner);
void NyalaExportScanSchema(const NyalaScanner* scanner, struct ArrowSchema* schema);
// After the last batch, `batch->release` is NULL.
NyalaError* NyalaReadBatch(NyalaScanner* scanner, struct ArrowArray* batch);
void NyalaFreeScanner(NyalaScanner* scanner);

// Change streams. See docs/change-streams.md.

typedef struct NyalaChangeStream NyalaChangeStream;  // For one thread at a time.
typedef struct NyalaChangeBatch NyalaChangeBatch;

typedef struct NyalaChangeStreamOptions {
  const uint64_t* start_timestamp;  // Without it or a cursor, the stream starts now.
  const char* cursor;
  uint64_t cursor_size;
  int64_t consumer_index;
  int64_t consumer_count;
  int64_t resolved_interval_ms;
} NyalaChangeStreamOptions;

NyalaError* NyalaStreamChanges(const NyalaTable* table, const NyalaChangeStreamOptions* options,
                               int64_t timeout_ms, NyalaChangeStream** stream);
// The resolved timestamp before the first batch.
uint64_t NyalaGetStreamStartTimestamp(const NyalaChangeStream* stream);
// The stream continues after kNyalaUnavailable. Other errors are final.
NyalaError* NyalaReadChanges(NyalaChangeStream* stream, int64_t timeout_ms,
                             NyalaChangeBatch** batch);
void NyalaFreeChangeStream(NyalaChangeStream* stream);

// The drops precede the batch's rows. `ranges` gets for each its timestamp, and then for its lower
// and its upper bound the number of values and those values.
NyalaError* NyalaListDroppedRanges(const NyalaChangeBatch* batch, NyalaList** ranges);
uint64_t NyalaGetChangeSchemaVersion(const NyalaChangeBatch* batch);
void NyalaExportChangeSchema(const NyalaChangeBatch* batch, struct ArrowSchema* schema);
void NyalaExportChangeRows(const NyalaChangeBatch* batch, struct ArrowArray* rows);
uint64_t NyalaGetResolvedTimestamp(const NyalaChangeBatch* batch);
NyalaList* NyalaGetChangeCursor(const NyalaChangeBatch* batch);  // One binary value.
void NyalaFreeChangeBatch(NyalaChangeBatch* batch);

#ifdef __cplusplus
}
#endif
