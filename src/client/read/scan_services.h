// The parts of the client core that a scan uses.
#pragma once

#include "client/read/bulk_sender.h"
#include "client/read/scan_dispatcher.h"
#include "client/routing/timestamp_dispatcher.h"

namespace nyala::client {

struct ScanServices {
  CoreContext& context;
  TimestampDispatcher& timestamps;
  ScanDispatcher& pages;
  BulkSender& bulk_sender;
};

}  // namespace nyala::client
