#include "storage/maintenance/delete_vector_job.h"

#include <algorithm>
#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/check.h"
#include "storage/maintenance/garbage_counter.h"
#include "storage/segment/delete_vector_finder.h"

namespace nyala::storage {
namespace {

constexpr uint64_t kCopyChunkBytes = 256 * kKiB;
// A disk read takes about as long as the join of this many rows.
constexpr int64_t kReadCostInRows = 4096;
// A smaller segment keeps its chunks after its last block, which older blocks may still need.
constexpr size_t kMaxRetainedBlockCount = 16;

}  // namespace

// Visits the blocks of all live segments in the order of their last keys, so that each part of a
// newer segment is read once for all older ones.
class DeleteVectorJob::TabletJoin {
 public:
  // `file` is null if no vector is written.
  TabletJoin(const DeleteVectorTask& task, DeleteVectorFile* file)
      : contents_(*task.contents),
        history_floor_(task.history_floor),
        file_(file),
        readers_(CreateLiveReaders(contents_)),
        finder_(contents_, readers_) {}

  absl::Status OpenSegments() {
    for (SegmentReader& reader : readers_) {
      reader.EnableChunkReads();
      reader.DisableCacheInsertions();
      NYALA_RETURN_IF_ERROR(reader.LoadIndex());
      const GarbageCounter::Settings settings{
          *contents_.schema, history_floor_,
          contents_.resources->options.segment.string_page_bytes};
      cursors_.push_back({reader.index().blocks, GarbageCounter(reader, settings)});
      if (file_ != nullptr) cursors_.back().writer.emplace(*file_);
    }
    return absl::OkStatus();
  }

  // Returns the block's row count, or 0 if no block remains.
  absl::StatusOr<uint32_t> JoinNextBlock() {
    Cursor* next = nullptr;
    for (Cursor& cursor : cursors_) {
      if (cursor.blocks.empty()) continue;
      if (next == nullptr || cursor.blocks[0].last_key < next->blocks[0].last_key) next = &cursor;
    }
    if (next == nullptr) return 0;
    const BlockEntry& block = next->blocks[0];
    next->blocks = next->blocks.subspan(1);
    const size_t segment_index = next - cursors_.data();
    const SegmentClip* clip = readers_[segment_index].segment().summary.clip.get();
    DeleteVector vector;
    if (clip == nullptr || clip->OverlapsKeys(block.first_key, block.last_key)) {
      NYALA_ASSIGN_OR_RETURN(vector, finder_.ComputeVectorWithEnds(segment_index, block));
    }
    NYALA_RETURN_IF_ERROR(next->counter.AddBlock(block, vector));
    if (next->writer) next->writer->AddBlock(block, vector);
    if (next->blocks.empty() &&
        readers_[segment_index].index().blocks.size() > kMaxRetainedBlockCount) {
      readers_[segment_index].ReleaseChunks();
    }
    return block.row_count;
  }

  void AppendResults(std::vector<SegmentResult>& results) {
    const Timestamp timestamp = contents_.last_timestamp;
    for (size_t index = 0; index < cursors_.size(); ++index) {
      Cursor& cursor = cursors_[index];
      results.push_back({contents_.segments->live[index],
                         cursor.counter.GetGarbage(timestamp),
                         {.complete_through = timestamp}});
      if (cursor.writer) results.back().vectors.groups = cursor.writer->EndSegment();
    }
    const std::optional<size_t> extent_index = file_ != nullptr ? file_->EndExtent() : std::nullopt;
    for (SegmentResult& result : std::span(results).last(cursors_.size())) {
      if (!result.vectors.groups.empty()) result.extent_index = extent_index;
    }
  }

 private:
  struct Cursor {
    std::span<const BlockEntry> blocks;  // Those that remain.
    GarbageCounter counter;
    std::optional<DeleteVectorWriter> writer;
  };

