#include "replication/transport/message_coding.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

namespace nyala::replication {
namespace {

std::string Encode(const MessageHeader& header, const raft::Message& message) {
  MessageWriter writer;
  writer.Write(header, message);
  std::vector<SharedBuffer> pieces;
  writer.MovePiecesTo(pieces);
  std::string bytes;
  for (const SharedBuffer& piece : pieces) bytes += piece.view();
  return bytes;
}

RC_GTEST_PROP(MessageCodingTest, AppendRoundTripsAndRejectsTruncation,
              (uint64_t tablet, uint32_t index, const std::vector<uint16_t>& payload_sizes)) {
  std::vector<raft::Entry> entries;
  entries.reserve(payload_sizes.size());
  for (const uint16_t size : payload_sizes) {
    entries.push_back({.term = Term(size),
                       .timestamp = tablet + size,
                       .payload = SharedBuffer(std::string(size, static_cast<char>(size))),
                       .type = raft::EntryType::kCommand});
  }
  const MessageHeader header{TabletId(tablet), 1, 2, Term(3)};
  const std::string bytes =
      Encode(header, raft::AppendRequest{index, Term(4), 5, 6, true, entries});

  MessageHeader decoded_header;
  raft::Message decoded;
  MessageReader reader{SharedBuffer(bytes)};
  RC_ASSERT(reader.ReadNext(decoded_header, decoded));
  const auto& request = std::get<raft::AppendRequest>(decoded);
  RC_ASSERT(request.previous_index == index);
  RC_ASSERT(request.entries.size() == entries.size());
  RC_ASSERT(Encode(decoded_header, decoded) == bytes);

  MessageReader truncated{
      SharedBuffer(bytes.substr(0, *rc::gen::inRange<size_t>(1, bytes.size())))};
  RC_ASSERT(!truncated.ReadNext(decoded_header, decoded));
  RC_ASSERT(!truncated.ok());
}

TEST(MessageCodingTest, EntriesOfTheLastMessagesStayValid) {
  constexpr size_t kValidCount = MessageReader::kValidMessageCount;
  std::vector<std::string> encoded_messages;
  std::string frame;
  for (size_t index = 0; index < 3 * kValidCount; ++index) {
    const std::vector<raft::Entry> entries(
        index % 5,
        {.payload = SharedBuffer(std::to_string(index)), .type = raft::EntryType::kCommand});
    frame += encoded_messages.emplace_back(Encode({}, raft::AppendRequest{.entries = entries}));
  }

  MessageReader reader{SharedBuffer(frame)};
  MessageHeader header;
  std::vector<raft::Message> messages(encoded_messages.size());
  for (size_t count = 1; count <= messages.size(); ++count) {
    ASSERT_TRUE(reader.ReadNext(header, messages[count - 1]));
    for (size_t index = count - std::min(count, kValidCount); index < count; ++index) {
      EXPECT_EQ(Encode({}, messages[index]), encoded_messages[index]) << index << " of " << count;
    }
  }
}

TEST(MessageCodingTest, RejectsAConfigurationEntryWithoutVoters) {
  std::string payload;
  raft::EncodeConfiguration({.index = 1}, payload);
  const raft::Entry entry{.payload = SharedBuffer(payload),
                          .type = raft::EntryType::kConfiguration};
  MessageReader reader{SharedBuffer(Encode({}, raft::AppendRequest{.entries = {&entry, 1}}))};
  MessageHeader header;
  raft::Message message;
  EXPECT_FALSE(reader.ReadNext(header, message));
  EXPECT_FALSE(reader.ok());
}

}  // namespace
}  // namespace nyala::replication
