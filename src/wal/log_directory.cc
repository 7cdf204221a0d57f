#include "wal/log_directory.h"

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/check.h"

namespace nyala::wal {
namespace {

constexpr char kUnfinishedName[] = "unfinished";

std::string GetFileName(uint64_t sequence) { return absl::StrFormat("%012d.wal", sequence); }

std::vector<uint64_t> ParseSequences(const std::vector<std::string>& names) {
  std::vector<uint64_t> sequences;
  for (const std::string& name : names) {
    uint64_t sequence = 0;
    if (absl::SimpleAtoi(name.substr(0, name.find('.')), &sequence) &&
        name == GetFileName(sequence)) {
      sequences.push_back(sequence);
    }
  }
  std::ranges::sort(sequences);
  return sequences;
}

}  // namespace

absl::StatusOr<std::vector<uint64_t>> LogDirectory::RecoverFiles() const {
  NYALA_RETURN_IF_ERROR(file_system_.CreateDirectories(path_));
  NYALA_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.ListDirectory(path_));
  if (std::ranges::count(names, kUnfinishedName) != 0) {
    NYALA_RETURN_IF_ERROR(file_system_.Remove(GetUnfinishedPath()));
  }
  // A killed process may have left a rename unsynced.
  if (!names.empty()) NYALA_RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
  return ParseSequences(names);
}

absl::StatusOr<std::vector<uint64_t>> LogDirectory::ListFiles() const {
  const absl::StatusOr<std::vector<std::string>> names = file_system_.ListDirectory(path_);
  if (absl::IsNotFound(names.status())) return std::vector<uint64_t>();
  NYALA_RETURN_IF_ERROR(names.status());
  return ParseSequences(*names);
}

std::string LogDirectory::GetFilePath(uint64_t sequence) const {
  return path_ + "/" + GetFileName(sequence);
}

absl::StatusOr<std::unique_ptr<File>> LogDirectory::OpenFile(uint64_t sequence,
                                                             OpenMode mode) const {
  return file_system_.OpenFile(GetFilePath(sequence), mode);
}

absl::StatusOr<std::unique_ptr<File>> LogDirectory::OpenArchiveFile(int file_index,
                                                                    OpenMode mode) const {
  return file_system_.OpenFile(absl::StrFormat("%s/annotations-%d", path_, file_index), mode);
}

absl::StatusOr<std::unique_ptr<File>> LogDirectory::OpenSpareFile(const LogFile& file) const {
  absl::StatusOr<std::unique_ptr<File>> opened = OpenFile(file.sequence, OpenMode::kReadWrite);
  if (absl::IsNotFound(opened.status())) opened = OpenFile(file.sequence, OpenMode::kCreateNew);
  NYALA_RETURN_IF_ERROR(opened.status());
  NYALA_ASSIGN_OR_RETURN(const uint64_t file_bytes, (*opened)->GetSize());
  if (file_bytes >= kFileHeaderBytes) return opened;
  NYALA_RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
  NYALA_RETURN_IF_ERROR((*opened)->Write(0, {{EncodeFileHeader(file)}}));
  return opened;
}

absl::Status LogDirectory::CreateFile(const LogFile& file) const {
  return ReplaceFile(file.sequence, EncodeFileHeader(file));
}

absl::Status LogDirectory::ReplaceFile(uint64_t sequence, std::string_view contents) const {
  absl::Status status = WriteDurably(GetUnfinishedPath(), OpenMode::kCreateNew, contents);
  if (status.ok()) status = RenameDurably(GetUnfinishedPath(), GetFilePath(sequence));
  if (!status.ok()) file_system_.Remove(GetUnfinishedPath()).IgnoreError();
  return status;
}

absl::Status LogDirectory::RecycleFile(uint64_t oldest_sequence, const LogFile& file) const {
  NYALA_RETURN_IF_ERROR(RenameDurably(GetFilePath(oldest_sequence), GetUnfinishedPath()));
  NYALA_RETURN_IF_ERROR(
      WriteDurably(GetUnfinishedPath(), OpenMode::kReadWrite, EncodeFileHeader(file)));
  return RenameDurably(GetUnfinishedPath(), GetFilePath(file.sequence));
}

absl::Status LogDirectory::RemoveFile(uint64_t sequence) const {
  NYALA_RETURN_IF_ERROR(RemoveIfPresent(GetFilePath(sequence)));
  return file_system_.SyncDirectory(path_);
}

absl::Status LogDirectory::RemoveUnusedFile(uint64_t sequence) const {
  NYALA_RETURN_IF_ERROR(RemoveIfPresent(GetUnfinishedPath()));
  return RemoveFile(sequence);
}

absl::Status LogDirectory::ResetFile(const LogFile& file) const {
  return WriteDurably(GetFilePath(file.sequence), OpenMode::kReadWrite, EncodeFileHeader(file));
}

std::string LogDirectory::GetUnfinishedPath() const { return path_ + "/" + kUnfinishedName; }

absl::Status LogDirectory::RemoveIfPresent(const std::string& path) const {
  const absl::Status status = file_system_.Remove(path);
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

absl::Status LogDirectory::WriteDurably(const std::string& path, OpenMode mode,
                                        std::string_view bytes) const {
  NYALA_ASSIGN_OR_RETURN(const std::unique_ptr<File> opened, file_system_.OpenFile(path, mode));
  NYALA_RETURN_IF_ERROR(opened->Write(0, {&bytes, 1}));
  return opened->Sync();
}

absl::Status LogDirectory::RenameDurably(const std::string& old_path,
                                         const std::string& new_path) const {
  NYALA_RETURN_IF_ERROR(file_system_.Rename(old_path, new_path));
  return file_system_.SyncDirectory(path_);
}

}  // namespace nyala::wal
