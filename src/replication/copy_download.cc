#include "replication/copy_download.h"

#include <algorithm>

#include "base/check.h"
#include "replication/peer_transport.h"
#include "replication/server_state.h"

namespace nyala::replication {
namespace {

// A silent source fails much sooner. This bounds a source that answers pings but makes no progress.
constexpr Duration kCallTimeout = 60s;

// One step runs at a time, and its callback keeps the download alive.
class Download : public std::enable_shared_from_this<Download> {
 public:
  Download(HostContext& context, ByteRateLimiter& rate_limiter, ServerId source_id,
           DownloadCallback on_done)
      : context_(context),
        rate_limiter_(rate_limiter),
        call_options_{.address = context.server_state->GetAddress(source_id),
                      .cluster_id = context.server_state->cluster_id(),
                      .server_id = source_id,
                      .timeout = kCallTimeout,
                      .lane = rpc::Lane::kBulk},
        on_done_(std::move(on_done)) {}

  void Begin(const proto::BeginCopyRequest& request) {
    context_.rpc_client.Call<proto::BeginCopyResponse>(
        call_options_, proto::METHOD_BEGIN_COPY, request, {},
        std::bind_front(&Download::OnBegun, shared_from_this()));
  }

 private:
  void OnBegun(absl::StatusOr<rpc::Reply<proto::BeginCopyResponse>> reply) {
    if (!reply.ok()) {
      on_done_(absl::IsResourceExhausted(reply.status())
                   ? absl::AbortedError(reply.status().message())
                   : reply.status());
      return;
    }
    manifest_ = std::move(reply->message);
    for (const proto::Checkpoint& checkpoint : manifest_.checkpoints()) {
      for (const proto::Checkpoint::Extent& extent : checkpoint.extents()) {
        extent_sizes_.push_back(extent.size());
        total_bytes_ += extent.size();
      }
    }
    if (extent_sizes_.empty()) {
      Finish(std::vector<storage::ExtentRef>());
      return;
    }
    writer_ = context_.extent_store->CreateFileWriter();
    OnChunkWritten(WriteChunk({}));
  }

  void OnChunkWritten(const absl::Status& status) {
    if (!status.ok()) {
      Finish(status);
    } else if (fetched_bytes_ == total_bytes_) {
      ComputeOnWorker(
          context_.runtime.executor, WorkQueue::kBackground, [this] { return writer_->Finish(); },
          std::bind_front(&Download::Finish, shared_from_this()));
    } else {
      context_.runtime.executor.ScheduleTimer(
          rate_limiter_.Reserve(GetChunkBytes(), context_.GetTime()),
          std::bind_front(&Download::FetchChunk, shared_from_this()));
    }
  }

  uint64_t GetChunkBytes() const {
    return std::min(context_.options.copy_chunk_bytes, total_bytes_ - fetched_bytes_);
  }

  void FetchChunk() {
    proto::FetchCopyRequest request;
    request.set_copy_id(manifest_.copy_id());
    request.set_offset(fetched_bytes_);
    request.set_size(GetChunkBytes());
    context_.rpc_client.Call<proto::FetchCopyResponse>(
        call_options_, proto::METHOD_FETCH_COPY, request, {},
        std::bind_front(&Download::OnChunkFetched, shared_from_this()));
  }

  void OnChunkFetched(absl::StatusOr<rpc::Reply<proto::FetchCopyResponse>> reply) {
    if (!reply.ok() || reply->attachment.size() != GetChunkBytes()) {
      Finish(reply.ok() ? absl::InternalError("a chunk has the wrong size") : reply.status());
      return;
    }
    fetched_bytes_ += reply->attachment.size();
    context_.runtime.metrics.GetMetric("copy_bytes_received_total")
        .Add(static_cast<int64_t>(reply->attachment.size()));
    ComputeOnWorker(
        context_.runtime.executor, WorkQueue::kBackground,
        [this, chunk = std::move(reply->attachment)] { return WriteChunk(chunk.view()); },
        std::bind_front(&Download::OnChunkWritten, shared_from_this()));
  }

  // Blocks, unless `chunk` is empty.
  absl::Status WriteChunk(std::string_view chunk) {
    for (; extent_index_ < extent_sizes_.size(); ++extent_index_) {
      uint64_t& missing_bytes = extent_sizes_[extent_index_];
      const std::string_view part = chunk.substr(0, missing_bytes);
      if (!part.empty()) NYALA_RETURN_IF_ERROR(writer_->Append(part));
      chunk.remove_prefix(part.size());
      missing_bytes -= part.size();
      if (missing_bytes > 0) break;
      writer_->EndExtent();
    }
    return absl::OkStatus();
  }

  void Finish(const absl::StatusOr<std::vector<storage::ExtentRef>>& extents) {
    proto::EndCopyRequest end_request;
    end_request.set_copy_id(manifest_.copy_id());
    absl::StatusOr<DownloadedCopy> result =
        extents.ok() ? absl::StatusOr<DownloadedCopy>(VerifyCheckpoints(*extents, end_request))
                     : extents.status();
    context_.rpc_client.Call<proto::EndCopyResponse>(call_options_, proto::METHOD_END_COPY,
                                                     end_request, {}, [](const auto& /*reply*/) {});
    for (const proto::ServerAddress& address : manifest_.addresses()) {
      context_.transport->SetAddressIfUnknown(address);
    }
    on_done_(std::move(result));
  }

  // Compares the checksums of what was written here with those from when the source wrote it.
  DownloadedCopy VerifyCheckpoints(const std::vector<storage::ExtentRef>& extents,
                                   proto::EndCopyRequest& end_request) {
    DownloadedCopy copy{.shared_state = std::move(*manifest_.mutable_shared_state())};
    for (const uint64_t tablet_id : manifest_.postponed_tablet_ids()) {
      copy.postponed_tablet_ids.emplace_back(tablet_id);
    }
    auto extent = extents.begin();
    for (proto::Checkpoint& record : *manifest_.mutable_checkpoints()) {
      StoredCheckpoint checkpoint{.record = std::move(record)};
      bool is_intact = true;
      for (const proto::Checkpoint::Extent& expected : checkpoint.record.extents()) {
        is_intact &= (*extent)->location().checksum == expected.checksum();
        checkpoint.extents.push_back(*extent++);
      }
      if (is_intact) {
        copy.checkpoints.push_back(std::move(checkpoint));
      } else {
        context_.runtime.metrics.CountEvent("copy_checksum_failures_total");
        end_request.add_corrupt_tablet_ids(checkpoint.record.tablet_id());
      }
    }
    return copy;
  }

  HostContext& context_;
  ByteRateLimiter& rate_limiter_;
  const rpc::CallOptions call_options_;
  DownloadCallback on_done_;
  proto::BeginCopyResponse manifest_;
  std::unique_ptr<storage::ExtentFileWriter> writer_;
  std::vector<uint64_t> extent_sizes_;  // What is still to be written of each.
  size_t extent_index_ = 0;
  uint64_t total_bytes_ = 0;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace

void DownloadCopy(HostContext& context, ByteRateLimiter& rate_limiter, ServerId source_id,
                  const proto::BeginCopyRequest& request, DownloadCallback on_done) {
  std::make_shared<Download>(context, rate_limiter, source_id, std::move(on_done))->Begin(request);
}

}  // namespace nyala::replication
