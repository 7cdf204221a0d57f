#include "tserver/read_service.h"

#include <algorithm>
#include <array>
#include <memory>
#include <utility>
#include <variant>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/strings/str_cat.h"
#include "proto/tserver_read.pb.h"
#include "schema/row.h"
#include "tserver/confirmation_advisor.h"
#include "tserver/tablet.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

// Of the rows of one read, for a client that accepts no partial result.
constexpr size_t kMaxResultBytes = 128 * kMiB;
// The memory of a call in progress, apart from its rows.
constexpr uint64_t kBytesPerTablet = 1 * kKiB;
constexpr uint64_t kBytesPerKey = 160;
// One response covers about this many keys. The client sends the others again.
constexpr uint64_t kMaxAnsweredKeyCount = 65'536;
// So many bytes of a call's rows need no budget, so that small gets do not wait for large ones.
constexpr uint64_t kUnbudgetedResultBytes = 64 * kKiB;
constexpr uint64_t kUnbudgetedWaitingBytes = 4 * kKiB;

// A request of a few bytes can name many tablets or large rows, so its size bounds nothing.
struct ReadBudgets {
  explicit ReadBudgets(uint64_t memory_bytes)
      : calls(memory_bytes / 8),
        lookups(memory_bytes / 16),
        waiting_rows(memory_bytes / 16),
        responses(memory_bytes / 8) {}

  // Exhausted while a caller of this slot holds any of `responses`.
  struct CallerSlot {
    MergeBudget budget{1};
    uint32_t last_holder_id = 0;
  };

  MergeBudget calls;
  MergeBudget lookups;       // Rows that workers have read from segments.
  MergeBudget waiting_rows;  // Rows that wait for a lookup of other keys, or for a confirmation.
  MergeBudget responses;     // Rows that have not been sent.
  // By caller ID. Only the holders of `responses` wait for it, so one that stops reading delays no
  // other.
  std::array<CallerSlot, 64> callers;
};

// Returns false, and answers `call` with an error after which clients retry, if `budget` is
// exhausted.
bool AdmitCall(ServerContext& context, const MergeBudget& budget, uint64_t byte_count,
               rpc::ServerCall& call) {
  if (byte_count <= 16 * kBytesPerTablet) return true;
  if (budget.IsExhausted()) {
    context.runtime.metrics.CountEvent("read_requests_overloaded_total");
    call.RespondWithError(absl::ResourceExhaustedError("too many reads are in progress"));
    return false;
  }
  call.AddCompletionCallback(
      [reservation = budget.ReserveBytes(byte_count)](const rpc::CallOutcome&) {});
  return true;
}

uint64_t CountKeys(const proto::GetRequest& request) {
  uint64_t key_count = 0;
  for (const auto& read : request.reads()) key_count += read.encoded_keys_size();
  return key_count;
}

// Leaves each read its share of kMaxAnsweredKeyCount, and at least one key.
void TruncateKeys(proto::GetRequest& request) {
  const uint64_t key_count = CountKeys(request);
  if (key_count <= kMaxAnsweredKeyCount || !request.accepts_partial_results()) return;
  for (auto& read : *request.mutable_reads()) {
    auto& keys = *read.mutable_encoded_keys();
    const auto kept_count =
        static_cast<int>((keys.size() * kMaxAnsweredKeyCount + key_count - 1) / key_count);
    keys.DeleteSubrange(kept_count, keys.size() - kept_count);
  }
}

proto::TabletError MakeResultTooLargeError(uint64_t max_bytes) {
  return MakeTabletError(proto::TabletError::INVALID_REQUEST,
                         absl::StrCat("the requested rows of one tablet exceed ", max_bytes,
                                      " bytes; request fewer keys at a time"));
}

proto::TabletError MakeRowsOverloadedError() {
  return MakeOverloadedError("too many bytes of rows are being read or sent", 2ms);
}

class GetCall : public TabletCall<proto::GetResponse> {
 public:
  GetCall(ServerContext& context, ReadBudgets& budgets, uint32_t caller_id,
          bool prefers_leader_confirmation, proto::GetRequest request, rpc::ServerCallPtr call)
      : TabletCall(context, std::move(call), request.reads_size(), request.header()),
        context_(context),
        budgets_(budgets),
        caller_id_(caller_id),
        prefers_leader_confirmation_(prefers_leader_confirmation),
        caller_slot_(budgets.callers[caller_id % budgets.callers.size()]),
        request_(std::move(request)) {}

