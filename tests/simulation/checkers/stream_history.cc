#include "simulation/checkers/stream_history.h"

#include <algorithm>
#include <set>

#include "absl/strings/str_cat.h"

namespace nyala::simulation {
namespace {

const KeyOperation kAbsentRow{.kind = KeyOperation::Kind::kScan,
                              .outcome = KeyOperation::Outcome::kKeyNotFound};

}  // namespace

StreamHistory::StreamHistory(size_t key_count, size_t consumer_count)
    : consumers_(consumer_count, {std::vector(key_count, std::vector{Change{0, kAbsentRow}})}),
      keys_(key_count) {}

Timestamp StreamHistory::GetResolvedTimestamp(size_t consumer_index) const {
  const auto& resolved_times = consumers_[consumer_index].resolved_times;
  return resolved_times.empty() ? 0 : resolved_times.back().first;
}

absl::Status StreamHistory::AddVersion(size_t consumer_index, size_t key,
                                       const KeyOperation& read) {
  const Timestamp timestamp = *read.order.snapshot_timestamp;
  const auto make_error = [&](const char* problem) {
    return absl::InternalError(absl::StrCat("consumer ", consumer_index, " received key ", key,
                                            " at timestamp ", timestamp, " ", problem));
  };
  Key& entry = keys_[key];
  if (std::exchange(entry.consumer_index, consumer_index).value_or(consumer_index) !=
      consumer_index) {
    return make_error("although another consumer has that key");
  }
  if (timestamp <= GetResolvedTimestamp(consumer_index)) return make_error("after resolving it");
  if (!entry.versions.empty() && timestamp <= entry.versions.back().order.snapshot_timestamp) {
    return make_error("twice or out of order");
  }
  entry.versions.push_back(read);
  consumers_[consumer_index].changes_by_key[key].push_back({timestamp, read});
  return absl::OkStatus();
}

absl::Status StreamHistory::AddDrop(size_t consumer_index, size_t start_key, size_t end_key,
                                    Timestamp timestamp) {
  const Timestamp resolved_timestamp = GetResolvedTimestamp(consumer_index);
  if (timestamp <= resolved_timestamp) {
    return absl::InternalError(absl::StrCat("consumer ", consumer_index, " received the drop at ",
                                            timestamp, " after resolving ", resolved_timestamp));
  }
  for (size_t key = start_key; key < end_key; ++key) {
    std::vector<Change>& changes = consumers_[consumer_index].changes_by_key[key];
    changes.push_back({resolved_timestamp + 1, std::nullopt});
    changes.push_back({timestamp, kAbsentRow});
  }
  return absl::OkStatus();
}

absl::Status StreamHistory::AddResolvedTimestamp(size_t consumer_index, Timestamp timestamp,
                                                 Duration time) {
  const Timestamp previous = GetResolvedTimestamp(consumer_index);
  if (timestamp > previous) consumers_[consumer_index].resolved_times.emplace_back(timestamp, time);
  if (timestamp >= previous) return absl::OkStatus();
  return absl::InternalError(absl::StrCat("the resolved timestamp of consumer ", consumer_index,
                                          " fell from ", previous, " to ", timestamp));
}

void StreamHistory::AddGap(size_t consumer_index) {
  for (std::vector<Change>& changes : consumers_[consumer_index].changes_by_key) {
    changes.push_back({GetResolvedTimestamp(consumer_index) + 1, std::nullopt});
  }
}

std::optional<KeyOperation> StreamHistory::ReadSnapshot(const Consumer& consumer, size_t key,
                                                        Timestamp timestamp) {
  const auto resolved = std::ranges::lower_bound(consumer.resolved_times, timestamp, {},
                                                 &std::pair<Timestamp, Duration>::first);
  if (resolved == consumer.resolved_times.end()) return std::nullopt;
  auto change = consumer.changes_by_key[key].rbegin();
  while (change->timestamp > timestamp) ++change;
  std::optional<KeyOperation> read = change->read;
  if (read) read->order = {.end_time = resolved->second, .snapshot_timestamp = timestamp};
  return read;
}

void StreamHistory::AddSnapshotReads(TableHistory& history) const {
  for (size_t key = 0; key < keys_.size(); ++key) {
    std::set<Timestamp> timestamps = history.ListWriteTimestamps(key);
    for (const KeyOperation& version : keys_[key].versions) {
      history.AddOperation(key, version);
      timestamps.erase(*version.order.snapshot_timestamp);
    }
    for (const Timestamp timestamp : timestamps) {
      // A key without any version may belong to any consumer.
      std::optional<KeyOperation> latest_read;
      for (size_t index = 0; index < consumers_.size(); ++index) {
        if (keys_[key].consumer_index.value_or(index) != index) continue;
        const std::optional<KeyOperation> read = ReadSnapshot(consumers_[index], key, timestamp);
        if (!read || !latest_read || read->order.end_time > latest_read->order.end_time)
          latest_read = read;
        if (!read) break;
      }
      if (latest_read) history.AddOperation(key, *latest_read);
    }
  }
}

}  // namespace nyala::simulation
