#include "replication/host/scrubber.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/checksum.h"

namespace nyala::replication {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr uint64_t kReadBytes = 256 * kKiB;
constexpr uint64_t kMinExtentCostBytes = 16 * kKiB;

struct ScrubItem {
  TabletId tablet_id;
  storage::ExtentRef extent;
  absl::Status status;
};

absl::Status VerifyExtent(const storage::Extent& extent) {
  const storage::ExtentLocation& location = extent.location();
  std::vector<char> buffer(std::min(kReadBytes, location.size));
  ChecksumBuilder checksum;
  for (uint64_t offset = 0; offset < location.size; offset += kReadBytes) {
    const std::span part = std::span(buffer).first(std::min(kReadBytes, location.size - offset));
    NYALA_RETURN_IF_ERROR(extent.Read(offset, part, CacheMode::kBypass));
    checksum.Append({part.data(), part.size()});
  }
  if (checksum.GetChecksum() == location.checksum) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "the extent at offset %d of file %d failed its checksum", location.offset, location.file_id));
}

}  // namespace

Scrubber::Scrubber(HostEnvironment& environment, ReplicaSet& replicas)
    : environment_(environment), replicas_(replicas), timer_(environment.runtime.executor) {}

void Scrubber::ScheduleRound(uint64_t verified_bytes) {
  const auto interval_count =
      std::max<uint64_t>(verified_bytes / environment_.options.scrub_bytes_per_second, 1);
  timer_.Start(environment_.GetTime() + kRoundInterval * interval_count, [this] { RunRound(); });
}

void Scrubber::RunRound() {
  const ReplicaSet::ReplicaMap& replicas = replicas_.replicas();
  std::vector<ScrubItem> items;
  uint64_t bytes = 0;
  auto position = replicas.lower_bound(tablet_id_);
  while (position != replicas.end() && bytes < environment_.options.scrub_bytes_per_second) {
    const std::vector<storage::ExtentRef>& extents = position->second->recovery().extents;
    if (extent_index_ < extents.size() && !position->second->is_corrupt()) {
      items.push_back({position->first, extents[extent_index_++]});
      bytes += std::max(items.back().extent->location().size, kMinExtentCostBytes);
    } else {
      ++position;
      extent_index_ = 0;
    }
  }
  tablet_id_ = position == replicas.end() ? TabletId() : position->first;
  if (items.empty()) {
    ScheduleRound();
    return;
  }

  ComputeOnWorker(
      environment_.runtime.executor, WorkQueue::kBackground,
      [items = std::move(items)]() mutable {
        for (ScrubItem& item : items) item.status = VerifyExtent(*item.extent);
        return std::move(items);
      },
      [this, bytes](const std::vector<ScrubItem>& items) {
        for (const ScrubItem& item : items) {
          HostedReplica* replica = replicas_.FindReplica(item.tablet_id);
          if (item.status.ok() || replica == nullptr ||
              std::ranges::count(replica->recovery().extents, item.extent) == 0) {
            continue;
          }
          if (absl::IsDataLoss(item.status)) {
            replica->ReportCorruption(item.status);
          } else {
            // Such as a lack of file descriptors, which may affect all replicas of a tablet at
            // once.
            environment_.runtime.metrics.CountEvent("scrub_read_failures_total");
          }
        }
        ScheduleRound(bytes);
      });
}

}  // namespace nyala::replication
