#pragma once

#include <atomic>
#include <memory>

#include "runtime/runtime.h"
#include "storage/extent_store.h"

namespace nyala::storage {

// Reads of the result give zeros, which fail their checksums, for each device block of `extent`
// that stays unreadable after a bounded number of attempts. Only for reading: it is no argument for
// an ExtentStore. Each such block sets `has_filled_block`, unless that is null.
ExtentRef MakeZeroFillingExtent(ExtentRef extent, const Clock& clock,
                                std::shared_ptr<std::atomic<bool>> has_filled_block = nullptr);

}  // namespace nyala::storage
