// Measures the master's pure logic: the quality of placement, and the longest step of each job.
// Usage: master_benchmark SERVERS TABLETS LOCATIONS MAX_PEERS [LOST_SERVERS]
#include <malloc.h>

#include <chrono>
#include <ctime>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "master/locations.h"
#include "master/placement/replica_balancer.h"
#include "replication/replica_report.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

constexpr uint32_t kBucketCount = 400;

// Other programs on the machine do not lengthen this.
Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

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
    const Duration start = GetThreadCpuTime();
    step();
    const Duration elapsed = GetThreadCpuTime() - start;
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

void MeasurePlacement(ClusterModel& model, TableId table_id) {
  const uint32_t slot_count = model.catalog.GetTable(table_id).operation->tablet_ids_size();
  Placer placer(model.catalog, model.view, {}, model.options, model.random);
  StepTimer apply_timer("apply placements");
  StepTimer place_timer("place");
  for (uint32_t slot = 0; slot < slot_count;) {
    proto::CatalogCommand command;
    auto& placements = *command.mutable_place_tablets();
    placements.set_table_id(table_id.value());
    const uint32_t end_slot =
        std::min(slot_count, slot + model.options.GetTabletsPerCatalogCommand());
    while (slot < end_slot) {
      place_timer.RunStep([&] {
        for (placer.StartNextStep(Duration::max()); slot < end_slot && !placer.HasUsedStepBudget();
             ++slot) {
          placements.add_slots(slot);
          for (const ServerId server_id : placer.PlaceTablet(table_id, 3, slot_count))
            placements.add_server_ids(server_id.value());
        }
      });
    }
    apply_timer.RunStep([&] { model.ApplyCommand(command); });
  }
}

void MeasureReports(ClusterModel& model) {
  StepTimer timer("parse and apply reports");
  for (const auto& [id, server] : model.view.servers()) {
    const auto& tablet_ids = model.catalog.load().GetServerLoad(id).tablet_ids;
    for (auto next = tablet_ids.begin(); next != tablet_ids.end();) {
      proto::HeartbeatRequest heartbeat = model.MakeHeartbeat(id);
      replication::ReplicaReportWriter writer;
      for (uint32_t count = model.options.GetTabletsPerCatalogCommand();
           next != tablet_ids.end() && count > 0; ++next, --count) {
        proto::ReplicaStatus status;
        status.set_tablet_id(next->value());
        status.set_term(1);
        status.set_is_leader(model.GetConfiguration(*next).members[0].id.server_id == id);
        writer.AddStatus(status);
      }
      heartbeat.set_replica_report(writer.Finish());
      const std::string bytes = heartbeat.SerializeAsString();
      timer.RunStep([&] {
        proto::HeartbeatRequest parsed;
        NYALA_CHECK(parsed.ParseFromString(bytes) && model.view.ApplyHeartbeat(parsed));
      });
    }
  }
}

TableId MeasureCreation(ClusterModel& model, size_t tablet_count) {
  const proto::CreateTableRequest request =
      MakeCreateRequest("events", kBucketCount, static_cast<int>(tablet_count / kBucketCount));
  TableId table_id;
  StepTimer("validate and begin").RunStep([&] { table_id = *model.BeginOperation(request); });
  MeasurePlacement(model, table_id);
  MeasureReports(model);
  StepTimer("publish").RunStep([&] { model.AdvanceOperation(table_id); });
  model.view.TakeChanges();
  return table_id;
}

void MeasureLookups(ClusterModel& model, const Table& table) {
  StepTimer timer("encode a page of locations");
  for (int count = 0; count < 200; ++count) {
    proto::GetLocationsRequest request;
    const auto bucket = static_cast<uint32_t>(model.random.GenerateBelow(kBucketCount / 2));
    request.set_partition_start(schema::MakePartition(bucket, {}).lower);
    timer.RunStep([&] {
      ListLocations(model.catalog, model.view, table, request, model.options.batch_tablet_count,
                    /*is_confirmed=*/true)
          .SerializeAsString();
    });
  }
}

