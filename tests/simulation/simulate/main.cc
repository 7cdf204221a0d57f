// nyala-simulate: runs seeds of the cluster simulator. See docs/simulation.md.
#include <CLI/CLI.hpp>
#include <chrono>
#include <cstdlib>
#include <map>
#include <string>
#include <vector>

#include "absl/strings/str_format.h"
#include "simulation/simulate/seed_process_pool.h"

namespace nyala::simulation {
namespace {

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  uint64_t max_failure_count = 20;
  uint32_t cpu_limit_seconds = 120;
  bool prints_counters = false;
  bool prints_hashes = false;
  SimulationOptions options;
};

struct Summary {
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  Duration simulated_time{0};
  std::map<std::string, std::pair<int64_t, uint64_t>> counters;  // The sum and the seed count.
};

void AddResult(const Arguments& arguments, uint64_t seed, const SimulationResult& result,
               Summary& summary) {
  ++summary.seed_count;
  summary.simulated_time += result.simulated_time;
  for (const auto& [name, value] : result.counters) {
    summary.counters[name].first += value;
    ++summary.counters[name].second;
  }
  if (arguments.prints_hashes) absl::PrintF("seed %d trace %016x\n", seed, result.trace_hash);
  if (result.status.ok()) return;
  ++summary.failure_count;
  std::string message(result.status.message());
  if (arguments.seed_count > 1) message.resize(std::min(message.size(), message.find('\n')));
  absl::PrintF("seed %d failed at %.3f s: %s\n", seed,
               std::chrono::duration<double>(result.simulated_time).count(), message);
}

Summary RunSeeds(const Arguments& arguments) {
  Summary summary;
  if (arguments.seed_count == 1) {  // In this process, for logs and debuggers.
    AddResult(arguments, arguments.first_seed,
              SimulateCluster(arguments.first_seed, arguments.options), summary);
    return summary;
  }
  SeedProcessPool pool(arguments.options, arguments.cpu_limit_seconds);
  for (uint64_t started_count = 0;;) {
    while (pool.process_count() < arguments.job_count && started_count < arguments.seed_count &&
           summary.failure_count < arguments.max_failure_count) {
      pool.StartSeed(arguments.first_seed + started_count++);
    }
    if (pool.process_count() == 0) return summary;
    const auto [seed, result] = pool.WaitForResult();
    AddResult(arguments, seed, result, summary);
  }
}

void AddStallOptions(CLI::App& parser, SimulationOptions& options) {
  const auto add_option = [&](const std::string& name, const std::string& description,
                              const std::function<void(int64_t)>& set_value) {
    parser.add_option_function<int64_t>(name, set_value, description)
        ->check(CLI::Range(1, 1'000'000'000));
  };
  add_option(
      "--disk-kib-per-second", "The bandwidth of each server's disk",
      [&options](int64_t rate) { options.server_capacity.disk.per_mib = Duration(1024s) / rate; });
  add_option("--disk-iops", "Its operations per second", [&options](int64_t rate) {
    options.server_capacity.disk.per_operation = Duration(1s) / rate;
  });
  add_option("--page-cache-kib", "Give each server a page cache of this size",
             [&options](int64_t size) { options.page_cache_bytes = size * kKiB; });
  add_option("--max-write-latency-ms", "Fail a seed in which a write takes longer",
             [&options](int64_t latency) { options.max_write_latency = latency * 1ms; });
}

int RunProgram(int argument_count, char** argument_values) {
  const std::map<std::string, LogLevel> log_levels = {
      {"debug", LogLevel::kDebug}, {"info", LogLevel::kInfo}, {"warning", LogLevel::kWarning}};
  Arguments arguments;
  std::string log_level;
  std::vector<std::string> fault_names;
  CLI::App parser("Runs a Nyala cluster under seeded faults, and checks its promises.");
  parser.option_defaults()->always_capture_default();
  parser.add_option("--seed", arguments.first_seed, "The first seed");
  CLI::Option* count = parser.add_option("--count", arguments.seed_count, "The number of seeds");
  parser.add_option("--jobs", arguments.job_count, "The number of parallel processes")
      ->check(CLI::PositiveNumber);
  parser.add_option("--max-failures", arguments.max_failure_count, "Stop after this many failures");
  parser.add_option("--cpu-limit", arguments.cpu_limit_seconds, "The CPU seconds for one seed");
  parser.add_option("--log", log_level, "Write one seed's log to stderr, from this level up")
      ->check(CLI::IsMember(log_levels))
      ->excludes(count);
  parser.add_option("--faults", fault_names, "Inject only these faults, or 'none'")->delimiter(',');
  AddStallOptions(parser, arguments.options);
  parser.add_flag("--counters", arguments.prints_counters, "Print how often each event occurred");
  parser.add_flag("--hashes", arguments.prints_hashes, "Print each seed's trace hash");
  CLI11_PARSE(parser, argument_count, argument_values);
  if (!log_level.empty()) arguments.options.log_level = log_levels.at(log_level);
  if (!fault_names.empty()) {
    arguments.options.fault_names.emplace(fault_names.begin(), fault_names.end()).erase("none");
  }

  const auto start_time = std::chrono::steady_clock::now();
  const Summary summary = RunSeeds(arguments);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  if (arguments.prints_counters) {
    absl::PrintF("%-60s %14s %8s\n", "counter", "sum", "seeds");
    for (const auto& [name, counter] : summary.counters) {
      absl::PrintF("%-60s %14d %8d\n", name, counter.first, counter.second);
    }
  }
  absl::PrintF("%d seeds, %d failed; %d s simulated in %.1f s\n", summary.seed_count,
               summary.failure_count, summary.simulated_time / 1s, elapsed.count());
  return summary.failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace nyala::simulation

int main(int argument_count, char** argument_values) {
  return nyala::simulation::RunProgram(argument_count, argument_values);
}
