// nyala-bench: one load generator process, controlled by `nyala bench`. It reads one JSON command
// per line from standard input, and answers each with one JSON line, which has "error" on failure.

#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "adapter_store.h"
#include "base/check.h"
#include "generator/load_generator.h"
#include "nyala_store.h"
#include "runtime/posix/descriptor_limit.h"

namespace nyala::bench {
namespace {

using nlohmann::json;

absl::Status SaveLedgers(const LoadGenerator& generator, const std::string& path) {
  std::ofstream file(path, std::ios::binary);
  json::to_cbor(generator.SerializeLedgers(), file);
  file.close();
  return file ? absl::OkStatus() : absl::UnknownError(absl::StrCat("cannot write ", path));
}

absl::StatusOr<json> VerifyTables(LoadGenerator& generator, const std::vector<std::string>& paths) {
  std::vector<json> ledgers;
  for (const std::string& path : paths) {
    std::ifstream file(path, std::ios::binary);
    if (!file) return absl::NotFoundError(absl::StrCat("cannot read ", path));
    ledgers.push_back(json::from_cbor(file));
  }
  return generator.Verify(ledgers);
}

absl::StatusOr<json> ExecuteCommand(LoadGenerator& generator, const json& command) {
  const std::string name = command.at("command");
  if (name == "create_tables") {
    NYALA_RETURN_IF_ERROR(generator.CreateTables());
  } else if (name == "connect") {
    NYALA_RETURN_IF_ERROR(generator.Connect());
  } else if (name == "preload") {
    NYALA_RETURN_IF_ERROR(generator.Preload());
  } else if (name == "select_probed_tablets") {
    NYALA_ASSIGN_OR_RETURN(const size_t tablet_count,
                           generator.SelectProbedTablets(command.at("victims")));
    return json{{"tablet_count", tablet_count}};
  } else if (name == "start") {
    generator.Start(command.at("unix_time"));
  } else if (name == "send_probe_round") {
    generator.SendProbeRound(command.at("time"));
  } else if (name == "get_progress") {
    return generator.GetProgress();
  } else if (name == "stop") {
    generator.Stop();
    NYALA_RETURN_IF_ERROR(SaveLedgers(generator, command.at("ledger_path")));
    json report = generator.GetProgress();
    report["timeline"] = generator.GetTimeline();
    return report;
  } else if (name == "verify") {
    return VerifyTables(generator, command.at("ledger_paths"));
  } else {
    return absl::InvalidArgumentError(absl::StrCat("unknown command ", name));
  }
  return json::object();
}

void ConfigureProcess() {
  // Each client has its own connections.
  if (const absl::Status status = posix::RaiseDescriptorLimit(); !status.ok()) {
    std::cerr << status.message() << '\n';
  }
  // The default timer slack, 50 us, would count as latency.
  prctl(PR_SET_TIMERSLACK, 1000);
  std::signal(SIGPIPE, SIG_IGN);
}

int RunMain(int argument_count, char** arguments) {
  CLI::App application("The load generator behind `nyala bench`, which starts and controls it.");
  std::string workload_path;
  uint32_t process_index = 0;
  std::string masters;
  std::string certificate_directory;
  std::vector<int> adapter_descriptors;
  application.add_option("--workload", workload_path, "The resolved workload, as JSON")
      ->required()
      ->check(CLI::ExistingFile);
  application.add_option("--process-index", process_index, "Selects this process's clients");
  application.add_option("--certs-dir", certificate_directory, "Use mutual TLS")
      ->envname("NYALA_CERTS_DIR");
  CLI::Option_group* target = application.add_option_group("target");
  target->add_option("--masters", masters, "HOST:PORT,... of a Nyala cluster");
  target->add_option("--adapter-descriptors", adapter_descriptors, "Pipes to and from an adapter")
      ->expected(2);
  target->require_option(1);
  CLI11_PARSE(application, argument_count, arguments);

  ConfigureProcess();
  const Workload workload = ParseWorkload(json::parse(std::ifstream(workload_path)));
  const std::unique_ptr<Store> store =
      adapter_descriptors.empty()
          ? MakeNyalaStore(workload, masters, certificate_directory)
          : MakeAdapterStore(workload, adapter_descriptors[0], adapter_descriptors[1]);
  LoadGenerator generator(workload, process_index, *store);
  for (std::string line; std::getline(std::cin, line);) {
    const absl::StatusOr<json> result = ExecuteCommand(generator, json::parse(line));
    const json response =
        result.ok() ? *result : json{{"error", std::string(result.status().message())}};
    std::cout << response.dump(-1, ' ', false, json::error_handler_t::replace) << '\n'
              << std::flush;
  }
  // The controller is gone, so nothing needs the outcome of the requests in progress.
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace nyala::bench

int main(int argument_count, char** arguments) {
  try {
    return nyala::bench::RunMain(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "nyala-bench: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
