#include "client/read/table_scan.h"

#include <algorithm>
#include <deque>
#include <limits>

#include "absl/container/btree_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/strings/str_cat.h"
#include "base/callback_guard.h"
#include "client/read/page_buffer.h"
#include "client/read/scan_cursor.h"
#include "client/read/scan_planner.h"
#include "client/rows/value_format.h"
#include "proto/tserver_scan.pb.h"

namespace nyala::client {
namespace {

using proto::TabletError;

// Up to this limit, an ordered scan would discard most of a page of whole blocks.
constexpr uint64_t kMaxShortScanRowCount = 512;

// Whether each planned tablet has only higher primary keys than the previous one.
bool AreTabletsInKeyOrder(const ScanPlan& plan) {
  if (plan.tablets.size() <= 1) return true;
  // The tablets of one partition are adjacent, and in key order.
  if (plan.tablets.GetBounds(0).partition ==
      plan.tablets.GetBounds(plan.tablets.size() - 1).partition) {
    return true;
  }
  const TableDescription& table = *plan.table;
  const std::vector<uint32_t> indexes = table.partition_schema.GetRangeColumnIndexes(*table.schema);
  return table.bucket_layout.HasBucketCount({}, 1) &&
         std::equal(indexes.begin(), indexes.end(), table.schema->key_column_indexes().begin());
}

// Sizes the buffer of a scan with a limit.
uint64_t EstimateRowBytes(std::span<const TypeKind> types) {
  constexpr uint64_t kStringBytes = 256;
  uint64_t byte_count = 1;
  for (const TypeKind kind : types)
    byte_count += GetFixedWidth(kind) == 0 ? kStringBytes : GetFixedWidth(kind);
  return byte_count;
}

// A timer owns it while an open or a read is waiting; otherwise its user does. The destructor uses
// nothing of the core, which may be gone.
class TableScan : public PlannedScan,
                  public std::enable_shared_from_this<TableScan>,
                  private ScanCursor::Owner {
 public:
  TableScan(const ScanServices& services, CachedTable& table, ScanQuery query,
            ResultCallback<std::shared_ptr<PlannedScan>> on_open)
      : services_(services),
        scheduler_(services.context.scheduler()),
        table_(table),
        query_(std::move(query)),
        on_open_(std::move(on_open)),
        open_deadline_(scheduler_.ComputeDeadline(query_.options.timeout)),
        remaining_row_count_(query_.options.limit.value_or(std::numeric_limits<uint64_t>::max())) {}

  ~TableScan() override { AbandonCalls(); }

  void Plan() {
    PlanScan(services_, table_, query_, open_deadline_,
             [self = shared_from_this()](absl::StatusOr<ScanPlan> plan) {
               plan.ok() ? self->StartReading(*std::move(plan)) : self->Fail(plan.status());
             });
  }

  const ScanPlan& GetPlan() const override { return plan_; }

  void ReadBatch(ReadCallback on_done) override {
    if (on_read_) return on_done(absl::FailedPreconditionError("the scan has a read in progress"));
    const auto self = shared_from_this();
    on_read_ = std::move(on_done);
    ServeRead();
  }

 private:
  // The first pages in one bulk request. Each is unset once it has been read.
  using BulkPages = std::vector<std::optional<PageRequest>>;

  void StartReading(ScanPlan plan) {
    plan_ = std::move(plan);
    if (query_.options.IsOrderedWithinTablets() && plan_.encoded_query.empty() &&
        remaining_row_count_ <= kMaxShortScanRowCount) {
      plan_.spec.max_page_row_count = remaining_row_count_;
    }
    if (NeedsMerging()) {
      if (const absl::Status status = AddKeyColumns(plan_); !status.ok()) return Fail(status);
    }
    if (plan_.tablets.ExceedsWindow() && plan_.fences.empty() &&
        plan_.primary_keys == schema::KeyRange() && !query_.options.IsOrderedWithinTablets()) {
      bulk_guard_.emplace();
    }
    buffer_ = CreateBuffer();
    SetParameters(*plan_.table->schema);
    if (plan_.tablets.empty() || remaining_row_count_ == 0) return ReportOpen();
    StartTimer(open_deadline_);
    // A page of 0 bytes only checks the schema version and the timestamp.
    query_.options.defers_read_ahead ? RequestPage({.byte_count = 0}) : RequestPages();
  }

  bool NeedsMerging() const { return query_.options.is_ordered && !AreTabletsInKeyOrder(plan_); }

  std::unique_ptr<PageBuffer> CreateBuffer() {
    const CoreOptions& options = services_.context.options();
    uint64_t buffer_bytes = options.scan_buffer_bytes;
    const uint64_t row_bytes = EstimateRowBytes(plan_.page_types);
    if (plan_.spec.max_page_row_count != 0 && !NeedsMerging()) {
      return CreateOnDemandPageBuffer(plan_.tablets.size(), remaining_row_count_ * row_bytes,
                                      options.scan_page_bytes);
    }
    if (remaining_row_count_ < buffer_bytes / row_bytes) {
      buffer_bytes = std::min(
          buffer_bytes, std::max(remaining_row_count_ * row_bytes, options.scan_page_bytes / 4));
    }
    if (!query_.options.IsOrderedWithinTablets() || plan_.tablets.size() <= 1) {
      return CreateUnorderedPageBuffer(plan_.tablets.size(), buffer_bytes, options.scan_page_bytes,
                                       plan_.query.IsReduction());
    }
    if (!NeedsMerging()) {
      return CreateSequentialPageBuffer(plan_.tablets.size(), buffer_bytes,
                                        options.scan_page_bytes);
    }
    const std::vector<TypeKind>& types = plan_.page_types;
    return CreateMergingPageBuffer(plan_.tablets.size(), buffer_bytes, options.scan_page_bytes,
                                   {types.begin(), types.begin() + std::ssize(plan_.columns)},
                                   plan_.key_positions);
  }

  void SetParameters(const schema::Schema& schema) {
    group_id_ = services_.pages.CreateGroupId();
    parameters_ = std::make_shared<ScanParameters>(
        ScanParameters{.table_id = plan_.table->id,
                       .timestamp = plan_.timestamp,
                       .planning_timestamp = plan_.planning_timestamp,
                       .is_timestamp_from_user = query_.options.timestamp.has_value(),
                       .schema_version = schema.version(),
                       .encoded_spec = plan_.spec.Encode(),
                       .encoded_query = plan_.encoded_query,
                       .types = plan_.page_types,
                       .is_reduction = plan_.query.IsReduction(),
                       .is_ordered = query_.options.IsOrderedWithinTablets(),
                       .merges_batches = !query_.options.IsOrderedWithinTablets(),
                       .scan_number = static_cast<uint32_t>(group_id_)});
  }

  size_t GetPlanIndex(const PageRequest& request) const {
    return query_.options.IsOrderedWithinTablets()
               ? request.tablet_index
               : plan_.tablets.GetIndexByLeader(request.tablet_index);
  }

  void RequestPages() {
    std::vector<PageRequest> first_pages;
    while (const std::optional<PageRequest> request = buffer_->TakeRequest()) {
      if (bulk_guard_ && !cursors_.contains(request->tablet_index)) {
        first_pages.push_back(*request);
      } else {
        queued_requests_.push_back(*request);
      }
    }
    if (!first_pages.empty()) RequestFirstPages(first_pages);
    for (size_t room = plan_.tablets.GetWindowRoom(open_page_count_);
         room > 0 && !queued_requests_.empty(); --room) {
      ++open_page_count_;
      RequestPage(queued_requests_.front());
      queued_requests_.pop_front();
    }
  }

  void RequestFirstPages(const std::vector<PageRequest>& requests) {
    std::vector<Server*> leaders(requests.size());  // A loop of its own overlaps the cache misses.
    std::ranges::transform(requests, leaders.begin(), [&](const PageRequest& request) {
      return plan_.tablets.FindHealthyLeader(GetPlanIndex(request));
    });
    absl::btree_map<ServerId, std::pair<Server*, BulkPages>> groups;
    for (size_t index = 0; index < requests.size(); ++index) {
      if (leaders[index] == nullptr) {
        queued_requests_.push_back(requests[index]);
        continue;
      }
      auto& [leader, pages] = groups[leaders[index]->id];
      leader = leaders[index];
      if (pages.size() == services_.context.options().request_tablet_count) {
        SendBulkRequest(*leader, std::exchange(pages, {}));
      }
      pages.emplace_back(requests[index]);
    }
    for (auto& [leader_id, group] : groups) SendBulkRequest(*group.first, std::move(group.second));
  }

  void SendBulkRequest(Server& leader, BulkPages pages) {
    const uint64_t byte_count = std::min(pages.size() * pages.front()->byte_count,
                                         services_.context.options().scan_page_bytes);
    proto::ScanRequest message =
        MakeScanRequest(*parameters_, leader, byte_count, /*is_retry=*/false);
    std::vector<TabletId> tablet_ids(pages.size());  // A loop of its own overlaps the cache misses.
    std::ranges::transform(pages, tablet_ids.begin(), [&](const auto& page) {
      return plan_.tablets.GetTabletId(GetPlanIndex(*page));
    });
    for (size_t index = 0; index < pages.size(); ++index) {
      proto::ScanRequest::TabletScan& scan = *message.add_scans();
      scan.set_tablet_id(tablet_ids[index].value());
      scan.set_bounds_checksum(
          plan_.tablets.ComputeBoundsChecksum(GetPlanIndex(*pages[index]), plan_.table->id));
    }
    ++bulk_request_count_;
    services_.bulk_sender.SendRequest<proto::ScanResponse>(
        leader, proto::METHOD_SCAN, rpc::Lane::kBackground, message,
        bulk_guard_->Wrap([this, pages = std::move(pages)](const auto& reply) mutable {
          shared_from_this()->HandleBulkReply(pages, reply);
        }));
  }

  void HandleBulkReply(BulkPages& pages, const rpc::Reply<proto::ScanResponse>& reply) {
    ByteReader reader(reply.attachment.view());
    bool has_read_page = false;
    for (const auto& result : reply.message.results()) {
      has_read_page |= AcceptBulkResult(
          pages, result, reply.attachment.Slice(reader.ReadBytes(result.batch_size())));
    }
    if (reply.is_last) {
      --bulk_request_count_;
      for (const std::optional<PageRequest>& page : pages) {
        if (page) queued_requests_.push_back(*page);
      }
    }
    has_read_page ? ContinueAfterPages() : RequestPages();
  }

  // The rows cannot be divided among their tablets, so all of the pages take them, or none.
  bool AcceptBulkResult(BulkPages& pages, const proto::ScanResponse::TabletResult& result,
                        const SharedBuffer& encoded_rows) {
    const auto is_open = [&](uint32_t index) { return index < pages.size() && pages[index]; };
    if (result.has_error() || !is_open(result.scan_index()) ||
        !std::ranges::all_of(result.merged_scan_indexes(), is_open)) {
      return false;
    }
    absl::StatusOr<ColumnBatch> rows = result.batch_size() == 0
                                           ? ColumnBatch()
                                           : ColumnBatch::Decode(encoded_rows, plan_.page_types);
    if (!rows.ok()) return false;
    const PageRequest first_page = *std::exchange(pages[result.scan_index()], std::nullopt);
    buffer_->AddPage(first_page, *std::move(rows), result.has_more());
    if (result.has_more()) OpenCursor(first_page, result.resume_key());
    for (const uint32_t index : result.merged_scan_indexes()) {
      if (const auto page = std::exchange(pages[index], std::nullopt)) {
        buffer_->AddPage(*page, {}, /*has_more=*/false);
      }
    }
    return true;
  }

  // Returns the existing cursor of the request's tablet, or a new one at `resume_key`.
  ScanCursor& OpenCursor(const PageRequest& request, const std::string& resume_key = "") {
    Owner& owner = *this;
    const auto [entry, is_new] = cursors_.try_emplace(request.tablet_index, owner, table_, plan_,
                                                      GetPlanIndex(request), resume_key);
    return entry->second;
  }

  void RequestPage(const PageRequest& request) {
    const std::shared_ptr<PageCall> call = OpenCursor(request).CreateCall(
        request, query_.options.replicas, services_.context.runtime().random);
    call->parameters = parameters_;
    call->group_id = group_id_;
    call->handles_future_timestamp = true;
    services_.pages.Dispatch(call);
  }

  void OnPageRead(const PageRequest& request, ColumnBatch rows, bool has_more) override {
    const auto self = shared_from_this();
    if (request.byte_count == 0) {
      RecordProgress();
      return ReportOpen();
    }
    buffer_->AddPage(request, std::move(rows), has_more);
    if (!has_more) cursors_.erase(request.tablet_index);
    --open_page_count_;
    ContinueAfterPages();
  }

  void RecordProgress() {
    query_.clock_refusal = absl::OkStatus();
    CancelTimer();
  }

  void ContinueAfterPages() {
    RecordProgress();
    RequestPages();
    if (on_open_) return ReportOpen();
    if (on_read_) ServeRead();
  }

  void OnPageFailed(const PageRequest& request, schema::SchemaVersion schema_version,
                    const CallFailure& failure) override {
    const auto self = shared_from_this();
    if (failure.code == TabletError::TABLET_SPLIT) return RequestPage(request);
    if (failure.code == TabletError::SCHEMA_OUTDATED) {
      cursors_.at(request.tablet_index).AbandonCall();
      return RefreshSchema(request, schema_version);
    }
    if (failure.code == TabletError::TIMESTAMP_IN_FUTURE &&
        !query_.IsTimestampImplausible(services_.context.observed_timestamp())) {
      query_.clock_refusal = failure.status;
      return WaitForClocks(request);
    }
    if (failure.code != TabletError::TABLET_DROPPED) return Fail(failure.status);
    if (on_open_) return PlanAgain();
    Fail(absl::FailedPreconditionError(absl::StrCat(
        "a range that the scan at timestamp ", plan_.timestamp,
        " needs was dropped, by itself or with its table: ", failure.status.message())));
  }

  // A timestamp that no tablet has served may come from a clock that jumped and was then forgotten.
  void WaitForClocks(const PageRequest& request) {
    scheduler_.RecordFailure(clock_retry_);
    scheduler_.ScheduleRetry(clock_retry_,
                             [weak = weak_from_this(), plan_number = plan_number_, request] {
                               const auto self = weak.lock();
                               if (!self || !self->buffer_ || self->plan_number_ != plan_number)
                                 return;
                               self->on_open_ ? self->PlanAgain() : self->RequestPage(request);
                             });
  }

  void PlanAgain() {
    AbandonCalls();
    CancelTimer();
    ++plan_number_;
    Plan();
  }

  // An open scan keeps its columns, by ID, through every alteration that drops none of them.
  void RefreshSchema(const PageRequest& request, schema::SchemaVersion outdated_version) {
    const schema::Schema& schema = *table_.description()->schema;
    if (schema.version() <= outdated_version) {
      return table_.AwaitNewerDescription([weak = weak_from_this(), plan_number = plan_number_,
                                           request, outdated_version](const absl::Status& status) {
        const auto self = weak.lock();
        if (!self || !self->buffer_ || self->plan_number_ != plan_number) return;
        status.ok() || IsTransient(status) ? self->RefreshSchema(request, outdated_version)
                                           : self->Fail(status);
      });
    }
    if (on_open_) return PlanAgain();
    if (!plan_.spec.Validate(schema).ok()) {
      return Fail(AddTableName(
          *plan_.table, absl::FailedPreconditionError("a column that the scan needs was dropped")));
    }
    if (schema.version() > parameters_->schema_version) SetParameters(schema);
    RequestPage(request);
  }

  void ReportOpen() { std::exchange(on_open_, nullptr)(shared_from_this()); }

  void ServeRead() {
    std::optional<ColumnBatch> batch;
    if (buffer_ && remaining_row_count_ > 0) {
      batch = buffer_->TakeBatch();
      if (batch) {
        if (const absl::Status status = CheckDeleteVersions(plan_, *batch); !status.ok()) {
          return Fail(status);
        }
      }
      if (batch && batch->row_count() > remaining_row_count_) {
        batch = CopyFirstRows(*batch, remaining_row_count_);
      }
      if (batch) remaining_row_count_ -= batch->row_count();
      if (remaining_row_count_ == 0 || buffer_->IsExhausted()) {
        Stop();
      } else {
        RequestPages();
        if (!batch) return StartTimer(scheduler_.ComputeDeadline(query_.options.timeout));
      }
    }
    // A task of its own, so that a callback which reads again does not recurse.
    scheduler_.Post([on_read = std::exchange(on_read_, nullptr), status = status_,
                     batch = std::move(batch)]() mutable {
      status.ok() ? on_read(std::move(batch)) : on_read(std::move(status));
    });
  }

  void StartTimer(MonotonicTime deadline) {
    timer_ = scheduler_.ScheduleTimer(
        deadline, [self = shared_from_this()] { self->Fail(self->MakeTimeoutError()); });
  }

  absl::Status MakeTimeoutError() const {
    for (const auto& [index, cursor] : cursors_) {
      const PageCall* call = cursor.GetCall();
      if (call != nullptr && call->is_data_lost) return call->MakeDataLossError();
    }
    return query_.MakeTimeoutError(DescribeDelay());
  }

  std::string DescribeDelay() const {
    size_t waiting_index = SIZE_MAX;
    for (const auto& [index, cursor] : cursors_) {
      if (cursor.GetCall() != nullptr) waiting_index = std::min(waiting_index, index);
    }
    if (waiting_index != SIZE_MAX) return cursors_.at(waiting_index).GetCall()->DescribeDelay();
    return bulk_request_count_ != 0 ? DescribeBulkDelay(bulk_request_count_)
                                    : table_.DescribeMasterDelay();
  }

  void CancelTimer() {
    if (timer_) scheduler_.CancelTimer(*std::exchange(timer_, std::nullopt));
  }

  void AbandonCalls() {
    bulk_guard_.reset();
    bulk_request_count_ = open_page_count_ = 0;
    queued_requests_.clear();
    cursors_.clear();
  }

  void Stop() {
    AbandonCalls();
    CancelTimer();
    buffer_.reset();
  }

  void Fail(const absl::Status& status) {
    status_ = status;
    Stop();
    if (on_open_) std::exchange(on_open_, nullptr)(status);
    if (on_read_) ServeRead();
  }

  const ScanServices services_;
  TaskScheduler& scheduler_;
  CachedTable& table_;
  ScanQuery query_;
  ResultCallback<std::shared_ptr<PlannedScan>> on_open_;
  const MonotonicTime open_deadline_;
  uint64_t remaining_row_count_;

  ScanPlan plan_;
  uint64_t plan_number_ = 0;
  RetryState clock_retry_;
  std::shared_ptr<ScanParameters> parameters_;
  uint64_t group_id_ = 0;
  absl::node_hash_map<size_t, ScanCursor> cursors_;  // Of the started and unfinished tablets.
  size_t open_page_count_ = 0;
  std::deque<PageRequest> queued_requests_;  // They wait for room in the window.
  size_t bulk_request_count_ = 0;
  std::optional<CallbackGuard> bulk_guard_;  // Set if first pages go in bulk requests.
  std::unique_ptr<PageBuffer> buffer_;       // Null once the scan has stopped.
  ReadCallback on_read_;
  std::optional<TaskScheduler::TimerKey> timer_;
  absl::Status status_;
};

}  // namespace

void OpenTableScan(const ScanServices& services, CachedTable& table, ScanQuery query,
                   ResultCallback<std::shared_ptr<PlannedScan>> on_done) {
  query.options = MakeLimitRepeatable(std::move(query.options));
  std::make_shared<TableScan>(services, table, std::move(query), std::move(on_done))->Plan();
}

}  // namespace nyala::client
