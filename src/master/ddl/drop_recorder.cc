#include "master/ddl/drop_recorder.h"

#include <algorithm>
#include <utility>

#include "master/ddl/tablet_alterer.h"
#include "proto/tserver_admin.pb.h"

namespace nyala::master {

absl::btree_set<TabletId> DropRecorder::RecordDrops() {
  const std::map<TableId, Table>& tables = context_.catalog.tables();
  // A forced recovery may rebuild a tablet from a replica that lacks its record.
  const size_t lost_count = context_.catalog.lost_server_ids().size();
  if (std::exchange(lost_server_count_, lost_count) != lost_count) recorded_ids_.clear();
  std::erase_if(recorded_ids_, [&](const auto& entry) { return !tables.contains(entry.first); });
  absl::btree_set<TabletId> retained_ids;
  for (const auto& [table_id, table] : tables) {
    // A recovery takes a table without tablets to have dropped any range.
    if (!table.last_dropped_tablet_id || table.tablet_ids.empty() ||
        recorded_ids_[table_id] == table.last_dropped_tablet_id) {
      continue;
    }
    retained_ids.insert(table.last_dropped_tablet_id);
    if (!called_table_ids_.contains(table_id)) SendRecord(table);
  }
  return retained_ids;
}

void DropRecorder::SendRecord(const Table& table) {
  const auto tablet = std::ranges::find_if(table.tablet_ids, [&](TabletId tablet_id) {
    return context_.view.FindLiveLeader(tablet_id) &&
           !WouldTabletBlockChange(context_.catalog, context_.view, tablet_id);
  });
  if (tablet == table.tablet_ids.end()) return;
  const TableId table_id(table.info.table_id());
  proto::AlterTabletsRequest request;
  request.add_tablet_ids(tablet->value());
  request.set_dropped_tablet_id(table.last_dropped_tablet_id.value());
  called_table_ids_.insert(table_id);
  context_.CallTabletServer<proto::AlterTabletsResponse>(
      context_.view.FindLiveLeader(*tablet), proto::METHOD_ALTER_TABLETS, request,
      guard_.Wrap([this, table_id, dropped_id = table.last_dropped_tablet_id](const auto& reply) {
        if (reply.ok() && !reply->message.results().empty() &&
            !reply->message.results(0).has_error()) {
          recorded_ids_[table_id] = dropped_id;
        }
        if (!reply.ok() || reply->is_last) called_table_ids_.erase(table_id);
      }));
}

}  // namespace nyala::master
