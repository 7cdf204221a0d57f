#include "wal/damaged_log.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "wal/annotation_archive.h"
#include "wal/error_correction.h"
#include "wal/file_scanner.h"

namespace nyala::wal {
namespace {

// Bounds the search for the records after a damaged one, which hashes every plausible size.
constexpr uint64_t kMaxSearchBytesPerRegion = 4 * kGiB;

std::string GetUnconfirmedEndPath(const std::string& directory_path) {
  return directory_path + "/unconfirmed-end";
}

struct SurveyedFile {
  LogFile identity;  // Without batches, its start offset is zero.
  uint64_t file_bytes = 0;
  bool has_valid_header = false;
  bool has_earlier_use = false;    // The header is damaged, and the batches predate the recycling.
  bool starts_with_batch = false;  // Of any use of the file.
  bool is_start_unreadable = false;
  bool is_remainder_unreadable = false;  // Any block but the first.
  uint64_t end_position = 0;  // After the last batch, according to the next file. Or zero.

  bool is_used() const { return identity.start_offset != 0; }
};

// A file with one batch, whose marker a power loss has dropped, has only one header.
absl::StatusOr<std::optional<FileScanner::FoundHeader>> FindFirstHeader(FileScanner& scanner,
                                                                        uint64_t salt) {
  NYALA_ASSIGN_OR_RETURN(const auto stored, scanner.ReadRange(kFileHeaderBytes, kBatchHeaderBytes));
  if (std::string bytes(stored); CorrectBatchHeader(bytes, salt, kFileHeaderBytes)) {
    return FileScanner::FoundHeader{kFileHeaderBytes, LoadFixed<BatchHeader>(bytes.data())};
  }
  return scanner.FindHeader(kFileHeaderBytes, salt);
}

// Every batch header repeats the salt, and implies the file's start offset.
absl::StatusOr<SurveyedFile> SurveyFile(FileScanner& scanner, uint64_t sequence,
                                        LogOffset previous_start_offset) {
  NYALA_ASSIGN_OR_RETURN(const std::string_view header, scanner.ReadRange(0, kFileHeaderBytes));
  const absl::StatusOr<uint64_t> salt = DecodeFileHeader(header, sequence);
  if (absl::IsFailedPrecondition(salt.status())) return salt.status();
  SurveyedFile file{{sequence}, scanner.file_bytes(), salt.ok()};
  file.is_start_unreadable = scanner.HasUnreadableBlock(0, kFileHeaderBytes + kBatchHeaderBytes);
  file.is_remainder_unreadable = scanner.HasUnreadableBlock(kDeviceBlockBytes, UINT64_MAX);
  NYALA_ASSIGN_OR_RETURN(const auto start, scanner.ReadRange(kFileHeaderBytes, kBatchHeaderBytes));
  file.starts_with_batch =
      start.size() == kBatchHeaderBytes &&
      DecodeBatchHeader(start, LoadFixed<BatchHeader>(start.data()).salt, kFileHeaderBytes);
  NYALA_ASSIGN_OR_RETURN(const auto first, salt.ok() ? FindFirstHeader(scanner, *salt)
                                                     : scanner.FindHeader(kFileHeaderBytes, {}));
  if (!first) return file;
  const LogOffset start_offset = first->header.offset - (first->position - kFileHeaderBytes);
  file.has_earlier_use = !salt.ok() && start_offset <= previous_start_offset;
  if (!file.has_earlier_use) file.identity = {sequence, first->header.salt, start_offset};
  return file;
}

absl::StatusOr<std::vector<SurveyedFile>> SurveyFiles(const LogDirectory& directory,
                                                      FileScanner::Mode mode) {
  NYALA_ASSIGN_OR_RETURN(const std::vector<uint64_t> sequences, mode == FileScanner::Mode::kSalvage
                                                                    ? directory.ListFiles()
                                                                    : directory.RecoverFiles());
  std::vector<SurveyedFile> files;
  LogOffset start_offset = 0;
  for (const uint64_t sequence : sequences) {
    NYALA_ASSIGN_OR_RETURN(FileScanner scanner, FileScanner::Open(directory, sequence, mode));
    NYALA_ASSIGN_OR_RETURN(const SurveyedFile file, SurveyFile(scanner, sequence, start_offset));
    if (file.identity.start_offset > start_offset) {
      start_offset = file.identity.start_offset;
      if (!files.empty() && files.back().is_used()) {
        files.back().end_position = files.back().identity.GetPosition(start_offset);
      }
    }
    files.push_back(file);
  }
  return files;
}

// Whether the file after the last used one, which has `last_sequence`, may have had batches.
bool IsNextFileDestroyed(const std::vector<SurveyedFile>& files, uint64_t last_sequence) {
  const auto next = std::ranges::find_if(
      files, [&](const SurveyedFile& file) { return file.identity.sequence > last_sequence; });
  if (next == files.end() || next->is_used()) return false;
  // A spare is either new, or recycled with the batches of its earlier use. A new one is created
  // only once the log has continued in the file before it.
  const auto is_new = [](const SurveyedFile& file) { return file.file_bytes == kFileHeaderBytes; };
  const bool is_recycled = next->has_valid_header && next->starts_with_batch;
  return next->identity.sequence != last_sequence + 1 || !(is_new(*next) || is_recycled) ||
         std::any_of(next + 1, files.end(), is_new);
}

// A part of a file that starts with a batch, and holds no other valid batch header.
struct Region {
  uint64_t position = 0;
  std::string_view bytes;
  bool is_valid = false;
  bool is_synced = false;  // Otherwise it may be a torn write.
};

// Returns nullopt after the file's last batch.
absl::StatusOr<std::optional<Region>> ReadRegion(FileScanner& scanner, const SurveyedFile& file,
                                                 uint64_t position) {
  // A batch that an earlier start has discarded as torn may follow the end.
  if (file.end_position != 0 && position >= file.end_position) return std::nullopt;
  NYALA_ASSIGN_OR_RETURN(std::string_view bytes, scanner.ReadRange(position, kBatchHeaderBytes));
  uint64_t size = 0;
  const auto header = DecodeBatchHeader(bytes, file.identity.salt, position);
  const bool is_marker = header && header->payload_bytes == BatchHeader::kSyncMarker;
  if (header && !is_marker) {
    size = kBatchHeaderBytes + header->payload_bytes;
    NYALA_ASSIGN_OR_RETURN(bytes, scanner.ReadRange(position, size));
    if (IsPayloadValid(*header, bytes.substr(kBatchHeaderBytes))) {
      return Region{.position = position, .bytes = bytes, .is_valid = true};
    }
  }
  NYALA_ASSIGN_OR_RETURN(const auto next, scanner.FindHeader(position + 1, file.identity.salt));
  // A marker that a later header follows is stale: the device has lost the write that replaced it.
  if (is_marker && !next) return std::nullopt;
  const uint64_t end_position = next ? next->position : file.end_position;
  if (end_position != 0) size = end_position - position;
  NYALA_ASSIGN_OR_RETURN(bytes, scanner.ReadRange(position, size));
  if (bytes.empty()) return std::nullopt;
  return Region{.position = position, .bytes = bytes, .is_synced = end_position != 0};
}

// Finds either copy of the sync marker at `end_position`.
absl::StatusOr<std::optional<FileScanner::FoundHeader>> FindSyncMarker(FileScanner& scanner,
                                                                       uint64_t salt,
                                                                       uint64_t end_position) {
  NYALA_ASSIGN_OR_RETURN(const auto marker,
                         scanner.FindHeader(end_position, salt, FileScanner::kReadAheadBytes));
  if (!marker || marker->position != end_position ||
      marker->header.payload_bytes != BatchHeader::kSyncMarker) {
    return std::nullopt;
  }
  return marker;
}

// Whether the second copy of the marker that the batch at `batch_position` has replaced is still
// after its `end_position`. So the server stopped before it wrote that batch's own marker.
absl::StatusOr<bool> HasCopyOfPreviousMarker(FileScanner& scanner, uint64_t salt,
                                             uint64_t batch_position, uint64_t end_position) {
  NYALA_ASSIGN_OR_RETURN(const auto bytes, scanner.ReadRange(end_position, kDeviceBlockBytes));
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (DecodeBatchHeader(bytes.substr(index), salt, batch_position)) return true;
  }
  return false;
}

// Empty unless a sync marker with an annotation is at `end_position`.
absl::StatusOr<std::string_view> ReadAnnotation(FileScanner& scanner, uint64_t salt,
                                                uint64_t end_position) {
  NYALA_ASSIGN_OR_RETURN(const auto marker, FindSyncMarker(scanner, salt, end_position));
  if (!marker) return "";
  const uint64_t copy_bytes = kBatchHeaderBytes + marker->header.retained_sequence;
  NYALA_ASSIGN_OR_RETURN(const auto bytes,
                         scanner.ReadRange(end_position + 2 * copy_bytes, copy_bytes));
  return DecodeAnnotation(bytes, salt, end_position);
}

// Empty unless a sync marker with parity is at `end_position`.
absl::StatusOr<std::string> ComputeSyndrome(FileScanner& scanner, uint64_t salt,
                                            uint64_t end_position) {
  NYALA_ASSIGN_OR_RETURN(const auto marker, FindSyncMarker(scanner, salt, end_position));
  if (!marker) return "";
  NYALA_ASSIGN_OR_RETURN(std::string_view bytes,
                         scanner.ReadRange(end_position + marker->copy_distance + kBatchHeaderBytes,
                                           marker->header.retained_sequence));
  std::string syndrome(bytes);
  NYALA_ASSIGN_OR_RETURN(bytes,
                         scanner.ReadRange(kFileHeaderBytes, end_position - kFileHeaderBytes));
  AddToParity(syndrome, kFileHeaderBytes, bytes);
  return syndrome;
}

// Returns the position after the file's last batch, or nullopt if no synced batch is damaged.
absl::StatusOr<std::optional<uint64_t>> FindEndOfDamagedFile(FileScanner& scanner,
                                                             const SurveyedFile& file) {
  bool is_damaged = false;
  uint64_t position = kFileHeaderBytes;
  while (true) {
    NYALA_ASSIGN_OR_RETURN(const auto region, ReadRegion(scanner, file, position));
    if (!region) break;
    position += region->bytes.size();
    is_damaged |= !region->is_valid && region->is_synced;
  }
  return is_damaged ? std::optional(position) : std::nullopt;
}

// Returns the number of corrections.
absl::StatusOr<int> CorrectBatches(FileScanner& scanner, const SurveyedFile& file,
                                   BitSearch& search) {
  NYALA_ASSIGN_OR_RETURN(const auto end_position, FindEndOfDamagedFile(scanner, file));
  if (!end_position) return 0;
  const LogFile& identity = file.identity;
  NYALA_ASSIGN_OR_RETURN(search.syndrome, ComputeSyndrome(scanner, identity.salt, *end_position));
  // No search fails in a file with at most one flipped bit per record, so this corrects all of it.
  search.failure_budget = std::max<int64_t>(search.failure_budget, 1);
  const int64_t initial_budget = search.failure_budget;
  int correction_count = 0;
  uint64_t position = kFileHeaderBytes;
  std::vector<std::pair<uint64_t, uint64_t>> damaged_ranges;  // Begin and end positions.
  while (true) {
    NYALA_ASSIGN_OR_RETURN(const auto region, ReadRegion(scanner, file, position));
    if (!region) break;
    position += region->bytes.size();
    if (region->is_valid || !region->is_synced) continue;
    if (std::string batch(region->bytes);
        CorrectBatch(batch, identity.salt, region->position, search)) {
      NYALA_RETURN_IF_ERROR(scanner.OverwriteRange(region->position, batch));
      ++correction_count;
      position = region->position + batch.size();
    } else {
      damaged_ranges.emplace_back(region->position, position);
    }
  }
  if (damaged_ranges.empty()) return correction_count;
  const auto [damage_begin, first_end] = damaged_ranges.front();
  const auto [last_begin, damage_end] = damaged_ranges.back();
  NYALA_ASSIGN_OR_RETURN(const auto syndrome, ComputeSyndrome(scanner, identity.salt, position));
  NYALA_ASSIGN_OR_RETURN(const auto damaged,
                         scanner.ReadRange(damage_begin, damage_end - damage_begin));
  std::string batches(damaged);
  if (!CorrectBurst(batches, identity.salt, damage_begin, syndrome, first_end - damage_begin,
                    last_begin - damage_begin)) {
    return correction_count;
  }
  // Only a file that stays damaged reduces the searches in later ones.
  search.failure_budget = initial_budget;
  NYALA_RETURN_IF_ERROR(scanner.OverwriteRange(damage_begin, batches));
  return correction_count + 1;
}

absl::Status RepairUsedFile(const Runtime& runtime, const LogDirectory& directory,
                            const SurveyedFile& file, size_t remaining_file_count,
                            BitSearch& search) {
  NYALA_ASSIGN_OR_RETURN(FileScanner scanner, FileScanner::Open(directory, file.identity.sequence));
  NYALA_ASSIGN_OR_RETURN(const int correction_count, CorrectBatches(scanner, file, search));
  if (!file.has_valid_header) {
    NYALA_RETURN_IF_ERROR(scanner.OverwriteRange(0, EncodeFileHeader(file.identity)));
  }
  NYALA_RETURN_IF_ERROR(scanner.SaveChanges(directory, file.identity.sequence));
  if (correction_count > 0) {
    runtime.metrics.GetMetric("wal_corrections_total").Add(correction_count);
    runtime.logger.LogWarning("Corrected damage in %d ranges of %s; %d files remain to be checked",
                              correction_count, directory.GetFilePath(file.identity.sequence),
                              remaining_file_count);
  }
  return absl::OkStatus();
}

class LogSalvager {
 public:
  LogSalvager(WriteAheadLog::RecordVisitor visit_record, const SalvageOptions& options)
      : visit_record_(visit_record), options_(options) {}

