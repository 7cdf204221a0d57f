// A minimal role on a Host: each tablet is a list of commands.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/host.h"

namespace nyala::replication {

// The next snapshot has none of the earlier extents.
inline constexpr std::string_view kCompactCommand = "<compact>";

// A snapshot stores the whole list in its state, and the commands since the previous snapshot in
// one more extent, so that tests exercise both.
class ListStateMachine final : public StateMachine {
 public:
  ListStateMachine(const Runtime& runtime, Host& host, Snapshot snapshot);

  const std::vector<std::string>& commands() const { return commands_; }
  const std::vector<storage::ExtentRef>& extents() const { return *extents_; }

  void SetUnknownCommand(std::string payload) { unknown_command_ = std::move(payload); }

  bool IsKnownCommand(std::string_view payload) const override {
    return payload != unknown_command_;
  }
  void Apply(const CommittedCommand& command) override;
  void OnLeadershipChanged() override {}
  void CreateSnapshot(SnapshotCallback on_done) override;

 private:
  Runtime runtime_;
  Host& host_;
  std::vector<std::string> commands_;
  std::string unflushed_bytes_;
  std::optional<std::string> unknown_command_;
  std::shared_ptr<std::vector<storage::ExtentRef>> extents_;
};

class ListServer final : private HostDelegate {
 public:
  ListServer(const Runtime& runtime, const HostOptions& options);
  ~ListServer() override { host_.reset(); }

  Host& host() { return *host_; }
  rpc::RpcClient& rpc_client() { return *rpc_client_; }

  // Null if the server has no replica of the tablet.
  const ListStateMachine* FindList(TabletId tablet_id);

  void SetOverMemoryLimit(bool is_over_limit) { is_over_memory_limit_ = is_over_limit; }
  void SetSharedState(std::string state) { shared_state_ = std::move(state); }

 private:
  std::string EncodeSharedState() override { return shared_state_; }
  bool IsOverMemoryLimit() const override { return is_over_memory_limit_; }
  absl::StatusOr<std::unique_ptr<StateMachine>> CreateStateMachine(Replica& replica,
                                                                   Snapshot snapshot) override;
  void OnReplicaChanged(TabletId /*tablet_id*/) override {}

  bool is_over_memory_limit_ = false;
  std::string shared_state_;
  Runtime runtime_;
  std::unique_ptr<rpc::RpcServer> rpc_server_;
  std::unique_ptr<rpc::RpcClient> rpc_client_;
  std::unique_ptr<Host> host_;
};

}  // namespace nyala::replication
