#include "replication/copy/copy_download.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "replication/log/server_state.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

// A silent source fails much sooner. This bounds a source that answers pings but makes no progress.
constexpr Duration kCallTimeout = 60s;
// Chunks that are requested or not yet written.
constexpr uint64_t kMaxWindowChunkCount = 8;
// While a fetch takes longer, fewer are in progress, so that none times out on a slow link.
constexpr Duration kSlowFetchDuration = 500ms;
constexpr uint64_t kMinWindowChunkCount = 2;
// The source forgets a copy after 10 s without a fetch.
constexpr Duration kMaxFetchRetryDuration = 8s;
constexpr Duration kFetchRetryDelay = 100ms;
// In units of `max_bytes_per_copy`. An interruption loses the last file, and each costs two syncs.
constexpr uint64_t kMinFileSizeFactor = 4;

uint64_t CountExtentBytes(const proto::BeginCopyResponse& manifest) {
  uint64_t byte_count = 0;
  for (const proto::Checkpoint& checkpoint : manifest.checkpoints()) {
    for (const proto::Checkpoint::Extent& extent : checkpoint.extents())
      byte_count += extent.size();
  }
  return byte_count;
}

// Fetches overlap with each other and with one write. Their callbacks keep the download alive.
class Download : public std::enable_shared_from_this<Download> {
 public:
  Download(const ReplicaDependencies& dependencies, storage::ExtentStore& extent_store,
           DownloadBudget& budget, ServerId source_id, DownloadCallbacks callbacks)
      : environment_(dependencies.environment),
        transport_(dependencies.transport),
        extent_store_(extent_store),
        budget_(budget),
        call_options_{.address = dependencies.server_state.GetAddress(source_id),
                      .cluster_id = dependencies.server_state.cluster_id(),
                      .server_id = source_id,
                      .timeout = kCallTimeout,
                      .lane = rpc::Lane::kBackground},
        // At a low rate, a window of full chunks would wait beyond the timeouts.
        chunk_bytes_(
            std::clamp<uint64_t>(environment_.options.copy_bytes_per_second / kMaxWindowChunkCount,
                                 1, environment_.options.copy_chunk_bytes)),
        callbacks_(std::move(callbacks)) {}

  void Begin(proto::BeginCopyRequest request, HeldExtents held_extents) {
    request.set_accepts_streamed_states(true);
    held_extents_ = std::move(held_extents);
    environment_.rpc_client.Call<proto::BeginCopyResponse>(
        call_options_, proto::METHOD_BEGIN_COPY, request, {},
        std::bind_front(&Download::OnBegun, shared_from_this()));
  }

 private:
  void OnBegun(absl::StatusOr<rpc::Reply<proto::BeginCopyResponse>> reply) {
    if (!reply.ok()) {
      callbacks_.on_done(absl::IsResourceExhausted(reply.status())
                             ? absl::AbortedError(reply.status().message())
                             : reply.status());
      return;
    }
    proto::BeginCopyResponse& manifest = reply->message;
    copy_id_ = manifest.copy_id();
    callbacks_.on_postponed(std::vector<TabletId>(manifest.postponed_tablet_ids().begin(),
                                                  manifest.postponed_tablet_ids().end()));
    for (const proto::ServerAddress& address : manifest.addresses()) {
      transport_.SetAddressIfUnknown(address);
    }
    const uint64_t max_bytes = environment_.options.max_bytes_per_copy;
    const TabletId sole_tablet_id(
        manifest.checkpoints_size() == 1 ? manifest.checkpoints(0).tablet_id() : 0);
    const uint64_t extent_bytes = CountExtentBytes(manifest);
    assembler_.emplace(extent_store_, std::move(manifest), std::exchange(held_extents_, {}),
                       kMinFileSizeFactor * max_bytes);
    for (const auto& [tablet_id, byte_count] : assembler_->bytes_by_tablet()) {
      if (byte_count > max_bytes) large_tablet_id_ = tablet_id;
    }
    total_bytes_ = assembler_->total_bytes();
    budget_.unwritten_bytes += total_bytes_;
    if (total_bytes_ == 0) {
      fetched_chunks_.emplace(0, SharedBuffer());
      WriteNextChunk();
    } else if (status_ = CheckDiskSpace(); status_.ok()) {
      ScheduleFetch();
    } else {
      if (sole_tablet_id && total_bytes_ > GetWritableBytes()) {
        callbacks_.on_oversized(sole_tablet_id, extent_bytes);
      }
      Finish();
    }
  }

