// Records which snapshots of a standby table may lack rows.
#pragma once

#include <string_view>

#include "proto/master.pb.h"

namespace nyala::master {

// Precedes the storing of `progress`. If that has the first checkpoint, the earlier snapshots of
// the table, which lack rows, expire.
void ExcludeFirstCopy(const proto::StandbyProgress& progress, proto::TableInfo& info);

// Does nothing unless `info` is a standby. `command` names the recovery in the table's error.
void MarkStandbyDamaged(std::string_view command, proto::TableInfo& info);

// Gives a damaged standby, and the `target` of its operation, new schema versions from
// `first_unused_number` on. The tablets then refuse the clients that know of no damage.
void RaiseSchemaVersions(uint32_t first_unused_number, proto::TableInfo& info,
                         proto::TableInfo& target);

}  // namespace nyala::master
