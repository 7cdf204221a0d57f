// Parses the input as the messages of a peer's frame. What parses must encode and parse to the same
// bytes again, and a replica must survive it as a follower and as a leader.
#include <cstdint>
#include <string>
#include <vector>

#include "base/check.h"
#include "raft/group.h"
#include "raft/straggler_tracker.h"
#include "replication/command_compression.h"
#include "replication/transport/message_coding.h"

namespace nyala::replication {
namespace {

constexpr uint64_t kMemberCount = 3;
constexpr raft::ReplicaId kSelf{ServerId(1)};

// Every server is reachable, and nothing is stored or sent.
class NullEnvironment final : public raft::Environment {
 public:
  const raft::GroupOptions& GetOptions() const override { return options_; }
  MonotonicTime GetTime() const override { return {}; }
  Duration ScaleElectionTimeout(Duration mean) override { return mean; }
  Timestamp IssueTimestamp() override { return 1; }
  raft::StragglerTracker& GetStragglerTracker() override { return stragglers_; }
  uint64_t BeginStragglerWait() override { return stragglers_.BeginWait({}, GetTime()); }
  bool IsReachable(ServerId /*server_id*/) const override { return true; }
  void StoreHardState(raft::HardState /*hard_state*/) override {}
  void StoreEntry(LogIndex /*index*/, raft::Entry& /*entry*/) override {}
  bool StoreFence(Timestamp /*fence*/) override { return true; }
  void Send(const raft::ReplicaId& /*recipient*/, const raft::Message& /*message*/) override {}
  void SendAfterSync(const raft::ReplicaId& /*recipient*/,
                     const raft::Message& /*message*/) override {}
  void SendAfterWitnessing(const raft::ReplicaId& /*recipient*/,
                           const raft::Message& /*message*/) override {}
  uint64_t GetSendWindow(ServerId /*server_id*/) const override { return kMiB; }
  void DeferSending(ServerId /*server_id*/) override {}
  void CountEvent(std::string_view /*name*/) override {}

 private:
  raft::GroupOptions options_;
  raft::StragglerTracker stragglers_;
};

// Encodes the messages that precede the first malformed one.
std::string EncodeAgain(std::string_view input) {
  MessageReader reader(SharedBuffer::CopyFrom(input));
  MessageWriter writer;
  MessageHeader header;
  raft::Message message;
  while (reader.ReadNext(header, message)) writer.Write(header, message);
  std::vector<SharedBuffer> pieces;
  writer.MovePiecesTo(pieces);
  std::string bytes;
  for (const SharedBuffer& piece : pieces) bytes += piece.view();
  return bytes;
}

void WinElection(raft::Group& group) {
  group.OnDeadline();
  for (const bool is_pre_vote : {true, false}) {
    for (uint64_t number = 1; number <= kMemberCount; ++number) {
      group.Receive({ServerId(number)}, group.term(), raft::VoteGrant{is_pre_vote});
    }
  }
  NYALA_CHECK(group.is_leader());
}

// The header's tablet ID selects the sender.
void DeliverMessages(std::string_view input, bool starts_as_leader) {
  NullEnvironment environment;
  raft::SnapshotPosition position;
  for (uint64_t number = 1; number <= kMemberCount; ++number) {
    position.configuration.members.push_back({.id = {ServerId(number)}});
  }
  raft::Group group(environment, kSelf, {}, position);
  if (starts_as_leader) WinElection(group);

  MessageReader reader(SharedBuffer::CopyFrom(input));
  MessageHeader header;
  raft::Message message;
  while (!group.is_removed() && reader.ReadNext(header, message)) {
    // A second leader in one term breaks an invariant, which aborts on purpose.
    if (group.is_leader() && header.term == group.term() &&
        (std::holds_alternative<raft::AppendRequest>(message) ||
         std::holds_alternative<raft::WitnessRequest>(message) ||
         std::holds_alternative<raft::ConfirmRequest>(message))) {
      continue;
    }
    const ServerId sender_id(1 + header.tablet_id.value() % (kMemberCount + 1));
    if (sender_id == kSelf.server_id && !std::holds_alternative<raft::AppendAck>(message) &&
        !std::holds_alternative<raft::VoteGrant>(message)) {
      // A replica sends itself only acknowledgements and votes.
      group.OnDeadline();
      if (group.IsReadyLeader()) group.Propose(SharedBuffer("command"));
    } else {
      group.Receive({sender_id, header.sender_added_index}, header.term, message);
    }
    NYALA_CHECK(group.commit_index() <= group.log().last_index());
    while (group.applied_index() < group.commit_index()) {
      const raft::Entry entry = group.TakeNextCommittedEntry();
      if (entry.is_compressed) DecompressCommand(entry.payload.view());
    }
    group.Flush();
    group.DropReplicatedEntries();
  }
}

void FuzzMessages(std::string_view input) {
  const std::string encoded = EncodeAgain(input);
  NYALA_CHECK(EncodeAgain(encoded) == encoded);
  DeliverMessages(input, /*starts_as_leader=*/false);
  DeliverMessages(input, /*starts_as_leader=*/true);
}

}  // namespace
}  // namespace nyala::replication

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nyala::replication::FuzzMessages({reinterpret_cast<const char*>(data), size});
  return 0;
}
