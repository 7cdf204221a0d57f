// Measures the master's pure logic: the quality of placement, and the longest step of each job.
// Usage: master_benchmark SERVERS TABLETS LOCATIONS MAX_PEERS [LOST_SERVERS]
#include <malloc.h>

#include <chrono>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "master/garbage_collector.h"
#include "master/locations.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

constexpr uint32_t kBucketCount = 400;

class StepTimer {
 public:
  explicit StepTimer(const char* name) : name_(name) {}
  StepTimer(const StepTimer&) = delete;
  StepTimer& operator=(const StepTimer&) = delete;
  ~StepTimer() {
    absl::PrintF("%-28s %5d steps, %8.1f ms in all, longest %6.1f ms\n", name_, step_count_,
                 total_ / 1.0ms, longest_ / 1.0ms);
  }

  template <typename Step>
  void RunStep(Step step) {
    const auto start = std::chrono::steady_clock::now();
    step();
    const Duration elapsed = std::chrono::steady_clock::now() - start;
    ++step_count_;
    total_ += elapsed;
    longest_ = std::max(longest_, elapsed);
  }

 private:
  const char* name_;
  size_t step_count_ = 0;
  Duration total_{};
  Duration longest_{};
};

void PrintBalance(const ClusterModel& model, const char* moment) {
  const CountRange replicas = model.GetReplicaCountRange();
  const CountRange leaders = model.GetLeaderCountRange();
  const CountRange peers = model.GetPeerCountRange();
  size_t peer_sum = 0;
  for (const auto& [server_id, server] : model.view.servers()) {
    peer_sum += model.catalog.load().GetServerLoad(server_id).shared_tablet_counts.size();
  }
  const auto server_count = static_cast<double>(model.view.CountServersAcceptingReplicas());
  absl::PrintF(
      "%s: replicas %d-%d, leaders %d-%d, peers %d-%d; %.1f%% of server pairs share a tablet\n",
      moment, replicas.minimum, replicas.maximum, leaders.minimum, leaders.maximum, peers.minimum,
      peers.maximum, 100.0 * static_cast<double>(peer_sum) / server_count / (server_count - 1));
}

TableId MeasureCreation(ClusterModel& model, size_t tablet_count) {
  const proto::CreateTableRequest request =
      MakeCreateRequest("events", kBucketCount, static_cast<int>(tablet_count / kBucketCount));
  TableId table_id;
  StepTimer("validate and begin").RunStep([&] { table_id = *model.BeginOperation(request); });
  std::map<ServerId, std::vector<TabletId>> tablet_ids_by_server;
  {
    StepTimer timer("place and apply");
    for (std::vector<TabletId> batch(1); !batch.empty();) {
      timer.RunStep([&] { batch = model.PlaceBatch(table_id); });
      for (const TabletId tablet_id : batch) {
        for (const Member& member : model.GetConfiguration(tablet_id).members) {
          tablet_ids_by_server[member.server_id].push_back(tablet_id);
        }
      }
    }
  }
  {
    StepTimer timer("full report");
    for (const auto& [server_id, tablet_ids] : tablet_ids_by_server) {
      proto::HeartbeatRequest heartbeat = model.MakeHeartbeat(server_id);
      heartbeat.set_is_full_report(true);
      for (const TabletId tablet_id : tablet_ids) {
        proto::ReplicaStatus& status = *heartbeat.add_replicas();
        status.set_tablet_id(tablet_id.value());
        status.set_term(1);
        status.set_is_leader(model.GetConfiguration(tablet_id).members[0].server_id == server_id);
      }
      timer.RunStep([&] { model.view.ApplyHeartbeat(heartbeat); });
    }
  }
  StepTimer("publish").RunStep([&] { model.AdvanceOperation(table_id); });
  model.view.TakeChanges();
  return table_id;
}

void MeasureLookups(ClusterModel& model, const Table& table) {
  StepTimer timer("encode a page of locations");
  for (int count = 0; count < 200; ++count) {
    proto::GetLocationsRequest request;
    std::string end;
    GetSlotPartition(table.info, table.bucket_count, model.random.GenerateBelow(kBucketCount / 2),
                     *request.mutable_partition_start(), end);
    timer.RunStep([&] {
      ListLocations(model.catalog, model.view, table, request, model.options.batch_tablet_count,
                    /*is_confirmed=*/true)
          .SerializeAsString();
    });
  }
}

