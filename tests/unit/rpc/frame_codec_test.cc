#include "rpc/frame_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/coding.h"
#include "simulation/runtime/seeded_random.h"

namespace nyala::rpc {
namespace {

std::string TakeBytes(FrameEncoder& encoder) {
  std::string bytes;
  for (const SharedBuffer& buffer : encoder.TakeBuffers()) bytes.append(buffer.view());
  return bytes;
}

std::string EncodeFrame(std::string_view body) {
  FrameEncoder encoder;
  encoder.AddFrame(FrameType::kRequest, body, {});
  return TakeBytes(encoder);
}

// Feeds `bytes` to `decoder` in reads of at most `max_read_bytes`.
absl::StatusOr<std::vector<Frame>> DecodeFrames(FrameDecoder& decoder, std::string_view bytes,
                                                size_t max_read_bytes = SIZE_MAX) {
  std::vector<Frame> frames;
  while (!bytes.empty()) {
    const std::span<char> buffer = decoder.GetReadBuffer();
    const size_t byte_count = bytes.copy(buffer.data(), std::min(buffer.size(), max_read_bytes));
    bytes.remove_prefix(byte_count);
    decoder.CommitRead(byte_count);
    while (true) {
      auto frame = decoder.TakeFrame();
      if (!frame.ok()) return frame.status();
      if (!frame->has_value()) break;
      frames.push_back(**std::move(frame));
    }
  }
  return frames;
}

// Returns a header with a valid checksum.
std::string EncodeHeader(uint8_t version, uint8_t type, uint32_t body_bytes) {
  std::string header(kFrameHeaderBytes, '\0');
  StoreFixed(header.data(), version);
  StoreFixed(header.data() + 1, type);
  StoreFixed(header.data() + 4, body_bytes);
  StoreFixed(header.data() + 2, static_cast<uint16_t>(ComputeChecksum(header)));
  return header;
}

RC_GTEST_PROP(FrameCodecTest, FramesSurviveAnySplitIntoPiecesAndReads, (uint64_t seed)) {
  simulation::SeededRandom random(seed);
  FrameEncoder encoder;
  std::vector<std::string> expected_bodies(random.GenerateInRange(1, 20));
  for (std::string& body : expected_bodies) {
    const std::string prefix(random.GenerateBelow(40), 'p');
    body = prefix;
    std::vector<SharedBuffer> pieces(random.GenerateBelow(4));
    for (SharedBuffer& piece : pieces) {
      piece = SharedBuffer(std::string(random.GenerateLogUniform(1, 600 * kKiB) - 1,
                                       static_cast<char>(random.GenerateUint64())));
      body.append(piece.view());
    }
    encoder.AddFrame(FrameType::kPeerMessages, prefix, pieces);
  }
  const size_t byte_count = encoder.GetByteCount();
  const std::string bytes = TakeBytes(encoder);
  RC_ASSERT(bytes.size() == byte_count);

  FrameDecoder decoder;
  const auto frames = DecodeFrames(decoder, bytes, random.GenerateLogUniform(7, kMiB));
  RC_ASSERT(frames.ok());
  RC_ASSERT(frames->size() == expected_bodies.size());
  for (size_t index = 0; index < frames->size(); ++index) {
    RC_ASSERT((*frames)[index].type == FrameType::kPeerMessages);
    RC_ASSERT((*frames)[index].body.view() == expected_bodies[index]);
  }
  RC_ASSERT(decoder.GetBufferCapacity() == 0U);
}

TEST(FrameCodecTest, SmallFramesShareABufferAndLargePiecesAreNotCopied) {
  FrameEncoder encoder;
  for (int index = 0; index < 100; ++index) {
    encoder.AddFrame(FrameType::kRequest, "prefix", {SharedBuffer("attachment")});
  }
  const SharedBuffer large_piece(std::string(kMiB, 'x'));
  encoder.AddFrame(FrameType::kRequest, "prefix", {large_piece});
  const std::vector<SharedBuffer> buffers = encoder.TakeBuffers();
  ASSERT_EQ(buffers.size(), 2);
  EXPECT_EQ(buffers[1].data(), large_piece.data());
}

TEST(FrameCodecTest, EveryFlippedBitIsDetected) {
  const std::string bytes = EncodeFrame("the body of a frame");
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged_bytes = bytes;
    damaged_bytes[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    FrameDecoder decoder;
    EXPECT_FALSE(DecodeFrames(decoder, damaged_bytes).ok()) << "bit " << bit;
  }
}

TEST(FrameCodecTest, BadHeaderIsRefusedWithoutItsBody) {
  for (const std::string& header :
       {EncodeHeader(2, 1, 10), EncodeHeader(1, 0, 10), EncodeHeader(1, 9, 10),
        EncodeHeader(1, 1, kMaxFrameBytes + 1), std::string("GET / HTTP/1.1\r\n")}) {
    FrameDecoder decoder;
    EXPECT_FALSE(DecodeFrames(decoder, header).ok());
  }
}

TEST(FrameCodecTest, BufferGrowsWithReceivedBytesNotWithTheDeclaredSize) {
  FrameDecoder decoder;
  ASSERT_TRUE(DecodeFrames(decoder, EncodeHeader(1, 1, kMaxFrameBytes)).ok());
  const std::string chunk(1000, 'x');
  for (size_t received_bytes = 0; received_bytes < 8 * kMiB; received_bytes += chunk.size()) {
    ASSERT_LE(decoder.GetBufferCapacity(), 8 * received_bytes + 8 * kKiB);
    ASSERT_TRUE(DecodeFrames(decoder, chunk).ok());
  }
}

}  // namespace
}  // namespace nyala::rpc
