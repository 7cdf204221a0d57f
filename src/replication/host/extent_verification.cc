#include "replication/host/extent_verification.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/checksum.h"

namespace nyala::replication {

absl::Status VerifyExtent(const storage::Extent& extent, storage::ExtentFileWriter* copy_writer) {
  constexpr uint64_t kReadBytes = 256 * kKiB;
  const storage::ExtentLocation& location = extent.location();
  std::vector<char> buffer(std::min(kReadBytes, location.size));
  ChecksumBuilder checksum;
  for (uint64_t offset = 0; offset < location.size; offset += kReadBytes) {
    const std::span part = std::span(buffer).first(std::min(kReadBytes, location.size - offset));
    NYALA_RETURN_IF_ERROR(extent.Read(offset, part, CacheMode::kBypass));
    const std::string_view bytes(part.data(), part.size());
    checksum.Append(bytes);
    if (copy_writer != nullptr) NYALA_RETURN_IF_ERROR(copy_writer->Append(bytes));
  }
  if (checksum.GetChecksum() == location.checksum) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "the extent at offset %d of file %d failed its checksum", location.offset, location.file_id));
}

}  // namespace nyala::replication
