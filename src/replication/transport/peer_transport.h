// The connections to other servers, one for each. It judges nobody's liveness.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "replication/host_environment.h"
#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/transport/peer_connection.h"
#include "replication/transport/transport_events.h"
#include "rpc/round_trip_prober.h"

namespace nyala::replication {

class PeerTransport {
 public:
  using ConnectionMap = absl::btree_map<ServerId, std::unique_ptr<PeerConnection>>;

  PeerTransport(HostEnvironment& environment, SharedLog& log, ServerState& server_state,
                TransportCallbacks callbacks);

  // Starts to accept connections.
  void Start();

  // This server stays connected to a server, its peer, while it has a reference to it.
  void AddReference(ServerId server_id) { GetOrAddConnection(server_id).AddReference(); }
  void RemoveReference(ServerId server_id) { connections_.at(server_id)->RemoveReference(); }

  // Includes the connections to which only the other server has a reference.
  const ConnectionMap& connections() const { return connections_; }
  PeerConnection* FindConnection(ServerId server_id) const;

  // Returns the IDs of their servers.
  std::vector<ServerId> RemoveUnusedConnections();

  void SetAddress(ServerId server_id, const std::string& address);

  // For an address of unknown age, which must not replace one that is known.
  void SetAddressIfUnknown(const proto::ServerAddress& address);

  // Queues the message until SyncAndFlush(), which the caller must schedule, or drops it.
  void Send(ServerId server_id, const MessageHeader& header, const raft::Message& message);
  uint64_t GetSendWindow(ServerId server_id) const;

  // Sends `message` in this loop iteration, after the Raft messages that are queued. Without a
  // session, drops it and returns false.
  bool SendControlMessage(ServerId server_id, Channel channel,
                          const google::protobuf::MessageLite& message);

  // `handler` takes the sender's ServerId and a const Message&.
  template <typename Message, typename Handler>
  void SetControlHandler(Channel channel, Handler handler) {
    control_handlers_.at(static_cast<size_t>(channel)) =
        [handler = std::move(handler)](ServerId sender_id, std::string_view bytes) mutable {
          Message message;
          if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
          handler(sender_id, message);
          return true;
        };
  }

  // Every frame carries this flag, and a change is sent at once. `server_id` may be this server.
  void SetDiskFull(bool is_full);
  bool IsDiskFull(ServerId server_id) const;
  // Likewise. See Host::SetOutOfService().
  void SetOutOfService(bool is_out_of_service);
  bool IsOutOfService(ServerId server_id) const;

  // Whether this server's loop has had little idle time, or has waited long for a processor, within
  // the last second.
  bool IsLoopSaturated();

  // Starts the log's sync and writes the queued messages, at once or with the pacer's next round.
  void SyncAndFlush();
  // A step of a failover may wait for the next sync.
  void ExpediteSync() { is_sync_urgent_ = true; }
  const FramePacer& frame_pacer() const { return frame_pacer_; }

  // Of the last frame from any peer. It spares the handlers of its messages a reading of the clock.
  MonotonicTime last_received_time() const { return last_received_time_; }

 private:
  friend class PeerConnection;
  using ControlHandler = absl::AnyInvocable<bool(ServerId, std::string_view)>;

  struct Round {
    bool is_full = false;  // Otherwise it flushes only the connections with urgent messages.
    MonotonicTime deadline;
    wal::LogOffset ticket = 0;
  };

  PeerConnection& GetOrAddConnection(ServerId server_id);
  void OnIncomingConnection(std::unique_ptr<rpc::FrameConnection> connection,
                            const SharedBuffer& hello_bytes);
  // Clears `server_ids`.
  void FlushConnections(absl::btree_set<ServerId>& server_ids);
  // Returns when the first of the other connections is due, or the maximum if there is none.
  MonotonicTime FlushDueConnections(MonotonicTime now);
  MonotonicTime GetNextRoundTime() const;
  // Returns false if the message is malformed.
  bool DeliverControlMessage(ServerId sender_id, Channel channel, std::string_view bytes);

  HostEnvironment& environment_;
  SharedLog& log_;
  ServerState& server_state_;
  TransportCallbacks callbacks_;
  std::array<ControlHandler, static_cast<size_t>(Channel::kCount)> control_handlers_;
  ConnectionMap connections_;
  absl::btree_set<ServerId> urgent_server_ids_;  // The servers with queued messages of a failover.
  absl::btree_set<ServerId> unflushed_control_ids_;  // Those with queued control messages.
  FramePacer frame_pacer_;
  rpc::RoundTripProber round_trip_prober_{environment_.runtime};
  Metric& sent_frame_counter_ = environment_.runtime.metrics.GetMetric("peer_frames_sent_total");
  Timer flush_timer_;
  std::optional<Round> round_;  // Set while its frames wait for its sync.
  MonotonicTime last_received_time_;
  MonotonicTime next_full_round_time_;
  MonotonicTime next_urgent_round_time_;
  MonotonicTime failover_end_time_;
  MonotonicTime saturation_end_time_ = MonotonicTime::min();
  MonotonicTime next_load_sample_time_ = MonotonicTime::min();
  Duration processor_wait_time_{};  // At the last sample.
  bool is_sync_urgent_ = false;
  bool is_disk_full_ = false;
  bool is_out_of_service_ = false;
};

}  // namespace nyala::replication
