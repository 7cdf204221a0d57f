// Settings of the replication layer.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"
#include "raft/environment.h"
#include "space/space_status.h"

namespace nyala::replication {

struct MessageHeader;

// Lets a test check Raft's invariants across servers.
class HostObserver {
 public:
  virtual ~HostObserver() = default;

  virtual void OnLeaderElected(ServerId server_id, TabletId tablet_id, Term term) = 0;

  // Called for every type of entry, and again for those that are replayed after a restart.
  virtual void OnEntryApplied(ServerId server_id, TabletId tablet_id, LogIndex index,
                              const raft::Entry& entry) = 0;

  // Called before a message is handled, also for those that a replica sends to itself.
  virtual void OnMessageReceived(ServerId /*sender_id*/, const MessageHeader& /*header*/,
                                 const raft::Message& /*message*/) {}
};

// See RoundScheduler.
struct RoundOptions {
  Duration interval = 25ms;  // Zero turns rounds off.
  // Between the steps of a round: sending the entries, syncing, acknowledging and answering.
  Duration step_interval = 1500us;
  // With fewer peers, or fewer deferrable writes to tablets, rounds would save little CPU time.
  uint32_t min_peer_count = 8;
  uint64_t min_writes_per_second = 500;
};

struct HostOptions {
  // Returns less than 2 if `byte_count` bytes of work are not worth waking another thread.
  uint32_t GetParallelThreadCount(uint64_t byte_count) const {
    return static_cast<uint32_t>(
        std::min<uint64_t>(byte_count / parallel_bytes_per_thread, max_parallel_thread_count));
  }

  std::string data_directory;
  std::string advertised_address;
  std::vector<std::string> master_addresses;  // The role's. See Host::IsRelocated().
  std::string http_address;                   // Only reported to the masters.
  bool is_master = false;  // A data directory opens only in the role that created it.
  std::string location;    // The failure domain, if it is known.
  std::string machine_id;  // Equal for all processes under one kernel. Empty if unknown.
  // Witnesses that an operator has declared lost for good. See BootValidator::DeclareServerLost().
  std::vector<ServerId> lost_witness_ids;

  // The unit of the slow heartbeats' intervals. See liveness/heartbeats.cc.
  Duration heartbeat_interval = 100ms;
  // A peer is suspect when a frame is overdue by this time. Measured delays raise it, up to the
  // maximum. A server with traffic sends its monitors three heartbeats in this time.
  Duration suspicion_timeout = 20ms;
  Duration max_suspicion_timeout = 1500ms;
  // Tablets without traffic keep a suspect leader for this long, if there are at least this many.
  Duration idle_election_delay = 40ms;
  uint32_t min_postponed_election_count = 16;
  // A peer is down when a frame is overdue by this time, and by twice its suspicion timeout.
  Duration down_timeout = 300ms;
  // A log sync that takes longer counts as a hung disk, and the server stops acting as live.
  Duration disk_stall_timeout = 5s;

  uint64_t log_file_bytes = 16 * kMiB;
  uint64_t max_log_prewrite_bytes = 256 * kKiB;  // See wal::LogOptions.
  // Checkpoints keep the log below this size and half of `max_log_bytes`, unless a follower lags.
  // It bounds the replay at a start, and the page cache that the log's recycled files occupy.
  uint64_t max_unflushed_log_bytes = 768 * kMiB;
  // Checkpoints keep the memory that a start needs for the replayed entries at about this size.
  uint64_t max_replay_bytes = 2 * kGiB;
  // A follower that lags by more than this gets a copy.
  uint64_t max_log_bytes = 4 * kGiB;
  // The number of applied entries whose log locations are kept in memory for lagging followers.
  uint64_t max_retained_entry_count = 8'000'000;
  // Entry bytes sent to one peer that it has not yet synced.
  uint64_t peer_window_bytes = 8 * kMiB;

  // Commands of different tablets are prepared and applied on up to this many threads, with one
  // thread for each `parallel_bytes_per_thread` that are due. See
  // journal/decisions/one-event-loop.md.
  uint32_t max_parallel_thread_count = 1;
  uint64_t parallel_bytes_per_thread = 128 * kKiB;

  // An upper bound, separately for the copies that this server sends and those that it receives.
  uint64_t copy_bytes_per_second = UINT64_MAX;
  uint64_t copy_chunk_bytes = 512 * kKiB;  // A copy has up to 8 chunks in flight.
  // Of those that this server sends. It receives half as many, so sources usually have a free slot.
  uint32_t max_concurrent_copies = 16;
  // Small tablets share one copy, up to these limits. Larger copies lengthen the end of a repair.
  uint32_t max_tablets_per_copy = 128;
  uint64_t max_bytes_per_copy = 8 * kMiB;

  // The scrub reads this much in each step, and its group pauses for at most 1 s between steps.
  uint64_t scrub_bytes_per_second = 2 * kMiB;

  raft::GroupOptions group;
  RoundOptions rounds;
  space::SpaceOptions space;
  HostObserver* observer = nullptr;
};

}  // namespace nyala::replication
