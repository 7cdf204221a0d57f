#include "master/ddl/addition_recorder.h"

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "master/ddl/tablet_alterer.h"
#include "proto/tserver_admin.pb.h"
#include "schema/addition_record.h"

namespace nyala::master {
namespace {

// Whether the end of the operation's current stage makes new ranges visible.
bool PublishesNewRanges(const Table& table) {
  const proto::TableOperation& operation = *table.operation;
  if (operation.is_drop() || operation.stage() > proto::TableOperation::SEALING ||
      (operation.stage() == proto::TableOperation::CREATING &&
       !table.ListDroppedTablets().empty())) {
    return false;
  }
  const absl::flat_hash_set<TabletId> root_ids(table.root_ids.begin(), table.root_ids.end());
  return std::ranges::any_of(operation.tablet_ids(), [&](uint64_t tablet_id) {
    return !root_ids.contains(TabletId(tablet_id));
  });
}

}  // namespace

AdditionRecorder::AdditionRecorder(MasterContext& context, const Table& table)
    : context_(context), is_needed_(table.info.records_additions() && PublishesNewRanges(table)) {}

// A version that a suspension has published since the record would cover it.
bool AdditionRecorder::RunStep(const Table& table) {
  if (!is_needed_ || recorded_version_ == table.info.version()) return true;
  if (context_.view.running_time() < next_call_time_) return false;
  next_call_time_ = context_.view.running_time() + context_.options.tick_interval;
  std::vector<TabletId> available_ids;
  bool has_blocking_tablet = false;
  const int range_count = table.info.ranges_size();
  const size_t first_index = schema::FindFirstAdditionRecordRange(range_count, [&](size_t index) {
    return table.info.ranges(static_cast<int>(index)).bucket_count();
  });
  for (auto index = static_cast<int>(first_index); index < range_count; ++index) {
    for (const TabletId tablet_id : table.children.ListTablets(table.GetRangeRoots(index))) {
      if (WouldTabletBlockChange(context_.catalog, context_.view, tablet_id)) {
        has_blocking_tablet = true;
      } else if (context_.view.FindLiveLeader(tablet_id)) {
        available_ids.push_back(tablet_id);
      }
    }
  }
  // A lost tablet answers no client, and a forced recovery counts as a record.
  if (available_ids.empty()) return !has_blocking_tablet;
  SendRecord(table, available_ids[available_ids.size() - 1 - call_count_++ % available_ids.size()]);
  return false;
}

void AdditionRecorder::SendRecord(const Table& table, TabletId tablet_id) {
  proto::AlterTabletsRequest request;
  request.add_tablet_ids(tablet_id.value());
  // It also covers the versions that a rollback of the catalog has lost.
  request.set_extended_version(context_.catalog.ComputeNextVersion(table) - 1);
  request.set_timestamp(table.info.timestamp());
  context_.CallTabletServer<proto::AlterTabletsResponse>(
      context_.view.FindLiveLeader(tablet_id), proto::METHOD_ALTER_TABLETS, request,
      guard_.Wrap([this, version = table.info.version()](const auto& reply) {
        if (!reply.ok() || reply->message.results().empty() ||
            reply->message.results(0).has_error()) {
          return;
        }
        // The new ranges so follow every scan that the tablet has fenced without the record.
        context_.host.GetHybridClock().ObserveTimestamp(reply->message.server_timestamp());
        recorded_version_ = std::max(recorded_version_, version);
        context_.request_step();
      }));
}

}  // namespace nyala::master
