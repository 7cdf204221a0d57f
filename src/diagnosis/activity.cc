#include "diagnosis/activity.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"

namespace nyala::diagnosis {
namespace {

void AddTraffic(const proto::Traffic& source, proto::Traffic& target) {
  target.set_requests_per_second(target.requests_per_second() + source.requests_per_second());
  target.set_bytes_per_second(target.bytes_per_second() + source.bytes_per_second());
  target.set_concurrency(target.concurrency() + source.concurrency());
  auto& counts = *target.mutable_latency_counts();
  counts.Resize(std::max(counts.size(), source.latency_counts_size()), 0);
  for (int index = 0; index < source.latency_counts_size(); ++index) {
    counts[index] += source.latency_counts(index);
  }
}

void AddTraffic(const proto::RequestTraffic& source, proto::RequestTraffic& target) {
  AddTraffic(source.writes(), *target.mutable_writes());
  AddTraffic(source.gets(), *target.mutable_gets());
  AddTraffic(source.scans(), *target.mutable_scans());
}

void AddEntry(const proto::ClientActivity& source, proto::ClientActivity& target) {
  AddTraffic(source.traffic(), *target.mutable_traffic());
}

void AddEntry(const proto::ScanActivity& source, proto::ScanActivity& target) {
  target.set_age_seconds(std::max(target.age_seconds(), source.age_seconds()));
  target.set_busy_seconds(target.busy_seconds() + source.busy_seconds());
  target.set_byte_count(target.byte_count() + source.byte_count());
  target.set_running_request_count(target.running_request_count() + source.running_request_count());
}

void AddEntry(const proto::Usage& source, proto::Usage& target) {
  target.set_load(target.load() + source.load());
  target.set_data_bytes(target.data_bytes() + source.data_bytes());
}

uint64_t GetId(const proto::Usage& usage) { return usage.id(); }
uint64_t GetId(const proto::ClientActivity& client) { return client.client_id(); }
uint64_t GetId(const proto::ScanActivity& scan) { return scan.scan_id(); }
double GetWeight(const proto::ClientActivity& client) { return GetConcurrency(client.traffic()); }
double GetWeight(const proto::ScanActivity& scan) { return scan.busy_seconds(); }

template <typename Entry>
void MergeEqualEntries(google::protobuf::RepeatedPtrField<Entry>& entries) {
  absl::flat_hash_map<uint64_t, int> indexes;
  for (int index = 0; index < entries.size(); ++index) {
    const auto [first, is_new] = indexes.try_emplace(GetId(entries[index]), indexes.size());
    if (is_new) {
      entries.SwapElements(index, first->second);
    } else {
      AddEntry(entries[index], entries[first->second]);
    }
  }
  entries.erase(entries.begin() + static_cast<int>(indexes.size()), entries.end());
}

template <typename Entry>
void KeepHeaviest(google::protobuf::RepeatedPtrField<Entry>& entries, size_t max_count) {
  const auto kept_count = static_cast<int>(std::min<size_t>(entries.size(), max_count));
  std::partial_sort(entries.pointer_begin(), entries.pointer_begin() + kept_count,
                    entries.pointer_end(), [](const Entry* left, const Entry* right) {
                      return std::pair(GetWeight(*left), GetId(*left)) >
                             std::pair(GetWeight(*right), GetId(*right));
                    });
  entries.erase(entries.begin() + kept_count, entries.end());
}

void KeepBusiestAndLargest(google::protobuf::RepeatedPtrField<proto::Usage>& usages,
                           size_t max_count) {
  const auto get_end = [&](size_t count) {
    return usages.pointer_begin() + static_cast<int>(std::min<size_t>(usages.size(), count));
  };
  const auto is_busier = [](const proto::Usage* left, const proto::Usage* right) {
    return std::tuple(left->load(), left->data_bytes(), left->id()) >
           std::tuple(right->load(), right->data_bytes(), right->id());
  };
  std::partial_sort(get_end(0), get_end(max_count), usages.pointer_end(), is_busier);
  std::partial_sort(get_end(max_count), get_end(2 * max_count), usages.pointer_end(),
                    [](const proto::Usage* left, const proto::Usage* right) {
                      return std::pair(left->data_bytes(), left->id()) >
                             std::pair(right->data_bytes(), right->id());
                    });
  usages.erase(usages.begin() + (get_end(2 * max_count) - get_end(0)), usages.end());
  std::sort(usages.pointer_begin(), usages.pointer_end(), is_busier);
}

}  // namespace

double GetConcurrency(const proto::RequestTraffic& traffic) {
  return traffic.writes().concurrency() + traffic.gets().concurrency() +
         traffic.scans().concurrency();
}

double GetBytesPerSecond(const proto::RequestTraffic& traffic) {
  return traffic.writes().bytes_per_second() + traffic.gets().bytes_per_second() +
         traffic.scans().bytes_per_second();
}

void KeepHeaviestEntries(proto::GetActivityResponse& activity, size_t max_entry_count) {
  KeepHeaviest(*activity.mutable_scans(), max_entry_count);
  KeepHeaviest(*activity.mutable_clients(), max_entry_count);
  for (auto* usages :
       {activity.mutable_servers(), activity.mutable_tables(), activity.mutable_tablets()}) {
    KeepBusiestAndLargest(*usages, max_entry_count);
  }
}

proto::GetActivityResponse MergeActivity(std::span<const proto::GetActivityResponse> reports,
                                         size_t max_entry_count) {
  proto::GetActivityResponse total;
  for (const proto::GetActivityResponse& report : reports) {
    total.set_row_count(total.row_count() + report.row_count());
    total.set_stored_bytes(total.stored_bytes() + report.stored_bytes());
    total.set_memtable_bytes(total.memtable_bytes() + report.memtable_bytes());
    total.set_written_rows_per_second(total.written_rows_per_second() +
                                      report.written_rows_per_second());
    AddTraffic(report.traffic(), *total.mutable_traffic());
    AddTraffic(report.tablet_traffic(), *total.mutable_tablet_traffic());
    total.mutable_scans()->MergeFrom(report.scans());
    total.mutable_clients()->MergeFrom(report.clients());
    total.mutable_servers()->MergeFrom(report.servers());
    total.mutable_tables()->MergeFrom(report.tables());
    total.mutable_tablets()->MergeFrom(report.tablets());
  }
  MergeEqualEntries(*total.mutable_scans());
  MergeEqualEntries(*total.mutable_clients());
  MergeEqualEntries(*total.mutable_tables());
  KeepHeaviestEntries(total, max_entry_count);
  return total;
}

}  // namespace nyala::diagnosis
