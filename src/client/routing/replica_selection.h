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

// The cached leader if that is not `overdue_server`, and otherwise the other voters in turn. Null
// if all of them are suspect or avoided.
Server* SelectHedgeReplica(const TabletCall& call, const Server& overdue_server);

}  // namespace nyala::client
