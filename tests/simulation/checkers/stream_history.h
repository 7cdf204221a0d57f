// What the consumers of one table's change stream have received.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "simulation/checkers/table_history.h"

namespace nyala::simulation {

// Every consumer starts while the table is empty. The methods check the order of their calls.
class StreamHistory {
 public:
  StreamHistory(size_t key_count, size_t consumer_count);

  // `read` is a kScan with the version's `snapshot_timestamp` and the time of its arrival.
  absl::Status AddVersion(size_t consumer_index, size_t key, const KeyOperation& read);
  // The keys in [`start_key`, `end_key`) are deleted, and their unresolved versions may be missing.
  absl::Status AddDrop(size_t consumer_index, size_t start_key, size_t end_key,
                       Timestamp timestamp);
  absl::Status AddResolvedTimestamp(size_t consumer_index, Timestamp timestamp, Duration time);
  // The consumer has failed, and starts again at a later timestamp.
  void AddGap(size_t consumer_index);

  Timestamp GetResolvedTimestamp(size_t consumer_index) const;

  // Adds snapshot reads with the stream's rows: one for each version, and one at each acknowledged
  // write's timestamp. So a missing, wrong or misplaced version fails TableHistory::Check().
  void AddSnapshotReads(TableHistory& history) const;

 private:
  struct Change {
    Timestamp timestamp = 0;
    std::optional<KeyOperation> read;  // Unset if the key's row is unknown from then on.
  };

  struct Consumer {
    std::vector<std::vector<Change>> changes_by_key;  // In the order of arrival.
    std::vector<std::pair<Timestamp, Duration>> resolved_times;
  };

  struct Key {
    std::optional<size_t> consumer_index;
    std::vector<KeyOperation> versions;
  };

  static std::optional<KeyOperation> ReadSnapshot(const Consumer& consumer, size_t key,
                                                  Timestamp timestamp);

  std::vector<Consumer> consumers_;
  std::vector<Key> keys_;
};

}  // namespace nyala::simulation
