#include "unit/raft/scripted_cluster.h"

#include <array>
#include <optional>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/check.h"
#include "raft/straggler_tracker.h"

namespace nyala::raft {
namespace {

constexpr uint64_t kServerCount = 5;

constexpr std::array<const char*, std::variant_size_v<Message>> kMessageFormats = {
    "VoteRequest pre_vote last_index last_term expects_all_votes",
    "VoteGrant pre_vote witnessed shorter_log",
    "ElectionPrompt last_index last_term",
    "Append previous previous_term commit replicated probe",
    "AppendAck match avoids_leadership",
    "AppendRejection previous hint",
    "Confirm round fence",
    "ConfirmAck round",
    "TimeoutNow",
    "StepDownNotice",
    "LeaderCheck",
    "TermNotice",
    "RemovalNotice",
    "MissingReplicaNotice boot",
    "CopyRequest boot minimum_index source",
    "CopyFailureNotice",
    "CopyStartNotice",
    "WitnessRequest round fence",
    "WitnessAck match round"};

template <typename Field>
std::string FormatField(const std::string& name, Field field) {
  if constexpr (std::is_same_v<Field, bool>) {
    return field ? " " + name : "";
  } else if constexpr (std::is_integral_v<Field>) {
    return absl::StrCat(" ", name, "=", field);
  } else {
    return FormatField(name, field.value());
  }
}

std::string FormatEntries(std::span<const Entry> entries, LogIndex first_index) {
  return absl::StrJoin(entries, " ", [&](std::string* output, const Entry& entry) {
    absl::StrAppend(output, first_index++, "/t", entry.term.value(),
                    entry.type == EntryType::kConfiguration ? "c" : "");
  });
}

std::string FormatMessage(const Message& message) {
  const std::vector<std::string> names = absl::StrSplit(kMessageFormats[message.index()], ' ');
  std::string text = names[0];
  std::visit(
      [&](auto body) {
        if constexpr (!std::is_empty_v<decltype(body)>) {
          size_t position = 0;
          std::apply(
              [&](auto... fields) { ((text += FormatField(names[++position], fields)), ...); },
              body.GetFields());
        }
      },
      message);
  const auto* request = std::get_if<AppendRequest>(&message);
  if (request != nullptr && !request->entries.empty()) {
    absl::StrAppend(&text, " [", FormatEntries(request->entries, request->previous_index + 1), "]");
  }
  return text;
}

std::string FormatMembers(const Configuration& configuration) {
  constexpr std::array kRoleSuffixes = {"", "(learner)", "(incoming)", "(outgoing)"};
  return absl::StrJoin(configuration.members, ",", [&](std::string* output, const Member& member) {
    absl::StrAppend(output, member.id.server_id.value(),
                    kRoleSuffixes[static_cast<size_t>(member.role)]);
  });
}

}  // namespace

class ScriptedCluster::Server final : public Environment {
 public:
  Server(ScriptedCluster& cluster, uint64_t number) : cluster_(cluster), number_(number) {}

  // Does what the host does after an input.
  void Process() {
    if (!group) return;
    while (group->applied_index() < group->commit_index()) group->TakeNextCommittedEntry();
    group->Flush();
    while (std::exchange(has_deferred_entries_, false)) {
      for (const Member& member : group->GetActiveConfiguration().members) {
        const std::optional<LogIndex> index = group->GetDeferredIndex(member.id.server_id);
        if (!index || member.id == group->self()) continue;
        group->ResumeSending(member.id.server_id, *index, group->log().GetEntriesFrom(*index));
      }
    }
    if (group->is_removed()) {
      absl::StrAppend(&cluster_.output_, number_, " deletes its replica\n");
      group.reset();
    }
  }

  void Enqueue(Packet packet) {
    const uint64_t recipient = packet.recipient.server_id.value();
    if (!suspects.contains(recipient)) {
      cluster_.links_[{number_, recipient}].push_back(std::move(packet));
    }
  }

  std::optional<Group> group;
  std::set<uint64_t> suspects;
  std::vector<Packet> held_packets;
  std::vector<Packet> unwitnessed_packets;
  StragglerTracker stragglers;
  GroupOptions options{.learner_timeout = 200ms};

 private:
  const GroupOptions& GetOptions() const override { return options; }
  MonotonicTime GetTime() const override { return cluster_.now_; }
  Duration ScaleElectionTimeout(Duration mean) override { return mean; }
  Timestamp IssueTimestamp() override { return ++cluster_.clock_; }
  bool IsReachable(ServerId id) const override { return !suspects.contains(id.value()); }
  void StoreHardState(HardState /*hard_state*/) override {}
  void StoreEntry(LogIndex /*index*/, Entry& /*entry*/) override {}
  bool StoreFence(Timestamp fence) override { return fence == 0; }
  uint64_t GetSendWindow(ServerId /*server_id*/) const override { return kMiB; }
  void DeferSending(ServerId /*server_id*/) override { has_deferred_entries_ = true; }
  void CountEvent(std::string_view /*name*/) override {}

