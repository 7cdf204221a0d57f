#include "simulation/cluster/gray_faults.h"

#include <algorithm>
#include <memory>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace nyala::simulation {
namespace {

using NameList = std::vector<std::string>;

LinkImpairment ChooseImpairment(SeededRandom& random) {
  if (random.GenerateBool()) return {.delay = random.GenerateDuration(20ms, 200ms)};
  return {.loss_percent = random.GenerateInRange(2, 25)};
}

NameList ListOtherNodes(FaultEnvironment& environment, const NameList& names) {
  NameList others;
  for (const auto& node : environment.context().world().nodes()) {
    if (std::ranges::count(names, node->name()) == 0) others.push_back(node->name());
  }
  return others;
}

// Of two faults that overlap on a link, the later change counts.
std::string ImpairLinks(FaultEnvironment& environment, const NameList& sources,
                        const NameList& targets, LinkImpairment impairment) {
  const auto set_impairment = [&network = environment.context().world().network(), sources,
                               targets](LinkImpairment value) {
    for (const std::string& source : sources) {
      for (const std::string& target : targets) network.SetLinkImpairment(source, target, value);
    }
  };
  set_impairment(impairment);
  return absl::StrCat(absl::StrJoin(sources, ","), ">", absl::StrJoin(targets, ","), " delay ",
                      impairment.delay / 1ms, " ms, loss ", impairment.loss_percent, "%",
                      environment.ScheduleRecovery([set_impairment] { set_impairment({}); }));
}

std::string DegradeNodes(FaultEnvironment& environment, const NameList& names) {
  return ImpairLinks(environment, names, ListOtherNodes(environment, names),
                     ChooseImpairment(environment.random()));
}

std::string DegradeServer(FaultEnvironment& environment) {
  return DegradeNodes(environment, {environment.ChooseServer().node.name()});
}

std::string DegradeTwoServers(FaultEnvironment& environment) {
  const std::string first_description = DegradeServer(environment);
  return absl::StrCat(first_description, "; ", DegradeServer(environment));
}

std::string DegradeLocation(FaultEnvironment& environment) {
  const std::vector<SimulatedServer*>& tservers = environment.cluster().tservers();
  const size_t location_count =
      std::max<size_t>(environment.cluster().scenario().location_count, 2);
  NameList names;
  for (size_t index = environment.random().GenerateBelow(location_count); index < tservers.size();
       index += location_count) {
    names.push_back(tservers[index]->node.name());
  }
  return DegradeNodes(environment, names);
}

std::string DegradeClientLink(FaultEnvironment& environment) {
  const NameList client = {environment.random().ChooseElement(environment.clients()).node.name()};
  const NameList server = {environment.ChooseServer().node.name()};
  return ImpairLinks(environment, client, server, ChooseImpairment(environment.random()));
}

// As a firewall rule or an expired certificate does. Only the clients lose their connections.
std::string RefuseNewConnections(FaultEnvironment& environment, bool is_for_clients_only) {
  const NameList server = {environment.ChooseServer().node.name()};
  NameList clients;
  for (const SimulatedClient& client : environment.clients()) {
    environment.context().world().network().ResetConnections(
        clients.emplace_back(client.node.name()));
  }
  return ImpairLinks(environment,
                     is_for_clients_only ? clients : ListOtherNodes(environment, server), server,
                     {.drops_new_connections = true});
}

// Runs `action` with a rising index until the recovery. It returns the time until its next run.
void RepeatAction(EventQueue& events, const std::shared_ptr<const bool>& is_active,
                  const std::function<Duration(uint64_t)>& action, uint64_t index = 0) {
  if (!*is_active) return;
  events.ScheduleAfter(action(index), [&events, is_active, action, index] {
    RepeatAction(events, is_active, action, index + 1);
  });
}

std::string PauseRepeatedly(FaultEnvironment& environment, Duration min_run_time,
                            Duration max_run_time) {
  SimulatedNode& node = environment.ChooseServer().node;
  if (node.is_paused()) return "";
  const Duration pause = environment.random().GenerateDuration(20ms, 400ms);
  const Duration run_time = environment.random().GenerateDuration(min_run_time, max_run_time);
  const auto is_active = std::make_shared<bool>(true);
  RepeatAction(environment.context().world().events(), is_active,
               [&node, pause, run_time](uint64_t index) {
                 index % 2 == 0 ? node.Pause() : node.Resume();
                 return index % 2 == 0 ? pause : run_time;
               });
  return absl::StrCat(node.name(), " stops for ", pause / 1ms, " ms and runs for ", run_time / 1ms,
                      " ms", environment.ScheduleRecovery([&node, is_active] {
                        *is_active = false;
                        node.Resume();
                      }));
}

}  // namespace

std::vector<Fault> ListGrayFaults(FaultEnvironment& environment) {
  return {
      {"degraded_server", 4, [&] { return DegradeServer(environment); }},
      {"two_degraded_servers", 2, [&] { return DegradeTwoServers(environment); }},
      {"degraded_location", 2, [&] { return DegradeLocation(environment); }},
      {"degraded_client_link", 2, [&] { return DegradeClientLink(environment); }},
      {"unreachable_for_clients", 4, [&] { return RefuseNewConnections(environment, true); }},
      {"blocked_port", 2, [&] { return RefuseNewConnections(environment, false); }},
      {"stutter", 3, [&] { return PauseRepeatedly(environment, 5ms, 100ms); }},
      {"flapping", 2, [&] { return PauseRepeatedly(environment, 500ms, 3s); }},
  };
}

}  // namespace nyala::simulation
