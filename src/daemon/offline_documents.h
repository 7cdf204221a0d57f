// The JSON objects of docs/formats/offline-export.md.
#pragma once

#include <nlohmann/json.hpp>

#include "storage/scan/salvage_scan.h"
#include "tserver/offline/offline_tablet.h"

namespace nyala::daemon {

nlohmann::json DescribeReplica(const tserver::OfflineTablet& tablet,
                               const tserver::OfflineLogEnd& log_end);
nlohmann::json DescribeTable(const tserver::TableMetadata& table);
nlohmann::json DescribeDamage(const schema::Schema& schema,
                              const storage::SalvageScanResult& result);

}  // namespace nyala::daemon
