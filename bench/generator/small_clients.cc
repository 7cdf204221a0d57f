#include "generator/small_clients.h"

#include <sys/prctl.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "generator/checks.h"
#include "generator/row_writes.h"

namespace nyala::bench {
namespace {

constexpr uint32_t kKeysPerClient = 8;
// The share of reads that go to the small clients' keys; the rest follow the writers' distribution.
constexpr double kClientKeyReadFraction = 0.1;
constexpr double kNever = std::numeric_limits<double>::infinity();

}  // namespace

SmallClients::SmallClients(RunContext& context)
    : context_(context),
      table_(context.GetTable(context.workload.small_clients.table)),
      random_(context.DeriveSeed("small_clients", context.process_index)) {
  const TableSpec& spec = table_.model.spec();
  double weight = 0;
  for (uint32_t owner = 0; owner < spec.writer_count; ++owner) {
    if (!table_.ledger.versions[owner]) continue;
    const KeyDistribution keys(spec, owner);
    weight += keys.weight();
    key_sources_.push_back({owner, keys, weight});
  }
}

absl::StatusOr<std::unique_ptr<SmallClients>> SmallClients::Connect(RunContext& context) {
  auto clients = std::make_unique<SmallClients>(context);
  TableState& table = clients->table_;
  for (uint32_t index = 0; index < context.workload.small_clients.count; ++index) {
    if (!context.IsLocal(index)) continue;
    const uint32_t owner = table.model.GetSmallClientOwner(index);
    table.ledger.versions[owner] = std::make_unique<VersionLedger>(kKeysPerClient);
    NYALA_ASSIGN_OR_RETURN(auto client,
                           context.store.OpenTable(table.model, ClientRole::kSmallClient));
    clients->clients_.push_back({owner, std::move(client)});
  }
  for (uint32_t index = 0; index < context.workload.small_clients.idle_count; ++index) {
    if (!context.IsLocal(index)) continue;
    NYALA_ASSIGN_OR_RETURN(auto client,
                           context.store.OpenTable(table.model, ClientRole::kOccasionalReader));
    clients->idle_clients_.push_back(std::move(client));
  }
  return clients;
}

void SmallClients::Run() {
  // The kernel delays a thread's timers by up to 50 us by default, which would count as latency.
  prctl(PR_SET_TIMERSLACK, 1UL);
  const SmallClientSpec& spec = context_.workload.small_clients;
  const double total_rate = spec.reads_per_second + spec.writes_per_second;
  const double local_rate = total_rate * static_cast<double>(clients_.size()) / spec.count;
  const auto add_interval = [this](double time, double rate) {
    return rate > 0 ? time + random_.DrawInterval(rate) : kNever;
  };
  const double first_time = context_.clock.first_request_time();
  double request_time = add_interval(first_time, local_rate);
  double idle_read_time = idle_clients_.empty() ? kNever : first_time;
  const double new_client_rate = spec.new_per_second / context_.workload.process_count;
  double new_client_time = add_interval(first_time, new_client_rate);
  for (size_t idle_read_count = 0; !clients_.empty();) {
    const double start_time = std::min({request_time, idle_read_time, new_client_time});
    if (start_time == kNever || !context_.clock.WaitUntil(start_time)) break;
    if (start_time == request_time) {
      SendRequest(start_time);
      request_time = add_interval(start_time, local_rate);
    } else if (start_time == idle_read_time) {
      SendRead(*idle_clients_[idle_read_count++ % idle_clients_.size()], DrawReadKey(),
               RequestKind::kIdleClientRead, start_time, pending_);
      idle_read_time += spec.idle_interval / static_cast<double>(idle_clients_.size());
    } else {
      StartNewClient(start_time);
      new_client_time = add_interval(start_time, new_client_rate);
    }
  }
  new_client_threads_.clear();
  pending_.WaitUntilBelow(1);
}

void SmallClients::SendRequest(double start_time) {
  const SmallClientSpec& spec = context_.workload.small_clients;
  Client& client = clients_[random_.DrawBelow(clients_.size())];
  const double total_rate = spec.reads_per_second + spec.writes_per_second;
  if (random_.DrawFraction() * total_rate < spec.reads_per_second) {
    SendRead(*client.table_client, DrawReadKey(), RequestKind::kPointRead, start_time, pending_);
  } else {
    SendWrite(client, start_time);
  }
}

// Opening a table blocks, so each new client has a thread.
void SmallClients::StartNewClient(double start_time) {
  std::erase_if(new_client_threads_, [](const std::future<void>& thread) {
    return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  new_client_threads_.push_back(
      std::async(std::launch::async, [this, start_time, id = DrawReadKey()] {
        const auto client = context_.store.OpenTable(table_.model, ClientRole::kOccasionalReader);
        if (!client.ok()) {
          return context_.latencies.RecordRequest(RequestKind::kNewClientRead, start_time,
                                                  context_.clock.GetTime(), 1, client.status());
        }
        PendingCounter pending;
        SendRead(**client, id, RequestKind::kNewClientRead, start_time, pending);
        pending.WaitUntilBelow(1);
      }));
}

RowId SmallClients::DrawReadKey() {
  RowId id;
  if (key_sources_.empty() || random_.DrawFraction() < kClientKeyReadFraction) {
    id.owner = clients_[random_.DrawBelow(clients_.size())].owner;
    id.index = random_.DrawBelow(kKeysPerClient);
  } else {
    const double position = random_.DrawFraction() * key_sources_.back().cumulative_weight;
    const KeySource& source =
        *std::ranges::lower_bound(key_sources_, position, {}, &KeySource::cumulative_weight);
    id.owner = source.owner;
    id.index = source.keys.DrawIndex(random_, context_.clock.GetTime());
  }
  const VersionLedger& ledger = *table_.ledger.versions[id.owner];
  while (id.index > 0 && ledger.GetIssuedVersion(id.index) == 0) id.index /= 2;
  return id;
}

void SmallClients::SendRead(TableClient& client, RowId id, RequestKind kind, double start_time,
                            PendingCounter& pending) {
  if (context_.DropIfExpired(kind, start_time)) return;
  RowBuffer key(table_.model.key_column_count());
  table_.model.AppendRow(id, {}, key);
  const RowVersion minimum = table_.ledger.versions[id.owner]->GetConfirmedVersion(id.index);
  pending.Increment();
  client.Get(std::move(key), [this, id, kind, minimum, start_time,
                              &pending](const absl::StatusOr<BatchView>& row) {
    context_.latencies.RecordRequest(kind, start_time, context_.clock.GetTime(), 1, row.status());
    if (row.ok()) CheckPointRead(table_, id, minimum, *row, context_.violations);
    pending.Decrement();
  });
}

void SmallClients::SendWrite(Client& client, double start_time) {
  if (context_.DropIfExpired(RequestKind::kSmallWrite, start_time)) return;
  // Three in four writes go to key 0, so that most are updates even in a short run.
  const uint32_t index = random_.DrawBelow(4) == 0 ? random_.DrawBelow(kKeysPerClient) : 0;
  const bool exists = table_.ledger.versions[client.owner]->GetConfirmedVersion(index).base > 0;
  PreparedWrite write = PrepareOverwrite(
      table_, client.owner, exists ? WriteKind::kUpdate : WriteKind::kUpsert, {&index, 1});
  SendTimedWrite(context_, *client.table_client, std::move(write), RequestKind::kSmallWrite,
                 start_time, pending_);
}

}  // namespace nyala::bench
