#include "replication/transport/message_coding.h"

#include <array>
#include <type_traits>
#include <utility>

#include "base/units.h"
#include "replication/entry_coding.h"

namespace nyala::replication {
namespace {

constexpr size_t kMaxCopiedPayloadBytes = 4 * kKiB;
constexpr size_t kPieceBytes = 28 * kKiB - 1;
constexpr size_t kPieceSlackBytes = 256;  // For the headers that follow a payload.

template <typename Field>
uint64_t ToInteger(Field field) {
  if constexpr (std::is_integral_v<Field>) {
    return field;
  } else {
    return field.value();
  }
}

template <typename Body>
auto GetFields(Body& body) {
  if constexpr (std::is_empty_v<Body>) {
    return std::tuple();
  } else {
    return body.GetFields();
  }
}

template <size_t Tag>
raft::Message ReadBody(ByteReader& reader) {
  std::variant_alternative_t<Tag, raft::Message> body;
  std::apply(
      [&](auto&... fields) {
        ((fields = static_cast<std::decay_t<decltype(fields)>>(reader.ReadVarint())), ...);
      },
      GetFields(body));
  return body;
}

template <size_t... Tags>
constexpr auto MakeBodyReaders(std::index_sequence<Tags...> /*tags*/) {
  return std::array{&ReadBody<Tags>...};
}

constexpr auto kBodyReaders =
    MakeBodyReaders(std::make_index_sequence<std::variant_size_v<raft::Message>>());

}  // namespace

void MessageWriter::Write(const MessageHeader& header, const raft::Message& message) {
  std::visit(
      [&](auto body) {
        std::apply(
            [&](auto&... fields) {
              AppendVarint(tail_, message.index(), header.tablet_id.value(),
                           header.sender_added_index, header.recipient_added_index,
                           header.term.value(), ToInteger(fields)...);
            },
            GetFields(body));
      },
      message);
  if (const auto* request = std::get_if<raft::AppendRequest>(&message)) {
    AppendVarint(tail_, request->entries.size());
    for (const raft::Entry& entry : request->entries) WriteEntry(entry);
  }
}

void MessageWriter::WriteEntry(const raft::Entry& entry) {
  // Starting a new piece is cheaper than letting a long one reallocate.
  const size_t copied_bytes =
      entry.payload.size() <= kMaxCopiedPayloadBytes ? entry.payload.size() : 0;
  if (tail_.size() >= kMaxCopiedPayloadBytes &&
      tail_.size() + copied_bytes + kPieceSlackBytes > tail_.capacity()) {
    CloseTail();
    tail_.reserve(kPieceBytes);
  }
  AppendFixed(tail_, entry.timestamp);
  AppendVarint(tail_, EncodeEntryKind(entry), entry.term.value(), entry.payload.size());
  if (copied_bytes == entry.payload.size()) {
    tail_.append(entry.payload.view());
    return;
  }
  CloseTail();
  piece_bytes_ += entry.payload.size();
  pieces_.push_back(entry.payload);
}

void MessageWriter::CloseTail() {
  if (tail_.empty()) return;
  piece_bytes_ += tail_.size();
  pieces_.emplace_back(std::exchange(tail_, {}));
}

void MessageWriter::MovePiecesTo(std::vector<SharedBuffer>& pieces) {
  CloseTail();
  for (SharedBuffer& piece : pieces_) pieces.push_back(std::move(piece));
  pieces_.clear();
  piece_bytes_ = 0;
}

bool MessageReader::ReadNext(MessageHeader& header, raft::Message& message) {
  if (reader_.empty()) return false;
  const uint64_t tag = reader_.ReadVarint();
  header.tablet_id = TabletId(reader_.ReadVarint());
  header.sender_added_index = reader_.ReadVarint();
  header.recipient_added_index = reader_.ReadVarint();
  header.term = Term(reader_.ReadVarint());
  if (tag >= kBodyReaders.size()) {
    reader_.MarkFailed();
    return false;
  }
  message = kBodyReaders[tag](reader_);
  if (auto* request = std::get_if<raft::AppendRequest>(&message)) ReadEntries(*request);
  return reader_.ok();
}

void MessageReader::ReadEntries(raft::AppendRequest& request) {
  auto& entries = entry_lists_[append_request_count_++ % entry_lists_.size()];
  entries.clear();
  for (size_t count = reader_.ReadCount(); count > 0 && reader_.ok(); --count) {
    raft::Entry& entry = entries.emplace_back();
    entry.timestamp = reader_.ReadFixed<Timestamp>();
    DecodeEntryKind(reader_.ReadVarint(), entry);
    entry.term = Term(reader_.ReadVarint());
    const std::string_view payload = reader_.ReadLengthPrefixed();
    if (!payload.empty()) entry.payload = buffer_.Slice(payload);
    if (!IsValidEntry(request.previous_index + entries.size(), entry)) reader_.MarkFailed();
  }
  request.entries = entries;
}

}  // namespace nyala::replication
