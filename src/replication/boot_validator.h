// The part of a Host that runs the rejoin check; see docs/witnesses.md. After a start, a server
// neither votes nor answers until its witnesses and every reachable peer have accepted its boot
// history, and the role has called AllowActivation().
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "proto/common.pb.h"
#include "proto/witness.pb.h"

namespace nyala::replication {

// Used on the loop only.
class BootValidator {
 public:
  virtual ~BootValidator() = default;

  // Called when the other role has confirmed the boot history: a majority of the masters that of a
  // tablet server, and the reachable tablet servers that of a master.
  virtual void AllowActivation() = 0;

  // Until then an unreachable peer may be the only one that knows of a ban, so the server waits for
  // all of its peers.
  virtual void AllowActivationByAllPeers() = 0;
  virtual bool IsActive() const = 0;
  virtual std::string DescribeInactivity() const = 0;  // For the operator. Requires !IsActive().
  virtual proto::BootHistory GetBootHistory() const = 0;

  // From then on a contradiction of the boot history is no reason for RejoinAsNewServer().
  virtual bool IsBootConfirmed() const = 0;

  // Checks that `history` contains the last witnessed position that `server_id` has announced, and
  // if so, remembers the new one.
  virtual proto::HistoryCheckResult CheckBootHistory(ServerId server_id,
                                                     const proto::BootHistory& history) = 0;

  // An operator has declared the server lost for good, so this boot does not wait for it as a
  // witness, and bans it. A rollback that only such witnesses could expose then goes unnoticed.
  virtual void DeclareServerLost(ServerId server_id) = 0;

  // These servers may all be stopped for good at once. They are replaced as witnesses, and those
  // without replicas, in `drained_ids`, count as lost while they do not answer.
  virtual void SetDrainingServers(std::vector<ServerId> server_ids,
                                  std::vector<ServerId> drained_ids) = 0;

  // Makes CheckBootHistory() and every handshake refuse `server_id` for good, so that it rejoins as
  // a new server if it returns.
  virtual void BanServer(ServerId server_id) = 0;

  virtual proto::KnownServers ListKnownServers() const = 0;
};

}  // namespace nyala::replication
