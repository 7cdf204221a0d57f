#include "wal/batch_writer.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/coding.h"
#include "runtime/file_errors.h"
#include "wal/error_correction.h"

namespace nyala::wal {
namespace {

// A nearly idle log prewrites this much, and a busier one as much as its file already holds.
constexpr uint64_t kMinPrewriteBytes = 16 * kKiB;
// Zeros double the bytes written, which pays only if they spare this many syncs their metadata.
constexpr uint64_t kMinBatchesPerPrewrite = 8;

}  // namespace

uint32_t Batch::AppendRecord(std::initializer_list<std::string_view> pieces) {
  size_t size = 0;
  for (const std::string_view piece : pieces) size += piece.size();
  NYALA_CHECK(size > 0 && size <= UINT32_MAX, "log record of ", size, " bytes");
  AppendFixed<uint64_t>(bytes, size);  // The size, and space for the checksum.
  for (const std::string_view piece : pieces) bytes.append(piece);
  return static_cast<uint32_t>(size);
}

BatchWriter::BatchWriter(const LogDirectory& directory, const LogOptions& options)
    : directory_(directory),
      max_prewrite_bytes_(std::min(options.max_prewrite_bytes, options.file_bytes)),
      sector_bytes_(
          std::clamp<uint64_t>(std::bit_floor(options.file_bytes / 16), 1, options.sector_bytes)),
      parity_(std::min(options.parity_bytes, options.file_bytes / 8), '\0'),
      archive_(directory, options.file_bytes / 4) {}

uint64_t BatchWriter::CountPaddingBytes(uint64_t end_position) const {
  return (sector_bytes_ - end_position % sector_bytes_) % sector_bytes_;
}

uint64_t BatchWriter::PadBatch(Batch& batch) const {
  uint64_t byte_count =
      CountPaddingBytes(batch.file.GetPosition(batch.offset) + batch.bytes.size());
  if (byte_count == 0) return 0;
  while (byte_count < kRecordHeaderBytes + kMinPaddingBytes) byte_count += sector_bytes_;
  batch.AppendRecord({EncodePadding(byte_count - kRecordHeaderBytes)});
  return byte_count;
}

absl::Status BatchWriter::WriteBatch(Batch& batch) {
  if (batch.file.sequence != file_sequence_) {
    NYALA_ASSIGN_OR_RETURN(file_, directory_.OpenSpareFile(batch.file));
    NYALA_ASSIGN_OR_RETURN(file_bytes_, file_->GetSize());
    file_sequence_ = batch.file.sequence;
    std::ranges::fill(parity_, '\0');
  }
  SealBatch(batch.file, batch.offset, batch.retained_sequence, batch.bytes);

  const uint64_t position = batch.file.GetPosition(batch.offset);
  const uint64_t end_position = position + batch.bytes.size();
  std::string zeros;
  const std::string annotation = EncodeAnnotation(
      batch.annotation.is_archived ? std::string_view() : batch.annotation.contents,
      batch.file.salt, end_position);
  const uint64_t trailer_bytes = 2 * (kBatchHeaderBytes + parity_.size()) + annotation.size();
  if (end_position + trailer_bytes > file_bytes_) {
    const uint64_t prewrite_bytes =
        std::min(max_prewrite_bytes_, std::max(kMinPrewriteBytes, position));
    const bool is_small = batch.bytes.size() * kMinBatchesPerPrewrite <= prewrite_bytes;
    // The marker's space is allocated here, so that a full disk cannot refuse the marker.
    zeros.resize(trailer_bytes + (is_small ? prewrite_bytes : 0));
  }
  NYALA_RETURN_IF_ERROR(file_->Write(position, {{batch.bytes, zeros}}));
  file_bytes_ = std::max(file_bytes_, end_position + zeros.size());
  if (const absl::Status status = file_->Sync(); !status.ok()) {
    // A failed sync may have discarded the batch, so it must not be repeated.
    return IsResourceShortage(status) ? absl::InternalError(status.message()) : status;
  }

  // Lets recovery tell damage to this batch from a torn write. The kernel writes it back later.
  const std::string marker =
      EncodeSyncMarker(batch.file, batch.offset + batch.bytes.size(), parity_.size());
  AddToParity(parity_, position, batch.bytes);
  // The kernel would read a partly written page of a recycled file from the disk first.
  const uint64_t trailer_end = end_position + trailer_bytes;
  const std::string padding(std::min(CountPaddingBytes(trailer_end), file_bytes_ - trailer_end),
                            '\0');
  // One damaged range can include the end of the batch and the first marker, but not the second.
  const absl::Status status =
      file_->Write(end_position, {{marker, parity_, marker, parity_, annotation, padding}});
  if (batch.annotation.is_archived) {
    // Only a salvage misses it.
    archive_
        .AppendAnnotation({batch.file.salt, batch.offset + batch.bytes.size(),
                           std::move(batch.annotation.contents)})
        .IgnoreError();
  }
  // A copy-on-write file system can refuse the marker anyway, and the batch is durable without it.
  return IsResourceShortage(status) ? absl::OkStatus() : status;
}

}  // namespace nyala::wal
