// The compact form in which a heartbeat lists replicas. A follower with its tablet's first
// configuration takes about three bytes, and reading a status allocates nothing.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/coding.h"
#include "base/ids.h"
#include "proto/replication.pb.h"

namespace nyala::replication {

// Keeps the fields of ReplicaStatus that a heartbeat reports, except for the term of a follower
// and a configuration with index 0, which the catalog has.
class ReplicaReportWriter {
 public:
  // The tablet IDs must rise.
  void AddStatus(const proto::ReplicaStatus& status);
  std::string Finish() const;  // Empty without a status.

 private:
  void AppendServerId(uint64_t server_id);

  std::string tablet_ids_;
  std::string statuses_;
  uint64_t last_tablet_id_ = 0;
  absl::flat_hash_map<uint64_t, size_t> server_indexes_;
};

class ReplicaReportReader {
 public:
  explicit ReplicaReportReader(std::string_view bytes);

  const std::vector<TabletId>& tablet_ids() const { return tablet_ids_; }

  // Returns the status of the next tablet, which is valid until the next call. Returns null at the
  // end, and if the report is malformed.
  const proto::ReplicaStatus* ReadStatus();
  bool ok() const { return reader_.ok(); }

 private:
  uint64_t ReadServerId();
  void ReadConfiguration(proto::Configuration& configuration);

  ByteReader reader_;
  std::vector<TabletId> tablet_ids_;
  size_t read_count_ = 0;
  std::vector<uint64_t> server_ids_;
  proto::ReplicaStatus status_;
};

}  // namespace nyala::replication
