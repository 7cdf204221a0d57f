// Compares ReadVersionPage() with a tablet's model.
#pragma once

#include "absl/status/status.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {

// Reads the versions in (`start`, `end`] in pages of random sizes. A difference fails the test, and
// the result is that of a failed read.
absl::Status CompareVersionPages(TestTablet& tablet, Timestamp start, Timestamp end,
                                 SeededRandom& random);

}  // namespace nyala::storage
