// Reads and verifies the parts of one segment.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "storage/encoding/column_vector.h"
#include "storage/segment/fingerprint_index.h"
#include "storage/segment/key_filter.h"
#include "storage/segment/key_slice.h"
#include "storage/segment/segment.h"
#include "storage/segment/segment_caches.h"
#include "storage/segment/segment_index.h"

namespace nyala::storage {

// Serves one operation on one thread; the methods block. Damaged bytes give DataLoss. The segment
// and the caches must outlive it.
class SegmentReader {
 public:
  using DirectoryRef = std::shared_ptr<const BlockDirectory>;
  using PageRef = std::shared_ptr<const ColumnVector>;
  using KeyFilterRef = std::shared_ptr<const KeyFilter>;

  // Reading this much costs about as much as a second system call, so such a segment is read whole.
  static constexpr uint64_t kSmallSegmentBytes = 16 * kKiB;

  SegmentReader(const Segment& segment, SegmentCaches& caches)
      : segment_(&segment), caches_(&caches) {}

  // For a merge, which reads and verifies every stored byte once.
  static SegmentReader CreateForSinglePass(const Segment& segment, SegmentCaches& caches);

  // Precedes the methods below. Repeating it costs nothing.
  absl::Status LoadIndex();

  const Segment& segment() const { return *segment_; }
  const SegmentIndex& index() const { return *index_; }

  // Returns the position of `column`, or nullopt if the segment is older than it.
  absl::StatusOr<std::optional<uint32_t>> FindColumn(const schema::Column& column) const;

  // These go through the caches. `column` is a position in index().columns.
  absl::StatusOr<DirectoryRef> GetDirectory(const BlockEntry& block);
  absl::StatusOr<PageRef> GetPage(uint32_t column, const PageEntry& page,
                                  const CacheHint* hint = nullptr);
  absl::StatusOr<PageRef> GetSystemPage(const BlockDirectory& directory, SystemColumn column) {
    return GetPage(column, directory.GetPages(column)[0], directory.FindPageHint(column));
  }
  absl::StatusOr<PageRef> GetSystemPage(const BlockEntry& block, SystemColumn column);

  // Both replace the block's cached filter. The first needs a stored one, and keeps only its row
  // group table unless it `keeps_words`.
  absl::StatusOr<KeyFilterRef> LoadKeyFilter(const BlockEntry& block, bool keeps_words);
  void ComputeKeyFilter(const BlockEntry& block, const ColumnVector& keys) const;

  // Appends the fingerprints of the keys of the rows [first_row, end_row) of a live block.
  // Calls `load_keys` for its key page if they are neither stored nor cached.
  absl::Status AppendFingerprints(
      const BlockEntry& block, uint32_t first_row, uint32_t end_row,
      absl::FunctionRef<absl::StatusOr<const ColumnVector*>()> load_keys,
      PodBuffer<Fingerprint>& output);
  // These read nothing from the disk.
  DirectoryRef FindCachedDirectory(const BlockEntry& block) const;
  KeyFilterRef FindCachedKeyFilter(const BlockEntry& block) const;
  PageRef FindCachedPage(const PageEntry& page, const CacheHint* hint) const {
    return caches_->pages.Find<ColumnVector>(cache_keys().GetRangeKey(page.bytes), hint);
  }
  // The answer is as of the chunk's last use.
  bool IsInCachedChunk(const ByteRange& range) const;
  // Likewise. False also for an invalid range, whose read fails at once.
  bool NeedsDiskRead(const ByteRange& range) const;

  // These cache nothing that they decode. `output` is replaced, and is not narrowed.
  absl::StatusOr<BlockDirectory> ReadDirectory(const BlockEntry& block);
  absl::Status ReadPage(uint32_t column, const PageEntry& page, ColumnVector& output);
  absl::Status DecodePage(uint32_t column, const PageEntry& page, std::string_view bytes,
                          ColumnVector& output) const;
  absl::Status ReadColumn(const BlockDirectory& directory, uint32_t column, ColumnVector& output);
  // Reads only the pages that have one of `rows`, which ascend and are not empty. The cells of the
  // other pages are empty strings.
  absl::Status ReadColumnRows(const BlockDirectory& directory, uint32_t column,
                              std::span<const uint32_t> rows, ColumnVector& output);

  // The caller will need most of [begin, end), so the first read within it reads the rest of it.
  // If `is_sequential`, the caller will also need most of what follows it in the segment.
  void SetReadAhead(uint64_t begin, uint64_t end, bool is_sequential = false) {
    is_read_ahead_sequential_ = is_sequential;
    read_ahead_begin_ = begin;
    read_ahead_end_ = end;
  }

