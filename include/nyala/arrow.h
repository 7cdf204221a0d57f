// Conversions to and from the Arrow C data interface. No Arrow library is needed.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "nyala/types.h"

// The Arrow specification fixes these layouts and their guard macros.
// NOLINTBEGIN
extern "C" {

#ifndef ARROW_C_DATA_INTERFACE
#define ARROW_C_DATA_INTERFACE
#define ARROW_FLAG_DICTIONARY_ORDERED 1
#define ARROW_FLAG_NULLABLE 2
#define ARROW_FLAG_MAP_KEYS_SORTED 4

struct ArrowSchema {
  const char* format;
  const char* name;
  const char* metadata;
  int64_t flags;
  int64_t n_children;
  struct ArrowSchema** children;
  struct ArrowSchema* dictionary;
  void (*release)(struct ArrowSchema*);
  void* private_data;
};

struct ArrowArray {
  int64_t length;
  int64_t null_count;
  int64_t offset;
  int64_t n_buffers;
  int64_t n_children;
  const void** buffers;
  struct ArrowArray** children;
  struct ArrowArray* dictionary;
  void (*release)(struct ArrowArray*);
  void* private_data;
};
#endif

#ifndef ARROW_C_STREAM_INTERFACE
#define ARROW_C_STREAM_INTERFACE
struct ArrowArrayStream {
  int (*get_schema)(struct ArrowArrayStream*, struct ArrowSchema* out);
  int (*get_next)(struct ArrowArrayStream*, struct ArrowArray* out);
  const char* (*get_last_error)(struct ArrowArrayStream*);
  void (*release)(struct ArrowArrayStream*);
  void* private_data;
};
#endif

}  // extern "C"
// NOLINTEND

namespace nyala {

// Returns the columns that can store the fields of the struct `schema`, which is not released.
// Large, view and dictionary-encoded strings map to kString, and every timestamp unit to
// kTimestamp.
absl::StatusOr<std::vector<Column>> ImportArrowSchema(const ArrowSchema& schema);

// Both fill `output` with a struct, which the caller releases. The array shares the buffers of
// `batch`.
void ExportArrowSchema(std::span<const Column> columns, ArrowSchema* output);
void ExportArrowArray(const ColumnBatch& batch, ArrowArray* output);

}  // namespace nyala
