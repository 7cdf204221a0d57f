#include "master/catalog/catalog_state_machine.h"

namespace nyala::master {

bool CatalogStateMachine::IsKnownCommand(std::string_view payload) const {
  proto::CatalogCommand command;
  return command.ParseFromArray(payload.data(), static_cast<int>(payload.size())) &&
         command.format_version() <= kCatalogFormatVersion &&
         command.command_case() != proto::CatalogCommand::COMMAND_NOT_SET &&
         command.raise_feature_level() <= GetRelease().feature_levels.max;
}

void CatalogStateMachine::Apply(const replication::CommittedCommand& command) {
  const proto::AccessPolicy& policy = catalog_.access_policy().message();
  const int grant_count = policy.grants_size();
  const int revoked_count = policy.revoked_serial_numbers_size();
  const absl::Status status =
      catalog_.ApplyEncodedCommand(command.payload.view(), command.timestamp);
  if (!status.ok()) {
    // Skipping the command would make this master's catalog differ from the others'.
    context_.runtime.process.Terminate(status);
    return;
  }
  context_.applied_index = command.index;
  context_.host.RaiseFeatureLevel(catalog_.feature_level());
  context_.request_step();

  bytes_since_checkpoint_ += command.payload.size();
  // The log does not tell that its last entries are committed, so a master that restarts without a
  // quorum would not apply them.
  const bool has_revoked_access =
      policy.grants_size() < grant_count || policy.revoked_serial_numbers_size() > revoked_count;
  if (has_revoked_access || bytes_since_checkpoint_ >= context_.options.checkpoint_interval_bytes) {
    bytes_since_checkpoint_ = 0;
    replica_.RequestCheckpoint();
  }
}

void CatalogStateMachine::CreateSnapshot(SnapshotCallback on_done) {
  bytes_since_checkpoint_ = 0;
  // The host ignores the result if it has replaced this state machine meanwhile.
  ComputeOnWorker(context_.runtime.executor, WorkQueue::kBackground,
                  catalog_.CreateSnapshotEncoder(),
                  [on_done = std::move(on_done)](std::string state) mutable {
                    on_done({std::move(state), {}});
                  });
}

}  // namespace nyala::master
