// One process's share of a workload, from table creation to verification.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "generator/batch_writer.h"
#include "generator/probe.h"
#include "generator/run_context.h"

namespace nyala::bench {

// Call the methods from one thread, in the order of their declarations. Verify() may instead be
// the only call, in a new process.
class LoadGenerator {
 public:
  LoadGenerator(Workload workload, uint32_t process_index, Store& store);
  ~LoadGenerator();

  absl::Status CreateTables();
  absl::Status Connect();
  absl::Status Preload();

  // See Probe::SelectTablets(). The first call, which creates the probes, must precede Start().
  // Returns the number of tablets that the victim probes write to.
  absl::StatusOr<size_t> SelectProbedTablets(const std::set<std::string>& victims);

  void Start(double unix_seconds);
  // Starts a round of the victim probes now, timed from the fault at `start_time`.
  void SendProbeRound(double start_time);
  nlohmann::json GetProgress();
  // Returns when every request has ended.
  void Stop();

  nlohmann::json GetTimeline() const;
  nlohmann::json SerializeLedgers() const;

  // Reads every table and compares it with the serialized ledgers of all processes.
  absl::StatusOr<nlohmann::json> Verify(const std::vector<nlohmann::json>& ledgers);

 private:
  RunContext context_;
  std::vector<std::unique_ptr<TrafficSource>> sources_;
  std::vector<BatchWriter*> writers_;
  std::vector<Probe*> victim_probes_;
  std::vector<Probe*> unaffected_probes_;
  std::vector<std::jthread> threads_;
};

}  // namespace nyala::bench
