#include "client/read/merged_scan.h"

#include <limits>

#include "base/check.h"
#include "query/batch_conversion.h"
#include "query/final_result.h"
#include "query/first_groups.h"
#include "query/query_evaluator.h"

namespace nyala::client {
namespace {

constexpr int64_t kSplitFactor = 4;
// Ends the splitting if one group alone exceeds the budget.
constexpr int64_t kMaxHashModulus = 1 << 16;

// Its user owns it. A read of partial results does not, because that would be a cycle.
class MergedScan : public ScanStream, public std::enable_shared_from_this<MergedScan> {
 public:
  MergedScan(const ScanServices& services, CachedTable& table, const ScanOptions& options,
             std::shared_ptr<PlannedScan> partials)
      : services_(services),
        table_(table),
        plan_(partials->GetPlan()),
        rescan_options_{
            .timestamp = plan_.timestamp, .timeout = options.timeout, .replicas = options.replicas},
        has_limit_(options.limit.has_value()),
        remaining_row_count_(options.limit.value_or(std::numeric_limits<uint64_t>::max())),
        partials_(std::move(partials)) {
    ResetMerger();
  }

  Timestamp GetTimestamp() const override { return plan_.timestamp; }
  const std::vector<Column>& GetColumns() const override { return plan_.query.result_columns; }

  void ReadBatch(ReadCallback on_done) override {
    if (on_read_) return on_done(absl::FailedPreconditionError("the scan has a read in progress"));
    on_read_ = std::move(on_done);
    ServeRead();
  }

 private:
  void ServeRead() {
    if (!status_.ok()) return FinishRead(status_);
    if (remaining_row_count_ == 0) return FinishRead(std::nullopt);
    if (partials_) {
      return partials_->ReadBatch([weak_self = weak_from_this()](const auto& batch) {
        const auto self = weak_self.lock();
        if (!self) return;
        self->status_ = batch.ok() ? self->MergeBatch(*batch) : batch.status();
        self->ServeRead();
      });
    }
    if (next_row_ < result_.row_count) return FinishRead(TakeRows());
    unread_ranges_.empty() ? FinishRead(std::nullopt) : ScanNextRange();
  }

  // A task of its own, so that a callback which reads again does not recurse.
  void FinishRead(absl::StatusOr<std::optional<ColumnBatch>> result) {
    services_.context.scheduler().Post(
        [on_read = std::exchange(on_read_, nullptr), result = std::move(result)]() mutable {
          on_read(std::move(result));
        });
  }

  absl::Status MergeBatch(const std::optional<ColumnBatch>& batch) {
    const query::CompiledQuery& query = *plan_.query.compiled;
    if (!batch) {
      partials_.reset();
      NYALA_ASSIGN_OR_RETURN(query::Batch merged, merger_->Finish());
      if (has_limit_ && !query.group_column_indexes.empty()) {
        merged =
            query::SelectFirstGroups(query, std::move(merged), first_groups_, remaining_row_count_);
        if (!unread_ranges_.empty()) {
          first_groups_ = std::move(merged);
          return absl::OkStatus();
        }
      }
      NYALA_ASSIGN_OR_RETURN(result_,
                             query::FinalizeResult(query, GetColumns(), std::move(merged)));
      return absl::OkStatus();
    }
    merger_->AddBatch(*batch);
    if (merger_->GetByteCount() > services_.context.options().query_merge_bytes &&
        !query.group_column_indexes.empty() && range_.modulus < kMaxHashModulus) {
      services_.context.runtime().metrics.CountEvent("query_hash_range_splits_total");
      partials_.reset();
      for (int64_t index = 0; index < kSplitFactor; ++index) {
        unread_ranges_.push_back(
            {range_.modulus * kSplitFactor, range_.remainder + index * range_.modulus});
      }
    }
    return absl::OkStatus();
  }

  ColumnBatch TakeRows() {
    const size_t begin = next_row_;
    const size_t end =
        query::FindSliceEnd(result_, begin, services_.context.options().scan_page_bytes);
    next_row_ += std::min<uint64_t>(end - begin, remaining_row_count_);
    remaining_row_count_ -= next_row_ - begin;
    return query::JoinPieces(query::EncodeRows(result_, begin, next_row_), result_.GetKinds());
  }

  // A token names the columns by ID, so a rename between two scans changes nothing.
  void ScanNextRange() {
    range_ = unread_ranges_.back();
    unread_ranges_.pop_back();
    ResetMerger();
    ScanToken token{.schema_version = plan_.table->schema->version(),
                    .spec = plan_.spec,
                    .encoded_query = query::RestrictToHashRange(plan_.encoded_query, range_)};
    OpenTableScan(services_, table_, {rescan_options_, std::move(token)},
                  [self = shared_from_this()](const auto& partials) {
                    self->status_ = partials.status();
                    self->partials_ = partials.value_or(nullptr);
                    self->ServeRead();
                  });
  }

  void ResetMerger() {
    result_ = query::Batch({});
    next_row_ = 0;
    merger_ = std::make_unique<query::QueryEvaluator>(*plan_.query.compiled->final_merge_query);
  }

  const ScanServices services_;
  CachedTable& table_;
  const ScanPlan plan_;
  const ScanOptions rescan_options_;
  const bool has_limit_;
  uint64_t remaining_row_count_;
  query::Batch first_groups_{{}};  // With a limit, those of the ranges that were read.
  std::vector<query::HashRange> unread_ranges_;
  ReadCallback on_read_;
  absl::Status status_;

  // Of the current range.
  query::HashRange range_;
  std::shared_ptr<PlannedScan> partials_;  // Null after the last one.
  std::unique_ptr<query::QueryEvaluator> merger_;
  query::Batch result_{{}};
  size_t next_row_ = 0;
};

}  // namespace

void OpenMergedScan(const ScanServices& services, CachedTable& table, ScanQuery query,
                    ResultCallback<std::shared_ptr<ScanStream>> on_done) {
  if (!query.options.query.IsReduction() || query.options.returns_partial_results) {
    return OpenTableScan(services, table, std::move(query), std::move(on_done));
  }
  ScanOptions options{.limit = query.options.limit,
                      .timeout = query.options.timeout,
                      .replicas = query.options.replicas};
  if (options.limit != 0U) query.options.limit.reset();
  OpenTableScan(services, table, std::move(query),
                [services, &table, options = std::move(options),
                 on_done = std::move(on_done)](const auto& partials) mutable {
                  if (!partials.ok()) return on_done(partials.status());
                  on_done(std::make_shared<MergedScan>(services, table, options, *partials));
                });
}

}  // namespace nyala::client