  uint64_t GetWritableBytes() const {
    return environment_.space->GetWritableBytes(space::WriteClass::kData);
  }

  // A download that cannot end would fill the disk, which stops all tablets of the server.
  absl::Status CheckDiskSpace() const {
    const uint64_t writable_bytes = GetWritableBytes();
    if (budget_.unwritten_bytes <= writable_bytes) return absl::OkStatus();
    environment_.runtime.metrics.CountEvent("copies_refused_for_disk_space_total");
    environment_.runtime.logger.LogWarning(
        "A copy of %d MiB waits for disk space: %d MiB are writable, and other copies need %d MiB",
        total_bytes_ / kMiB, writable_bytes / kMiB,
        (budget_.unwritten_bytes - total_bytes_) / kMiB);
    return absl::ResourceExhaustedError("the copy is larger than the free disk space");
  }

  // One reservation of the rate is pending at a time, so that the downloads share it evenly.
  void ScheduleFetch() {
    if (is_fetch_scheduled_ || requested_bytes_ == total_bytes_ ||
        requested_bytes_ - written_bytes_ >= window_chunk_count_ * chunk_bytes_) {
      return;
    }
    is_fetch_scheduled_ = true;
    const uint64_t size = std::min(chunk_bytes_, total_bytes_ - requested_bytes_);
    environment_.runtime.executor.ScheduleTimer(
        budget_.rate_limiter.Reserve(size, environment_.GetTime()),
        std::bind_front(&Download::FetchNextChunk, shared_from_this(), size));
  }

  void FetchNextChunk(uint64_t size) {
    if (!status_.ok()) return;
    is_fetch_scheduled_ = false;
    FetchChunk(requested_bytes_, size);
    requested_bytes_ += size;
    ScheduleFetch();
  }

  void FetchChunk(uint64_t offset, uint64_t size) {
    if (!status_.ok()) return;
    proto::FetchCopyRequest request;
    request.set_copy_id(copy_id_);
    request.set_offset(offset);
    request.set_size(size);
    environment_.rpc_client.Call<proto::FetchCopyResponse>(
        call_options_, proto::METHOD_FETCH_COPY, request, {},
        std::bind_front(&Download::OnChunkFetched, shared_from_this(), offset, size,
                        environment_.GetTime()));
  }

  // A new copy would lose the unfinished extent, which may take as long as all others.
  bool ShouldRetryFetch(const absl::Status& status) const {
    return absl::IsUnavailable(status) && !rpc::WasConnectionRefused(status) && large_tablet_id_ &&
           environment_.GetTime() - last_chunk_time_ <
               std::min(last_chunk_time_ - start_time_, kMaxFetchRetryDuration);
  }

  void OnChunkFetched(uint64_t offset, uint64_t size, MonotonicTime request_time,
                      absl::StatusOr<rpc::Reply<proto::FetchCopyResponse>> reply) {
    if (!status_.ok()) return;
    if (ShouldRetryFetch(reply.status())) {
      environment_.runtime.executor.ScheduleTimer(
          environment_.GetTime() + kFetchRetryDelay,
          std::bind_front(&Download::FetchChunk, shared_from_this(), offset, size));
      return;
    }
    if (!reply.ok() || reply->attachment.size() != size) {
      status_ = reply.ok() ? absl::InternalError("a chunk has the wrong size") : reply.status();
      if (!is_writing_) Finish();
      return;
    }
    last_chunk_time_ = environment_.GetTime();
    environment_.runtime.metrics.GetMetric("copy_bytes_received_total")
        .Add(static_cast<int64_t>(size));
    if (large_tablet_id_) {
      callbacks_.on_large_tablet_progress(large_tablet_id_, static_cast<uint32_t>(size));
    }
    const bool is_slow = environment_.GetTime() - request_time > kSlowFetchDuration;
    window_chunk_count_ = std::clamp(is_slow ? window_chunk_count_ - 1 : window_chunk_count_ + 1,
                                     kMinWindowChunkCount, kMaxWindowChunkCount);
    fetched_chunks_.emplace(offset, std::move(reply->attachment));
    if (!is_writing_) WriteNextChunk();
  }

