// Opens change streams. See journal/decisions/change-stream.md.
#pragma once

#include <memory>

#include "client/changes/change_dispatcher.h"
#include "client/changes/change_source.h"
#include "client/read/scan_services.h"

namespace nyala::client {

struct ChangeServices {
  const ScanServices& scans;
  ServerDirectory& servers;
  ChangeDispatcher& dispatcher;
};

void OpenTableChanges(const ChangeServices& services, CachedTable& table,
                      ChangeStreamOptions options,
                      ResultCallback<std::shared_ptr<ChangeSource>> on_done);

}  // namespace nyala::client
