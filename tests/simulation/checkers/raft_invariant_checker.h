// Checks Raft's safety properties from what the replicas report.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "base/ids.h"

namespace nyala::simulation {

class RaftInvariantChecker {
 public:
  // A term has at most one leader. A restarted process has another `process_name`.
  absl::Status RecordLeader(const std::string& process_name, TabletId tablet_id, Term term);

  // All replicas apply the same entry at an index. Along the log, terms never fall and timestamps
  // rise.
  absl::Status RecordAppliedEntry(const std::string& process_name, TabletId tablet_id,
                                  LogIndex index, Term term, Timestamp timestamp,
                                  std::string_view payload);

 private:
  struct AppliedEntry {
    Term term;
    Timestamp timestamp = 0;
    uint64_t payload_checksum = 0;

    friend bool operator==(const AppliedEntry&, const AppliedEntry&) = default;
  };

  std::map<std::pair<TabletId, Term>, std::string> leader_names_;
  std::map<TabletId, std::map<LogIndex, AppliedEntry>> applied_entries_;
};

}  // namespace nyala::simulation
