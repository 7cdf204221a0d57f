#include "wal/log_builder.h"

#include "base/check.h"

namespace nyala::wal {

LogBuilder::LogBuilder(FileSystem& file_system, Random& random, const LogOptions& options,
                       LogOffset start_offset)
    : random_(random),
      file_bytes_(options.file_bytes),
      directory_(file_system, options.directory),
      writer_(directory_, options),
      batch_{.offset = start_offset, .retained_sequence = kFirstFileSequence} {}

absl::Status LogBuilder::AppendRecord(std::initializer_list<std::string_view> pieces) {
  if (batch_.bytes.empty()) batch_.bytes.resize(kBatchHeaderBytes);
  batch_.AppendRecord(pieces);
  return batch_.bytes.size() < file_bytes_ ? absl::OkStatus() : SyncRecords();
}

absl::Status LogBuilder::SyncRecords() {
  if (batch_.bytes.empty()) return absl::OkStatus();
  batch_.file = {batch_.file.sequence + 1, GenerateSalt(random_), batch_.offset};
  NYALA_RETURN_IF_ERROR(directory_.CreateFile(batch_.file));
  writer_.PadBatch(batch_);
  NYALA_RETURN_IF_ERROR(writer_.WriteBatch(batch_));
  batch_.offset += batch_.bytes.size();
  batch_.bytes.clear();
  return absl::OkStatus();
}

}  // namespace nyala::wal