  absl::StatusOr<SalvageResult> SalvageFiles(const LogDirectory& directory) {
    constexpr FileScanner::Mode kMode = FileScanner::Mode::kSalvage;
    NYALA_ASSIGN_OR_RETURN(const auto files, SurveyFiles(directory, kMode));
    // A rebuilt log continues the offsets, but starts again at kFirstFileSequence. So in a copy
    // that has files from before and after a rebuild, only the offsets give the append order.
    std::vector<SurveyedFile> used_files;
    std::ranges::copy_if(files, std::back_inserter(used_files), &SurveyedFile::is_used);
    std::ranges::stable_sort(used_files, {},
                             [](const SurveyedFile& file) { return file.identity.start_offset; });
    const std::vector<ArchivedAnnotation> annotations = ReadAnnotationArchive(directory);
    uint64_t first_sequence = UINT64_MAX;
    uint64_t last_sequence = 0;
    for (const SurveyedFile& file : used_files) {
      if (file.identity.sequence < last_sequence) options_.on_gap(result_.end_offset);
      last_sequence = file.identity.sequence;
      first_sequence = std::min(first_sequence, last_sequence);
      for (const ArchivedAnnotation& annotation : annotations) {
        if (annotation.salt != file.identity.salt) continue;
        options_.on_archived_annotation(annotation.end_offset, annotation.contents);
      }
      NYALA_ASSIGN_OR_RETURN(auto scanner, FileScanner::Open(directory, last_sequence, kMode));
      NYALA_RETURN_IF_ERROR(SalvageFile(scanner, file));
      // Without the header, these batches may be from before the file was recycled. Those name a
      // file that no longer exists.
      result_.is_end_unreadable |=
          file.is_start_unreadable && retained_sequence_ < files.front().identity.sequence;
    }
    for (const SurveyedFile& file : files) {
      if (file.is_used() || !file.is_start_unreadable) continue;
      ++result_.unreadable_block_count;
      // A batch in the first block would be followed by a marker in the next ones.
      result_.is_end_unreadable |=
          file.identity.sequence == last_sequence + 1 && file.is_remainder_unreadable;
    }
    result_.is_end_unconfirmed |= IsNextFileDestroyed(files, last_sequence);
    result_.lacks_oldest_file = first_sequence > retained_sequence_;
    return result_;
  }