void MeasureRepair(ClusterModel& model, uint32_t lost_server_count) {
  RepairPlanner planner(model.catalog, model.view, model.pending, model.options, model.random);
  for (StepTimer timer("sweep of a new leader"); planner.HasBacklog();) {
    timer.RunStep([&] { planner.PlanReplacements(); });
  }
  for (uint32_t number = 1; number <= lost_server_count; ++number)
    model.StopServer(ServerId(number));
  model.AdvanceTime(model.options.repair_delay + 2s);
  std::map<ServerId, size_t> counts_by_target;
  size_t repair_count = 0;
  size_t max_count = 0;
  planner.NoteChanges(model.view.TakeChanges());
  for (StepTimer timer("plan repairs"); planner.HasBacklog();
       planner.NoteChanges(model.view.TakeChanges())) {
    while (planner.HasBacklog()) timer.RunStep([&] { planner.PlanReplacements(); });
    for (const auto& [tablet_id, repair] : PendingReplacements(model.pending)) {
      ++repair_count;
      max_count = std::max(max_count, ++counts_by_target[repair.new_server_id]);
      model.CompleteReplacement(repair);
    }
  }
  absl::PrintF("%d repairs to %d targets, at most %d to one\n", repair_count,
               counts_by_target.size(), max_count);
}

void MeasureReplicaBalancing(ClusterModel& model) {
  ReplicaBalancer balancer(model.catalog, model.view, model.pending, model.ledger, model.options,
                           model.random);
  const Duration start_time = model.view.running_time() + model.options.replica_balance_delay;
  size_t move_count = 0;
  for (StepTimer timer("balance replicas"); !balancer.IsIdle();
       balancer.NoteChanges(model.view.TakeChanges())) {
    if (!balancer.HasBacklog()) model.AdvanceTime(model.options.tick_interval);
    std::vector<Replacement> moves;
    timer.RunStep([&] { moves = balancer.PlanMoves(); });
    for (const Replacement& move : moves) model.CompleteReplacement(move);
    move_count += moves.size();
  }
  absl::PrintF("%d moves, with %d s of waiting for ticks\n", move_count,
               (model.view.running_time() - start_time) / 1s);
}

void MeasureLeaderBalancing(ClusterModel& model, LeaderBalancer& balancer, const char* name) {
  balancer.NoteChanges(model.view.TakeChanges());
  for (StepTimer timer(name); !balancer.IsIdle(); balancer.NoteChanges(model.view.TakeChanges())) {
    if (!balancer.IsInRound()) model.AdvanceTime(model.options.tick_interval);
    std::vector<LeadershipTransfer> transfers;
    timer.RunStep([&] { transfers = balancer.PlanTransfers(); });
    for (const LeadershipTransfer& transfer : transfers)
      model.ElectLeader(transfer.tablet_id, transfer.new_leader_id);
  }
}

void RunBenchmark(size_t server_count, size_t tablet_count, size_t location_count,
                  uint32_t max_peer_count, uint32_t lost_server_count) {
  ClusterModel model({.max_peer_count = max_peer_count});
  model.AddServers(server_count, location_count);
  const TableId table_id = MeasureCreation(model, tablet_count);
  absl::PrintF("heap: %d MiB\n", (mallinfo2().uordblks + mallinfo2().hblkhd) / kMiB);
  PrintBalance(model, "created");

  std::string snapshot;
  absl::AnyInvocable<std::string()> encode_snapshot;
  StepTimer("capture snapshot").RunStep([&] {
    encode_snapshot = model.catalog.CreateSnapshotEncoder();
  });
  StepTimer("encode snapshot (on a worker)").RunStep([&] { snapshot = encode_snapshot(); });
  StepTimer("release snapshot").RunStep([&] { encode_snapshot = nullptr; });
  StepTimer("restore snapshot").RunStep([&] {
    NYALA_CHECK(model.catalog.RestoreSnapshot(snapshot).ok());
  });
  absl::PrintF("snapshot: %d KiB\n", snapshot.size() / kKiB);

  MeasureLookups(model, model.catalog.GetTable(table_id));
  MeasureRepair(model, lost_server_count);
  PrintBalance(model, "repaired");
  model.AddServer(location_count == 0 ? "" : "zone0");
  MeasureReplicaBalancing(model);
  LeaderBalancer balancer(model.catalog, model.view, model.ledger, model.options, model.random);
  MeasureLeaderBalancing(model, balancer, "count and balance leaders");
  const TabletId tablet_id = model.catalog.GetTable(table_id).tablet_ids.back();
  model.ElectLeader(tablet_id, model.GetConfiguration(tablet_id).members.back().id.server_id);
  MeasureLeaderBalancing(model, balancer, "balance after one election");
  PrintBalance(model, "balanced");

  model.options.batch_tablet_count = model.options.GetTabletsPerCatalogCommand();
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
