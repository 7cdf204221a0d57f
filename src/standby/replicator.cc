#include "standby/replicator.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "standby/table_replication.h"

namespace nyala::standby {

Replicator::Replicator(const Runtime& runtime, StandbyOptions options, std::string name)
    : runtime_(runtime),
      options_(std::move(options)),
      client_(runtime, options_.client),
      timer_(runtime.executor) {
  identity_.set_replicator_id(runtime.random.GenerateUint64() | 1);
  identity_.set_replicator_name(std::move(name));
  ListTables();
}

Replicator::~Replicator() = default;

void Replicator::ListTables() {
  FetchClusterStatus(client_, options_.call_timeout, [this](const auto& cluster) {
    const std::string error(cluster.status().message());
    if (std::exchange(last_error_, error) != error && !cluster.ok()) {
      runtime_.logger.LogWarning("cannot list the standby tables: %s", error);
    }
    // No session could report meanwhile.
    cluster.ok() ? AcquireTables(*cluster) : leases_.clear();
    timer_.Start(
        runtime_.clock.GetMonotonicTime() + runtime_.random.AddJitter(options_.report_interval),
        [this] { ListTables(); });
  });
}

// Replicators know each other only by the sessions in the catalog. Two that take one table at once
// are ordered by the masters.
void Replicator::AcquireTables(const proto::GetClusterStatusResponse& cluster) {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  std::erase_if(replications_, [](const auto& entry) { return entry.second->has_ended(); });
  std::map<uint64_t, std::vector<const proto::StandbyStatus*>> tables_by_replicator;
  std::map<uint64_t, Lease> previous_leases = std::exchange(leases_, {});
  for (const proto::StandbyStatus& table : cluster.standby_tables()) {
    leases_.insert(previous_leases.extract(table.table_id()));
    const Lease& lease = UpdateLease(table);
    const uint64_t replicator_id = lease.replicator_id;
    const bool is_abandoned = table.state().session().is_planned_promotion() &&
                              now >= lease.renewal_time + options_.promotion_lease_timeout;
    if ((table.state().is_promoting() && !is_abandoned) || table.state().is_damaged() ||
        replications_.contains(table.table_id())) {
      continue;
    }
    if (replicator_id == 0 || replicator_id == identity_.replicator_id() ||
        now >= lease.renewal_time + options_.lease_timeout) {
      StartReplication(table, /*has_other_replicator=*/false);
    } else if (now >= lease.healthy_time + options_.error_timeout) {
      StartReplication(table, /*has_other_replicator=*/true);
    } else {
      tables_by_replicator[replicator_id].push_back(&table);
    }
  }
  runtime_.metrics.GetMetric("replicator_tables")
      .Set(std::ranges::count_if(replications_,
                                 [](const auto& entry) { return entry.second->has_session(); }));
  const auto busiest = std::ranges::max_element(
      tables_by_replicator, {}, [](const auto& entry) { return entry.second.size(); });
  if (busiest != tables_by_replicator.end() && busiest->second.size() > replications_.size() + 1) {
    StartReplication(*busiest->second[runtime_.random.GenerateBelow(busiest->second.size())],
                     /*has_other_replicator=*/true);
  }
}

const Replicator::Lease& Replicator::UpdateLease(const proto::StandbyStatus& table) {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  const proto::StandbySession& session = table.state().session();
  const proto::StandbyProgress& progress = table.state().progress();
  Lease& lease = leases_[table.table_id()];
  if (lease.session_id != session.session_id() ||
      lease.sequence_number != progress.sequence_number()) {
    lease.session_id = session.session_id();
    lease.sequence_number = progress.sequence_number();
    lease.renewal_time = now;
  }
  if (lease.replicator_id != session.replicator_id() || progress.error().empty()) {
    lease.replicator_id = session.replicator_id();
    lease.healthy_time = now;
  }
  return lease;
}

void Replicator::StartReplication(const proto::StandbyStatus& table, bool has_other_replicator) {
  replications_[table.table_id()] = std::make_unique<TableReplication>(
      runtime_, options_, table, identity_, has_other_replicator);
}

}  // namespace nyala::standby
