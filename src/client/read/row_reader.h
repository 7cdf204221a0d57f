// Linearizable reads by primary key.
#pragma once

#include <vector>

#include "client/read/read_dispatcher.h"
#include "client/routing/cached_table.h"

namespace nyala::client {

void ReadRows(CoreContext& context, ReadDispatcher& dispatcher, CachedTable& table,
              const std::vector<PrimaryKey>& keys, Duration timeout,
              ResultCallback<GetResult> on_done);

}  // namespace nyala::client
