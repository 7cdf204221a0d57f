#include "generator/probe.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/check.h"
#include "generator/row_writes.h"

namespace nyala::bench {
namespace {

// The chance that this many candidates per hash bucket miss a given bucket is e^-64.
constexpr uint64_t kMaxCandidatesPerBucket = 64;
constexpr uint32_t kMaxLocatedKeyCount = 65'536;  // In one call.
// An unaffected probe of a table with more hash buckets draws from this many.
constexpr uint32_t kMaxUnaffectedBucketCount = 20'000;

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

absl::StatusOr<std::vector<RowLocation>> Probe::LocateKeys(std::span<const uint32_t> indexes) {
  RowBuffer keys(table_.model.key_column_count());
  for (const uint32_t index : indexes) table_.model.AppendRow({owner_, index}, {}, keys);
  return client_->LocateRows(std::move(keys));
}

// The keys from `index` * `range_count` on differ only in their time range, so they share a hash
// bucket.
absl::Status Probe::FindKeys() {
  const uint32_t range_count = table_.model.total_range_count();
  const uint32_t total_bucket_count = table_.model.tablets_per_time_range();
  const uint32_t bucket_count = kind_ == ProbeKind::kVictim
                                    ? total_bucket_count
                                    : std::min(total_bucket_count, kMaxUnaffectedBucketCount);
  absl::flat_hash_set<std::string> tablet_ids;
  std::vector<uint32_t> candidates(std::min(total_bucket_count, kMaxLocatedKeyCount));
  for (uint32_t index = 0; index < kMaxCandidatesPerBucket * total_bucket_count;) {
    for (uint32_t& candidate : candidates) candidate = index++ * range_count;
    NYALA_ASSIGN_OR_RETURN(const std::vector<RowLocation> locations, LocateKeys(candidates));
    for (size_t position = 0; position < locations.size(); ++position) {
      if (!tablet_ids.insert(locations[position].tablet_id).second) continue;
      for (uint32_t range = 0; range < range_count; ++range) {
        key_indexes_.push_back(candidates[position] + range);
      }
      if (tablet_ids.size() == bucket_count) {
        table_.ledger.versions[owner_] = std::make_unique<VersionLedger>(key_indexes_.back() + 1);
        return absl::OkStatus();
      }
    }
  }
  return absl::FailedPreconditionError(
      absl::StrCat("table ", table_.model.spec().name, " has ", tablet_ids.size(),
                   " tablets in a time range; expected ", total_bucket_count));
}

bool Probe::IsKeyWritable(uint32_t index, double time) const {
  return table_.model.IsRangeWritable(table_.model.GetTimeRange({owner_, index}), time);
}

absl::StatusOr<size_t> Probe::SelectTablets(const std::set<std::string>& victims) {
  const std::scoped_lock lock(selection_mutex_);
  victims_ = victims;
  return UpdateSelection();
}

void Probe::FollowRolls() {
  RunClock& clock = context_.clock;
  const TableSpec& spec = table_.model.spec();
  for (uint32_t roll = std::max(table_.model.GetRollCount(clock.GetTime()), 1U);
       roll <= spec.max_roll_count && clock.WaitUntil(roll * spec.range_duration); ++roll) {
    const std::scoped_lock lock(selection_mutex_);
    if (const absl::Status status = UpdateSelection().status(); !status.ok()) {
      context_.latencies.RecordRequest(RequestKind::kProbeWrite, roll * spec.range_duration,
                                       clock.GetTime(), 0, status);
    }
  }
}

absl::StatusOr<size_t> Probe::UpdateSelection() {
  const auto is_victim = [&](const std::string& address) {
    return victims_.empty() || victims_.contains(address);
  };
  std::vector<uint32_t> writable_indexes = key_indexes_;
  const double time = context_.clock.GetTime();
  std::erase_if(writable_indexes, [&](uint32_t index) { return !IsKeyWritable(index, time); });
  // Only this function changes `selected_indexes_`, so it reads them without the lock.
  std::vector<uint32_t> selection;
  for (std::span<const uint32_t> indexes = writable_indexes; !indexes.empty();) {
    const size_t count = std::min<size_t>(indexes.size(), kMaxLocatedKeyCount);
    NYALA_ASSIGN_OR_RETURN(const std::vector<RowLocation> locations,
                           LocateKeys(indexes.first(count)));
    for (size_t position = 0; position < count; ++position) {
      const RowLocation& location = locations[position];
      const bool is_selected =
          kind_ == ProbeKind::kVictim
              ? is_victim(location.leader_address) ||
                    std::ranges::binary_search(selected_indexes_, indexes[position])
              : std::ranges::none_of(location.replica_addresses, is_victim);
      if (is_selected) selection.push_back(indexes[position]);
    }
    indexes = indexes.subspan(count);
  }
  client_->ForgetLocations();
  const std::scoped_lock lock(mutex_);
  selected_indexes_ = std::move(selection);
  return selected_indexes_.size();
}

void Probe::SendRound(double start_time) {
  const std::scoped_lock lock(mutex_);
  const uint32_t stride = context_.workload.probe.rounds_per_cycle;
  std::vector<uint32_t> indexes;
  for (size_t position = round_count_++ % stride; position < selected_indexes_.size();
       position += stride) {
    const uint32_t index = selected_indexes_[position];
    if (IsKeyWritable(index, start_time)) indexes.push_back(index);
  }
  if (indexes.empty()) return;
  if (context_.DropIfExpired(RequestKind::kProbeWrite, start_time)) return;
  SendTimedWrite(context_, *client_, PrepareOverwrite(table_, owner_, WriteKind::kUpsert, indexes),
                 RequestKind::kProbeWrite, start_time, pending_);
}

void Probe::SendSingleRow(double start_time) {
  const std::scoped_lock lock(mutex_);
  if (selected_indexes_.empty()) return;
  if (context_.DropIfExpired(RequestKind::kUnaffectedWrite, start_time)) return;
  const uint32_t index = selected_indexes_[random_.DrawBelow(selected_indexes_.size())];
  if (!IsKeyWritable(index, start_time)) return;
  SendTimedWrite(context_, *client_,
                 PrepareOverwrite(table_, owner_, WriteKind::kUpsert, {&index, 1}),
                 RequestKind::kUnaffectedWrite, start_time, pending_);
}

void Probe::Run() {
  const ProbeSpec& spec = context_.workload.probe;
  const std::jthread selection_thread(&Probe::FollowRolls, this);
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
