#include "wal/log_replay.h"

#include <optional>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "wal/file_scanner.h"

namespace nyala::wal {
namespace {

// Each batch is synced before the next is written, so only the last can be torn. It follows the
// last valid batch, either in the same file or at the start of the next.
class LogReplayer {
 public:
  LogReplayer(const LogDirectory& directory, WriteAheadLog::RecordVisitor visit_record)
      : directory_(directory), visit_record_(visit_record) {}

  absl::StatusOr<ReplayedLog> Replay() {
    NYALA_ASSIGN_OR_RETURN(const std::vector<uint64_t> sequences, directory_.RecoverFiles());
    if (sequences.empty()) return ReplayedLog();
    for (size_t index = 0; index < sequences.size(); ++index) {
      const uint64_t sequence = sequences.front() + index;
      if (sequences[index] != sequence) return MakeDataLossError(sequence, "the file is missing");
      NYALA_RETURN_IF_ERROR(ReplayFile(sequence));
    }
    if (sequences.front() > retained_sequence_) {
      return MakeDataLossError(retained_sequence_, "the file is missing");
    }
    if (!log_.used_files.empty()) NYALA_RETURN_IF_ERROR(FinishLastUsedFile());
    return std::move(log_);
  }

 private:
  absl::Status MakeDataLossError(uint64_t sequence, std::string_view reason) const {
    return absl::DataLossError(absl::StrFormat("%s: %s", directory_.GetFilePath(sequence), reason));
  }

  absl::Status ReplayFile(uint64_t sequence) {
    NYALA_ASSIGN_OR_RETURN(FileScanner scanner, FileScanner::Open(directory_, sequence));
    NYALA_ASSIGN_OR_RETURN(const std::string_view header, scanner.ReadRange(0, kFileHeaderBytes));
    const absl::StatusOr<uint64_t> salt = DecodeFileHeader(header, sequence);
    if (!salt.ok()) {
      return {salt.status().code(),
              absl::StrCat(directory_.GetFilePath(sequence), ": ", salt.status().message())};
    }
    LogFile file{sequence, *salt};
    NYALA_ASSIGN_OR_RETURN(const uint64_t end_position, ReplayBatches(scanner, file));
    if (end_position > kFileHeaderBytes) {
      log_.used_files.push_back(file);
      last_used_scanner_ = std::move(scanner);
      return absl::OkStatus();
    }
    // A later spare file can hide synced batches only if all of the one before it is damaged too,
    // which is not worth reading every recycled file at every start.
    NYALA_RETURN_IF_ERROR(
        CheckTail(scanner, file, end_position,
                  log_.spare_files.empty() ? UINT64_MAX : FileScanner::kReadAheadBytes));
    log_.spare_files.push_back(file);
    return absl::OkStatus();
  }

  // Sets `file.start_offset`, and returns the position after the last valid batch.
  absl::StatusOr<uint64_t> ReplayBatches(FileScanner& scanner, LogFile& file) {
    for (uint64_t position = kFileHeaderBytes;;) {
      NYALA_ASSIGN_OR_RETURN(const std::string_view bytes,
                             scanner.ReadRange(position, kBatchHeaderBytes));
      const std::optional<BatchHeader> header = DecodeBatchHeader(bytes, file.salt, position);
      if (!header) return position;
      if (!log_.spare_files.empty()) {
        return MakeDataLossError(log_.spare_files.front().sequence, "the first batch is damaged");
      }
      if (last_batch_ && header->offset != log_.end_offset) {
        return MakeDataLossError(file.sequence,
                                 absl::StrFormat("the log is damaged between offsets %d and %d",
                                                 log_.end_offset, header->offset));
      }
      if (header->payload_bytes == BatchHeader::kSyncMarker) {
        is_last_batch_synced_ = true;
        return position;
      }
      NYALA_ASSIGN_OR_RETURN(
          const std::string_view payload,
          scanner.ReadRange(position + kBatchHeaderBytes, header->payload_bytes));
      if (!IsPayloadValid(*header, payload)) {
        log_.has_torn_tail = true;
        return position;
      }
      NYALA_RETURN_IF_ERROR(VisitRecords(*header, payload, visit_record_));
      if (position == kFileHeaderBytes) file.start_offset = header->offset;
      position += kBatchHeaderBytes + payload.size();
      log_.end_offset = header->offset + kBatchHeaderBytes + payload.size();
      log_.has_torn_tail = false;
      retained_sequence_ = header->retained_sequence;
      last_batch_ = header;
      is_last_batch_synced_ = false;
    }
  }

  absl::Status CheckTail(FileScanner& scanner, const LogFile& file, uint64_t end_position,
                         uint64_t range_bytes) const {
    NYALA_ASSIGN_OR_RETURN(const auto later_header,
                           scanner.FindHeader(end_position + 1, file.salt, range_bytes));
    if (!later_header) return absl::OkStatus();
    return MakeDataLossError(
        file.sequence, absl::StrFormat("the synced batch at position %d is damaged", end_position));
  }

  absl::Status FinishLastUsedFile() {
    FileScanner& scanner = last_used_scanner_;
    const LogFile& file = log_.used_files.back();
    const uint64_t end_position = file.GetPosition(log_.end_offset);
    NYALA_RETURN_IF_ERROR(CheckTail(scanner, file, end_position, UINT64_MAX));
    if (is_last_batch_synced_) return absl::OkStatus();
    // After a failed sync, Linux keeps the pages readable but never writes them, so a sync alone
    // would not make the batch durable.
    const uint64_t position = file.GetPosition(last_batch_->offset);
    NYALA_ASSIGN_OR_RETURN(const std::string_view batch,
                           scanner.ReadRange(position, end_position - position));
    // No marker follows: part of one could complete the header of a discarded batch at
    // `end_position`. The first batch of the next file proves this sync.
    NYALA_RETURN_IF_ERROR(scanner.OverwriteRange(position, std::string(batch)));
    return scanner.SaveChanges(directory_, file.sequence);
  }

  const LogDirectory& directory_;
  const WriteAheadLog::RecordVisitor visit_record_;
  ReplayedLog log_;
  FileScanner last_used_scanner_;
  uint64_t retained_sequence_ = kFirstFileSequence;
  std::optional<BatchHeader> last_batch_;
  bool is_last_batch_synced_ = false;
};

}  // namespace

absl::StatusOr<ReplayedLog> ReplayLog(const LogDirectory& directory,
                                      WriteAheadLog::RecordVisitor visit_record) {
  return LogReplayer(directory, visit_record).Replay();
}

}  // namespace nyala::wal
