// Creates this server's replicas of a split's children from its replica of the parent.
#pragma once

#include "proto/tserver_split.pb.h"
#include "runtime/executor.h"

namespace nyala::tserver {

class Tablet;

// Whether CreateChildren() would create a replica.
bool HasMissingChild(const Tablet& parent);

// `on_done` follows, perhaps inside the call, once the new replicas are in the log. That may not be
// synced yet.

// Flushes `parent`, which has applied its split, and creates those children that this server is a
// first voter of and has never had. The leaders of the children copy any other missing replica.
void CreateChildren(Tablet& parent, Task on_done);

// See DeriveReplicasRequest.
void DeriveReplica(Tablet& ancestor, const proto::DeriveReplicasRequest::Tablet& request,
                   Task on_done);

}  // namespace nyala::tserver
