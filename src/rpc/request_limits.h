// Bounds the lists in clients' requests before they are parsed, since an element of two bytes takes
// about a hundred in memory.
#pragma once

#include <cstddef>
#include <string_view>

#include "absl/status/status.h"
#include "proto/method.pb.h"

namespace nyala::rpc {

// The most that the client of any release sends in one request.
inline constexpr size_t kMaxRequestTabletCount = 4096;
inline constexpr size_t kMaxRequestKeyCount = 256 * kMaxRequestTabletCount;

// Gives InvalidArgument if the encoded request `message` exceeds a limit above.
absl::Status CheckRequestLimits(proto::Method method, std::string_view message);

}  // namespace nyala::rpc
