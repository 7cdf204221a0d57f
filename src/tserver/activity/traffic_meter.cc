#include "tserver/activity/traffic_meter.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace nyala::tserver {
namespace {

constexpr Duration kWindowDuration = 4s;
// Further clients of a window count only for their tables. A heavy client is among the first.
constexpr size_t kMaxClientCount = 1024;

proto::Traffic& GetTraffic(proto::RequestTraffic& traffic, size_t kind_index) {
  const auto kind = static_cast<RequestKind>(kind_index);
  if (kind == RequestKind::kWrite) return *traffic.mutable_writes();
  return kind == RequestKind::kGet ? *traffic.mutable_gets() : *traffic.mutable_scans();
}

void AddRates(const TotalsByKind& totals_by_kind, double seconds, proto::RequestTraffic& output) {
  for (size_t index = 0; index < kRequestKindCount; ++index) {
    const RequestTotals& totals = totals_by_kind[index];
    if (totals.request_count == 0) continue;
    proto::Traffic& traffic = GetTraffic(output, index);
    traffic.set_requests_per_second(traffic.requests_per_second() +
                                    static_cast<double>(totals.request_count) / seconds);
    traffic.set_bytes_per_second(traffic.bytes_per_second() +
                                 static_cast<double>(totals.byte_count) / seconds);
    traffic.set_concurrency(traffic.concurrency() + ToSeconds(totals.busy_time) / seconds);
  }
}

void AddLatencies(const Histogram& histogram, proto::Traffic& traffic) {
  auto& counts = *traffic.mutable_latency_counts();
  counts.Resize(Histogram::kBucketCount, 0);
  std::ranges::transform(counts, histogram.GetCounts(), counts.begin(), std::plus());
}

}  // namespace

TrafficMeter::TrafficMeter(const Clock& clock)
    : clock_(clock), previous_{clock.GetMonotonicTime()}, current_{previous_.start_time} {}

void TrafficMeter::RecordRequest(RequestKind kind, TableId table_id,
                                 const rpc::CallOutcome& outcome) {
  const auto index = static_cast<size_t>(kind);
  const auto add_request = [&](TotalsByKind& totals) {
    ++totals[index].request_count;
    totals[index].byte_count += outcome.attachment_bytes;
    totals[index].busy_time += outcome.duration;
  };
  if (table_id) {
    add_request(totals_[table_id].requests);
    TableTraffic& table = current_.tables[table_id];
    add_request(table.totals.requests);
    std::optional<Histogram>& latency = table.latencies[index];
    (latency ? *latency : latency.emplace()).RecordDuration(outcome.duration);
  }
  auto& clients = current_.clients;
  auto client = clients.find(outcome.call.caller_id());
  if (client == clients.end()) {
    if (clients.size() == kMaxClientCount) return;
    client = clients.insert({outcome.call.caller_id(), {outcome.call.DescribeCaller()}}).first;
  }
  add_request(client->second.requests);
}

void TrafficMeter::RecordPart(RequestKind kind, TabletId tablet_id) {
  ++current_.tablets[tablet_id].request_counts[static_cast<size_t>(kind)];
}

void TrafficMeter::RecordWrittenRows(TableId table_id, TabletId tablet_id, uint64_t row_count) {
  totals_[table_id].written_row_count += row_count;
  current_.tables[table_id].totals.written_row_count += row_count;
  current_.tablets[tablet_id].written_row_count += row_count;
}

bool TrafficMeter::IsWindowComplete() const {
  return clock_.GetMonotonicTime() - current_.start_time >= kWindowDuration;
}

void TrafficMeter::StartNextWindow() {
  previous_ = std::exchange(current_, {clock_.GetMonotonicTime()});
}

void TrafficMeter::ReportRates(const proto::GetActivityRequest& request,
                               proto::GetActivityResponse& response) const {
  const double seconds =
      ToSeconds(std::max<Duration>(clock_.GetMonotonicTime() - previous_.start_time, 1s));
  uint64_t row_count = 0;
  for (const Window* window : {&previous_, &current_}) {
    for (const auto& [table_id, table] : window->tables) {
      if (request.table_id() != 0 && request.table_id() != table_id.value()) continue;
      if (request.tablet_id() == 0) row_count += table.totals.written_row_count;
      AddRates(table.totals.requests, seconds, *response.mutable_traffic());
      for (size_t index = 0; index < kRequestKindCount; ++index) {
        if (const std::optional<Histogram>& latency = table.latencies[index]) {
          AddLatencies(*latency, GetTraffic(*response.mutable_traffic(), index));
        }
      }
    }
    const auto tablet = window->tablets.find(TabletId(request.tablet_id()));
    if (tablet == window->tablets.end()) continue;
    row_count += tablet->second.written_row_count;
    TotalsByKind totals;
    for (size_t index = 0; index < kRequestKindCount; ++index) {
      totals[index].request_count = tablet->second.request_counts[index];
    }
    AddRates(totals, seconds, *response.mutable_tablet_traffic());
  }
  response.set_written_rows_per_second(static_cast<double>(row_count) / seconds);
  if (request.table_id() == 0) ReportClients(seconds, response);
}

void TrafficMeter::ReportClients(double seconds, proto::GetActivityResponse& response) const {
  absl::flat_hash_map<uint32_t, proto::ClientActivity*> outputs;
  for (const Window* window : {&current_, &previous_}) {
    for (const auto& [client_id, client] : window->clients) {
      proto::ClientActivity*& output = outputs[client_id];
      if (output == nullptr) {
        output = response.add_clients();
        output->set_client_id(client_id);
        output->set_caller(client.caller);
      }
      AddRates(client.requests, seconds, *output->mutable_traffic());
    }
  }
}

TableTotals TrafficMeter::GetTableTotals(TableId table_id) const {
  const auto entry = totals_.find(table_id);
  return entry == totals_.end() ? TableTotals() : entry->second;
}

void TrafficMeter::RemoveTableTotals(absl::FunctionRef<bool(TableId)> is_obsolete) {
  absl::erase_if(totals_, [&](const auto& entry) { return is_obsolete(entry.first); });
}

}  // namespace nyala::tserver
