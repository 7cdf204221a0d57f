#pragma once

#include <limits>

#include "base/ids.h"

namespace nyala::schema {

// In a table's description, stands for the end of an alteration that is still in progress.
inline constexpr Timestamp kPendingTimestamp = std::numeric_limits<Timestamp>::max();

}  // namespace nyala::schema
