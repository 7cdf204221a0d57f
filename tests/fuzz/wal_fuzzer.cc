// Builds log files from valid batches, sync markers, arbitrary headers with right checksums, and
// raw bytes. Open() may refuse them. If it does not, every replayed record must be readable, and
// the log must take a record and replay the same way again.
#include <cstddef>
#include <cstdint>

#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"
#include "simulation/runtime/simulated_world.h"
#include "wal/log_directory.h"
#include "wal/log_format.h"

namespace nyala::wal {
namespace {

constexpr char kDirectory[] = "/wal";

simulation::DiskImage BuildImage(ByteReader input, const LogDirectory& directory) {
  simulation::DiskImage image{.directories = {kDirectory}};
  LogFile file{kFirstFileSequence, 1, kFirstLogOffset};
  std::string* bytes =
      &(image.files[directory.GetFilePath(file.sequence)] = EncodeFileHeader(file));
  while (!input.empty()) {
    const LogOffset offset = file.start_offset + bytes->size() - kFileHeaderBytes;
    switch (input.ReadFixed<uint8_t>() % 6) {
      case 0: {
        std::string batch(kBatchHeaderBytes, '\0');
        for (std::string_view record; !(record = input.ReadLengthPrefixed()).empty();) {
          AppendFixed<uint64_t>(batch, record.size());
          batch.append(record);
        }
        SealBatch(file, offset, kFirstFileSequence, batch);
        bytes->append(batch);
        break;
      }
      case 1:
        bytes->append(EncodeSyncMarker(file, offset, input.ReadVarint()));
        break;
      case 2: {
        const size_t position = bytes->size();
        AppendFixed(*bytes, file.salt);
        AppendFixed(*bytes, offset + input.ReadVarint());
        for (int field = 0; field < 3; ++field) AppendFixed(*bytes, input.ReadVarint());
        AppendFixed(*bytes, ComputeChecksum(std::string_view(*bytes).substr(position), position));
        break;
      }
      case 3:
        bytes->append(input.ReadLengthPrefixed());
        break;
      case 4: {
        const size_t index = input.ReadVarint() % bytes->size();
        (*bytes)[index] = input.ReadFixed<char>();
        break;
      }
      default:
        file = {file.sequence + 1 + input.ReadFixed<uint8_t>() / 200, file.salt + 2, offset};
        bytes = &(image.files[directory.GetFilePath(file.sequence)] = EncodeFileHeader(file));
    }
  }
  return image;
}

void FuzzLog(std::string_view input) {
  simulation::SimulatedWorld world(1);
  simulation::SimulatedNode& node = world.AddNode("node");
  node.Crash(simulation::CrashKind::kKill);
  node.disk().RestoreImage(BuildImage(ByteReader(input), LogDirectory(node.disk(), kDirectory)));
  std::vector<std::string> expected_records;
  for (const bool is_first_start : {true, false}) {
    node.Start();
    std::vector<std::string> records;
    std::vector<RecordLocation> locations;
    const auto visit_record = [&](RecordLocation location, std::string_view record) {
      locations.push_back(location);
      records.emplace_back(record);
      return absl::OkStatus();
    };
    const auto log = WriteAheadLog::Open(node.runtime(), {kDirectory}, visit_record, [] {});
    if (is_first_start && !log.ok()) return;
    NYALA_CHECK(log.ok(), log.status().ToString());
    NYALA_CHECK(is_first_start || records == expected_records);

    locations.push_back((*log)->Append({"appended"}));
    records.emplace_back("appended");
    bool is_read = false;
    (*log)->ReadRecords(locations, [&](absl::StatusOr<std::vector<SharedBuffer>> contents) {
      NYALA_CHECK(contents.ok(), contents.status().ToString());
      for (size_t index = 0; index < records.size(); ++index) {
        NYALA_CHECK((*contents)[index].view() == records[index]);
      }
      is_read = true;
    });
    NYALA_CHECK(world.RunUntil([&] { return is_read; }));
    expected_records = records;
    node.Crash(simulation::CrashKind::kPowerLoss);
  }
}

}  // namespace
}  // namespace nyala::wal

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nyala::wal::FuzzLog({reinterpret_cast<const char*>(data), size});
  return 0;
}