  void Start() {
    if (request_.confirmation() == proto::GetRequest::TERM_ONLY) return AddTerms();
    if (request_.confirmation() == proto::GetRequest::BY_CLIENT && TryReadUnconfirmed()) return;
    Executor& executor = context_.runtime.executor;
    if (!prefers_leader_confirmation_) executor.ExpectReply();  // From a follower.
    for (int index = 0; index < request_.reads_size(); ++index) {
      context_.tablets.ConfirmLeader(TabletId(request_.reads(index).tablet_id()),
                                     context_.GetSuspectServerId(request_.header()), 0,
                                     [self = GetSelf(), index](Tablet* tablet, LogIndex log_index) {
                                       self->HandleConfirmation(index, tablet, log_index);
                                     });
    }
    // This task follows the one that sends the confirmation round.
    if (request_.reads_size() == 1) executor.RunAfterIo([self = GetSelf()] { self->ReadEarly(); });
  }

 private:
  // std::monostate stands for a lookup that has passed the deadline.
  using Outcome = std::variant<RowReader::Values, proto::TabletError, std::monostate>;
  using OutcomeCallback = absl::AnyInvocable<void(Outcome)>;

  // A read that overlaps its confirmation round. It is as valid as one after the round if it
  // reflects the log index that the round confirms.
  struct EarlyRead {
    LogIndex applied_index = 0;
    std::optional<Outcome> outcome;
    bool is_confirmed = false;
    MergeBudget::Reservation reservation;
  };

  std::shared_ptr<GetCall> GetSelf() {
    return std::static_pointer_cast<GetCall>(shared_from_this());
  }

  uint64_t GetMaxResultBytes(int read_index) const {
    if (!request_.accepts_partial_results())
      return std::min<uint64_t>(kMaxResultBytes, GetDivisibleBytes(context_.options) / 4);
    return context_.options.max_get_response_bytes *
           request_.reads(read_index).encoded_keys_size() / std::max<uint64_t>(key_count_, 1);
  }

  // Until its boot is confirmed, a server's terms may be those of a rolled-back disk.
  Tablet* FindActiveTablet(int read_index) const {
    if (!context_.host->IsActive()) return nullptr;
    return context_.tablets.FindTablet(TabletId(request_.reads(read_index).tablet_id()));
  }

  void AddTerms() {
    for (int index = 0; index < request_.reads_size(); ++index) {
      Result& result = StartResult();
      result.set_read_index(index);
      if (const Tablet* tablet = FindActiveTablet(index))
        result.set_term(tablet->replica().GetTerm().value());
      FinishResult();
    }
  }

  // A ready leader has applied every write that a client has seen. The next leader needs a majority
  // of the committed configuration, even if a joint one follows that.
  bool TryReadUnconfirmed() {
    Tablet* tablet = request_.reads_size() == 1 ? FindActiveTablet(0) : nullptr;
    if (tablet == nullptr || !tablet->replica().IsReadyLeader()) return false;
    // The children of a split acknowledge writes without this replica, and in their own terms.
    if (tablet->pipeline().HasProposedSplit()) return false;
    const proto::ReplicaStatus status = tablet->replica().GetStatus();
    const auto& members = status.committed_configuration().members();
    if (members.size() != 3 ||
        std::ranges::count(members, proto::Member::VOTER, &proto::Member::role) != 3)
      return false;
    unconfirmed_term_ = status.term();
    for (const proto::Member& member : members) {
      if (ServerId(member.server_id()) != context_.host->GetServerId())
        follower_ids_.push_back(member.server_id());
    }
    ReadRows(0, tablet,
             [self = GetSelf()](Outcome outcome) { self->AddOutcome(0, std::move(outcome)); });
    return true;
  }

  void ReadEarly() {
    Tablet* tablet = context_.tablets.FindReadyLeader(TabletId(request_.reads(0).tablet_id()));
    if (has_round_ended_ || tablet == nullptr) return;
    if (budgets_.waiting_rows.IsExhausted())
      return context_.runtime.metrics.CountEvent("early_reads_skipped_total");
    early_read_ = EarlyRead{.applied_index = tablet->replica().GetAppliedEntry().index};
    ReadRows(0, tablet, [self = GetSelf()](Outcome outcome) {
      EarlyRead& read = *self->early_read_;
      if (const auto* values = std::get_if<RowReader::Values>(&outcome);
          values != nullptr && !read.is_confirmed &&
          !self->ReserveWaitingRows(*values, read.reservation)) {
        return self->early_read_.reset();
      }
      read.outcome = std::move(outcome);
      self->FinishEarlyRead();
    });
  }

