#include "wal/annotation_archive.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "runtime/read_retry.h"

namespace nyala::wal {
namespace {

constexpr int kFileCount = 2;

absl::StatusOr<std::string> ReadArchiveFile(const LogDirectory& directory, int file_index) {
  NYALA_ASSIGN_OR_RETURN(const auto file,
                         directory.OpenArchiveFile(file_index, OpenMode::kReadOnly));
  NYALA_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->GetSize());
  std::string bytes(file_bytes, '\0');
  NYALA_RETURN_IF_ERROR(ReadWithRetries(*file, 0, bytes));
  return bytes;
}

}  // namespace

absl::Status AnnotationArchiveWriter::AppendAnnotation(const ArchivedAnnotation& annotation) {
  std::string bytes;
  AppendFixed(bytes, annotation.salt);
  AppendFixed(bytes, annotation.end_offset);
  AppendLengthPrefixed(
      bytes, EncodeAnnotation(annotation.contents, annotation.salt, annotation.end_offset));
  if (position_ >= max_file_bytes_) {
    file_.reset();
    file_index_ = (file_index_ + 1) % kFileCount;
    position_ = 0;
  }
  if (file_ == nullptr) {
    auto opened = directory_.OpenArchiveFile(file_index_, OpenMode::kReadWrite);
    if (absl::IsNotFound(opened.status())) {
      opened = directory_.OpenArchiveFile(file_index_, OpenMode::kCreateNew);
    }
    NYALA_ASSIGN_OR_RETURN(file_, std::move(opened));
  }
  NYALA_RETURN_IF_ERROR(file_->Write(position_, {{bytes}}));
  position_ += bytes.size();
  return absl::OkStatus();
}

std::vector<ArchivedAnnotation> ReadAnnotationArchive(const LogDirectory& directory) {
  std::vector<ArchivedAnnotation> annotations;
  for (int file_index = 0; file_index < kFileCount; ++file_index) {
    const std::string bytes = ReadArchiveFile(directory, file_index).value_or("");
    for (ByteReader reader(bytes); reader.ok() && !reader.empty();) {
      const auto salt = reader.ReadFixed<uint64_t>();
      const auto end_offset = reader.ReadFixed<LogOffset>();
      const std::string_view contents =
          DecodeAnnotation(reader.ReadLengthPrefixed(), salt, end_offset);
      if (!contents.empty()) annotations.push_back({salt, end_offset, std::string(contents)});
    }
  }
  std::ranges::stable_sort(annotations, {}, &ArchivedAnnotation::end_offset);
  return annotations;
}

}  // namespace nyala::wal