  // The caller will read most blocks of a stripe, so a chunk is read whole at its first use.
  void EnableChunkReads() { reads_chunks_ = true; }
  // The reader then uses what is cached, but adds only the index. It also bypasses the page cache.
  void DisableCacheInsertions() {
    inserts_into_caches_ = false;
    cache_mode_ = GetSinglePassCacheMode(*segment_->extent);
  }
  // The parts of a damaged chunk are then read and verified separately.
  void TolerateDamagedChunks() { tolerates_damaged_chunks_ = true; }
  // Each read from the disk is then subtracted from `remaining_bytes`, or gives ResourceExhausted.
  void SetReadBudget(uint64_t& remaining_bytes) { read_budget_bytes_ = &remaining_bytes; }

  uint32_t disk_read_count() const { return disk_read_count_; }
  SegmentCacheKeys cache_keys() const { return {segment_->cache_id}; }
  SegmentCaches& caches() const { return *caches_; }

  // The result is valid until the next read. If `is_result_cached` by the caller, its chunk is not.
  absl::StatusOr<std::string_view> ReadVerified(const ByteRange& range,
                                                bool is_result_cached = false);

  // Serves the next reads from `bytes`, which the caller has read at `offset` and not verified.
  void AdoptBuffer(uint64_t offset, std::shared_ptr<PodBuffer<char>> bytes) {
    buffer_offset_ = offset;
    buffer_ = std::move(bytes);
    is_buffer_shared_ = true;
  }

  // Frees the bytes that were read. The next read allocates again.
  void ReleaseBuffer() { buffer_.reset(); }
  void ReleaseChunks() {
    held_chunks_.clear();
    last_chunk_.reset();
  }

  // Makes a result of ReadVerified() outlive the next read. It retains all that was read with it.
  SharedBuffer ShareBytes(std::string_view bytes);

  absl::Status MakeDataLossError(const char* problem, uint64_t offset) const;

  // Reads the whole segment with one request, and serves all later reads from memory.
  absl::Status PreloadSegment();

 private:
  struct HeldChunk {
    const ChunkEntry* entry;
    std::shared_ptr<const Chunk> chunk;
  };

  // Sets `last_chunk_`, to null if the chunk is neither in memory nor to be read.
  absl::Status HoldChunk(const ChunkEntry& entry, bool is_result_cached);
  bool AdmitObject(Cache& cache, CacheKey key, uint64_t object_bytes) const {
    return inserts_into_caches_ &&
           (!reads_chunks_ || disk_read_count_ == 0 || cache.SampleAdmission(key, object_bytes));
  }
  template <typename T>
  std::shared_ptr<const T> CacheObject(Cache& cache, CacheKey key, T object,
                                       const CacheHint* hint = nullptr) const {
    return AdmitObject(cache, key, object.GetAllocatedBytes())
               ? cache.Insert(key, std::move(object), hint)
               : std::make_shared<const T>(std::move(object));
  }
  absl::Status ReadExtent(uint64_t offset, std::span<char> target, CacheMode mode);
  absl::Status VerifyBytes(const ByteRange& range, std::string_view bytes) const;
  absl::Status AppendPage(uint32_t column, const PageEntry& page, ColumnVector& output,
                          bool is_result_cached = false);
  absl::Status AppendKeySlice(const KeySlice& slice, const PageEntry& page, ColumnVector& output);

  const Segment* segment_;
  SegmentCaches* caches_;
  uint64_t* read_budget_bytes_ = nullptr;
  CacheMode cache_mode_ = CacheMode::kRandom;
  uint32_t disk_read_count_ = 0;
  bool reads_chunks_ = false;
  bool inserts_into_caches_ = true;
  bool uses_caches_ = true;
  bool tolerates_damaged_chunks_ = false;
  absl::InlinedVector<HeldChunk, 2> held_chunks_;  // Of one stripe, or two adjacent ones.
  std::shared_ptr<const Chunk> last_chunk_;  // Has the bytes of the last read, unless it is null.
  std::shared_ptr<const SegmentIndex> index_;
  std::shared_ptr<const PodBuffer<char>> preloaded_bytes_;
  uint64_t read_ahead_begin_ = 0;
  uint64_t read_ahead_end_ = 0;
  uint64_t buffer_offset_ = 0;
  bool is_read_ahead_sequential_ = false;
  bool is_buffer_shared_ = false;
  std::shared_ptr<PodBuffer<char>> buffer_;  // Null before the first read.
};

// Prepares for the LoadIndex() of each of `segments`.
void PrefetchIndexes(std::span<const SegmentRef> segments);

}  // namespace nyala::storage
