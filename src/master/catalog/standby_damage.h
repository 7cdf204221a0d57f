// Invalidates the checkpoint of a standby table that a recovery has affected.
#pragma once

#include <string_view>

#include "proto/master.pb.h"

namespace nyala::master {

// Does nothing unless `info` is a standby. `command` names the recovery in the table's error.
void MarkStandbyDamaged(std::string_view command, proto::TableInfo& info);

}  // namespace nyala::master
