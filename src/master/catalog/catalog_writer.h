// Writes what the leader has learned from heartbeats to the catalog.
#pragma once

#include "master/master_context.h"

namespace nyala::master {

// One write of each kind is in flight at a time, so reports that arrive meanwhile share the next.
class CatalogWriter {
 public:
  explicit CatalogWriter(MasterContext& context) : context_(context) {}

  void NoteChanges(const ClusterChanges& changes);
  void RunStep();

  // Returns the index of the command. A later write of the server's record does not undo it.
  LogIndex WriteServerMode(const ServerView& server, proto::ServerMode mode);

 private:
  void WriteServers();
  void WriteConfigurations();

  MasterContext& context_;
  bool may_servers_differ_ = true;
  LogIndex server_write_index_ = 0;
  LogIndex configuration_write_index_ = 0;
  TabletId configuration_cursor_;  // The first tablet that the last write had no room for.
};

}  // namespace nyala::master
