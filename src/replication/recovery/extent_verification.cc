#include "replication/recovery/extent_verification.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/check.h"

namespace nyala::replication {

absl::Status ExtentVerifier::ReadNextBytes(uint64_t max_bytes,
                                           storage::ExtentFileWriter* copy_writer) {
  constexpr uint64_t kReadBytes = 256 * kKiB;
  const uint64_t end_offset = offset_ + std::min(max_bytes, GetRemainingBytes());
  std::vector<char> buffer(std::min(kReadBytes, end_offset - offset_));
  while (offset_ < end_offset) {
    const std::span part = std::span(buffer).first(std::min(kReadBytes, end_offset - offset_));
    const absl::Status status = extent_.Read(offset_, part, CacheMode::kBypass);
    has_read_error_ = !status.ok();
    NYALA_RETURN_IF_ERROR(status);
    const std::string_view bytes(part.data(), part.size());
    checksum_.Append(bytes);
    offset_ += bytes.size();
    if (copy_writer != nullptr) NYALA_RETURN_IF_ERROR(copy_writer->Append(bytes));
  }
  const storage::ExtentLocation& location = extent_.location();
  if (offset_ < location.size || location.IsDerived() ||
      checksum_.GetChecksum() == location.checksum) {
    return absl::OkStatus();
  }
  return absl::DataLossError(absl::StrFormat(
      "the extent at offset %d of file %d failed its checksum", location.offset, location.file_id));
}

}  // namespace nyala::replication
