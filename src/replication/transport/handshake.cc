#include "replication/transport/handshake.h"

namespace nyala::replication {
namespace {

FeatureLevelRange GetUsableLevels(const ServerState& state) {
  return {state.GetFeatureLevel(), GetRelease().feature_levels.max};
}

}  // namespace

proto::PeerHello MakeHello(const ServerState& state, ServerId recipient_id,
                           proto::PeerHello::HandshakeResult verdict) {
  proto::PeerHello hello;
  hello.set_min_feature_level(GetUsableLevels(state).min);
  hello.set_max_feature_level(GetUsableLevels(state).max);
  hello.set_cluster_id(state.cluster_id().value());
  *hello.mutable_sender() = state.EncodeAddress(state.server_id());
  hello.set_recipient_id(recipient_id.value());
  *hello.mutable_boot_history() = state.GetBootHistory();
  hello.set_verdict(verdict);
  return hello;
}

void SendHello(const proto::PeerHello& hello, rpc::FrameConnection& connection) {
  connection.QueueFrame(rpc::FrameType::kPeerHello, {SharedBuffer(hello.SerializeAsString())});
  connection.Flush();
}

bool CheckHello(const ServerState& state, TransportCallbacks& callbacks,
                const proto::PeerHello& hello, rpc::FrameConnection& connection) {
  const ServerId sender_id(hello.sender().server_id());
  if (hello.verdict() == proto::PeerHello::WRONG_RECIPIENT) return false;
  if (!GetUsableLevels(state).Overlaps({hello.min_feature_level(), hello.max_feature_level()}) ||
      !state.cluster_id() || hello.cluster_id() != state.cluster_id().value() || !sender_id ||
      hello.recipient_id() != state.server_id().value() || sender_id == state.server_id() ||
      hello.boot_history().positions().empty()) {
    SendHello(MakeHello(state, sender_id, proto::PeerHello::WRONG_RECIPIENT), connection);
    return false;
  }
  if (hello.verdict() == proto::PeerHello::ROLLED_BACK) {
    callbacks.on_rollback_detected(hello.sender().address() +
                                   " has witnessed a log position that this disk lacks");
    return false;
  }
  const proto::PeerHello::HandshakeResult verdict = callbacks.check_hello(hello);
  if (verdict != proto::PeerHello::ACCEPTED) {
    SendHello(MakeHello(state, sender_id, verdict), connection);
  }
  return verdict == proto::PeerHello::ACCEPTED;
}

BootId GetBootId(const proto::PeerHello& hello) {
  return BootId(hello.boot_history().positions().rbegin()->boot_id());
}

}  // namespace nyala::replication
