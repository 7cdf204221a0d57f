#include "generator/load_generator.h"

#include <future>
#include <utility>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "generator/analyst.h"
#include "generator/checks.h"
#include "generator/range_dropper.h"
#include "generator/small_clients.h"

namespace nyala::bench {
namespace {

constexpr int kLedgerFormatVersion = 3;

absl::StatusOr<uint64_t> VerifyTable(Store& store, const TableState& table,
                                     ViolationLog& violations) {
  NYALA_ASSIGN_OR_RETURN(auto client, store.OpenTable(table.model, ClientRole::kAnalyst));
  FullTableCheck check(table, violations);
  NYALA_RETURN_IF_ERROR(client
                            ->Scan({.column_count = table.model.columns().size()},
                                   [&](const BatchView& batch) { check.CheckBatch(batch); })
                            .status());
  check.Finish();
  return check.row_count();
}

}  // namespace

LoadGenerator::LoadGenerator(Workload workload, uint32_t process_index, Store& store)
    : context_(std::move(workload), process_index, store) {}

LoadGenerator::~LoadGenerator() { Stop(); }

absl::Status LoadGenerator::CreateTables() {
  for (const TableState& table : context_.tables) {
    NYALA_RETURN_IF_ERROR(context_.store.CreateTable(table.model));
  }
  return absl::OkStatus();
}

absl::Status LoadGenerator::Connect() {
  Store& store = context_.store;
  for (TableState& table : context_.tables) {
    for (uint32_t owner = 0; owner < table.model.spec().writer_count; ++owner) {
      if (!context_.IsLocal(owner)) continue;
      const ClientRole role =
          table.model.IsAppendOnly(owner) ? ClientRole::kAppendWriter : ClientRole::kOrderedWriter;
      NYALA_ASSIGN_OR_RETURN(auto client, store.OpenTable(table.model, role));
      auto writer = std::make_unique<BatchWriter>(context_, table, owner, std::move(client));
      writers_.push_back(writer.get());
      sources_.push_back(std::move(writer));
    }
  }
  for (TableState& table : context_.tables) {
    const bool drops_ranges = table.model.spec().rows_per_range > 0 || table.model.is_rolling();
    if (!drops_ranges || !context_.IsLocal(0)) continue;
    NYALA_ASSIGN_OR_RETURN(auto client, store.OpenTable(table.model, ClientRole::kAppendWriter));
    sources_.push_back(std::make_unique<RangeDropper>(context_, table, std::move(client)));
  }
  if (context_.workload.small_clients.count > 0) {
    NYALA_ASSIGN_OR_RETURN(auto small_clients, SmallClients::Connect(context_));
    sources_.push_back(std::move(small_clients));
  }
  for (uint32_t index = 0; index < context_.workload.analysts.count; ++index) {
    if (!context_.IsLocal(index)) continue;
    const TableModel& model = context_.GetTable(context_.workload.analysts.table).model;
    NYALA_ASSIGN_OR_RETURN(auto client, store.OpenTable(model, ClientRole::kAnalyst));
    sources_.push_back(std::make_unique<Analyst>(context_, index, std::move(client)));
  }
  return absl::OkStatus();
}

absl::Status LoadGenerator::Preload() {
  std::vector<std::future<absl::Status>> results;
  results.reserve(writers_.size());
  for (BatchWriter* writer : writers_) {
    results.push_back(std::async(std::launch::async, &BatchWriter::Preload, writer));
  }
  absl::Status status;
  for (std::future<absl::Status>& result : results) status.Update(result.get());
  return status;
}

absl::StatusOr<size_t> LoadGenerator::SelectProbedTablets(const std::set<std::string>& victims) {
  if (victim_probes_.empty()) {
    for (TableState& table : context_.tables) {
      for (const ProbeKind kind : {ProbeKind::kVictim, ProbeKind::kUnaffected}) {
        NYALA_ASSIGN_OR_RETURN(auto probe, Probe::Connect(context_, table, kind));
        (kind == ProbeKind::kVictim ? victim_probes_ : unaffected_probes_).push_back(probe.get());
        sources_.push_back(std::move(probe));
      }
    }
  }
  for (Probe* probe : unaffected_probes_) {
    NYALA_RETURN_IF_ERROR(probe->SelectTablets(victims).status());
  }
  size_t tablet_count = 0;
  for (Probe* probe : victim_probes_) {
    NYALA_ASSIGN_OR_RETURN(const size_t selected_count, probe->SelectTablets(victims));
    tablet_count += selected_count;
  }
  return tablet_count;
}

void LoadGenerator::Start(double unix_seconds) {
  context_.clock.SetStartTime(unix_seconds);
  for (const auto& source : sources_) threads_.emplace_back(&TrafficSource::Run, source.get());
}

void LoadGenerator::SendProbeRound(double start_time) {
  if (threads_.empty()) return;  // The ledgers are final after Stop().
  for (Probe* probe : victim_probes_) probe->SendRound(start_time);
}

nlohmann::json LoadGenerator::GetProgress() {
  Store& store = context_.store;
  std::map<std::string, int64_t> writer_counters =
      store.GetClientCounters(ClientRole::kAppendWriter);
  for (const auto& [name, value] : store.GetClientCounters(ClientRole::kOrderedWriter)) {
    writer_counters[name] += value;
  }
  return {{"operations", context_.latencies.GetTotals()},
          {"violations", context_.violations.GetViolations()},
          {"clients",
           {{"writers", writer_counters},
            {"small_clients", store.GetClientCounters(ClientRole::kSmallClient)},
            {"analysts", store.GetClientCounters(ClientRole::kAnalyst)}}}};
}

void LoadGenerator::Stop() {
  context_.clock.Stop();
  threads_.clear();
}

nlohmann::json LoadGenerator::GetTimeline() const { return context_.latencies.GetTimeline(); }

nlohmann::json LoadGenerator::SerializeLedgers() const {
  nlohmann::json document = {{"format_version", kLedgerFormatVersion}};
  for (const TableState& table : context_.tables) {
    document["tables"][table.model.spec().name] = table.ledger.Serialize();
  }
  return document;
}

absl::StatusOr<nlohmann::json> LoadGenerator::Verify(const std::vector<nlohmann::json>& ledgers) {
  for (const nlohmann::json& document : ledgers) {
    if (document.at("format_version") != kLedgerFormatVersion) {
      return absl::InvalidArgumentError(absl::StrCat("a ledger has format_version ",
                                                     document.at("format_version").dump(),
                                                     "; expected ", kLedgerFormatVersion));
    }
    for (TableState& table : context_.tables) {
      table.ledger.Merge(document.at("tables").at(table.model.spec().name));
    }
  }
  ViolationLog violations;
  std::vector<std::future<absl::StatusOr<uint64_t>>> results;
  results.reserve(context_.tables.size());
  for (const TableState& table : context_.tables) {
    results.push_back(std::async(std::launch::async,
                                 [&] { return VerifyTable(context_.store, table, violations); }));
  }
  uint64_t row_count = 0;
  for (auto& result : results) {
    NYALA_ASSIGN_OR_RETURN(const uint64_t table_row_count, result.get());
    row_count += table_row_count;
  }
  return nlohmann::json{{"row_count", row_count}, {"violations", violations.GetViolations()}};
}

}  // namespace nyala::bench
