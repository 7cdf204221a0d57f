// Writes and syncs batches, on the log thread.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "absl/status/status.h"
#include "wal/annotation_archive.h"
#include "wal/log_directory.h"
#include "wal/log_format.h"

namespace nyala::wal {

struct Batch {
  LogFile file;
  LogOffset offset = 0;
  uint64_t retained_sequence = 0;
  std::string bytes;  // See SealBatch().
  Annotation annotation;

  // Appends the concatenation of `pieces`, which must not be empty, and returns its size.
  uint32_t AppendRecord(std::initializer_list<std::string_view> pieces);
};

class BatchWriter {
 public:
  BatchWriter(const LogDirectory& directory, const LogOptions& options);

  // Extends `batch` to the end of a sector, so that no later write touches a sector with one of its
  // records. Returns the number of added bytes. May run on any thread.
  uint64_t PadBatch(Batch& batch) const;

  // With the default parity, this fits in the last page that the sync markers occupy anyway. May
  // run on any thread.
  size_t GetMaxAnnotationBytes() const { return parity_.size() * 5 / 8; }

  // Seals `batch`, and returns when it is durable.
  absl::Status WriteBatch(Batch& batch);

 private:
  // Up to the end of the sector.
  uint64_t CountPaddingBytes(uint64_t end_position) const;

  const LogDirectory& directory_;
  const uint64_t max_prewrite_bytes_;
  const uint64_t sector_bytes_;
  std::string parity_;  // Of the batches in `file_`.
  AnnotationArchiveWriter archive_;
  std::unique_ptr<File> file_;
  uint64_t file_sequence_ = 0;
  uint64_t file_bytes_ = 0;
};

}  // namespace nyala::wal
