#include "rpc/frame_codec.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"

namespace nyala::rpc {
namespace {

constexpr uint8_t kWireVersion = 1;

// Below this size, a copy costs less than one more element in a vectored write.
constexpr size_t kMaxCopiedPieceBytes = 4 * kKiB;

// Each buffer for a large frame is this many times larger than the one before.
constexpr size_t kGrowthFactor = 8;

struct FrameHeader {
  uint8_t version;
  FrameType type;
  uint16_t header_checksum;  // Rejects a damaged `body_bytes` without waiting for that many bytes.
  uint32_t body_bytes;
  uint64_t body_checksum;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);

uint16_t ComputeHeaderChecksum(FrameHeader header) {
  header.header_checksum = 0;
  char bytes[kFrameHeaderBytes];
  StoreFixed(bytes, header);
  return static_cast<uint16_t>(ComputeChecksum({bytes, sizeof(bytes)}));
}

absl::Status ValidateHeader(const FrameHeader& header) {
  if (header.header_checksum != ComputeHeaderChecksum(header)) {
    return absl::DataLossError(
        "frame header checksum mismatch: the peer is not Nyala, or only one side uses TLS");
  }
  if (header.version != kWireVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the peer uses wire version %d; this build uses version %d", header.version, kWireVersion));
  }
  if (header.type < FrameType::kRequest || header.type > FrameType::kReceipt) {
    return absl::InvalidArgumentError(
        absl::StrFormat("unknown frame type %d", static_cast<int>(header.type)));
  }
  if (header.body_bytes > kMaxFrameBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "frame of %d bytes exceeds the limit of %d bytes", header.body_bytes, kMaxFrameBytes));
  }
  return absl::OkStatus();
}

}  // namespace

uint64_t ComputeBodyChecksum(std::string_view prefix, std::span<const SharedBuffer> pieces) {
  ChecksumBuilder checksum;
  checksum.Append(prefix);
  for (const SharedBuffer& piece : pieces) checksum.Append(piece.view());
  return checksum.GetChecksum();
}

void FrameEncoder::AddFrame(FrameType type, std::string_view prefix,
                            std::vector<SharedBuffer> pieces,
                            std::optional<uint64_t> body_checksum) {
  size_t body_bytes = prefix.size();
  bool is_contiguous = true;
  for (const SharedBuffer& piece : pieces) {
    body_bytes += piece.size();
    is_contiguous &= piece.size() <= kMaxCopiedPieceBytes;
  }
  NYALA_CHECK(body_bytes <= kMaxFrameBytes, "frame body of ", body_bytes, " bytes");
  byte_count_ += kFrameHeaderBytes + body_bytes;

  FrameHeader header{kWireVersion, type, 0, static_cast<uint32_t>(body_bytes), 0};
  const size_t header_offset = copied_bytes_.size();
  copied_bytes_.append(kFrameHeaderBytes, '\0').append(prefix);
  if (body_checksum) {
    header.body_checksum = *body_checksum;
  } else if (is_contiguous) {
    for (const SharedBuffer& piece : pieces) copied_bytes_.append(piece.view());
    pieces.clear();
    header.body_checksum =
        ComputeChecksum(std::string_view(copied_bytes_).substr(header_offset + kFrameHeaderBytes));
  } else {
    header.body_checksum = ComputeBodyChecksum(prefix, pieces);
  }
  header.header_checksum = ComputeHeaderChecksum(header);
  StoreFixed(copied_bytes_.data() + header_offset, header);

  for (SharedBuffer& piece : pieces) {
    if (piece.size() <= kMaxCopiedPieceBytes) {
      copied_bytes_.append(piece.view());
    } else {
      SealCopiedBytes();
      buffers_.push_back(std::move(piece));
    }
  }
}

std::vector<SharedBuffer> FrameEncoder::TakeBuffers() {
  SealCopiedBytes();
  byte_count_ = 0;
  return std::exchange(buffers_, {});
}

void FrameEncoder::SealCopiedBytes() {
  if (!copied_bytes_.empty()) buffers_.emplace_back(std::exchange(copied_bytes_, {}));
}

std::span<char> FrameDecoder::GetReadBuffer() {
  if (end_ == capacity_) {
    const size_t received_bytes = end_ - begin_;
    // Dividing the final size keeps the total of all copies near a seventh of the frame.
    size_t capacity = frame_bytes_;
    while (capacity > std::max(read_bytes_, kGrowthFactor * (received_bytes + 1))) {
      capacity /= kGrowthFactor;
    }
    // Space beyond the frame lets its last read show that the socket is drained.
    Reallocate(std::max(capacity + kMinReadBytes, read_bytes_));
  }
  return {buffer_.get() + end_, capacity_ - end_};
}

void FrameDecoder::CommitRead(size_t byte_count) {
  end_ += byte_count;
  read_bytes_ =
      std::clamp(std::max(4 * byte_count, read_bytes_ / 2), kMinReadBytes, max_read_bytes_);
  // A slice retains its whole buffer, so a short read moves out of a large one.
  if (end_ == byte_count && capacity_ > 2 * kMinReadBytes && byte_count < capacity_ / 8) {
    Reallocate(byte_count);
  }
}

absl::StatusOr<std::optional<Frame>> FrameDecoder::TakeFrame() {
  if (end_ - begin_ < kFrameHeaderBytes) return std::optional<Frame>();
  const auto header = LoadFixed<FrameHeader>(buffer_.get() + begin_);
  if (frame_bytes_ == 0) {
    NYALA_RETURN_IF_ERROR(ValidateHeader(header));
    frame_bytes_ = kFrameHeaderBytes + header.body_bytes;
  }
  if (end_ - begin_ < frame_bytes_) return std::optional<Frame>();

  const std::string_view body(buffer_.get() + begin_ + kFrameHeaderBytes, header.body_bytes);
  if (ComputeChecksum(body) != header.body_checksum) {
    return absl::DataLossError(
        absl::StrFormat("checksum mismatch in a frame of %d bytes", body.size()));
  }
  begin_ += std::exchange(frame_bytes_, 0);
  if (begin_ != end_) return Frame{header.type, SharedBuffer(buffer_, body)};
  begin_ = end_ = capacity_ = 0;
  return Frame{header.type, SharedBuffer(std::move(buffer_), body)};
}

bool FrameDecoder::HasTlsAlert() const {
  return std::string_view(buffer_.get() + begin_, end_ - begin_).starts_with("\x15\x03");
}

void FrameDecoder::Reallocate(size_t capacity) {
  auto buffer = std::make_shared_for_overwrite<char[]>(capacity);
  if (begin_ != end_) std::memcpy(buffer.get(), buffer_.get() + begin_, end_ - begin_);
  buffer_ = std::move(buffer);
  capacity_ = capacity;
  end_ -= std::exchange(begin_, 0);
}

}  // namespace nyala::rpc