  // Returns false if the budget is exhausted.
  bool ReserveWaitingRows(const RowReader::Values& values,
                          MergeBudget::Reservation& reservation) const {
    uint64_t byte_count = 0;
    for (const std::optional<std::string>& value : values) byte_count += value ? value->size() : 0;
    if (byte_count <= kUnbudgetedWaitingBytes) return true;
    if (budgets_.waiting_rows.IsExhausted()) return false;
    reservation = budgets_.waiting_rows.ReserveBytes(byte_count);
    return true;
  }

  void FinishEarlyRead() {
    if (early_read_->is_confirmed && early_read_->outcome) {
      AddOutcome(0, *std::move(early_read_->outcome));
    }
  }

  void HandleConfirmation(int read_index, Tablet* tablet, LogIndex confirmed_index) {
    has_round_ended_ = true;
    if (tablet != nullptr && early_read_ && early_read_->applied_index >= confirmed_index) {
      early_read_->is_confirmed = true;
      return FinishEarlyRead();
    }
    ReadRows(read_index, tablet, [self = GetSelf(), read_index](Outcome outcome) {
      self->AddOutcome(read_index, std::move(outcome));
    });
  }

  void ReadRows(int read_index, Tablet* tablet, OutcomeCallback on_done) {
    const auto& read = request_.reads(read_index);
    std::optional<proto::TabletError> error =
        tablet != nullptr ? tablet->CheckAccess(read.schema_version(), read.bounds_checksum())
                          : context_.tablets.MakeRoutingError(TabletId(read.tablet_id()));
    if (!error) error = CheckResponseBudget();
    if (error) return on_done(*std::move(error));
    if (!context_.lookup_indexer.TryIndexVersions(tablet->store())) {
      return DeferRead(read_index, std::move(on_done));
    }

    RowReader::Values values(read.encoded_keys_size());
    std::vector<std::string> unknown_keys;
    std::vector<int> unknown_indexes;
    const uint64_t max_bytes = GetMaxResultBytes(read_index);
    size_t byte_count = 0;
    for (int index = 0; index < read.encoded_keys_size() && byte_count <= max_bytes; ++index) {
      const std::string& key = read.encoded_keys(index);
      if (const absl::Status status = tablet->ValidateKey(key); !status.ok()) {
        return on_done(MakeInvalidRequestError(status));
      }
      std::string value;
      const storage::RowPresence presence = tablet->store().LookUpInMemory(key, &value);
      if (schema::IsDeletedValue(tablet->schema(), value)) continue;
      byte_count += value.size();
      if (presence == storage::RowPresence::kPresent) values[index] = std::move(value);
      if (presence == storage::RowPresence::kUnknown) {
        unknown_keys.push_back(key);
        unknown_indexes.push_back(index);
      }
    }
    if (unknown_keys.empty()) return on_done(std::move(values));
    MergeBudget::Reservation reservation;
    if (!ReserveWaitingRows(values, reservation)) return on_done(MakeRowsOverloadedError());
    context_.row_reader.LookUpRows(
        {tablet->table().table_id()}, tablet->store().CreateLookupView(), std::move(unknown_keys),
        {.byte_count = max_bytes},
        [on_done = std::move(on_done), values = std::move(values),
         reservation = std::move(reservation), schema = tablet->table().schema(),
         indexes = std::move(unknown_indexes)](const std::vector<std::string>&,
                                               absl::StatusOr<RowReader::Values> stored) mutable {
          reservation.reset();
          if (absl::IsResourceExhausted(stored.status())) return on_done(MakeRowsOverloadedError());
          if (absl::IsDeadlineExceeded(stored.status())) return on_done(std::monostate());
          if (!stored.ok()) return on_done(MakeStorageError(stored.status()));
          for (size_t index = 0; index < indexes.size(); ++index) {
            std::optional<std::string>& value = (*stored)[index];
            if (value && !schema::IsDeletedValue(*schema, *value)) {
              values[indexes[index]] = std::move(value);
            }
          }
          on_done(std::move(values));
        },
        budgets_.lookups, deadline());
  }

  // A ready leader has at least the entries that this replica had applied before the delay.
  void DeferRead(int read_index, OutcomeCallback on_done) {
    const TabletId tablet_id(request_.reads(read_index).tablet_id());
    context_.lookup_indexer.DeferLookup(tablet_id, [self = GetSelf(), read_index, tablet_id,
                                                    on_done = std::move(on_done)]() mutable {
      self->ReadRows(read_index, self->context_.tablets.FindReadyLeader(tablet_id),
                     std::move(on_done));
    });
  }

