// Votes for the replicas that are absent because damage to the log has destroyed their checkpoints.
// The server still knows the term and the last entry of each, which is all that a vote depends on.
// It also confirms the leader, which orders a copy only after that. It acknowledges no entry.
#pragma once

#include "raft/messages.h"
#include "replication/transport/message_coding.h"

namespace nyala::replication {

class ReplicaSet;

// Does nothing unless the recipient in `header` is such a replica.
void AnswerForAbsentReplica(ReplicaSet& replicas, ServerId sender_id, const MessageHeader& header,
                            const raft::Message& message);

}  // namespace nyala::replication
