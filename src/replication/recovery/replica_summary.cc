#include "replication/recovery/replica_summary.h"

#include "replication/proto_conversion.h"

namespace nyala::replication {

Timestamp GetEntryTimestamp(const raft::Group& group, LogIndex index) {
  return index == group.applied_index() ? group.applied_timestamp()
                                        : group.log().GetEntry(index).timestamp;
}

proto::QuarantinedReplica SummarizeReplica(const HostedReplica& replica) {
  const raft::Group& group = replica.group();
  const raft::Log& log = group.log();
  proto::QuarantinedReplica summary;
  summary.set_tablet_id(replica.GetTabletId().value());
  summary.set_added_index(group.self().added_index);
  *summary.mutable_configuration() = ToProto(group.GetActiveConfiguration());
  summary.set_last_index(log.last_index());
  summary.set_last_term(log.last_term().value());
  summary.set_commit_index(group.commit_index());
  summary.set_commit_timestamp(GetEntryTimestamp(group, group.commit_index()));
  summary.set_last_timestamp(log.size() == 0 ? group.applied_timestamp()
                                             : log.GetEntry(log.last_index()).timestamp);
  return summary;
}

proto::QuarantinedReplica SummarizeReplica(const RecoveredReplica& replica) {
  const proto::Checkpoint& checkpoint = *replica.checkpoint;
  proto::QuarantinedReplica summary;
  summary.set_tablet_id(checkpoint.tablet_id());
  summary.set_added_index(checkpoint.added_index());
  *summary.mutable_configuration() = checkpoint.configuration();
  for (const raft::Entry& entry : replica.entries) {
    if (entry.type != raft::EntryType::kConfiguration) continue;
    ByteReader reader(entry.payload.view());
    *summary.mutable_configuration() = ToProto(raft::DecodeConfiguration(reader));
  }
  summary.set_last_index(checkpoint.index() + replica.entries.size());
  summary.set_commit_index(replica.GetCommitIndex());
  const size_t committed_count = summary.commit_index() - checkpoint.index();
  summary.set_commit_timestamp(committed_count > 0 ? replica.entries[committed_count - 1].timestamp
                                                   : checkpoint.index_timestamp());
  const bool has_entries = !replica.entries.empty();
  summary.set_last_term(has_entries ? replica.entries.back().term.value()
                                    : checkpoint.index_term());
  summary.set_last_timestamp(has_entries ? replica.entries.back().timestamp
                                         : checkpoint.index_timestamp());
  return summary;
}

}  // namespace nyala::replication
