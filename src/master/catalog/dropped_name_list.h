// The names that dropped tables have had, so that a rename can tell whether it reuses one.
#pragma once

#include <deque>
#include <string>

#include "base/ids.h"
#include "proto/catalog.pb.h"

namespace nyala::master {

inline constexpr size_t kMaxDroppedNameCount = 100'000;

// Keeps the checksums of the last kMaxDroppedNameCount names.
class DroppedNameList {
 public:
  DroppedNameList() = default;
  explicit DroppedNameList(const proto::CatalogSnapshot& snapshot);

  // `info` is the table's last description, whose timestamp is that of the drop.
  void AddTable(const proto::TableInfo& info);
  bool ContainsName(const std::string& name) const;

  // The names of drops up to this timestamp may be missing. If a snapshot has left it unknown, it
  // is kPendingTimestamp until ResolveHorizon() gets the timestamp of a later command.
  Timestamp horizon_timestamp() const { return horizon_timestamp_; }
  void ResolveHorizon(Timestamp timestamp);
  void SetHorizon(Timestamp timestamp) { horizon_timestamp_ = timestamp; }

  // `snapshot` must have its requests.
  void EncodeNames(proto::CatalogSnapshot& snapshot) const;

 private:
  struct Entry {
    uint64_t checksum = 0;
    Timestamp timestamp = 0;
  };

  void AddName(const std::string& name, Timestamp timestamp);

  std::deque<Entry> entries_;  // Oldest first.
  Timestamp horizon_timestamp_ = 0;
};

}  // namespace nyala::master
