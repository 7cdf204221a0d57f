// Keeps the archived annotations of a log in two files, which are overwritten in turn and never
// synced. See docs/formats/wal.md.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "wal/log_directory.h"

namespace nyala::wal {

struct ArchivedAnnotation {
  uint64_t salt = 0;         // Of the file with its batch.
  LogOffset end_offset = 0;  // Of its batch.
  std::string contents;
};

// Used on the log thread.
class AnnotationArchiveWriter {
 public:
  AnnotationArchiveWriter(const LogDirectory& directory, uint64_t max_file_bytes)
      : directory_(directory), max_file_bytes_(max_file_bytes) {}

  absl::Status AppendAnnotation(const ArchivedAnnotation& annotation);

 private:
  const LogDirectory& directory_;
  const uint64_t max_file_bytes_;
  std::unique_ptr<File> file_;
  int file_index_ = 0;
  uint64_t position_ = 0;
};

// Returns the intact annotations by ascending end offset. They may be from any boot. Blocks.
std::vector<ArchivedAnnotation> ReadAnnotationArchive(const LogDirectory& directory);

}  // namespace nyala::wal
