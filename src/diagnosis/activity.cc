#include "diagnosis/activity.h"

#include <algorithm>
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
  }
  MergeEqualEntries(*total.mutable_scans());
  MergeEqualEntries(*total.mutable_clients());
  KeepHeaviestEntries(total, max_entry_count);
  return total;
}

}  // namespace nyala::diagnosis
