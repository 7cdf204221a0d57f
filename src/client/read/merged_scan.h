// Merges the partial results that servers return for a query.
#pragma once

#include "client/read/table_scan.h"

namespace nyala::client {

// Like OpenTableScan(), but a reduction gives its final result unless the options ask for partial
// ones. If its groups exceed CoreOptions::query_merge_bytes, the snapshot is scanned once for each
// of several ranges of their hashes.
void OpenMergedScan(const ScanServices& services, CachedTable& table, ScanQuery query,
                    ResultCallback<std::shared_ptr<ScanStream>> on_done);

}  // namespace nyala::client