  std::optional<proto::TabletError> CheckResponseBudget() const {
    if (!budgets_.responses.IsExhausted() || !caller_slot_.budget.IsExhausted() ||
        (result_bytes_ <= kUnbudgetedResultBytes && caller_slot_.last_holder_id != caller_id_)) {
      return std::nullopt;
    }
    context_.runtime.metrics.CountEvent("read_requests_overloaded_total");
    return MakeRowsOverloadedError();
  }

  void AddOutcome(int read_index, Outcome outcome) {
    // A client that still waits must raise its timeout, or it would repeat the lookup without end.
    if (std::holds_alternative<std::monostate>(outcome)) {
      return RespondWithError(absl::DeadlineExceededError("the keys were not looked up in time"));
    }
    if (auto* error = std::get_if<proto::TabletError>(&outcome)) {
      return AddError(read_index, std::move(*error));
    }
    AddRows(read_index, std::get<RowReader::Values>(std::move(outcome)));
  }

  // Only the values up to the one that exceeds the limit have been read.
  void AddRows(int read_index, RowReader::Values values) {
    const uint64_t max_bytes = GetMaxResultBytes(read_index);
    std::string rows;
    size_t row_count = 0;
    for (; row_count < values.size() && rows.size() <= max_bytes; ++row_count) {
      if (values[row_count]) rows.append(*values[row_count]);
    }
    if (row_count < values.size()) {
      if (!request_.accepts_partial_results())
        return AddError(read_index, MakeResultTooLargeError(max_bytes));
      context_.runtime.metrics.CountEvent("partial_get_results_total");
      values.resize(row_count);
    }
    result_bytes_ += rows.size();
    if (auto error = CheckResponseBudget()) return AddError(read_index, *std::move(error));
    Result& result = StartResult();
    result.set_read_index(read_index);
    result.set_term(unconfirmed_term_);
    result.set_prefers_leader_confirmation(prefers_leader_confirmation_);
    result.mutable_follower_ids()->Add(follower_ids_.begin(), follower_ids_.end());
    for (const std::optional<std::string>& value : values) {
      result.add_row_sizes(value ? static_cast<int32_t>(value->size()) : -1);
    }
    if (!rows.empty()) AppendAttachment(ReserveRows(std::move(rows)));
    FinishResult();
  }

  SharedBuffer ReserveRows(std::string rows) const {
    if (result_bytes_ <= kUnbudgetedResultBytes) return SharedBuffer(std::move(rows));
    caller_slot_.last_holder_id = caller_id_;
    struct ReservedRows {
      std::array<MergeBudget::Reservation, 2> reservations;
      std::string rows;
    };
    const auto owner = std::make_shared<ReservedRows>(ReservedRows{
        {budgets_.responses.ReserveBytes(rows.size()), caller_slot_.budget.ReserveBytes(1)},
        std::move(rows)});
    return {owner, owner->rows};
  }

  void AddError(int read_index, proto::TabletError error) {
    Result& result = StartResult();
    result.set_read_index(read_index);
    *result.mutable_error() = std::move(error);
    FinishResult();
  }

  ServerContext& context_;
  const ReadBudgets& budgets_;
  const uint32_t caller_id_;
  const bool prefers_leader_confirmation_;
  ReadBudgets::CallerSlot& caller_slot_;
  proto::GetRequest request_;
  const uint64_t key_count_ = CountKeys(request_);
  uint64_t result_bytes_ = 0;  // Of the rows that were read so far.
  std::optional<EarlyRead> early_read_;
  bool has_round_ended_ = false;
  uint64_t unconfirmed_term_ = 0;
  absl::InlinedVector<uint64_t, 2> follower_ids_;
};

// The leader will not see the pages that its followers serve, so it records their highest possible
// timestamp now.
void PrepareFollowerScan(Tablet& leader, proto::FenceEntry& fence_entry) {
  replication::Replica& replica = leader.replica();
  leader.RecordScan(replica.GetCompleteTimestamp());
  replica.BroadcastCommitIndex();
  const replication::AppliedEntry entry = replica.GetAppliedEntry();
  fence_entry.set_index(entry.index);
  fence_entry.set_timestamp(entry.timestamp);
}

