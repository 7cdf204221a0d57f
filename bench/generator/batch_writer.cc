#include "generator/batch_writer.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace nyala::bench {
namespace {

constexpr uint32_t kPreloadBatchRows = 2000;
// A batch is built this much per row ahead of its start, so that building it is not latency.
constexpr double kBuildSecondsPerRow = 500e-9;

}  // namespace

BatchWriter::BatchWriter(RunContext& context, TableState& table, uint32_t owner,
                         std::unique_ptr<TableClient> client)
    : context_(context),
      table_(table),
      owner_(owner),
      random_(context.DeriveSeed(table.model.spec().name, owner)),
      client_(std::move(client)) {
  const TableSpec& spec = table.model.spec();
  double writer_share = 1.0 / spec.writer_count;
  if (table.model.IsAppendOnly(owner)) {
    table.ledger.appends[owner] = std::make_unique<AppendLedger>();
  } else {
    table.ledger.versions[owner] = std::make_unique<VersionLedger>(spec.GetKeysPerWriter());
    double total_weight = 0;
    for (uint32_t index = 0; index < spec.writer_count; ++index) {
      total_weight += KeyDistribution(spec, index).weight();
    }
    keys_.emplace(spec, owner);
    writer_share = keys_->weight() / total_weight;
  }
  rows_per_second_ = context.workload.writers.rows_per_second * spec.row_share * writer_share;
}

absl::Status BatchWriter::Preload() {
  std::mutex mutex;
  absl::Status status;
  const uint32_t total_row_count = table_.model.GetPreloadRowsPerWriter();
  for (uint32_t first_index = 0; first_index < total_row_count; first_index += kPreloadBatchRows) {
    std::vector<uint32_t> indexes(std::min(kPreloadBatchRows, total_row_count - first_index));
    std::iota(indexes.begin(), indexes.end(), first_index);
    PreparedWrite write = keys_ ? PrepareOverwrite(table_, owner_, WriteKind::kUpsert, indexes)
                                : PrepareAppend(table_, owner_, indexes.size());
    pending_.WaitUntilBelow(context_.workload.writers.max_pending_batches);
    if (const std::scoped_lock lock(mutex); !status.ok()) break;
    pending_.Increment();
    client_->Write(write.kind, std::move(write.rows),
                   [&, update_ledger =
                           std::move(write.update_ledger)](const absl::StatusOr<uint64_t>& result) {
                     update_ledger(result);
                     {
                       const std::scoped_lock lock(mutex);
                       status.Update(result.status());
                     }
                     pending_.Decrement();
                   });
  }
  pending_.WaitUntilBelow(1);
  return status;
}

void BatchWriter::Run() {
  if (context_.workload.writers.closed_loop) {
    RunClosedLoop();
  } else if (rows_per_second_ > 0) {
    RunOpenLoop();
  }
  pending_.WaitUntilBelow(1);
}

void BatchWriter::RunOpenLoop() {
  const WriterSpec& spec = context_.workload.writers;
  const double batches_per_second =
      rows_per_second_ / GetLogUniformMean(spec.min_batch_rows, spec.max_batch_rows);
  for (double start_time = context_.clock.first_request_time();;) {
    start_time += random_.DrawInterval(batches_per_second);
    const uint32_t row_count = DrawRowCount();
    if (!context_.clock.WaitUntil(start_time - row_count * kBuildSecondsPerRow)) return;
    if (context_.DropIfExpired(RequestKind::kWrite, start_time)) continue;
    PreparedWrite write = PrepareBatch(row_count, start_time);
    context_.clock.WaitUntil(start_time);
    SendTimedWrite(context_, *client_, std::move(write), RequestKind::kWrite, start_time, pending_);
  }
}

void BatchWriter::RunClosedLoop() {
  while (context_.clock.WaitUntil(std::max(context_.clock.GetTime(), 0.0))) {
    PreparedWrite write = PrepareBatch(DrawRowCount(), context_.clock.GetTime());
    pending_.WaitUntilBelow(context_.workload.writers.max_pending_batches);
    SendTimedWrite(context_, *client_, std::move(write), RequestKind::kWrite,
                   context_.clock.GetTime(), pending_);
  }
}

uint32_t BatchWriter::DrawRowCount() {
  const WriterSpec& spec = context_.workload.writers;
  return random_.DrawLogUniform(spec.min_batch_rows, spec.max_batch_rows);
}

PreparedWrite BatchWriter::PrepareBatch(uint32_t row_count, double start_time) {
  if (keys_) return PrepareShipments(row_count, start_time);
  if (table_.model.is_rolling()) {
    table_.ledger.appends[owner_]->SkipToIndex(table_.model.GetMinAppendIndex(start_time));
  }
  return PrepareAppend(table_, owner_, row_count);
}

PreparedWrite BatchWriter::PrepareShipments(uint32_t row_count, double start_time) {
  const VersionLedger& ledger = *table_.ledger.versions[owner_];
  const TableSpec& spec = table_.model.spec();
  const double fraction = random_.DrawFraction();
  WriteKind kind = fraction < spec.update_fraction ? WriteKind::kUpdate : WriteKind::kDelete;
  // Updates and deletes need existing keys. Key 0 is their last resort, and is never deleted.
  if (fraction >= spec.update_fraction + spec.delete_fraction || !ledger.WillExist(0)) {
    kind = WriteKind::kUpsert;
  }
  std::vector<uint32_t> indexes(row_count);
  for (uint32_t& index : indexes) index = keys_->DrawIndex(random_, start_time);
  if (fraction >= 1 - spec.replay_fraction && ledger.GetConfirmedVersion(0).base > 0) {
    for (uint32_t& index : indexes) {
      while (ledger.GetConfirmedVersion(index).base == 0) index /= 2;
    }
    return PrepareReplay(table_, owner_, indexes);
  }
  for (uint32_t& index : indexes) {
    while (kind != WriteKind::kUpsert && !ledger.WillExist(index)) index /= 2;
  }
  if (kind == WriteKind::kDelete) {
    std::sort(indexes.begin(), indexes.end());
    indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
    if (indexes.back() == 0) {
      kind = WriteKind::kUpsert;
    } else {
      std::erase(indexes, 0);
    }
  }
  return PrepareOverwrite(table_, owner_, kind, indexes);
}

}  // namespace nyala::bench