  const TabletContents& contents_;
  const Timestamp history_floor_;
  DeleteVectorFile* const file_;
  std::vector<SegmentReader> readers_;
  DeleteVectorFinder finder_;
  std::vector<Cursor> cursors_;  // Of each of `readers_`.
};

DeleteVectorJob::DeleteVectorJob(ExtentStore& extent_store, std::vector<DeleteVectorTask> tasks)
    : extent_store_(extent_store),
      writes_vectors_(!extent_store.GetSpaceBudget().is_low),
      tasks_(std::move(tasks)),
      file_(extent_store) {}

DeleteVectorJob::~DeleteVectorJob() = default;

bool DeleteVectorJob::RunStep(uint64_t max_row_count) {
  remaining_row_count_ = static_cast<int64_t>(max_row_count);
  while (task_results_.size() < tasks_.size()) {
    DeleteVectorTask& task = tasks_[task_results_.size()];
    absl::StatusOr<bool> is_complete = true;
    if (!*task.is_cancelled) {
      is_complete =
          task.action == DeleteVectorAction::kUpdate ? ContinueUpdate(task) : RelocateVectors(task);
    }
    if (is_complete.value_or(true)) {
      task_results_.push_back({task.contents->store_id, is_complete.status()});
      file_.EndExtent();  // Drops the bytes of a task that has failed.
      join_.reset();
      task.contents.reset();
    }
    if (remaining_row_count_ < 0) return false;
  }
  extents_ = file_.Finish();
  return true;
}

absl::StatusOr<bool> DeleteVectorJob::ContinueUpdate(const DeleteVectorTask& task) {
  if (!join_) {
    // The store's last timestamp may be that of a memtable, whose rows are not joined.
    Timestamp& timestamp = task.contents->last_timestamp = 0;
    for (const SegmentRef& segment : task.contents->segments->live) {
      timestamp = std::max(timestamp, segment->summary.max_timestamp);
    }
    join_ = std::make_unique<TabletJoin>(task, writes_vectors_ ? &file_ : nullptr);
    remaining_row_count_ -= kReadCostInRows * std::ssize(task.contents->segments->live);
    NYALA_RETURN_IF_ERROR(join_->OpenSegments());
  }
  NYALA_ASSIGN_OR_RETURN(const uint32_t row_count, join_->JoinNextBlock());
  remaining_row_count_ -= row_count;
  if (row_count == 0) join_->AppendResults(segment_results_);
  return row_count == 0;
}

absl::StatusOr<bool> DeleteVectorJob::RelocateVectors(const DeleteVectorTask& task) {
  absl::flat_hash_map<ExtentRef, std::optional<size_t>> copy_indexes;
  PodBuffer<char> buffer;
  for (const SegmentRef& segment : task.contents->segments->live) {
    const StoredDeleteVectorsRef vectors = segment->delete_vectors.GetVectors();
    if (!AreInSparseFile(vectors, extent_store_)) continue;
    if (!writes_vectors_) {
      segment->delete_vectors.DiscardVectors(vectors);
      continue;
    }
    if (!copy_indexes.contains(vectors->extent)) {
      const uint64_t size = vectors->extent->location().size;
      for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
        buffer.Resize(std::min(kCopyChunkBytes, size - offset));
        NYALA_RETURN_IF_ERROR(vectors->extent->Read(offset, buffer, CacheMode::kRandom));
        file_.AppendBytes(AsStringView(buffer));
        remaining_row_count_ -= kReadCostInRows;
      }
      copy_indexes[vectors->extent] = file_.EndExtent();
    }
    segment_results_.push_back({segment, std::nullopt, *vectors, copy_indexes[vectors->extent]});
  }
  return true;
}

void DeleteVectorJob::InstallResults() {
  for (SegmentResult& result : segment_results_) {
    const SegmentRef segment = result.segment.lock();
    if (!segment) continue;
    if (result.garbage) segment->garbage = *result.garbage;
    if (!writes_vectors_ || !extents_.ok()) continue;
    if (result.extent_index) result.vectors.extent = (*extents_)[*result.extent_index];
    segment->delete_vectors.SetVectors(
        std::make_shared<StoredDeleteVectors>(std::move(result.vectors)));
  }
}

}  // namespace nyala::storage
