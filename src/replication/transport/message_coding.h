// The wire form of Raft messages and entries. See docs/formats/replication.md.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "base/coding.h"
#include "base/shared_buffer.h"
#include "raft/configuration.h"
#include "raft/messages.h"

namespace nyala::replication {

// The connection identifies the two servers.
struct MessageHeader {
  TabletId tablet_id;
  LogIndex sender_added_index = 0;
  LogIndex recipient_added_index = 0;
  Term term;
};

// Collects messages for one frame. Large payloads are referenced instead of copied.
class MessageWriter {
 public:
  void Write(const MessageHeader& header, const raft::Message& message);

  size_t size() const { return piece_bytes_ + tail_.size(); }

  // Appends the bytes written so far to `pieces`, and becomes empty.
  void MovePiecesTo(std::vector<SharedBuffer>& pieces);

 private:
  void WriteEntry(const raft::Entry& entry);
  void CloseTail();

  std::vector<SharedBuffer> pieces_;
  size_t piece_bytes_ = 0;
  std::string tail_;
};

// Reads the messages of one frame from an untrusted peer.
class MessageReader {
 public:
  static constexpr size_t kValidMessageCount = 16;

  explicit MessageReader(SharedBuffer messages)
      : buffer_(std::move(messages)), reader_(buffer_.view()) {}

  // Returns false at the end, or at a malformed message. The entries of an AppendRequest are valid
  // while it is among the last kValidMessageCount messages.
  bool ReadNext(MessageHeader& header, raft::Message& message);

  bool ok() const { return reader_.ok(); }

 private:
  void ReadEntries(raft::AppendRequest& request);

  SharedBuffer buffer_;
  ByteReader reader_;
  std::array<absl::InlinedVector<raft::Entry, 1>, kValidMessageCount> entry_lists_;  // A ring.
  size_t append_request_count_ = 0;
};

}  // namespace nyala::replication