 private:
  absl::Status SalvageFile(FileScanner& scanner, const SurveyedFile& file) {
    NYALA_RETURN_IF_ERROR(CorrectBatches(scanner, file, bit_search_).status());
    if (result_.end_offset != 0 && result_.end_offset != file.identity.start_offset) {
      options_.on_gap(result_.end_offset);
    }
    result_.end_offset = file.identity.start_offset;
    uint64_t position = kFileHeaderBytes;
    uint64_t last_batch_position = position;
    while (true) {
      NYALA_ASSIGN_OR_RETURN(const auto region, ReadRegion(scanner, file, position));
      if (!region) break;
      const bool is_torn = !region->is_valid && !region->is_synced;
      if (!is_torn || options_.includes_torn_batch) {
        NYALA_RETURN_IF_ERROR(SalvageRecords(file.identity.salt, region->bytes));
      }
      if (is_torn) break;
      if (region->is_valid) {
        retained_sequence_ = LoadFixed<BatchHeader>(region->bytes.data()).retained_sequence;
      }
      last_batch_position = position;
      position += region->bytes.size();
      result_.end_offset += region->bytes.size();
    }
    NYALA_ASSIGN_OR_RETURN(const auto bytes, scanner.ReadRange(position, kBatchHeaderBytes));
    const auto header = DecodeBatchHeader(bytes, file.identity.salt, position);
    const bool has_marker = header && header->payload_bytes == BatchHeader::kSyncMarker;
    const bool has_read_error = !has_marker && scanner.HasUnreadableBlock(position, UINT64_MAX);
    NYALA_ASSIGN_OR_RETURN(const auto copy, FindSyncMarker(scanner, file.identity.salt, position));
    result_.is_end_unreadable = has_read_error && !copy;
    NYALA_ASSIGN_OR_RETURN(
        const bool was_syncing,
        HasCopyOfPreviousMarker(scanner, file.identity.salt, last_batch_position, position));
    // A power loss can leave the copy of a marker that an unreadable batch has replaced.
    result_.is_end_unconfirmed = has_read_error || !(copy || was_syncing);
    if (result_.is_end_unconfirmed) result_.unmarked_end_offsets.push_back(result_.end_offset);
    // A read error that has passed since the survey may have given `file` an earlier salt.
    result_.unreadable_block_count +=
        std::max<size_t>(scanner.CountUnreadableBlocks(), file.is_start_unreadable ? 1 : 0);
    NYALA_ASSIGN_OR_RETURN(result_.annotation,
                           ReadAnnotation(scanner, file.identity.salt, position));
    return absl::OkStatus();
  }

