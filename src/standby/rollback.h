// Returns the rows of a standby table to one of its own snapshots.
#pragma once

#include <cstdint>
#include <memory>

#include "standby/table_session.h"

namespace nyala::standby {

// Writes the state that each key had at `timestamp`, if it has changed since. It may be interrupted
// and repeated.
class Rollback {
 public:
  Rollback(const StandbyOptions& options, FailureHandler& failures, TableSession& session,
           Timestamp timestamp)
      : options_(options), failures_(failures), session_(session), timestamp_(timestamp) {}

  void Start(Task on_done);

  uint64_t key_count() const { return key_count_; }

 private:
  void Advance();
  void WriteBatch(ColumnBatch batch);

  const StandbyOptions& options_;
  FailureHandler& failures_;
  TableSession& session_;
  const Timestamp timestamp_;
  Task on_done_;
  uint64_t key_count_ = 0;
  std::shared_ptr<client::ScanStream> scan_;  // Null once it has ended.
  ColumnsRef columns_;
  bool is_reading_ = false;
};

}  // namespace nyala::standby
