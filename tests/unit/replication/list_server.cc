#include "unit/replication/list_server.h"

#include "base/check.h"
#include "base/coding.h"

namespace nyala::replication {

ListStateMachine::ListStateMachine(const Runtime& runtime, Host& host, Snapshot snapshot)
    : runtime_(runtime),
      host_(host),
      extents_(std::make_shared<std::vector<storage::ExtentRef>>(std::move(snapshot.extents))) {
  for (ByteReader reader(snapshot.state); !reader.empty();) {
    commands_.emplace_back(reader.ReadLengthPrefixed());
  }
}

void ListStateMachine::Apply(const CommittedCommand& command) {
  const std::string_view payload = command.payload.view();
  // What follows this marker is left out of the list, as a tablet's rows are left out of its state.
  commands_.emplace_back(payload.substr(0, payload.find("<extent only>")));
  unflushed_bytes_ += payload;
  if (payload == kCompactCommand) extents_->clear();
}

void ListStateMachine::CreateSnapshot(SnapshotCallback on_done) {
  std::string state;
  for (const std::string& command : commands_) AppendLengthPrefixed(state, command);
  if (unflushed_bytes_.empty()) {
    on_done({std::move(state), *extents_});
    return;
  }
  ComputeOnWorker(
      runtime_.executor, WorkQueue::kBackground,
      [writer = host_.GetExtentStore().CreateFileWriter(),
       bytes = std::exchange(unflushed_bytes_,
                             {})]() -> absl::StatusOr<std::vector<storage::ExtentRef>> {
        NYALA_RETURN_IF_ERROR(writer->Append(bytes));
        writer->EndExtent();
        return writer->Finish();
      },
      [extents = extents_, state = std::move(state), on_done = std::move(on_done)](
          const absl::StatusOr<std::vector<storage::ExtentRef>>& written) mutable {
        extents->push_back(written.value().front());
        on_done({std::move(state), *extents});
      });
}

ListServer::ListServer(const Runtime& runtime, const HostOptions& options)
    : runtime_(runtime),
      rpc_server_(rpc::RpcServer::Listen(runtime, options.advertised_address).value()),
      rpc_client_(rpc::RpcClient::Create(runtime)),
      host_(Host::Open(runtime, options, *rpc_server_, *rpc_client_).value()) {
  const absl::Status status = host_->Start(*this);
  NYALA_CHECK(status.ok(), status.ToString());
  host_->JoinCluster(ClusterId(1));
  host_->AllowActivation();
}

const ListStateMachine* ListServer::FindList(TabletId tablet_id) {
  Replica* replica = host_->FindReplica(tablet_id);
  return replica == nullptr ? nullptr
                            : dynamic_cast<ListStateMachine*>(&replica->GetStateMachine());
}

absl::StatusOr<std::unique_ptr<StateMachine>> ListServer::CreateStateMachine(Replica& /*replica*/,
                                                                             Snapshot snapshot) {
  return std::make_unique<ListStateMachine>(runtime_, *host_, std::move(snapshot));
}

}  // namespace nyala::replication
