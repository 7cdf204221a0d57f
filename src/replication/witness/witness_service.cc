#include "replication/witness/witness_service.h"

#include <functional>
#include <utility>

#include "replication/proto_conversion.h"
#include "replication/witness/witness_record.h"

namespace nyala::replication {

WitnessService::WitnessService(HostEnvironment& environment, SharedLog& log,
                               const ServerState& server_state, HistoryChecker& history_checker,
                               WitnessRecordMap recovered_records,
                               absl::AnyInvocable<bool() const> has_replicas)
    : environment_(environment),
      log_(log),
      server_state_(server_state),
      history_checker_(history_checker),
      has_replicas_(std::move(has_replicas)),
      records_(std::move(recovered_records)) {}

void WitnessService::Start() {
  environment_.rpc_server.RegisterMethod<proto::WitnessRequest>(
      proto::METHOD_WITNESS, std::bind_front(&WitnessService::HandleRequest, this));
}

void WitnessService::HandleRequest(const proto::WitnessRequest& request, rpc::ServerCallPtr call) {
  // A crash before the first sync may still erase this server's identity.
  if (!server_state_.cluster_id() || log_.GetPosition() == 0) {
    return call->RespondWithError(absl::UnavailableError("the server has not joined a cluster"));
  }
  proto::WitnessResponse response;
  response.set_server_id(server_state_.server_id().value());
  response.set_is_master(server_state_.is_master());
  response.set_location(environment_.options.location);
  response.set_machine_id(environment_.options.machine_id);
  response.set_master_epoch(server_state_.master_epoch());
  response.set_address(environment_.options.advertised_address);
  if (request.needs_wall_time()) {
    response.set_wall_time(environment_.runtime.clock.GetWallTimeNanos());
  }
  response.set_is_leaving(server_state_.is_master() && !has_replicas_());
  *response.mutable_boot_history() = server_state_.GetBootHistory();
  const ServerId sender_id(request.sender_id());
  if (!sender_id || sender_id == server_state_.server_id()) return call->Respond(response);

  response.set_verdict(RecordPosition(request));
  if (response.verdict() != proto::HISTORY_ACCEPTED ||
      request.witness_id() != response.server_id()) {
    response.set_is_at_first_address(server_state_.first_address() ==
                                     environment_.options.advertised_address);
    return call->Respond(response);
  }
  // An unconfirmed master cannot learn these from the catalog.
  if (!IsConfirmed(request.boot_history())) {
    for (const ServerId lost_id : history_checker_.lost_server_ids()) {
      response.add_lost_server_ids(lost_id.value());
    }
  }
  response.set_recorded_offset(records_.at(sender_id).position().offset());
  response.set_announced_offset(history_checker_.GetAnnouncedOffset(
      sender_id, BootId(request.boot_history().positions().rbegin()->boot_id())));
  // A read repeats a position, and need not wait for the records of other servers.
  if (end_offsets_[sender_id] <= log_.file_log().GetSyncedOffset()) return call->Respond(response);
  pending_calls_.push_back({end_offset_, std::move(call), std::move(response)});
}

proto::HistoryCheckResult WitnessService::RecordPosition(const proto::WitnessRequest& request) {
  const ServerId server_id(request.sender_id());
  const proto::BootHistory& history = request.boot_history();
  const proto::HistoryCheckResult verdict = history_checker_.CheckBootHistory(server_id, history);
  if (verdict != proto::HISTORY_ACCEPTED) return verdict;
  proto::WitnessRecord& record = records_[server_id];
  // No quorum has had a position that a confirmed boot overrides.
  if (CompareHistory(history, record) == HistoryRelation::kLacksRecord) {
    history_checker_.RecordRefusal(history, record);
    return GetContradictionResult(history);
  }
  const proto::LogPosition& position = *history.positions().rbegin();
  if (position.boot_id() == record.position().boot_id() &&
      position.offset() <= record.position().offset()) {
    return proto::HISTORY_ACCEPTED;
  }
  record = MakeWitnessRecord(server_id.value(), history);
  record.set_tablet_server_address(request.tablet_server_address());
  proto::HostRecord host_record;
  *host_record.add_witness_records() = record;
  log_.AppendWitnessRecord(host_record);
  end_offsets_[server_id] = end_offset_ = log_.file_log().GetAppendedOffset();
  if (request.is_deferrable()) {
    log_.RecordSyncDemand(/*is_deferrable=*/true);
  } else if (!std::exchange(is_sync_scheduled_, true)) {
    environment_.runtime.executor.RunAfterIo([this] {
      is_sync_scheduled_ = false;
      log_.StartSync(/*may_defer=*/false);
      log_.file_log().RequestSync();
    });
  }
  return proto::HISTORY_ACCEPTED;
}

void WitnessService::OnLogSynced() {
  const wal::LogOffset synced_offset = log_.file_log().GetSyncedOffset();
  for (; !pending_calls_.empty() && pending_calls_.front().end_offset <= synced_offset;
       pending_calls_.pop_front()) {
    pending_calls_.front().call->Respond(pending_calls_.front().response);
  }
}

void WitnessService::AppendFullRecord() {
  history_checker_.AppendFullRecord();
  proto::HostRecord host_record;
  for (const auto& [server_id, record] : records_) *host_record.add_witness_records() = record;
  log_.AppendServerRecord(host_record);
}

proto::KnownServers WitnessService::ListKnownServers() const {
  proto::KnownServers servers;
  for (const auto& [server_id, record] : records_) {
    if (record.tablet_server_address().empty()) continue;
    *servers.add_tablet_servers() = MakeServerAddress(server_id, record.tablet_server_address());
  }
  for (const auto& witness : server_state_.witness_configuration().members()) {
    if (witness.is_master()) continue;
    *servers.add_tablet_servers() = server_state_.EncodeAddress(ServerId(witness.server_id()));
  }
  for (const ServerId id : history_checker_.ListBannedServers()) servers.add_banned_ids(id.value());
  return servers;
}

}  // namespace nyala::replication
