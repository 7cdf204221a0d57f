#include "master/split/split_service.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.h"
#include "master/ddl/ddl_validation.h"

namespace nyala::master {
namespace {

// The keys of an automatic split are outdated after this long.
constexpr Duration kAutomaticSplitTimeout = 30s;

}  // namespace

void SplitService::HandleSplitTable(proto::SplitTableRequest request, rpc::ServerCallPtr call) {
  // A deposed leader must not refuse a table or a range that it has not seen.
  context_.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this, request = std::move(request),
                   call = std::move(call)](const absl::StatusOr<LogIndex>& index) mutable {
        if (!index.ok()) return context_.RedirectCall<proto::SplitTableResponse>(*call);
        if (const absl::Status status = AddCall(request, call); !status.ok()) {
          call->RespondWithError(status);
        }
      }));
}

absl::Status SplitService::AddCall(const proto::SplitTableRequest& request,
                                   rpc::ServerCallPtr& call) {
  if (waiting_calls_.size() >= context_.options.max_waiting_request_count) {
    proto::SplitTableResponse response;
    *response.mutable_error() = context_.MakeOverloadedError();
    call->Respond(response);
    return absl::OkStatus();
  }
  const TableId table_id(request.table_id());
  const Table* table = context_.catalog.FindVisibleTable(table_id);
  if (table == nullptr) return MakeTableNotFoundError(table_id);
  NYALA_ASSIGN_OR_RETURN(std::vector<SplitPoint> points, DecodeSplitPoints(table->info, request));
  call->RespondPartially(proto::EncodedMessage());  // Tells the client that a leader has the call.
  waiting_calls_.push_back({table_id, std::move(points), call->deadline(), std::move(call)});
  context_.request_step();
  return absl::OkStatus();
}

size_t SplitService::StartAutomaticSplit(const proto::SplitTableRequest& request) {
  const TableId table_id(request.table_id());
  auto points = DecodeSplitPoints(context_.catalog.GetTable(table_id).info, request);
  if (!points.ok()) return 0;
  WaitingCall waiting{table_id, *std::move(points),
                      context_.runtime.clock.GetMonotonicTime() + kAutomaticSplitTimeout};
  proto::TableSplits reservation;
  if (!AdvanceCall(waiting, reservation).ok() || reservation.splits().empty()) return 0;
  context_.request_step();
  return waiting_calls_.emplace_back(std::move(waiting)).points.size();
}

void SplitService::CancelAutomaticSplits() {
  waiting_calls_.remove_if([](const WaitingCall& waiting) { return !waiting.call; });
}

size_t SplitService::CountAutomaticSplits() const {
  return std::ranges::count_if(waiting_calls_,
                               [](const WaitingCall& waiting) { return !waiting.call; });
}

bool SplitService::HasQueuedAutomaticKeys() const {
  return std::ranges::any_of(waiting_calls_, [](const WaitingCall& waiting) {
    return !waiting.call && waiting.points.size() > 1;
  });
}

size_t SplitService::CountKeys(TableId table_id) const {
  size_t key_count = 0;
  for (const WaitingCall& waiting : waiting_calls_) {
    if (waiting.table_id == table_id) key_count += waiting.points.size();
  }
  return key_count;
}

void SplitService::RunStep() {
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  const bool may_decide = decision_index_ <= context_.applied_index;
  std::map<TableId, proto::TableSplits> reservations;
  waiting_calls_.remove_if([&](WaitingCall& waiting) {
    absl::Status status;
    if (now >= waiting.deadline) {
      status = absl::DeadlineExceededError(
          "the split has not finished; it needs a majority of the tablet, and no move or repair of "
          "the tablet in progress");
    } else if (may_decide && waiting.reserved_index != context_.applied_index) {
      status = AdvanceCall(waiting, reservations[waiting.table_id]);
    }
    if (waiting.call && !status.ok()) {
      waiting.call->RespondWithError(status);
    } else if (waiting.call && waiting.points.empty()) {
      waiting.call->Respond(proto::SplitTableResponse());
    }
    return !status.ok() || waiting.points.empty();
  });
  for (auto& [table_id, reservation] : reservations) {
    if (reservation.splits().empty()) continue;
    reservation.set_table_id(table_id.value());
    proto::CatalogCommand command;
    *command.mutable_reserve_splits() = std::move(reservation);
    decision_index_ = context_.ProposeCommand(std::move(command));
  }
}

absl::Status SplitService::AdvanceCall(WaitingCall& waiting,
                                       proto::TableSplits& reservation) const {
  const Catalog& catalog = context_.catalog;
  const Table* table = catalog.FindVisibleTable(waiting.table_id);
  if (table == nullptr) return MakeTableNotFoundError(waiting.table_id);
  if (!waiting.call && !table->GetLatestInfo().auto_split()) waiting.points.clear();
  std::vector<SplitPoint> points;
  std::map<TabletId, std::vector<size_t>> point_indexes;
  uint64_t key_bytes = 0;
  for (SplitPoint& point : waiting.points) {
    NYALA_ASSIGN_OR_RETURN(const TabletId tablet_id, FindTabletToSplit(*table, point));
    if (!tablet_id) continue;
    if (!catalog.reserved_splits().contains(tablet_id)) {
      point_indexes[tablet_id].push_back(points.size());
      key_bytes += point.split_key.size();
    }
    points.push_back(std::move(point));
  }
  waiting.points = std::move(points);
  if (point_indexes.empty()) {
    waiting.reserved_index = context_.applied_index;
    return absl::OkStatus();
  }

  // The limits count the keys of later rounds too, so that a refusal precedes the first split.
  uint64_t split_count = reservation.splits_size();
  for (const auto& [tablet_id, indexes] : point_indexes) split_count += indexes.size();
  for (const auto& planned : reservation.splits()) key_bytes += planned.split().split_key().size();
  NYALA_RETURN_IF_ERROR(CheckSplitCapacity(
      {catalog, context_.view, context_.options, context_.FindCatalogReplica()->CheckDiskSpace()},
      *table, split_count, key_bytes));
  for (const auto& [tablet_id, indexes] : point_indexes) {
    if (std::cmp_equal(reservation.splits_size(), context_.options.GetTabletsPerCatalogCommand())) {
      break;
    }
    proto::TableSplits::Split& split = *reservation.add_splits();
    split.set_parent_tablet_id(tablet_id.value());
    // With the median, n keys in one tablet take log2(n) rounds.
    split.mutable_split()->set_split_key(waiting.points[indexes[indexes.size() / 2]].split_key);
  }
  return absl::OkStatus();
}

void SplitService::RedirectCalls() {
  for (const WaitingCall& waiting : waiting_calls_) {
    if (waiting.call) context_.RedirectCall<proto::SplitTableResponse>(*waiting.call);
  }
  waiting_calls_.clear();
}

}  // namespace nyala::master
