// The frame format of docs/formats/wire.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/shared_buffer.h"
#include "base/units.h"

namespace nyala::rpc {

inline constexpr size_t kFrameHeaderBytes = 16;
inline constexpr size_t kMaxFrameBytes = 256 * kMiB;  // Of the body.

enum class FrameType : uint8_t {
  kRequest = 1,
  kPartialResponse = 2,
  kResponse = 3,
  kPing = 4,
  kPong = 5,
  kPeerHello = 6,  // As a connection's first frame, hands it to the replication layer.
  kPeerMessages = 7,
  kReceipt = 8,  // See FrameConnection::RequestBackgroundDelivery().
};

struct Frame {
  FrameType type;
  SharedBuffer body;
};

// Of the body that is `prefix` followed by `pieces`.
uint64_t ComputeBodyChecksum(std::string_view prefix, std::span<const SharedBuffer> pieces);

// Turns frames into buffers for one vectored write. Headers and small pieces are copied into a
// common buffer, and large pieces are referenced.
class FrameEncoder {
 public:
  // The body is `prefix` followed by `pieces`, and has at most kMaxFrameBytes. Its checksum is
  // computed unless it is given.
  void AddFrame(FrameType type, std::string_view prefix, std::vector<SharedBuffer> pieces,
                std::optional<uint64_t> body_checksum = std::nullopt);

  size_t GetByteCount() const { return byte_count_; }
  std::vector<SharedBuffer> TakeBuffers();

 private:
  void SealCopiedBytes();

  std::vector<SharedBuffer> buffers_;
  std::string copied_bytes_;  // Follows `buffers_`.
  size_t byte_count_ = 0;
};

// Splits untrusted bytes into frames, which are slices of its read buffers. It holds a buffer only
// while a frame is incomplete, and that buffer grows with the bytes that have arrived, whatever
// size the header declares.
class FrameDecoder {
 public:
  // Returns non-empty space. TakeFrame() must have returned no frame since the last CommitRead().
  std::span<char> GetReadBuffer();
  void CommitRead(size_t byte_count);

  // Returns the next complete frame, if there is one. An error is final.
  absl::StatusOr<std::optional<Frame>> TakeFrame();

  bool HasPartialFrame() const { return begin_ != end_; }
  // Whether the partial frame is really the alert with which a TLS server refuses plain text.
  bool HasTlsAlert() const;
  size_t GetBufferCapacity() const { return capacity_; }
  // The declared size of the partial frame, or 0 if its header is incomplete.
  size_t GetPartialFrameBytes() const { return frame_bytes_; }
  // The part of it that has arrived.
  size_t GetBufferedBytes() const { return end_ - begin_; }

  // Bounds a read whose frame has an unknown size.
  static constexpr size_t kMaxReadBytes = 256 * kKiB;
  void SetMaxReadBytes(size_t byte_count) { max_read_bytes_ = byte_count; }

 private:
  static constexpr size_t kMinReadBytes = 2 * kKiB;

  // Moves the unconsumed bytes to a new buffer.
  void Reallocate(size_t capacity);

  std::shared_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;  // The unconsumed bytes are [begin_, end_).
  size_t end_ = 0;
  size_t frame_bytes_ = 0;  // Of the frame at `begin_`, with its header; 0 until that is complete.
  size_t max_read_bytes_ = kMaxReadBytes;
  size_t read_bytes_ = kMinReadBytes;  // Follows the size of recent reads.
};

}  // namespace nyala::rpc
