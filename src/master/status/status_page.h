// The masters' web page.
#pragma once

#include <string>

#include "master/master_context.h"
#include "master/placement/replica_manager.h"

namespace nyala::master {

// Takes time in proportion to the number of servers, tables and unhealthy tablets.
// `replica_manager` is null on a master that does not lead; that page omits the health of tablets.
std::string RenderStatusPage(const MasterContext& context, const ReplicaManager* replica_manager);

// Makes `text` safe as element content and inside a quoted attribute.
std::string EscapeHtml(std::string_view text);

}  // namespace nyala::master
