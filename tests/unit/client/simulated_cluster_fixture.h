// Client cores against production masters and tablet servers in the simulator.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "client/client_core.h"
#include "master/master_options.h"
#include "simulation/runtime/simulated_world.h"
#include "unit/client/test_rows.h"

namespace nyala::tserver {
struct TabletServerOptions;
}

namespace nyala::client {

// The result of an operation that a test has started.
template <typename T>
class Pending {
 public:
  auto MakeCallback() const {
    return [result = result_](T value) {
      NYALA_CHECK(!result->has_value(), "a callback ran twice");
      result->emplace(std::move(value));
    };
  }

  bool is_ready() const { return result_->has_value(); }

  T Await(simulation::SimulatedWorld& world) const {
    NYALA_CHECK(world.RunUntil([this] { return is_ready(); }, 1h), "a callback never ran");
    return **result_;
  }

 private:
  std::shared_ptr<std::optional<T>> result_ = std::make_shared<std::optional<T>>();
};

// One core, with blocking operations on the table that it opened last.
class TestClient {
 public:
  TestClient(simulation::SimulatedWorld& world, simulation::SimulatedNode& node,
             CoreOptions options)
      : world_(world),
        node_(node),
        core_(node.Own(std::make_unique<ClientCore>(node.runtime(), std::move(options)))) {}

  ClientCore& core() { return core_; }
  const std::string& name() const { return node_.name(); }
  const TableHandle& table() const { return *table_; }
  int64_t GetCounter(std::string_view name) { return node_.metrics().GetMetric(name).value(); }

  // Calls `start(callback)`, and runs the simulation until the callback has a `T`.
  template <typename T, typename Start>
  T Run(Start start) {
    const Pending<T> pending;
    start(pending.MakeCallback());
    return pending.Await(world_);
  }

  absl::Status CreateTable(const TableDefinition& definition);
  absl::Status OpenTable(const std::string& name = "events");
  absl::Status AlterTable(const TableAlteration& alteration);
  absl::Status SplitTablets(const std::vector<int64_t>& ids);
  absl::Status DropTable(const std::string& name = "events");
  std::vector<TabletLocation> ListTablets();
  ClusterHealth CheckCluster();

  Pending<WriteResult> StartWrite(Operation operation, RowBatch rows, Duration timeout = 60s);
  WriteResult Write(Operation operation, const Pairs& pairs, Duration timeout = 60s);
  WriteResult RetryWrite(const WriteResult& unknown, Duration timeout = 60s);

  absl::StatusOr<GetResult> GetRows(const std::vector<int64_t>& ids, Duration timeout = 60s);
  std::optional<int64_t> GetAmount(int64_t id);

  absl::StatusOr<std::shared_ptr<ScanStream>> OpenScan(ScanOptions options = {});
  absl::StatusOr<std::optional<ColumnBatch>> ReadBatch(ScanStream& scan);
  absl::StatusOr<Pairs> ReadPairs(ScanStream& scan);  // In the scan's order.
  absl::StatusOr<Pairs> ScanSorted(ScanOptions options = {});

 private:
  absl::Status KeepTable(const absl::StatusOr<TableHandleRef>& table);

  simulation::SimulatedWorld& world_;
  simulation::SimulatedNode& node_;
  ClientCore& core_;
  TableHandleRef table_;
};

class SimulatedClusterFixture : public testing::Test {
 protected:
  static constexpr Duration kRepairDelay = 30s;
  static constexpr Duration kDrainDelay = 1min;
  static constexpr Duration kRetryRecordLifetime = 2min;

  explicit SimulatedClusterFixture(int tserver_count = 5, uint64_t seed = 1)
      : tserver_count_(tserver_count), world_(seed) {}

  // Starts three masters and the tablet servers, and initializes the cluster.
  void SetUp() override;

  virtual Duration GetRepairDelay() const { return kRepairDelay; }
  virtual void ConfigureMaster(master::MasterOptions& /*options*/) const {}
  virtual bool ShouldRelayHeartbeats() const { return true; }
  virtual std::string GetMachineId(const std::string& /*node_name*/) const { return ""; }
  virtual void ConfigureTabletServer(tserver::TabletServerOptions& /*options*/) const {}
  void StartServers();
  TestClient& AddClient(CoreOptions options = {});

  // Creates the table through `client()`, and writes `pairs`.
  void CreateTable(const TableDefinition& definition, const Pairs& pairs = {});
  TestClient& OpenOtherClient(CoreOptions options = {});

  TabletLocation LocateId(int64_t id);
  simulation::SimulatedNode& GetNode(const std::string& address);
  void CrashMasters();
  void SetRepliesBlocked(const TestClient& receiver, bool is_blocked);  // Of all tablet servers.

  simulation::SimulatedWorld& world() { return world_; }
  TestClient& client() { return *clients_.front(); }
  const std::vector<std::string>& master_addresses() const { return master_addresses_; }

 private:
  const int tserver_count_;
  simulation::SimulatedWorld world_;
  std::vector<std::string> master_addresses_ = {"master0:7051", "master1:7051", "master2:7051"};
  std::vector<std::unique_ptr<TestClient>> clients_;
};

}  // namespace nyala::client
