// Writes a new log synchronously, for WriteAheadLog::Open() to read.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

#include "wal/batch_writer.h"

namespace nyala::wal {

class LogBuilder {
 public:
  // `options.directory` must be empty. The log's offsets begin at `start_offset`.
  LogBuilder(FileSystem& file_system, Random& random, const LogOptions& options,
             LogOffset start_offset);
  LogBuilder(const Runtime& runtime, const LogOptions& options, LogOffset start_offset)
      : LogBuilder(runtime.file_system, runtime.random, options, start_offset) {}

  absl::Status AppendRecord(std::initializer_list<std::string_view> pieces);

  // Returns when the appended records are durable.
  absl::Status SyncRecords();

 private:
  Random& random_;
  const uint64_t file_bytes_;
  const LogDirectory directory_;
  BatchWriter writer_;
  Batch batch_;  // Each one fills a file.
};

}  // namespace nyala::wal