  // Follows the size fields from the damaged record at `index` to a valid record or to the end of
  // `region`, and returns that index. Returns nullopt if they lead to neither, so one is damaged.
  std::optional<size_t> SkipDamagedRecords(uint64_t salt, std::string_view region,
                                           size_t index) const {
    while (index + kRecordHeaderBytes < region.size()) {
      const auto size = LoadFixed<uint32_t>(&region[index]);
      if (size == 0) return std::nullopt;
      const std::string_view record = region.substr(index, kRecordHeaderBytes + size);
      if (IsRecordValid(record, salt, result_.end_offset + index)) return index;
      index += kRecordHeaderBytes + size;
    }
    return index == region.size() ? std::optional(index) : std::nullopt;
  }

  // `region` starts at `result_.end_offset`.
  absl::Status SalvageRecords(uint64_t salt, std::string_view region) {
    uint64_t searched_bytes = 0;
    size_t expected_index = kBatchHeaderBytes;
    for (size_t index = expected_index;
         index + kRecordHeaderBytes < region.size() && searched_bytes < kMaxSearchBytesPerRegion;) {
      const auto size = LoadFixed<uint32_t>(&region[index]);
      const std::string_view record = region.substr(index, kRecordHeaderBytes + size);
      const LogOffset offset = result_.end_offset + index;
      if (size != 0 && IsRecordValid(record, salt, offset)) {
        if (index != expected_index) options_.on_gap(result_.end_offset + expected_index);
        const std::string_view contents = record.substr(kRecordHeaderBytes);
        if (!IsPadding(contents)) NYALA_RETURN_IF_ERROR(visit_record_({offset, size}, contents));
        expected_index = index += record.size();
      } else if (const auto next_index = index == expected_index
                                             ? SkipDamagedRecords(salt, region, index)
                                             : std::nullopt) {
        index = *next_index;
      } else {
        if (size < record.size()) searched_bytes += size;
        ++index;
      }
    }
    if (expected_index != region.size()) options_.on_gap(result_.end_offset + expected_index);
    return absl::OkStatus();
  }