void MeasureRepair(ClusterModel& model, uint32_t lost_server_count) {
  RepairPlanner planner(model.catalog, model.view, model.pending, model.options, model.random);
  for (uint32_t number = 1; number <= lost_server_count; ++number)
    model.StopServer(ServerId(number));
  model.AdvanceTime(model.options.heartbeat_interval + model.options.repair_delay);
  planner.NoteChanges(model.view.TakeChanges());
  std::vector<Replacement> repairs;
  Duration unapplied_time{};
  for (StepTimer timer("sweep and plan repairs"); planner.HasBacklog();) {
    const auto start_time = std::chrono::steady_clock::now();
    timer.RunStep(
        [&] { std::ranges::copy(planner.PlanReplacements(), std::back_inserter(repairs)); });
    // The planner's retries follow the master's time.
    for (unapplied_time += std::chrono::steady_clock::now() - start_time; unapplied_time >= 1s;
         unapplied_time -= 1s) {
      model.AdvanceTime(1s);
    }
  }
  std::set<ServerId> source_ids;
  std::map<ServerId, size_t> counts_by_target;
  size_t max_count = 0;
  for (const Replacement& repair : repairs) {
    for (const Member& member : model.GetConfiguration(repair.tablet_id).members) {
      if (member.server_id != repair.old_server_id) source_ids.insert(member.server_id);
    }
    max_count = std::max(max_count, ++counts_by_target[repair.new_server_id]);
    model.CompleteReplacement(repair);
  }
  absl::PrintF("%d repairs from %d sources to %d targets, at most %d to one\n", repairs.size(),
               source_ids.size(), counts_by_target.size(), max_count);
}

void RunBenchmark(size_t server_count, size_t tablet_count, size_t location_count,
                  uint32_t max_peer_count, uint32_t lost_server_count) {
  ClusterModel model({.max_peer_count = max_peer_count});
  model.AddServers(server_count, location_count);
  const TableId table_id = MeasureCreation(model, tablet_count);
  absl::PrintF("heap: %d MiB\n", (mallinfo2().uordblks + mallinfo2().hblkhd) / kMiB);
  PrintBalance(model, "created");

  std::string snapshot;
  StepTimer("encode snapshot").RunStep([&] { snapshot = model.catalog.EncodeSnapshot(); });
  StepTimer("restore snapshot").RunStep([&] {
    NYALA_CHECK(model.catalog.RestoreSnapshot(snapshot).ok());
  });
  absl::PrintF("snapshot: %d KiB\n", snapshot.size() / kKiB);
  StepTimer("scan one inventory").RunStep([&] {
    FindGarbageReplicas(model.catalog, *model.view.FindServer(ServerId(1)), 1);
  });

  MeasureLookups(model, model.catalog.GetTable(table_id));
  MeasureRepair(model, lost_server_count);
  PrintBalance(model, "repaired");
  model.AddServer(location_count == 0 ? "" : "zone0");
  const size_t move_count = BalanceReplicas(model);
  absl::PrintF("one new server: %d moves, %d transfers\n", move_count, BalanceLeaders(model));
  PrintBalance(model, "balanced");

  proto::DropTableRequest drop;
  drop.set_name("events");
  NYALA_CHECK(model.BeginOperation(drop).ok());
  for (StepTimer timer("drop"); model.catalog.tables().contains(table_id);) {
    timer.RunStep([&] { model.AdvanceOperation(table_id); });
  }
}

}  // namespace
}  // namespace nyala::master

int main(int argument_count, char** arguments) {
  std::array<uint32_t, 5> values = {0, 0, 0, 0, 1};
  for (int index = 0; index < std::max(4, argument_count - 1); ++index) {
    if (argument_count < 5 || argument_count > 6 ||
        !absl::SimpleAtoi(arguments[index + 1], &values[index])) {
      absl::FPrintF(stderr,
                    "usage: master_benchmark SERVERS TABLETS LOCATIONS MAX_PEERS [LOST_SERVERS]\n");
      return 2;
    }
  }
  nyala::master::RunBenchmark(values[0], values[1], values[2], values[3], values[4]);
  return 0;
}
