// Measures the verdict and the status pages with 3,000 servers and 2,000,000 tablets, before and
// after the loss of a third of the servers.
#include <ctime>

#include "absl/strings/str_format.h"
#include "master/command_router.h"
#include "master/leader.h"
#include "master/master.h"
#include "master/status/status_page.h"
#include "simulation/runtime/simulated_world.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

constexpr uint64_t kServerCount = 3000;

void PrintCpuTime(const std::string& name, absl::FunctionRef<void()> step) {
  const std::clock_t start = std::clock();
  step();
  absl::PrintF("%-12s %6.2f ms\n", name,
               1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
}

void MeasurePages(MasterContext& context, const RepairPlanner& planner) {
  absl::PrintF("%d unhealthy tablets\n", planner.problems().size());
  const Leader leader(context, Term(1));
  diagnosis::HealthSummary verdict;
  PrintCpuTime("verdict",
               [&] { verdict = diagnosis::AssessCluster(leader.admin_service.DescribeCluster()); });
  CopyProgress progress;
  PrintCpuTime("progress", [&] {
    progress.RecordBacklog({}, MeasureCopyBacklog(context.catalog, context.view, planner, 1));
  });
  for (const HttpRequest& request : std::vector<HttpRequest>{{"/"},
                                                             {"/servers", {{"page", "30"}}},
                                                             {"/server", {{"id", "2"}}},
                                                             {"/table", {{"id", "1"}}},
                                                             {"/tablet", {{"id", "2000000"}}},
                                                             {"/tablets", {{"page", "100"}}}}) {
    PrintCpuTime(request.path, [&] {
      const PageInput input{context, &planner, verdict, progress, request, nullptr};
      NYALA_CHECK(RenderPage(input).status_code == 200);
    });
  }
}

void RunBenchmark() {
  ClusterModel model;
  model.AddServers(kServerCount, /*location_count=*/3);
  model.CreateTable("wide", /*bucket_count=*/2000, /*range_count=*/1000);

  simulation::SimulatedWorld world(1);
  const Runtime& runtime = world.AddNode("master").runtime();
  const auto master =
      Master::Start(runtime, {.host = {.data_directory = "/data"}, .listen_address = "master:1"});
  const auto rpc_client = rpc::RpcClient::Create(runtime);
  CommandRouter router(runtime, model.options, model.catalog, model.view, *rpc_client,
                       [] { return std::vector<std::string>(); });
  MasterContext context{runtime,     model.options,   master.value()->GetHost(),
                        *rpc_client, router.client(), model.catalog,
                        model.view};

  RepairPlanner planner(model.catalog, model.view, model.pending, model.options, model.random);
  PlanAllRepairs(model, planner);
  MeasurePages(context, planner);
  for (uint64_t id = 1; id <= kServerCount; id += 3) model.StopServer(ServerId(id));
  model.AdvanceTime(model.options.repair_delay + 5s);
  PlanAllRepairs(model, planner);
  MeasurePages(context, planner);
}

}  // namespace
}  // namespace nyala::master

int main() { nyala::master::RunBenchmark(); }
