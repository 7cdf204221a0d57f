#include "replication/recovery/recovery_preparer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "replication/recovery/extent_verification.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

// Long enough for the other candidates to finish theirs, and for the operator to repeat the
// command.
constexpr Duration kVerificationLifetime = 1h;
// Below the timeout of the masters' call.
constexpr Duration kMaxResponseDelay = 2s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

absl::StatusOr<std::shared_ptr<const void>> RecoveryPreparer::AdmitRequest(
    const proto::RecoverReplicasRequest& request) {
  const Timestamp epoch = replicas_.dependencies().server_state.master_epoch();
  if (std::exchange(master_epoch_, epoch) != epoch) min_catalog_index_ = 0;
  // Masters of release 0.3.0 set neither field. The boot ID makes a revocation outlast a restart.
  if (request.catalog_index() != 0 &&
      (request.catalog_index() < min_catalog_index_ ||
       BootId(request.boot_id()) != replicas_.dependencies().server_state.boot_id())) {
    return absl::AbortedError("a restart or a later recovery has superseded the request");
  }
  if (request.tablet_ids().empty()) {
    min_catalog_index_ = std::max(min_catalog_index_, request.catalog_index());
    return nullptr;
  }
  std::shared_ptr<const void> running = running_recoveries_.lock();
  if (!running) running_recoveries_ = running = std::make_shared<bool>();
  return running;
}

void RecoveryPreparer::PrepareReplicas(const proto::RecoverReplicasRequest& request,
                                       rpc::ServerCallPtr call) {
  const MonotonicTime now = environment().GetTime();
  std::erase_if(verification_times_, [&](const auto& entry) {
    return entry.second && now - *entry.second > kVerificationLifetime;
  });
  std::vector<VerificationKey> keys;
  for (const uint64_t id : request.verified_tablet_ids()) {
    HostedReplica* replica = replicas_.FindReplica(TabletId(id));
    if (replica == nullptr || replica->is_corrupt() || replica->recovery().extents.empty())
      continue;
    const VerificationKey key = keys.emplace_back(TabletId(id), replica->group().log().last_term());
    if (verification_times_.try_emplace(key).second) VerifyReplica(*replica, key);
  }
  auto respond = [this, now, keys = std::move(keys),
                  call = std::move(call)](const absl::Status& status) mutable {
    if (!status.ok()) return call->RespondWithError(status);
    RespondAfterVerification(std::move(keys), now + kMaxResponseDelay, std::move(call));
  };
  if (replicas_.dependencies().server_state.damaged_replicas().empty()) {
    return respond(absl::OkStatus());
  }
  // The server deletes its damaged logs once their tablets are rebuilt.
  retainer_.RetainDamagedLogs(std::move(respond));
}

void RecoveryPreparer::VerifyReplica(HostedReplica& replica, VerificationKey key) {
  ComputeOnWorker(
      environment().runtime.scheduler, SchedulingGroup::kRepair,
      [extents = replica.recovery().extents]() -> absl::Status {
        for (const storage::ExtentRef& extent : extents) {
          NYALA_RETURN_IF_ERROR(VerifyExtent(*extent));
        }
        return absl::OkStatus();
      },
      [this, key](const absl::Status& status) {
        HostedReplica* verified = replicas_.FindReplica(key.first);
        if (verified != nullptr && absl::IsDataLoss(status)) verified->ReportCorruption(status);
        if (status.ok() || absl::IsDataLoss(status)) {
          verification_times_[key] = environment().GetTime();
        } else {
          verification_times_.erase(key);
        }
      });
}

void RecoveryPreparer::RespondAfterVerification(std::vector<VerificationKey> keys,
                                                MonotonicTime deadline, rpc::ServerCallPtr call) {
  std::erase_if(keys, [&](const VerificationKey& key) {
    const auto entry = verification_times_.find(key);
    return entry != verification_times_.end() && entry->second;
  });
  const MonotonicTime now = environment().GetTime();
  if (!keys.empty() && now < deadline) {
    environment().runtime.executor.ScheduleTimer(
        now + kPollInterval,
        [this, keys = std::move(keys), deadline, call = std::move(call)]() mutable {
          RespondAfterVerification(std::move(keys), deadline, std::move(call));
        });
    return;
  }
  proto::RecoverReplicasResponse response;
  for (const auto& [id, term] : keys) response.add_unverified_tablet_ids(id.value());
  response.set_is_idle(running_recoveries_.expired());
  call->Respond(response);
}

}  // namespace nyala::replication
