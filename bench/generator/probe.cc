#include "generator/probe.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "generator/row_writes.h"

namespace nyala::bench {
namespace {

// The chance that this many candidates per tablet miss a given tablet is e^-64.
constexpr uint32_t kMaxSearchRoundCount = 64;

}  // namespace

Probe::Probe(RunContext& context, TableState& table, ProbeKind kind,
             std::unique_ptr<TableClient> client)
    : context_(context),
      table_(table),
      kind_(kind),
      owner_(table.model.GetProbeOwner(context.process_index, kind)),
      random_(context.DeriveSeed(table.model.spec().name, owner_)),
      client_(std::move(client)) {}

absl::StatusOr<std::unique_ptr<Probe>> Probe::Connect(RunContext& context, TableState& table,
                                                      ProbeKind kind) {
  NYALA_ASSIGN_OR_RETURN(auto client,
                         context.store.OpenTable(table.model, ClientRole::kOrderedWriter));
  auto probe = std::make_unique<Probe>(context, table, kind, std::move(client));
  NYALA_RETURN_IF_ERROR(probe->FindKeys());
  return probe;
}

absl::StatusOr<std::vector<RowLocation>> Probe::LocateKeys(const std::vector<uint32_t>& indexes) {
  RowBuffer keys(table_.model.key_column_count());
  for (const uint32_t index : indexes) table_.model.AppendRow({owner_, index}, {}, keys);
  return client_->LocateRows(std::move(keys));
}

absl::Status Probe::FindKeys() {
  const uint32_t tablet_count = table_.model.tablet_count();
  std::set<std::string> tablet_ids;
  std::vector<uint32_t> candidates(tablet_count);
  for (uint32_t round = 0; round < kMaxSearchRoundCount; ++round) {
    std::iota(candidates.begin(), candidates.end(), round * tablet_count);
    NYALA_ASSIGN_OR_RETURN(const std::vector<RowLocation> locations, LocateKeys(candidates));
    for (size_t index = 0; index < locations.size(); ++index) {
      if (tablet_ids.insert(locations[index].tablet_id).second) {
        key_indexes_.push_back(candidates[index]);
      }
    }
    if (tablet_ids.size() == tablet_count) {
      table_.ledger.versions[owner_] = std::make_unique<VersionLedger>(key_indexes_.back() + 1);
      return absl::OkStatus();
    }
  }
  return absl::FailedPreconditionError(absl::StrCat("table ", table_.model.spec().name, " has ",
                                                    tablet_ids.size(), " tablets; expected ",
                                                    tablet_count));
}

absl::StatusOr<size_t> Probe::SelectTablets(const std::set<std::string>& victims) {
  NYALA_ASSIGN_OR_RETURN(const std::vector<RowLocation> locations, LocateKeys(key_indexes_));
  const auto is_victim = [&](const std::string& address) {
    return victims.empty() || victims.contains(address);
  };
  const std::scoped_lock lock(mutex_);
  std::vector<uint32_t> selection;
  for (size_t index = 0; index < locations.size(); ++index) {
    const RowLocation& location = locations[index];
    const bool is_selected =
        kind_ == ProbeKind::kVictim
            ? is_victim(location.leader_address) ||
                  std::ranges::binary_search(selected_indexes_, key_indexes_[index])
            : std::ranges::none_of(location.replica_addresses, is_victim);
    if (is_selected) selection.push_back(key_indexes_[index]);
  }
  selected_indexes_ = std::move(selection);
  return selected_indexes_.size();
}

void Probe::SendRound(double start_time) {
  const std::scoped_lock lock(mutex_);
  if (selected_indexes_.empty()) return;
  if (context_.DropIfExpired(RequestKind::kProbeWrite, start_time)) return;
  SendTimedWrite(context_, *client_,
                 PrepareOverwrite(table_, owner_, WriteKind::kUpsert, selected_indexes_),
                 RequestKind::kProbeWrite, start_time, pending_);
}

void Probe::SendSingleRow(double start_time) {
  const std::scoped_lock lock(mutex_);
  if (selected_indexes_.empty()) return;
  if (context_.DropIfExpired(RequestKind::kUnaffectedWrite, start_time)) return;
  const uint32_t index = selected_indexes_[random_.DrawBelow(selected_indexes_.size())];
  SendTimedWrite(context_, *client_,
                 PrepareOverwrite(table_, owner_, WriteKind::kUpsert, {&index, 1}),
                 RequestKind::kUnaffectedWrite, start_time, pending_);
}

void Probe::Run() {
  const ProbeSpec& spec = context_.workload.probe;
  if (kind_ == ProbeKind::kVictim) {
    for (double time = context_.clock.first_request_time(); context_.clock.WaitUntil(time);
         time += spec.interval)
      SendRound(time);
  } else {
    const double rate =
        spec.unaffected_writes_per_second / static_cast<double>(context_.tables.size());
    for (double time = context_.clock.first_request_time();
         rate > 0 && context_.clock.WaitUntil(time); time += random_.DrawInterval(rate)) {
      SendSingleRow(time);
    }
  }
  pending_.WaitUntilBelow(1);
}

}  // namespace nyala::bench
