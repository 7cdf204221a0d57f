// The bodies of request and response frames (docs/formats/wire.md).
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "base/ids.h"
#include "base/shared_buffer.h"
#include "base/units.h"

namespace nyala::rpc {

// Longer timeouts are shortened to this, so that deadlines cannot overflow.
inline constexpr Duration kMaxCallTimeout = std::chrono::hours(24 * 365);

// Starts the message with which a server refuses a request that names another server.
inline constexpr std::string_view kOtherServerMessagePrefix = "the request names server ";
// Is in the message with which a server refuses a method to the caller's role.
inline constexpr std::string_view kMissingRoleMessageInfix = " needs a certificate with the role ";

// The values are on the wire.
enum class Route : uint8_t {
  kDirect,
  kToRelay,    // The recipient forwards the request to the server that it names.
  kFromRelay,  // A server has forwarded it.
};

struct RequestHeader {
  uint64_t call_id = 0;  // Unique within a connection.
  uint64_t method = 0;
  Duration timeout{};
  ClusterId cluster_id;
  ServerId server_id;
  uint32_t caller_id = 0;  // Random per client. A relay keeps it.
  Route route = Route::kDirect;
  // With kToRelay, from a caller with the role kNode. If empty, the relay looks up `server_id`.
  std::string_view target_address;
  // From a caller with at least the role kAdmin. Unless empty, the request has only the privileges
  // of this user. From feature level 5.
  std::string_view user_name;
};

// The views point into the frame's body.
struct RequestEnvelope {
  RequestHeader header;
  std::string_view message;
  std::string_view attachment;
};

struct ResponseEnvelope {
  uint64_t call_id = 0;
  absl::StatusCode code = absl::StatusCode::kOk;
  std::string_view message;  // The error's text if `code` is not kOk.
  std::string_view attachment;
};

// Each returns the part of the body that precedes the attachment. `extra_fields` are encoded
// Protobuf fields that extend `message`.
std::string EncodeRequest(const RequestHeader& header, const google::protobuf::MessageLite& message,
                          std::string_view extra_fields = {});
std::string EncodeResponse(uint64_t call_id, const google::protobuf::MessageLite& message);
std::string EncodeErrorResponse(uint64_t call_id, const absl::Status& status);

std::optional<RequestEnvelope> DecodeRequest(std::string_view body);
std::optional<ResponseEnvelope> DecodeResponse(std::string_view body);

// Gives InvalidArgument if the body would not fit in a frame.
absl::Status CheckBodySize(std::string_view prefix, const std::vector<SharedBuffer>& attachment);

}  // namespace nyala::rpc
