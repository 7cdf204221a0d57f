#include "wal/record_reader.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <span>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "runtime/read_retry.h"

namespace nyala::wal {
namespace {

// Copying a gap of this size from the page cache costs about as much as another system call.
constexpr uint64_t kMaxGapBytes = 8 * kKiB;
constexpr uint64_t kMaxReadBytes = 256 * kKiB;

LogOffset GetEndOffset(const RecordLocation& location) {
  return location.offset + kRecordHeaderBytes + location.size;
}

// Visits the records at `indexes`, which are sorted by offset. With `uncached_indexes`, those that
// the page cache lacks are only prefetched, and are appended there.
absl::Status VisitRecords(
    const LogDirectory& directory, const std::vector<LogFile>& files,
    const std::vector<RecordLocation>& locations, std::span<const size_t> indexes,
    std::vector<size_t>* uncached_indexes,
    absl::FunctionRef<void(size_t index, std::string_view record)> visit_record) {
  std::string buffer;
  std::unique_ptr<File> opened_file;
  auto file = files.begin();
  const auto is_in_later_file = [&](LogOffset offset) {
    return file + 1 != files.end() && offset >= (file + 1)->start_offset;
  };
  for (std::span<const size_t> remaining(indexes); !remaining.empty();) {
    const LogOffset begin_offset = locations[remaining.front()].offset;
    for (; is_in_later_file(begin_offset); ++file) opened_file.reset();
    if (!opened_file) {
      auto opened = directory.OpenFile(file->sequence, OpenMode::kReadOnly);
      if (absl::IsNotFound(opened.status())) return absl::DataLossError(opened.status().message());
      NYALA_ASSIGN_OR_RETURN(opened_file, std::move(opened));
    }

    LogOffset end_offset = GetEndOffset(locations[remaining.front()]);
    size_t record_count = 1;
    for (; record_count < remaining.size(); ++record_count) {
      const RecordLocation& next = locations[remaining[record_count]];
      if (is_in_later_file(next.offset) || next.offset > end_offset + kMaxGapBytes ||
          GetEndOffset(next) > begin_offset + kMaxReadBytes) {
        break;
      }
      end_offset = std::max(end_offset, GetEndOffset(next));
    }
    buffer.resize(std::max<size_t>(buffer.size(), end_offset - begin_offset));
    const std::span<char> target(buffer.data(), end_offset - begin_offset);
    const std::span<const size_t> read_indexes = remaining.first(record_count);
    remaining = remaining.subspan(record_count);
    if (uncached_indexes == nullptr) {
      const absl::Status status =
          ReadWithRetries(*opened_file, file->GetPosition(begin_offset), target);
      if (!status.ok())
        return absl::IsOutOfRange(status) ? absl::DataLossError(status.message()) : status;
    } else if (!opened_file->ReadOrPrefetch(file->GetPosition(begin_offset), target)) {
      uncached_indexes->insert(uncached_indexes->end(), read_indexes.begin(), read_indexes.end());
      continue;
    }

    for (const size_t index : read_indexes) {
      const RecordLocation& location = locations[index];
      const std::string_view bytes = std::string_view(buffer).substr(
          location.offset - begin_offset, kRecordHeaderBytes + location.size);
      if (!IsRecordValid(bytes, file->salt, location.offset)) {
        return absl::DataLossError(absl::StrFormat("%s: the record at position %d is damaged",
                                                   directory.GetFilePath(file->sequence),
                                                   file->GetPosition(location.offset)));
      }
      visit_record(index, bytes.substr(kRecordHeaderBytes));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<SharedBuffer>> ReadRecordsFromFiles(
    const LogDirectory& directory, const std::vector<LogFile>& files,
    const std::vector<RecordLocation>& locations) {
  std::vector<size_t> indexes(locations.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::sort(indexes.begin(), indexes.end(), [&](size_t left, size_t right) {
    return locations[left].offset < locations[right].offset;
  });
  size_t total_bytes = 0;
  for (const RecordLocation& location : locations) total_bytes += location.size;
  const auto output = std::make_shared_for_overwrite<char[]>(total_bytes);
  char* output_end = output.get();

  std::vector<SharedBuffer> records(locations.size());
  const auto copy_record = [&](size_t index, std::string_view record) {
    records[index] = SharedBuffer(output, {output_end, record.size()});
    output_end += record.copy(output_end, record.size());
  };
  // A tablet's records are scattered. One disk read after another would be slower than its writes.
  std::vector<size_t> uncached_indexes;
  NYALA_RETURN_IF_ERROR(
      VisitRecords(directory, files, locations, indexes, &uncached_indexes, copy_record));
  NYALA_RETURN_IF_ERROR(
      VisitRecords(directory, files, locations, uncached_indexes, nullptr, copy_record));
  return records;
}

}  // namespace nyala::wal
