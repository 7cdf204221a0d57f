#include "rpc/request_limits.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/coding.h"
#include "proto/tserver_changes.pb.h"
#include "proto/tserver_read.pb.h"
#include "proto/tserver_scan.pb.h"
#include "proto/tserver_write.pb.h"

namespace nyala::rpc {
namespace {

enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kLengthPrefixed = 2, kFixed32 = 5 };

// Calls `visit(value)` for each occurrence of a field. Returns false if `message` is malformed.
template <typename Visit>
bool VisitField(std::string_view message, uint64_t field_number, Visit visit) {
  ByteReader reader(message);
  while (!reader.empty()) {
    const uint64_t tag = reader.ReadVarint();
    std::string_view value = reader.remaining();
    switch (tag & 7) {
      case kVarint:
        reader.ReadVarint();
        value.remove_suffix(reader.remaining().size());
        break;
      case kFixed64:
        value = reader.ReadBytes(8);
        break;
      case kLengthPrefixed:
        value = reader.ReadLengthPrefixed();
        break;
      case kFixed32:
        value = reader.ReadBytes(4);
        break;
      default:
        return false;
    }
    // Protobuf ignores the bits of a tag above 32.
    if (static_cast<uint32_t>(tag) >> 3 == field_number) visit(value);
  }
  return reader.ok();
}

}  // namespace

absl::Status CheckRequestLimits(proto::Method method, std::string_view message) {
  if (message.size() <= kMaxRequestTabletCount) return absl::OkStatus();
  size_t tablet_count = 0;
  size_t key_count = 0;
  bool is_valid = true;
  const auto visit_field = [&](std::string_view bytes, uint64_t field_number, auto visit) {
    if (!VisitField(bytes, field_number, visit)) is_valid = false;
  };
  const auto count_tablet = [&](std::string_view) { ++tablet_count; };
  if (method == proto::METHOD_GET_TIMESTAMP) {
    visit_field(
        message, proto::GetTimestampRequest::kTabletIdsFieldNumber, [&](std::string_view varints) {
          tablet_count += std::ranges::count_if(varints, [](uint8_t byte) { return byte < 0x80; });
        });
  } else if (method == proto::METHOD_GET) {
    visit_field(message, proto::GetRequest::kReadsFieldNumber, [&](std::string_view read) {
      ++tablet_count;
      visit_field(read, proto::GetRequest::TabletRead::kEncodedKeysFieldNumber,
                  [&](std::string_view) { ++key_count; });
    });
  } else if (method == proto::METHOD_SCAN) {
    visit_field(message, proto::ScanRequest::kScansFieldNumber, count_tablet);
  } else if (method == proto::METHOD_READ_CHANGES) {
    visit_field(message, proto::ReadChangesRequest::kReadsFieldNumber, count_tablet);
  } else if (method == proto::METHOD_WRITE || method == proto::METHOD_WRITE_REPLICATED) {
    visit_field(message, proto::WriteRequest::kWritesFieldNumber, count_tablet);
  }
  if (!is_valid) return absl::InvalidArgumentError("malformed request");
  if (tablet_count <= kMaxRequestTabletCount && key_count <= kMaxRequestKeyCount) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "a request may name %d tablets and %d keys, but this %s request names %d and %d",
      kMaxRequestTabletCount, kMaxRequestKeyCount, proto::Method_Name(method), tablet_count,
      key_count));
}

}  // namespace nyala::rpc
