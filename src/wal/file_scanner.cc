#include "wal/file_scanner.h"

#include <algorithm>
#include <string>

#include "base/check.h"
#include "base/coding.h"
#include "runtime/read_retry.h"

namespace nyala::wal {

absl::StatusOr<FileScanner> FileScanner::Open(const LogDirectory& directory, uint64_t sequence,
                                              Mode mode) {
  FileScanner scanner;
  scanner.mode_ = mode;
  const OpenMode open_mode = mode == Mode::kStrict ? OpenMode::kReadWrite : OpenMode::kReadOnly;
  absl::StatusOr<std::unique_ptr<File>> file = directory.OpenFile(sequence, open_mode);
  if (absl::IsDataLoss(file.status())) {
    if (mode == Mode::kStrict) return absl::UnavailableError(file.status().message());
    // It reads as empty. Its size is unknown, so it may have blocks after the first.
    scanner.unreadable_positions_ = {0, kDeviceBlockBytes};
    return scanner;
  }
  NYALA_ASSIGN_OR_RETURN(scanner.file_, std::move(file));
  NYALA_ASSIGN_OR_RETURN(scanner.file_bytes_, scanner.file_->GetSize());
  if (mode == Mode::kSalvage) NYALA_RETURN_IF_ERROR(scanner.ReadRange(0, UINT64_MAX).status());
  return scanner;
}

bool FileScanner::HasUnreadableBlock(uint64_t begin_position, uint64_t end_position) const {
  return std::ranges::any_of(unreadable_positions_, [&](uint64_t position) {
    return position < end_position && position + kDeviceBlockBytes > begin_position;
  });
}

absl::StatusOr<std::string_view> FileScanner::ReadRange(uint64_t position, uint64_t size) {
  if (position >= file_bytes_) return std::string_view();
  size = std::min(size, file_bytes_ - position);
  if (position < window_begin_ || position + size > window_end_) {
    const uint64_t window_bytes = std::min(size + kReadAheadBytes, file_bytes_ - position);
    if (window_bytes > capacity_) {
      capacity_ = 2 * window_bytes;
      buffer_ = std::make_unique_for_overwrite<char[]>(capacity_);
    }
    NYALA_RETURN_IF_ERROR(ReadWindow(position, {buffer_.get(), window_bytes}));
    window_begin_ = position;
    window_end_ = position + window_bytes;
  }
  return std::string_view(buffer_.get() + (position - window_begin_), size);
}

absl::Status FileScanner::OverwriteRange(uint64_t position, std::string_view bytes) {
  NYALA_RETURN_IF_ERROR(ReadRange(0, UINT64_MAX).status());
  const size_t size = bytes.copy(buffer_.get() + position, file_bytes_ - position);
  changed_begin_ = std::min(changed_begin_, position);
  changed_end_ = std::max(changed_end_, position + size);
  return absl::OkStatus();
}

absl::Status FileScanner::SaveChanges(const LogDirectory& directory, uint64_t sequence) {
  if (changed_end_ == 0) return absl::OkStatus();
  const std::string_view contents(buffer_.get(), file_bytes_);
  absl::Status status = directory.ReplaceFile(sequence, contents);
  if (!absl::IsResourceExhausted(status)) return status;
  NYALA_RETURN_IF_ERROR(file_->Sync());
  NYALA_RETURN_IF_ERROR(WriteMissingChanges());
  // A file system without direct I/O has answered from the page cache, possibly without an error.
  // The eviction comes second, since a partial write to an unreadable block needs its cached page.
  file_->EvictCachedPages();
  return WriteMissingChanges();
}

absl::Status FileScanner::WriteMissingChanges() {
  for (const auto& [position, bytes] : ListChangesMissingOnDevice()) {
    NYALA_RETURN_IF_ERROR(file_->Write(position, {{bytes}}));
  }
  return file_->Sync();
}

// The page cache can hold what a failed sync has not written, so this reads the device.
std::map<uint64_t, std::string_view> FileScanner::ListChangesMissingOnDevice() {
  std::map<uint64_t, std::string_view> changes;
  file_->SetCacheMode(CacheMode::kBypass);
  for (uint64_t position = changed_begin_; position < changed_end_;) {
    const uint64_t size =
        std::min(changed_end_ - position, kDeviceBlockBytes - position % kDeviceBlockBytes);
    const std::string_view bytes(buffer_.get() + position, size);
    std::string stored(size, '\0');
    if (!file_->Read(position, stored).ok() || stored != bytes) changes[position] = bytes;
    position += size;
  }
  file_->SetCacheMode(CacheMode::kSequential);
  return changes;
}

// The page cache fails a whole folio, of many blocks, if the device fails one of them.
absl::Status FileScanner::ReadBlock(uint64_t position, std::span<char> block) {
  if (ReadWithRetries(*file_, position, block).ok()) return absl::OkStatus();
  file_->SetCacheMode(CacheMode::kBypass);
  absl::Status status = file_->Read(position, block);
  file_->SetCacheMode(CacheMode::kSequential);
  return status;
}

absl::Status FileScanner::ReadWindow(uint64_t position, std::span<char> target) {
  absl::Status status = ReadWithRetries(*file_, position, target);
  if (!absl::IsDataLoss(status)) return status;
  if (mode_ == Mode::kStrict) return absl::UnavailableError(status.message());
  while (!target.empty()) {
    const std::span block =
        target.first(std::min(target.size(), kDeviceBlockBytes - position % kDeviceBlockBytes));
    if (!ReadBlock(position, block).ok()) {
      std::ranges::fill(block, '\0');
      unreadable_positions_.push_back(position);
    }
    position += block.size();
    target = target.subspan(block.size());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<FileScanner::FoundHeader>> FileScanner::FindHeader(
    uint64_t position, std::optional<uint64_t> salt, uint64_t range_bytes) {
  const uint64_t end_position =
      std::min(file_bytes_, position + std::min(range_bytes, file_bytes_));
  const uint64_t begin_position = position;
  std::string pattern;  // An empty one matches everywhere.
  if (salt) AppendFixed(pattern, *salt);
  for (; position < end_position; position += kReadAheadBytes) {
    NYALA_ASSIGN_OR_RETURN(const std::string_view chunk,
                           ReadRange(position, kReadAheadBytes + kBatchHeaderBytes));
    if (chunk.size() < kBatchHeaderBytes) break;
    for (size_t index = chunk.find(pattern); index <= chunk.size() - kBatchHeaderBytes;
         index = chunk.find(pattern, index + 1)) {
      const std::string_view bytes = chunk.substr(index);
      const auto header = LoadFixed<BatchHeader>(bytes.data());
      if (DecodeBatchHeader(bytes, header.salt, position + index)) {
        return FoundHeader{position + index, header};
      }
      const uint64_t distance = kBatchHeaderBytes + header.retained_sequence;
      if (header.payload_bytes == BatchHeader::kSyncMarker &&
          distance <= position + index - begin_position &&
          DecodeBatchHeader(bytes, header.salt, position + index - distance)) {
        return FoundHeader{position + index - distance, header, distance};
      }
    }
  }
  return std::nullopt;
}

}  // namespace nyala::wal
