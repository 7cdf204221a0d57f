// Chooses the server for a call's next attempt.
#pragma once

#include "client/routing/tablet_call.h"

namespace nyala::client {

struct Destination {
  Server* server = nullptr;   // Null if no replica is known.
  Server* suspect = nullptr;  // See RequestHeader::suspect_server_id.
};

// TabletCall::follower, or the leader, unless it is unknown, suspect or avoided, or has just failed
// this call. Otherwise the next voter in election order that is not suspect: the likeliest new
// leader comes first.
Destination SelectReplica(const TabletCall& call);

// Of the voters that have no attempt of `call`: the cached leader, or else the first in election
// order. Suspect and avoided ones come later, since those marks may be outdated, and one that has
// just redirected the call comes last.
Destination SelectHedgeReplica(const TabletCall& call, Server& overdue_server);

// A voter that may forward requests to `server`, or null. `rotation` selects among several.
Server* SelectRelayCandidate(const Tablet& tablet, const Server& server, uint32_t rotation);

}  // namespace nyala::client
