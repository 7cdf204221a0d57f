// The stamp is the change time of an empty file, which no program can set. A program that restores
// modification times may skip that file as unchanged, but leaves each log file that it writes with
// two different times. The log leaves them equal; see LogDirectory.
#include "wal/directory_stamp.h"

#include <vector>

#include "base/check.h"
#include "wal/log_directory.h"

namespace nyala::wal {
namespace {

bool AreEqual(FileTimes times) { return times.change_nanos == times.modification_nanos; }

}  // namespace

absl::StatusOr<uint64_t> RecoverDirectoryStamp(FileSystem& file_system,
                                               const std::string& directory) {
  const LogDirectory log_directory(file_system, directory);
  NYALA_ASSIGN_OR_RETURN(const std::vector<uint64_t> sequences, log_directory.RecoverFiles());
  NYALA_ASSIGN_OR_RETURN(const FileTimes directory_times, file_system.GetFileTimes(directory));
  std::vector<std::string> changed_paths;
  bool needs_new_stamp = false;
  for (const uint64_t sequence : sequences) {
    const std::string path = log_directory.GetFilePath(sequence);
    NYALA_ASSIGN_OR_RETURN(const FileTimes times, file_system.GetFileTimes(path));
    if (AreEqual(times)) continue;
    changed_paths.push_back(path);
    // A crash may have separated the rename of the newest file from its TouchFile(). That rename
    // has made the times of the directory equal.
    needs_new_stamp |= sequence != sequences.back() || !AreEqual(directory_times);
  }

  const std::string stamp_path = directory + "/stamp";
  if (absl::IsNotFound(file_system.GetFileTimes(stamp_path).status())) {
    NYALA_RETURN_IF_ERROR(file_system.OpenFile(stamp_path, OpenMode::kCreateNew).status());
    NYALA_RETURN_IF_ERROR(file_system.SyncDirectory(directory));
    needs_new_stamp = true;
  }
  // The stamp changes first, so that a crash cannot erase the evidence.
  if (needs_new_stamp) NYALA_RETURN_IF_ERROR(file_system.TouchFile(stamp_path));
  for (const std::string& path : changed_paths) NYALA_RETURN_IF_ERROR(file_system.TouchFile(path));
  NYALA_ASSIGN_OR_RETURN(const FileTimes times, file_system.GetFileTimes(stamp_path));
  return times.change_nanos;
}

}  // namespace nyala::wal
