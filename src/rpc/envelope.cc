#include "rpc/envelope.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/coding.h"
#include "rpc/frame_codec.h"

namespace nyala::rpc {
namespace {

constexpr size_t kMaxHeaderBytes = 4 * kMaxVarintBytes + 3 * sizeof(uint64_t);
// In the byte of the route: RequestHeader::user_name follows.
constexpr uint8_t kUserNameFlag = 0x80;

// A large frame starts its read buffer, so this padding aligns a response's attachment, and the
// client can use column data in place.
constexpr size_t kAttachmentAlignment = 16;
static_assert(kFrameHeaderBytes % kAttachmentAlignment == 0);

size_t GetPaddingBytes(size_t prefix_bytes) { return -prefix_bytes % kAttachmentAlignment; }

// Follows message.ByteSizeLong(), which returned `message_bytes` and cached the nested sizes.
void AppendMessage(std::string& output, const google::protobuf::MessageLite& message,
                   size_t message_bytes, std::string_view extra_fields = {}) {
  AppendVarint(output, message_bytes + extra_fields.size());
  output.append(extra_fields);
  const size_t offset = output.size();
  output.resize(offset + message_bytes);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + offset));
}

}  // namespace

std::string EncodeRequest(const RequestHeader& header, const google::protobuf::MessageLite& message,
                          std::string_view extra_fields) {
  const size_t message_bytes = message.ByteSizeLong();
  std::string output;
  output.reserve(kMaxHeaderBytes + message_bytes);
  AppendVarint(output, header.call_id, header.method, header.timeout.count());
  AppendFixed(output, header.cluster_id.value());
  AppendFixed(output, header.server_id.value());
  AppendFixed(output, header.caller_id);
  AppendFixed(output, static_cast<uint8_t>(static_cast<uint8_t>(header.route) |
                                           (header.user_name.empty() ? 0 : kUserNameFlag)));
  if (!header.user_name.empty()) AppendLengthPrefixed(output, header.user_name);
  if (header.route == Route::kToRelay) AppendLengthPrefixed(output, header.target_address);
  AppendMessage(output, message, message_bytes, extra_fields);
  return output;
}

std::string EncodeResponse(uint64_t call_id, const google::protobuf::MessageLite& message) {
  const size_t message_bytes = message.ByteSizeLong();
  std::string output;
  output.reserve(kMaxHeaderBytes + message_bytes);
  AppendVarint(output, call_id, absl::StatusCode::kOk);
  AppendMessage(output, message, message_bytes);
  output.append(GetPaddingBytes(output.size()), '\0');
  return output;
}

std::string EncodeErrorResponse(uint64_t call_id, const absl::Status& status) {
  std::string output;
  AppendVarint(output, call_id, status.ok() ? absl::StatusCode::kInternal : status.code());
  AppendLengthPrefixed(output, {status.message().data(), status.message().size()});
  output.append(GetPaddingBytes(output.size()), '\0');
  return output;
}

std::optional<RequestEnvelope> DecodeRequest(std::string_view body) {
  ByteReader reader(body);
  RequestEnvelope request;
  request.header.call_id = reader.ReadVarint();
  request.header.method = reader.ReadVarint();
  request.header.timeout =
      Duration(std::min<uint64_t>(reader.ReadVarint(), kMaxCallTimeout.count()));
  request.header.cluster_id = ClusterId(reader.ReadFixed<uint64_t>());
  request.header.server_id = ServerId(reader.ReadFixed<uint64_t>());
  request.header.caller_id = reader.ReadFixed<uint32_t>();
  const auto route_byte = reader.ReadFixed<uint8_t>();
  request.header.route = static_cast<Route>(route_byte & ~kUserNameFlag);
  if ((route_byte & kUserNameFlag) != 0) request.header.user_name = reader.ReadLengthPrefixed();
  if (request.header.route == Route::kToRelay) {
    request.header.target_address = reader.ReadLengthPrefixed();
  }
  request.message = reader.ReadLengthPrefixed();
  request.attachment = reader.remaining();
  if (!reader.ok() || request.header.route > Route::kFromRelay) return std::nullopt;
  return request;
}

std::optional<ResponseEnvelope> DecodeResponse(std::string_view body) {
  ByteReader reader(body);
  ResponseEnvelope response;
  response.call_id = reader.ReadVarint();
  const uint64_t code = reader.ReadVarint();
  response.message = reader.ReadLengthPrefixed();
  reader.ReadBytes(GetPaddingBytes(body.size() - reader.remaining().size()));
  response.attachment = reader.remaining();
  if (!reader.ok() || code > static_cast<uint64_t>(absl::StatusCode::kUnauthenticated)) {
    return std::nullopt;
  }
  response.code = static_cast<absl::StatusCode>(code);
  return response;
}

absl::Status CheckBodySize(std::string_view prefix, const std::vector<SharedBuffer>& attachment) {
  size_t body_bytes = prefix.size();
  for (const SharedBuffer& piece : attachment) body_bytes += piece.size();
  if (body_bytes <= kMaxFrameBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "message of %d bytes exceeds the frame limit of %d bytes", body_bytes, kMaxFrameBytes));
}

}  // namespace nyala::rpc
