#pragma once

#include "runtime/runtime.h"
#include "storage/extent_store.h"

namespace nyala::storage {

// Reads of the result give zeros, which fail their checksums, for each device block of `extent`
// that stays unreadable after a bounded number of attempts. Only for reading: it is no argument for
// an ExtentStore.
ExtentRef MakeZeroFillingExtent(ExtentRef extent, const Clock& clock);

}  // namespace nyala::storage
