#include "generator/small_clients.h"

#include <sys/prctl.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "generator/batch_writer.h"
#include "generator/checks.h"
#include "generator/row_writes.h"

namespace nyala::bench {
namespace {

constexpr uint32_t kKeysPerClient = 8;
// The share of reads that go to the small clients' keys; the rest follow the writers' distribution.
constexpr double kClientKeyReadFraction = 0.1;

}  // namespace

SmallClients::SmallClients(RunContext& context)
    : context_(context),
      table_(context.GetTable(context.workload.small_clients.table)),
      random_(context.DeriveSeed("small_clients", context.process_index)) {
  const std::vector<ZipfSlice> slices = MakeZipfSlices(table_.model.spec());
  double weight = 0;
  for (uint32_t owner = 0; owner < slices.size(); ++owner) {
    if (!table_.ledger.versions[owner]) continue;
    weight += slices[owner].weight();
    key_sources_.push_back({owner, slices[owner], weight});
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
  return clients;
}

void SmallClients::Run() {
  // The kernel delays a thread's timers by up to 50 us by default, which would count as latency.
  prctl(PR_SET_TIMERSLACK, 1UL);
  const SmallClientSpec& spec = context_.workload.small_clients;
  const double total_rate = spec.reads_per_second + spec.writes_per_second;
  const double local_rate = total_rate * static_cast<double>(clients_.size()) / spec.count;
  for (double start_time = context_.clock.first_request_time(); local_rate > 0;) {
    start_time += random_.DrawInterval(local_rate);
    if (!context_.clock.WaitUntil(start_time)) break;
    Client& client = clients_[random_.DrawBelow(clients_.size())];
    if (random_.DrawFraction() * total_rate < spec.reads_per_second) {
      SendRead(client, start_time);
    } else {
      SendWrite(client, start_time);
    }
  }
  pending_.WaitUntilBelow(1);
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
    id.index = source.keys.DrawIndex(random_);
  }
  const VersionLedger& ledger = *table_.ledger.versions[id.owner];
  while (id.index > 0 && ledger.GetIssuedVersion(id.index) == 0) id.index /= 2;
  return id;
}

void SmallClients::SendRead(Client& client, double start_time) {
  if (context_.DropIfExpired(RequestKind::kPointRead, start_time)) return;
  const RowId id = DrawReadKey();
  RowBuffer key(table_.model.key_column_count());
  table_.model.AppendRow(id, {}, key);
  const RowVersion minimum = table_.ledger.versions[id.owner]->GetConfirmedVersion(id.index);
  pending_.Increment();
  client.table_client->Get(
      std::move(key), [this, id, minimum, start_time](const absl::StatusOr<BatchView>& row) {
        context_.latencies.RecordRequest(RequestKind::kPointRead, start_time,
                                         context_.clock.GetTime(), 1, row.status());
        if (row.ok()) CheckPointRead(table_, id, minimum, *row, context_.violations);
        pending_.Decrement();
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
