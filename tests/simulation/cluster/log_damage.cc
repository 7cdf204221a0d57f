#include "simulation/cluster/log_damage.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"
#include "proto/replica_storage.pb.h"
#include "replication/log/log_record.h"
#include "simulation/cluster/simulated_cluster.h"
#include "wal/log_format.h"

namespace nyala::simulation {
namespace {

// A file's batches, up to the first invalid one.
struct ValidBatches {
  std::vector<std::string_view> records;  // They point into the file's bytes.
  size_t end_position = 0;                // After the last batch's padding.
  size_t synced_position = 0;             // Of the last header or sync marker.
};

ValidBatches ReadBatches(const std::string& path, std::string_view bytes) {
  ValidBatches batches;
  const std::string prefix = absl::StrCat(kStateDirectory, "/log/");
  if (!path.starts_with(prefix) || !path.ends_with(".wal")) return batches;
  const absl::StatusOr<uint64_t> salt = wal::DecodeFileHeader(
      bytes.substr(0, wal::kFileHeaderBytes), std::stoull(path.substr(prefix.size())));
  for (size_t position = wal::kFileHeaderBytes; salt.ok();) {
    const auto header = wal::DecodeBatchHeader(bytes.substr(position), *salt, position);
    if (!header) break;
    batches.synced_position = position;
    position += wal::kBatchHeaderBytes;
    const std::string_view payload = bytes.substr(position, header->payload_bytes);
    if (!wal::IsPayloadValid(*header, payload)) break;
    position += payload.size();
    batches.end_position = position;
    wal::VisitRecords(*header, payload, [&](wal::RecordLocation, std::string_view record) {
      batches.records.push_back(record);
      return absl::OkStatus();
    }).IgnoreError();
  }
  return batches;
}

bool IsSummary(std::string_view record) {
  proto::HostRecord message;
  return record.starts_with(replication::EncodeRecordType(replication::RecordType::kServer)) &&
         message.ParseFromString(std::string(record.substr(1))) && message.has_summary();
}

void FillRange(std::string& bytes, size_t position, size_t size, char value) {
  position = std::min(position, bytes.size());
  size = std::min(size, bytes.size() - position);
  bytes.replace(position, size, size, value);
}

}  // namespace

LogFileSizes ListUsedLogFiles(const SimulatedDisk& disk) {
  LogFileSizes files;
  for (const auto& [path, bytes] : disk.SaveImage().files) {
    const std::vector<std::string_view> records = ReadBatches(path, bytes).records;
    if (!records.empty())
      files[path] = records.back().data() + records.back().size() - bytes.data();
  }
  return files;
}

std::string OverwriteRandomRange(SimulatedDisk& disk, const LogFileSizes& files,
                                 SeededRandom& random) {
  if (files.empty()) return "nothing";
  DiskImage image = disk.SaveImage();
  const bool is_in_last_batches = random.GenerateBool(30);
  const auto& [path, used_bytes] =
      is_in_last_batches ? *files.rbegin() : random.ChooseElement(files);
  if (!image.files.contains(path)) return "nothing";
  std::string description = path;
  if (random.GenerateBool(10)) {
    image.files.erase(path);
  } else {
    const size_t size = random.GenerateLogUniform(256, 64 * kKiB);
    const size_t position =
        is_in_last_batches ? used_bytes - std::min(used_bytes, size + random.GenerateBelow(size))
                           : random.GenerateBelow(used_bytes);
    FillRange(image.files.at(path), position, size, random.GenerateBool() ? '\0' : 'x');
    description = absl::StrCat(size, " bytes at ", position, " of ", path);
  }
  disk.RestoreImage(image);
  return description;
}

void DestroyLastSummary(SimulatedDisk& disk, SeededRandom& random) {
  DiskImage image = disk.SaveImage();
  std::erase_if(image.files, [](const auto& entry) {
    return entry.first.starts_with(absl::StrCat(kStateDirectory, "/log/annotations-"));
  });
  for (auto file = image.files.rbegin(); file != image.files.rend(); ++file) {
    auto& [path, bytes] = *file;
    const auto [records, end_position, synced_position] = ReadBatches(path, bytes);
    if (records.empty()) continue;
    // The parity and the tail summary follow the sync marker.
    FillRange(bytes, end_position + wal::kBatchHeaderBytes, SIZE_MAX, '\0');
    const auto summary = std::find_if(records.rbegin(), records.rend(), IsSummary);
    if (summary == records.rend()) continue;
    const size_t position = summary->data() - bytes.data();
    // Without a header or marker after it, recovery rightly takes the damage for a torn write.
    if (position > synced_position) break;
    FillRange(bytes, position, summary->size(), '\0');
    return disk.RestoreImage(image);
  }
  QuarantineManually(disk, random);
}

void QuarantineManually(SimulatedDisk& disk, SeededRandom& random) {
  const std::string target = absl::StrCat(kDataDirectory, "/discarded-", random.GenerateUint64());
  const auto rename = [&](const std::string& path) {
    return absl::StrReplaceAll(path, {{kStateDirectory, target}});
  };
  DiskImage image = disk.SaveImage();
  DiskImage renamed;
  for (const std::string& path : image.directories) renamed.directories.insert(rename(path));
  for (auto& [path, bytes] : image.files) renamed.files[rename(path)] = std::move(bytes);
  disk.RestoreImage(renamed);
}

}  // namespace nyala::simulation
