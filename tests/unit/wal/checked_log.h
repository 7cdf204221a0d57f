// A log on a simulated node, with a model of what it must hold.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "simulation/runtime/simulated_world.h"
#include "wal/write_ahead_log.h"

namespace nyala::wal {

class CheckedLog {
 public:
  struct Record {
    RecordLocation location;
    std::string contents;
  };

  CheckedLog(uint64_t seed, uint64_t file_bytes, size_t max_spare_file_count = 2);
  ~CheckedLog() { Crash(simulation::CrashKind::kKill); }

  // Starts the node if it is down. Fails the test unless the replayed records are a gap-free part
  // of the appended ones that includes all those that were synced and not released.
  absl::Status Open();
  void Crash(simulation::CrashKind kind);

  // The contents depend only on the offset and on `max_size`, so a log that appends again after a
  // cut writes the same bytes again.
  RecordLocation AppendRecord(size_t max_size = 300);
  void ReleaseBefore(LogOffset offset);

  // Returns false if the node has stopped.
  bool SyncAndWait();
  absl::StatusOr<std::vector<SharedBuffer>> ReadAndWait(std::vector<RecordLocation> locations);

  // The paths of the log files, oldest first.
  std::vector<std::string> ListFiles();

  simulation::SimulatedWorld& world() { return world_; }
  simulation::SimulatedNode& node() { return node_; }
  WriteAheadLog& log() { return *log_; }
  const std::vector<Record>& records() const { return records_; }
  LogOffset confirmed_offset() const { return confirmed_offset_; }
  int64_t GetCounter(std::string_view name) { return node_.metrics().GetMetric(name).value(); }

 private:
  void CheckReplayedRecords(const std::vector<Record>& replayed_records) const;

  simulation::SimulatedWorld world_;
  simulation::SimulatedNode& node_;
  const LogOptions options_;
  std::unique_ptr<WriteAheadLog> log_;
  std::vector<Record> records_;
  LogOffset confirmed_offset_ = 0;
  LogOffset released_offset_ = 0;
};

}  // namespace nyala::wal