  const WriteAheadLog::RecordVisitor visit_record_;
  const SalvageOptions& options_;
  SalvageResult result_;
  BitSearch bit_search_;
  uint64_t retained_sequence_ = kFirstFileSequence;
};

}  // namespace

absl::Status RepairLog(const Runtime& runtime, const std::string& directory_path) {
  const LogDirectory directory(runtime.file_system, directory_path);
  NYALA_ASSIGN_OR_RETURN(const auto files, SurveyFiles(directory, FileScanner::Mode::kStrict));
  const auto make_spare = [&](uint64_t sequence) {
    return LogFile{sequence, GenerateSalt(runtime.random)};
  };
  const auto spares_begin = std::find_if(files.rbegin(), files.rend(), [](const auto& file) {
                              return file.is_used();
                            }).base();
  if (spares_begin != files.begin() &&
      IsNextFileDestroyed(files, spares_begin[-1].identity.sequence) &&
      !HasUnconfirmedEnd(runtime.file_system, directory_path)) {
    NYALA_RETURN_IF_ERROR(
        runtime.file_system.OpenFile(GetUnconfirmedEndPath(directory_path), OpenMode::kCreateNew)
            .status());
    NYALA_RETURN_IF_ERROR(runtime.file_system.SyncDirectory(directory_path));
  }
  BitSearch search;
  for (auto file = files.begin(); file != files.end(); ++file) {
    const uint64_t sequence = file->identity.sequence;
    if (file->is_used()) {
      NYALA_RETURN_IF_ERROR(
          RepairUsedFile(runtime, directory, *file, files.end() - file - 1, search));
    }
    if (file > spares_begin) {
      for (uint64_t missing = file[-1].identity.sequence + 1; missing < sequence; ++missing) {
        NYALA_RETURN_IF_ERROR(directory.CreateFile(make_spare(missing)));
      }
    }
    // A file's first batch shares a sector with the header, so a power loss can destroy both. But
    // the first file of a log without batches could be a used one that has lost all of them.
    const bool is_spare = (file >= spares_begin && file != files.begin()) ||
                          file + 1 == files.end() || file->has_earlier_use ||
                          file->file_bytes == kFileHeaderBytes;
    if (file->has_valid_header || !(file->is_used() || is_spare)) continue;
    if (!file->is_used()) NYALA_RETURN_IF_ERROR(directory.ResetFile(make_spare(sequence)));
    runtime.metrics.CountEvent("wal_restored_headers_total");
    runtime.logger.LogWarning("Restored the damaged header of %s", directory.GetFilePath(sequence));
  }
  return absl::OkStatus();
}

bool HasUnconfirmedEnd(FileSystem& file_system, const std::string& directory_path) {
  return !absl::IsNotFound(
      file_system.OpenFile(GetUnconfirmedEndPath(directory_path), OpenMode::kReadOnly).status());
}

absl::Status ConfirmLogEnd(FileSystem& file_system, const std::string& directory_path) {
  return file_system.Remove(GetUnconfirmedEndPath(directory_path));
}

absl::StatusOr<SalvageResult> SalvageLog(FileSystem& file_system, const std::string& directory_path,
                                         WriteAheadLog::RecordVisitor visit_record,
                                         const SalvageOptions& options) {
  NYALA_ASSIGN_OR_RETURN(
      SalvageResult result,
      LogSalvager(visit_record, options).SalvageFiles({file_system, directory_path}));
  result.is_end_unconfirmed |= HasUnconfirmedEnd(file_system, directory_path);
  return result;
}

}  // namespace nyala::wal
