// Linearizable reads by primary key.
#pragma once

#include <vector>

#include "client/cached_table.h"
#include "client/read_dispatcher.h"

namespace nyala::client {

void ReadRows(CoreContext& context, ReadDispatcher& dispatcher, CachedTable& table,
              const std::vector<PrimaryKey>& keys, Duration timeout,
              ResultCallback<GetResult> on_done);

}  // namespace nyala::client
