// Tells change streams which tablets to read, so that they do not poll idle ones.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"
#include "proto/tserver_changes.pb.h"
#include "rpc/rpc_server.h"
#include "runtime/runtime.h"

namespace nyala::tserver {

class TabletDirectory;

// Used on the loop. Its memory does not depend on the number or the speed of the streams.
class TableWatches {
 public:
  TableWatches(const Runtime& runtime, const TabletDirectory& tablets)
      : runtime_(runtime), tablets_(tablets), timer_(runtime.executor) {}

  // A leader has applied an entry, or has been elected.
  void RecordChange(TableId table_id, TabletId tablet_id) {
    if (!watches_.empty()) RecordWatchedChange(table_id, tablet_id);
  }

  void HandleWatch(const proto::WatchTableRequest& request, rpc::ServerCallPtr call);

 private:
  struct Change {
    TabletId tablet_id;
    uint64_t sequence_number = 0;
  };

  struct Watch {
    uint64_t id = 0;
    uint64_t sequence_number = 0;
    std::list<Change> changes;  // The last one of each tablet, oldest first.
    absl::flat_hash_map<TabletId, std::list<Change>::iterator> changes_by_tablet;
    std::vector<rpc::ServerCallPtr> waiting_calls;
    uint64_t waiting_sequence_number = 0;  // That of all `waiting_calls`.
    MonotonicTime expiry_time;
  };

  void RecordWatchedChange(TableId table_id, TabletId tablet_id);
  static void AddChange(Watch& watch, TabletId tablet_id);
  static proto::WatchTableResponse ListChanges(const Watch& watch, uint64_t sequence_number);
  static void AnswerWaitingCalls(Watch& watch);
  void ScheduleExpiry();

  const Runtime& runtime_;
  const TabletDirectory& tablets_;
  std::map<TableId, Watch> watches_;
  Timer timer_;
};

}  // namespace nyala::tserver
