// The part of a Host that removes from the disk whatever its replicas' current states do not have.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace nyala::replication {

struct ErasureProgress {
  std::string remaining_work;  // Empty once the removals are durable.
  // Set at the end: the quarantined and retained directories, which an erasure does not change.
  std::vector<std::string> skipped_paths;
};

// Makes progress only while Advance() is called regularly. It must not outlive the host.
class Erasure {
 public:
  virtual ~Erasure() = default;

  virtual ErasureProgress Advance() = 0;
};

// Used on the loop only.
class DataEraser {
 public:
  virtual ~DataEraser() = default;

  // Checkpoints every replica, and removes all existing log files. Then removes the extent files
  // with a byte that no checkpoint refers to, once the state machines have moved their extents.
  virtual std::unique_ptr<Erasure> StartErasure() = 0;

  // The downloads of replica copies are numbered from zero, in the order of their starts.
  virtual uint64_t CountStartedDownloads() const = 0;
  virtual bool HasRunningDownloadBefore(uint64_t download_number) const = 0;
};

}  // namespace nyala::replication
