// Writes without rows, which only store a client's task attempt in tablets.
#pragma once

#include "client/routing/cached_table.h"
#include "client/write/write_dispatcher.h"

namespace nyala::client {

// See Table::RecordTaskAttemptAsync(). `on_done` may run inside this call.
void RecordTaskAttempt(CoreContext& context, WriteDispatcher& batches, CachedTable& table,
                       bool in_all_ranges, MonotonicTime deadline, StatusCallback on_done);

}  // namespace nyala::client
