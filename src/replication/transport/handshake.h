// The hellos that start a peer connection.
#pragma once

#include "proto/replica_storage.pb.h"
#include "replication/log/server_state.h"
#include "replication/transport/transport_events.h"
#include "rpc/frame_connection.h"

namespace nyala::replication {

proto::PeerHello MakeHello(const ServerState& state, ServerId recipient_id,
                           proto::PeerHello::HandshakeResult verdict = proto::PeerHello::ACCEPTED);
void SendHello(const proto::PeerHello& hello, rpc::FrameConnection& connection);

// Checks `hello` against this server's identity, and passes it to `callbacks`. Unless it returns
// true, it has told the other side why, and `connection` must be closed.
bool CheckHello(const ServerState& state, TransportCallbacks& callbacks,
                const proto::PeerHello& hello, rpc::FrameConnection& connection);

// Requires that `hello` has passed CheckHello().
BootId GetBootId(const proto::PeerHello& hello);

}  // namespace nyala::replication