  void WriteNextChunk() {
    auto entry = fetched_chunks_.extract(written_bytes_);
    if (!entry) return;
    is_writing_ = true;
    const uint64_t end_offset = written_bytes_ + entry.mapped().size();
    budget_.workers.RunChunk(
        [this, chunk = std::move(entry.mapped())] { return assembler_->WriteChunk(chunk.view()); },
        std::bind_front(&Download::OnChunkWritten, shared_from_this(), end_offset));
  }

  void OnChunkWritten(uint64_t end_offset, const absl::Status& status) {
    is_writing_ = false;
    budget_.unwritten_bytes -= end_offset - written_bytes_;
    written_bytes_ = end_offset;
    status_.Update(status);
    if (!status_.ok() || written_bytes_ == total_bytes_) return Finish();
    WriteNextChunk();
    ScheduleFetch();
  }

  // No write is in progress.
  void Finish() {
    budget_.unwritten_bytes -= total_bytes_ - written_bytes_;
    proto::EndCopyRequest end_request;
    end_request.set_copy_id(copy_id_);
    absl::StatusOr<DownloadedCopy> result;
    if (status_.ok()) {
      result = assembler_->TakeCopy();
      for (const TabletId tablet_id : result->corrupt_tablet_ids) {
        environment_.runtime.metrics.CountEvent("copy_checksum_failures_total");
        end_request.add_corrupt_tablet_ids(tablet_id.value());
      }
    } else {
      result = status_;
      if (IsResumable(status_)) {
        callbacks_.on_interrupted({assembler_->ListIntactExtents(), start_time_, last_chunk_time_});
      }
    }
    assembler_.reset();
    environment_.rpc_client.Call<proto::EndCopyResponse>(
        call_options_, proto::METHOD_END_COPY, end_request, {}, [](const auto& /*reply*/) {});
    callbacks_.on_done(std::move(result));
  }

  HostEnvironment& environment_;
  PeerTransport& transport_;
  storage::ExtentStore& extent_store_;
  DownloadBudget& budget_;
  const rpc::CallOptions call_options_;
  const uint64_t chunk_bytes_;
  DownloadCallbacks callbacks_;
  HeldExtents held_extents_;  // Until the manifest arrives.
  uint64_t copy_id_ = 0;
  std::optional<CopyAssembler> assembler_;  // Belongs to the worker while `is_writing_`.
  absl::Status status_;                     // The first error.
  TabletId large_tablet_id_;
  const MonotonicTime start_time_ = environment_.GetTime();
  MonotonicTime last_chunk_time_ = start_time_;
  uint64_t window_chunk_count_ = kMinWindowChunkCount;
  uint64_t total_bytes_ = 0;
  uint64_t requested_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  std::map<uint64_t, SharedBuffer> fetched_chunks_;  // By offset, until they are written.
  bool is_fetch_scheduled_ = false;
  bool is_writing_ = false;
};

}  // namespace

bool IsResumable(const absl::Status& status) {
  return !absl::IsDataLoss(status) && !absl::IsResourceExhausted(status);
}

void DownloadCopy(const ReplicaDependencies& dependencies, storage::ExtentStore& extent_store,
                  DownloadBudget& budget, ServerId source_id,
                  const proto::BeginCopyRequest& request, HeldExtents held_extents,
                  DownloadCallbacks callbacks) {
  std::make_shared<Download>(dependencies, extent_store, budget, source_id, std::move(callbacks))
      ->Begin(request, std::move(held_extents));
}

}  // namespace nyala::replication
