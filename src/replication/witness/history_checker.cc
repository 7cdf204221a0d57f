#include "replication/witness/history_checker.h"

#include <limits>
#include <utility>

#include "replication/proto_conversion.h"
#include "replication/witness/witness_record.h"

namespace nyala::replication {
namespace {

// The longest that a position waits for another sync to carry it.
constexpr Duration kSyncDelay = 500ms;
// No boot history contains this offset.
constexpr uint64_t kBannedOffset = std::numeric_limits<uint64_t>::max();

}  // namespace

HistoryChecker::HistoryChecker(HostEnvironment& environment, SharedLog& log,
                               PeerTransport& transport, WitnessRecordMap recovered_positions)
    : environment_(environment),
      log_(log),
      transport_(transport),
      positions_(std::move(recovered_positions)),
      sync_timer_(environment.runtime.executor) {}

proto::PeerHello::HandshakeResult HistoryChecker::CheckHello(const proto::PeerHello& hello) {
  switch (CheckBootHistory(ServerId(hello.sender().server_id()), hello.boot_history())) {
    case proto::HISTORY_ACCEPTED:
      return proto::PeerHello::ACCEPTED;
    case proto::HISTORY_ROLLED_BACK:
      return proto::PeerHello::ROLLED_BACK;
    default:
      return proto::PeerHello::WRONG_RECIPIENT;
  }
}

void HistoryChecker::OnFrameReceived(ServerId server_id, const ReceivedFrame& frame) {
  RecordPosition(server_id, frame.boot_id, frame.witnessed_offset);
}

proto::HistoryCheckResult HistoryChecker::CheckBootHistory(ServerId server_id,
                                                           const proto::BootHistory& history) {
  if (history.positions().empty() || history.positions().rbegin()->boot_id() == 0 ||
      IsBanned(server_id)) {
    return proto::HISTORY_ROLLED_BACK;
  }
  const uint64_t boot_id = history.positions().rbegin()->boot_id();
  const proto::WitnessRecord& known = positions_[server_id];
  const HistoryRelation relation = CompareHistory(history, known);
  if (relation != HistoryRelation::kContainsRecord) {
    RecordRefusal(history, known);
    // Only the rollback of several machines gets a boot confirmed without a witnessed position.
    return relation == HistoryRelation::kOverridesRecord ? proto::HISTORY_DIVERGED
                                                         : GetContradictionResult(history);
  }
  if (known.position().boot_id() != boot_id) {
    new_boots_[server_id] = MakeWitnessRecord(server_id.value(), history);
  }
  RecordPosition(server_id, BootId(boot_id), history.witnessed_offset());
  return proto::HISTORY_ACCEPTED;
}

void HistoryChecker::RecordRefusal(const proto::BootHistory& history,
                                   const proto::WitnessRecord& record) {
  if (!IsSuperseded(history, record)) {
    environment_.runtime.metrics.CountEvent("rollbacks_witnessed_total");
  }
}

uint64_t HistoryChecker::GetAnnouncedOffset(ServerId server_id, BootId boot_id) const {
  const auto known = positions_.find(server_id);
  if (known == positions_.end() || known->second.position().boot_id() != boot_id.value()) return 0;
  return known->second.position().offset();
}

void HistoryChecker::BanServer(ServerId server_id) {
  if (IsBanned(server_id)) return;
  proto::HostRecord record;
  proto::WitnessRecord& ban = *record.add_announced_positions();
  ban.set_server_id(server_id.value());
  *ban.mutable_position() = MakeLogPosition(0, kBannedOffset);
  positions_[server_id] = ban;
  log_.AppendServerRecord(record);
  // A paused server could otherwise resume a connection whose handshake is long past.
  if (PeerConnection* connection = transport_.FindConnection(server_id)) {
    connection->Disconnect(/*is_refused=*/true);
  }
}

bool HistoryChecker::IsBanned(ServerId server_id) const {
  const auto known = positions_.find(server_id);
  return known != positions_.end() && known->second.position().offset() == kBannedOffset;
}

absl::btree_set<ServerId> HistoryChecker::ListBannedServers() const {
  absl::btree_set<ServerId> server_ids;
  for (const auto& [server_id, record] : positions_) {
    if (IsBanned(server_id)) server_ids.insert(server_id);
  }
  return server_ids;
}

void HistoryChecker::RecordPosition(ServerId server_id, BootId boot_id, uint64_t offset) {
  proto::WitnessRecord& known = positions_[server_id];
  // Witnessed offsets rise across boots, so a late message from an earlier boot changes nothing.
  if (offset <= known.position().offset()) return;
  const bool is_new_boot = known.position().boot_id() != boot_id.value();
  if (is_new_boot) {
    const auto accepted = new_boots_.find(server_id);
    if (accepted == new_boots_.end() || accepted->second.position().boot_id() != boot_id.value())
      return;
    known = std::move(new_boots_.extract(accepted).mapped());
  }
  known.mutable_position()->set_offset(offset);
  is_new_boot_by_unlogged_server_[server_id] |= is_new_boot;
  if (sync_timer_.is_pending()) return;
  sync_timer_.Start(environment_.GetTime() + kSyncDelay, [this] {
    AppendNewPositions();
    log_.file_log().RequestSync();
  });
}

void HistoryChecker::AppendNewPositions() {
  if (is_new_boot_by_unlogged_server_.empty()) return;
  proto::HostRecord record;
  for (const auto& [server_id, is_new_boot] : std::exchange(is_new_boot_by_unlogged_server_, {})) {
    proto::WitnessRecord& position = *record.add_announced_positions() = positions_.at(server_id);
    if (!is_new_boot) position.clear_earlier_boot_ids();
  }
  sync_timer_.Cancel();
  log_.AppendWitnessRecord(record);
}

void HistoryChecker::AppendFullRecord() {
  proto::HostRecord record;
  for (const auto& [server_id, position] : positions_) {
    if (position.has_position()) *record.add_announced_positions() = position;
  }
  log_.AppendServerRecord(record);
}

}  // namespace nyala::replication