void HandleGetTimestamp(ServerContext& context, MonotonicTime start_time,
                        const proto::GetTimestampRequest& request, rpc::ServerCallPtr rpc_call) {
  const auto call = std::make_shared<TabletCall<proto::GetTimestampResponse>>(
      context, std::move(rpc_call), request.tablet_ids_size(), request.header());
  const Timestamp fence = context.GetHybridClock().GetTimestamp();
  const uint64_t uptime_ms =
      request.reports_uptime() ? (context.runtime.clock.GetMonotonicTime() - start_time) / 1ms : 0;
  for (const uint64_t tablet_id : request.tablet_ids()) {
    context.tablets.PrefetchTablet(TabletId(tablet_id));
  }
  for (int index = 0; index < request.tablet_ids_size(); ++index) {
    const TabletId tablet_id(request.tablet_ids(index));
    // The bound from before the round is lower, so other servers' fences more often cover it.
    const Tablet* leader = context.tablets.FindReadyLeader(tablet_id);
    const Timestamp min_timestamp = leader != nullptr ? leader->GetMinSnapshotTimestamp() : 0;
    context.tablets.ConfirmLeader(
        tablet_id, context.GetSuspectServerId(request.header()), fence,
        [&context, call, tablet_id, index, min_timestamp, uptime_ms,
         is_for_followers = request.is_for_followers()](Tablet* tablet, LogIndex) {
          auto& result = call->StartResult();
          result.set_tablet_index(index);
          if (tablet == nullptr) {
            *result.mutable_error() = context.tablets.MakeRoutingError(tablet_id);
          } else if (auto error = tablet->CheckAccess(tablet->schema().version())) {
            *result.mutable_error() = *std::move(error);
          } else {
            result.set_min_snapshot_timestamp(
                min_timestamp != 0 ? min_timestamp : tablet->GetMinSnapshotTimestamp());
            result.set_fenced_timestamp(tablet->replica().GetCompleteTimestamp());
            result.set_history_retention_ms(tablet->table().GetHistoryRetention() / 1ms);
            result.set_schema_version(tablet->schema().version());
            result.set_extended_version(tablet->extended_version());
            result.set_recovery_timestamp(tablet->recovery_timestamp());
            result.set_uptime_ms(uptime_ms);
            if (is_for_followers) PrepareFollowerScan(*tablet, *result.mutable_fence_entry());
          }
          call->FinishResult();
        });
  }
}

void RecordGet(ServerContext& context, uint32_t caller_id, ConfirmationAdvisor& advisor) {
  advisor.RecordGet(caller_id);
  const MonotonicTime now = context.runtime.clock.GetMonotonicTime();
  if (!advisor.IsUpdateDue(now)) return;
  advisor.Update(context.runtime.executor.GetBusyPercent(), context.host->GetPeerCount(), now);
}

// Neither method depends on the client's timestamp, so one in the future is only not adopted.
void ObserveHeader(ServerContext& context, const proto::RequestHeader& header) {
  context.GetHybridClock().ObserveClientTimestamp(header.observed_timestamp()).IgnoreError();
}

}  // namespace

void RegisterReadService(ServerContext& context, rpc::RpcServer& rpc_server) {
  Metric& get_counter = context.runtime.metrics.GetMetric("get_requests_total");
  const auto budgets = std::make_shared<ReadBudgets>(GetDivisibleBytes(context.options));
  rpc_server.RegisterMethod<proto::GetRequest>(
      proto::METHOD_GET,
      [&context, &get_counter, budgets, advisor = std::make_shared<ConfirmationAdvisor>()](
          proto::GetRequest request, rpc::ServerCallPtr call) {
        get_counter.Add();
        TruncateKeys(request);
        const uint64_t byte_count =
            request.reads_size() * kBytesPerTablet + CountKeys(request) * kBytesPerKey;
        if (!AdmitCall(context, budgets->calls, byte_count, *call)) return;
        if (request.confirmation() != proto::GetRequest::TERM_ONLY) {
          context.activity->TrackRequest(RequestKind::kGet, *call, request.reads());
          RecordGet(context, call->caller_id(), *advisor);
        }
        ObserveHeader(context, request.header());
        const uint32_t caller_id = call->caller_id();
        std::make_shared<GetCall>(context, *budgets, caller_id, advisor->prefers_leader(),
                                  std::move(request), std::move(call))
            ->Start();
      });
  rpc_server.RegisterMethod<proto::GetTimestampRequest>(
      proto::METHOD_GET_TIMESTAMP,
      [&context, budgets, start_time = context.runtime.clock.GetMonotonicTime()](
          const proto::GetTimestampRequest& request, rpc::ServerCallPtr call) {
        const uint64_t byte_count = request.tablet_ids_size() * kBytesPerTablet;
        if (!AdmitCall(context, budgets->calls, byte_count, *call)) return;
        ObserveHeader(context, request.header());
        HandleGetTimestamp(context, start_time, request, std::move(call));
      });
}

}  // namespace nyala::tserver
