#include "tserver/state_file.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"

namespace nyala::tserver {
namespace {

constexpr uint8_t kFormatVersion = 1;

absl::Status WriteNewFile(FileSystem& file_system, const std::string& path,
                          std::string_view bytes) {
  NYALA_ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kCreateNew));
  NYALA_RETURN_IF_ERROR(file->Write(0, {&bytes, 1}));
  return file->Sync();
}

}  // namespace

StateFile::StateFile(FileSystem& file_system, std::string directory, std::string_view name)
    : file_system_(file_system),
      directory_(std::move(directory)),
      path_(directory_ + "/" + std::string(name)) {}

absl::StatusOr<std::string> StateFile::ReadContents(uint64_t max_bytes) const {
  file_system_.Remove(GetTemporaryPath()).IgnoreError();
  NYALA_ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path_, OpenMode::kReadOnly));
  NYALA_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string bytes(std::min(size, max_bytes), '\0');
  NYALA_RETURN_IF_ERROR(file->Read(0, bytes));
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (checksum != ComputeChecksum(reader.remaining()) || reader.ReadVarint() != kFormatVersion) {
    return absl::DataLossError("it is damaged, or has an unknown format version");
  }
  return std::string(reader.remaining());
}

absl::Status StateFile::ReplaceContents(std::string_view contents) const {
  const std::string temporary_path = GetTemporaryPath();
  file_system_.Remove(temporary_path).IgnoreError();
  if (contents.empty()) {
    const absl::Status status = file_system_.Remove(path_);
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }
  std::string bytes(sizeof(uint64_t), '\0');
  AppendVarint(bytes, kFormatVersion);
  bytes += contents;
  StoreFixed(bytes.data(), ComputeChecksum(std::string_view(bytes).substr(sizeof(uint64_t))));
  absl::Status status = WriteNewFile(file_system_, temporary_path, bytes);
  if (status.ok()) status = file_system_.Rename(temporary_path, path_);
  if (status.ok()) return file_system_.SyncDirectory(directory_);
  file_system_.Remove(temporary_path).IgnoreError();
  return status;
}

}  // namespace nyala::tserver
