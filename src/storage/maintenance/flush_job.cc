#include "storage/maintenance/flush_job.h"

#include "base/check.h"
#include "storage/memtable/row_transposer.h"

namespace nyala::storage {
namespace {

// The rows of a batch stay in the processor's first-level cache while their columns are transposed.
constexpr size_t kBatchRowCount = 64;

// Feeds memtable rows to a SegmentWriter.
class RowAppender {
 public:
  RowAppender(SegmentWriter& writer, SegmentKind kind, const schema::Schema& schema)
      : writer_(writer), schema_(schema) {
    writer.StartSegment(kind, schema);
  }

  void AppendRow(const SortedVersion& row, Timestamp span) {
    const Version& version = *row.version;
    PrefetchBytes(version.value, version.value_size);
    rows_[row_count_] = &version;
    spans_[row_count_++] = static_cast<int64_t>(span);
    const bool is_block_full = writer_.ReserveRow(version.key_size + version.value_size);
    if (is_block_full || row_count_ == kBatchRowCount) TransposeBatch();
    if (is_block_full) writer_.WriteBlock();
  }

  void EndSegment(std::vector<SegmentFile::PendingSegment>& outputs) {
    if (row_count_ != 0) TransposeBatch();
    if (const auto segment = writer_.EndSegment()) outputs.push_back(*segment);
  }

 private:
  void TransposeBatch() {
    const VersionSpan rows(rows_.data(), std::exchange(row_count_, 0));
    const std::span<ColumnVector> columns = writer_.columns();
    TransposeKeys(rows, columns[kKeyColumn]);
    std::copy_n(spans_.data(), rows.size(), columns[kSpanColumn].ExtendIntegers(rows.size()));
    int64_t* begins = columns[kBeginColumn].ExtendIntegers(rows.size());
    int64_t* tombstones = columns[kTombstoneColumn].ExtendIntegers(rows.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      begins[index] = static_cast<int64_t>(rows[index]->timestamp);
      tombstones[index] = rows[index]->is_tombstone;
    }
    for (size_t column_index = 0; column_index < schema_.column_count(); ++column_index) {
      TransposeColumn(schema_, column_index, rows, columns[kSystemColumnCount + column_index]);
    }
  }

  SegmentWriter& writer_;
  const schema::Schema& schema_;
  std::array<const Version*, kBatchRowCount> rows_{};
  std::array<int64_t, kBatchRowCount> spans_{};
  size_t row_count_ = 0;
};

template <typename Visit>
void VisitVersions(std::span<const SortedVersion> versions, Visit visit) {
  constexpr size_t kPrefetchDistance = 16;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (index + kPrefetchDistance < versions.size()) {
      PrefetchBytes(versions[index + kPrefetchDistance].version, kCacheLineBytes);
    }
    visit(versions[index]);
  }
}

void FlushMemtable(const Memtable& memtable, bool keeps_tombstones, FlushTask& task,
                   SegmentWriter& writer) {
  const auto index = memtable.GetSortedVersions(memtable.version_count());
  const auto is_history = [&](const SortedVersion& row) {
    return row.end != kNeverSuperseded &&
           (row.version->is_tombstone == 0 || task.keeps_history_tombstones) &&
           row.end > std::max(row.begin, task.history_floor);
  };
  keeps_tombstones |= memtable.schema()->version_column_index().has_value();
  bool has_history = false;
  Timestamp first_timestamp = kNeverSuperseded;
  RowAppender live(writer, SegmentKind::kLive, *memtable.schema());
  writer.SetLayout({memtable.memory_bytes()});
  VisitVersions(index->versions, [&](const SortedVersion& row) {
    first_timestamp = std::min(first_timestamp, row.begin);
    has_history |= is_history(row);
    if (row.end != kNeverSuperseded) return;
    if (row.version->is_tombstone == 0 || keeps_tombstones)
      live.AppendRow(row, row.begin - first_timestamp);
    first_timestamp = kNeverSuperseded;
  });
  live.EndSegment(task.outputs);
  if (!has_history) return;

  RowAppender history(writer, SegmentKind::kHistory, *memtable.schema());
  VisitVersions(index->versions, [&](const SortedVersion& row) {
    if (is_history(row)) history.AppendRow(row, row.end - row.begin);
  });
  history.EndSegment(task.outputs);
}

}  // namespace

uint64_t FlushTask::GetMemoryBytes() const {
  uint64_t bytes = 0;
  for (const auto& memtable : memtables) bytes += memtable->memory_bytes();
  return bytes;
}

absl::Status FlushJob::Run() {
  SegmentWriter writer(segment_options_, file_, resources_->caches);
  for (FlushTask& task : tasks_) {
    task.outputs.clear();
    for (const auto& memtable : task.memtables) {
      if (*task.is_cancelled) break;
      FlushMemtable(*memtable, task.has_older_segments || !task.outputs.empty(), task, writer);
      NYALA_RETURN_IF_ERROR(file_.status());
    }
  }
  return file_.Finish();
}

}  // namespace nyala::storage
