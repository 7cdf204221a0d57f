// Sorts memtable versions by key.
#pragma once

#include <span>

#include "storage/memtable/memtable.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

// `versions` is in the order of application, which is kept among the versions of one key. Each
// version's end is the timestamp of the next one of its key.
PodBuffer<SortedVersion> SortVersions(std::span<const Version* const> versions);

}  // namespace nyala::storage