  void Send(const ReplicaId& recipient, const Message& message) override {
    Enqueue(MakePacket(recipient, message));
  }

  void SendAfterSync(const ReplicaId& recipient, const Message& message) override {
    held_packets.push_back(MakePacket(recipient, message));
  }

  void SendAfterWitnessing(const ReplicaId& recipient, const Message& message) override {
    unwitnessed_packets.push_back(MakePacket(recipient, message));
  }

  StragglerTracker& GetStragglerTracker() override { return stragglers; }
  uint64_t BeginStragglerWait() override { return stragglers.BeginWait({}, cluster_.now_); }

  Packet MakePacket(const ReplicaId& recipient, const Message& message) const {
    Packet packet{group->self(), recipient, group->term(), message};
    if (const auto* request = std::get_if<AppendRequest>(&message)) {
      packet.entries.assign(request->entries.begin(), request->entries.end());
    }
    return packet;
  }

  ScriptedCluster& cluster_;
  const uint64_t number_;
  bool has_deferred_entries_ = false;
};

ScriptedCluster::ScriptedCluster() {
  for (uint64_t number = 1; number <= kServerCount; ++number) {
    servers_[number] = std::make_unique<Server>(*this, number);
  }
}

ScriptedCluster::~ScriptedCluster() = default;

ScriptedCluster::Server& ScriptedCluster::GetServer(uint64_t number) {
  return *servers_.at(number);
}

std::string ScriptedCluster::Execute(const std::vector<std::string>& words) {
  const bool is_quiet = words.at(0) == "quiet";
  const std::string& command = words.at(is_quiet ? 1 : 0);
  std::vector<uint64_t> numbers;
  for (const std::string& word : words) {
    if (uint64_t number = 0; absl::SimpleAtoi(word, &number)) numbers.push_back(number);
  }

  if (command == "create") {
    SnapshotPosition position;
    for (const uint64_t number : numbers)
      position.configuration.members.push_back({ServerId(number)});
    for (const uint64_t number : numbers) {
      Server& server = GetServer(number);
      server.group.emplace(server, ReplicaId{ServerId(number)}, HardState(), position);
      server.group->OnServerUp(ServerId(number));
    }
  } else if (command == "allow_early_readiness") {
    for (const auto& [number, server] : servers_)
      server->options.is_ready_before_first_commit = true;
  } else if (command == "sync") {
    Sync(numbers.at(0));
  } else if (command == "witness") {
    Witness(numbers.at(0));
  } else if (command == "deliver") {
    Deliver(numbers.at(0), numbers.at(1));
  } else if (command == "drop") {
    links_.erase({numbers.at(0), numbers.at(1)});
  } else if (command == "down" || command == "up") {
    SetReachable(numbers.at(0), numbers.at(1), command == "up");
  } else if (command == "isolate" || command == "reconnect") {
    for (uint64_t other = 1; other <= kServerCount; ++other) {
      if (other == numbers.at(0)) continue;
      SetReachable(other, numbers[0], command == "reconnect");
      SetReachable(numbers[0], other, command == "reconnect");
    }
    if (command == "isolate") {
      std::erase_if(links_, [&](const auto& link) {
        return link.first.first == numbers[0] || link.first.second == numbers[0];
      });
    }
  } else if (command == "copy") {
    InstallCopy(numbers.at(0), numbers.at(1));
  } else if (command == "delete") {
    GetServer(numbers.at(0)).group.reset();
  } else if (command == "run") {
    Run(numbers);
  } else if (command == "status") {
    PrintStatus();
  } else {
    ExecuteOnGroup(command, numbers, words.back() == "repair");
  }
  const std::string output = std::exchange(output_, {});
  return is_quiet ? "" : output;
}

void ScriptedCluster::ExecuteOnGroup(const std::string& command,
                                     const std::vector<uint64_t>& numbers, bool is_repair) {
  Server& server = GetServer(numbers.at(0));
  Group& group = server.group.value();
  if (command == "timeout") {
    NYALA_CHECK(group.deadline() != kNoDeadline, "replica ", numbers[0], " has no deadline");
    now_ = std::max(now_, group.deadline());
    group.OnDeadline();
  } else if (command == "expire") {
    now_ = std::max(now_, server.stragglers.GetDeadline().value());
    group.OnStragglerWaitExpired(server.stragglers.TakeExpiredWait(now_).value().wait_id);
  } else if (command == "mark_overdue") {
    server.stragglers.MarkOverdue(ServerId(numbers.at(1)), now_);
  } else if (command == "roll_back") {
    const Log& log = group.log();
    const auto kept = log.GetEntriesFrom(1).first(numbers.at(1));
    server.group.emplace(server, ReplicaId(group.self()), HardState{log.GetTerm(numbers[1]), true},
                         SnapshotPosition{.configuration = group.applied_configuration()},
                         std::vector(kept.begin(), kept.end()));
  } else if (command == "propose") {
    group.Propose(SharedBuffer("command"));
  } else if (command == "confirm") {
    absl::StrAppend(&output_, "waits for round ", group.RequestConfirmation(numbers.at(1)), "\n");
  } else if (command == "replace") {
    const absl::Status status = group.ReplaceReplica(numbers.at(1), ServerId(numbers.at(2)),
                                                     ServerId(numbers.at(3)), is_repair);
    absl::StrAppend(&output_, status.ToString(), "\n");
  } else if (command == "check_ready") {
    output_ += group.IsReadyLeader() ? "ready\n" : "not ready\n";
  } else if (command == "campaign") {
    group.Campaign();
  } else if (command == "avoid_leadership") {
    group.SetAvoidsLeadership(true);
  } else if (command == "transfer") {
    output_ += group.TransferLeadership(ServerId(numbers.at(1))) ? "stepped down\n" : "refused\n";
  } else {
    NYALA_CHECK(command == "compact", "unknown command ", command);
    group.DropEntriesStoredBefore(1);
  }
  server.Process();
}

void ScriptedCluster::SetReachable(uint64_t observer, uint64_t target, bool is_reachable) {
  Server& server = GetServer(observer);
  if (is_reachable) {
    server.suspects.erase(target);
    if (server.group) server.group->OnServerUp(ServerId(target));
  } else {
    server.suspects.insert(target);
    if (server.group) server.group->OnServerDown(ServerId(target));
  }
  server.Process();
}

void ScriptedCluster::InstallCopy(uint64_t target, uint64_t source) {
  const Group& original = GetServer(source).group.value();
  Server& server = GetServer(target);
  const Configuration& configuration = original.applied_configuration();
  if (server.group) {
    server.group->InstallSnapshot(original.GetAppliedPosition(), original.term());
  } else {
    server.group.emplace(server, configuration.FindMember(ServerId(target))->id,
                         HardState{original.term()}, original.GetAppliedPosition());
  }
  server.group->AcknowledgeCopy(configuration.FindMember(original.leader_id())->id);
}

bool ScriptedCluster::Sync(uint64_t number) {
  Server& server = GetServer(number);
  const bool has_packets = !server.held_packets.empty();
  for (Packet& packet : std::exchange(server.held_packets, {})) {
    if (packet.recipient.server_id.value() == number) {
      Receive(std::move(packet));
    } else {
      server.Enqueue(std::move(packet));
    }
  }
  return has_packets;
}

bool ScriptedCluster::Witness(uint64_t number) {
  Server& server = GetServer(number);
  for (Packet& packet : std::exchange(server.unwitnessed_packets, {})) {
    server.held_packets.push_back(std::move(packet));
  }
  return Sync(number);
}

bool ScriptedCluster::Deliver(uint64_t from, uint64_t to) {
  std::deque<Packet> packets = std::exchange(links_[{from, to}], {});
  for (Packet& packet : packets) Receive(std::move(packet));
  return !packets.empty();
}

void ScriptedCluster::Receive(Packet packet) {
  if (auto* request = std::get_if<AppendRequest>(&packet.message))
    request->entries = packet.entries;
  const uint64_t recipient = packet.recipient.server_id.value();
  absl::StrAppendFormat(&output_, "%d->%d t%d %s\n", packet.sender.server_id.value(), recipient,
                        packet.term.value(), FormatMessage(packet.message));
  Server& server = GetServer(recipient);
  if (server.group && server.group->self() == packet.recipient) {
    server.group->Receive(packet.sender, packet.term, packet.message);
    server.Process();
  } else if (std::holds_alternative<AppendRequest>(packet.message)) {
    server.Enqueue({packet.recipient, packet.sender, packet.term, MissingReplicaNotice{BootId(7)}});
  }
}

void ScriptedCluster::Run(std::vector<uint64_t> numbers) {
  if (numbers.empty()) {
    for (const auto& [number, server] : servers_) numbers.push_back(number);
  }
  for (bool has_progressed = true; std::exchange(has_progressed, false);) {
    for (const uint64_t from : numbers) {
      has_progressed |= Witness(from);
      for (const uint64_t to : numbers) has_progressed |= Deliver(from, to);
    }
  }
}

void ScriptedCluster::PrintStatus() {
  for (const auto& [number, server] : servers_) {
    if (!server->group) continue;
    const Group& group = *server->group;
    const Log& log = group.log();
    absl::StrAppendFormat(
        &output_, "%d: t%d leader=%d commit=%d members=%s log=[%s]", number, group.term().value(),
        group.leader_id().value(), group.commit_index(),
        FormatMembers(group.GetActiveConfiguration()),
        FormatEntries(log.GetEntriesFrom(log.base_index() + 1), log.base_index() + 1));
    if (group.is_leader() && group.GetConfirmedRound() > 0) {
      absl::StrAppend(&output_, " confirmed_round=", group.GetConfirmedRound());
    }
    if (group.is_leader() && group.GetFencedRound() > 0) {
      absl::StrAppend(&output_, " fenced_round=", group.GetFencedRound());
    }
    output_ += group.deadline() == kNoDeadline ? "\n" : " has_deadline\n";
  }
}

}  // namespace nyala::raft
