// Reads one log file through a buffer that grows to the largest range requested.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "wal/log_directory.h"
#include "wal/log_format.h"

namespace nyala::wal {

class FileScanner {
 public:
  static constexpr uint64_t kReadAheadBytes = 128 * kKiB;

  enum class Mode {
    kStrict,   // A read error gives Unavailable: it proves no damage.
    kSalvage,  // Reads use a copy in memory, in which unreadable blocks are zeros.
  };

  struct FoundHeader {
    uint64_t position = 0;
    BatchHeader header;
    uint64_t copy_distance = 0;  // Nonzero if only the second copy of a sync marker was found.
  };

  static absl::StatusOr<FileScanner> Open(const LogDirectory& directory, uint64_t sequence,
                                          Mode mode = Mode::kStrict);

  uint64_t file_bytes() const { return file_bytes_; }

  // Whether a block that overlaps the range was replaced by zeros.
  bool HasUnreadableBlock(uint64_t begin_position, uint64_t end_position) const;

  // The result is shorter than `size` if the file ends, and is valid until the next call.
  absl::StatusOr<std::string_view> ReadRange(uint64_t position, uint64_t size);

  size_t CountUnreadableBlocks() const { return unreadable_positions_.size(); }

  // Changes a copy of the file in memory. `bytes` must not point into that copy.
  absl::Status OverwriteRange(uint64_t position, std::string_view bytes);

  // Replaces the file by that copy, durably, since a power loss could destroy the sectors of an
  // overwrite. Only a full disk makes it write in place, and only the blocks that differ on the
  // device. No call but a read may follow.
  absl::Status SaveChanges(const LogDirectory& directory, uint64_t sequence);

  // The first valid batch header or sync marker in about `range_bytes` from `position` on. Without
  // `salt`, one with any salt is accepted, which is much slower.
  absl::StatusOr<std::optional<FoundHeader>> FindHeader(uint64_t position,
                                                        std::optional<uint64_t> salt,
                                                        uint64_t range_bytes = UINT64_MAX);

 private:
  absl::Status ReadBlock(uint64_t position, std::span<char> block);
  absl::Status ReadWindow(uint64_t position, std::span<char> target);
  absl::Status WriteMissingChanges();  // In place, and durably.
  // By position, with one entry per block.
  std::map<uint64_t, std::string_view> ListChangesMissingOnDevice();

  Mode mode_ = Mode::kStrict;
  std::unique_ptr<File> file_;
  uint64_t file_bytes_ = 0;
  std::unique_ptr<char[]> buffer_;
  uint64_t capacity_ = 0;
  uint64_t window_begin_ = 0;  // The buffer holds this range of the file.
  uint64_t window_end_ = 0;
  uint64_t changed_begin_ = UINT64_MAX;
  uint64_t changed_end_ = 0;
  std::vector<uint64_t> unreadable_positions_;
};

}  // namespace nyala::wal
