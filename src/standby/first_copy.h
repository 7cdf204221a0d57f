// Copies one snapshot of the source into an empty standby table.
#pragma once

#include <list>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "standby/table_session.h"

namespace nyala::standby {

// Continues from `progress.copy()`, and keeps it up to date.
class FirstCopy {
 public:
  FirstCopy(const StandbyOptions& options, FailureHandler& failures, TableClient& source,
            TableSession& session, proto::StandbyProgress& progress)
      : options_(options),
        failures_(failures),
        source_(source),
        session_(session),
        progress_(progress) {}

  void Start(Task on_done);

 private:
  enum class Phase : char { kDeletes = 0, kRows = 1 };

  struct Part {
    // The phase and the partition's start, and the first primary key. A tablet's children do not
    // precede it in this order.
    std::pair<std::string, std::string> position;
    std::string token;
    std::shared_ptr<client::ScanStream> scan;
    int pending_count = 1;  // Its writes in progress, and its scan.
    uint64_t row_count = 0;
  };

  void StartPhase(Phase phase);
  absl::Status ListParts(ScanTokens tokens);
  void Advance();
  void ReadBatch(Part& part);
  void WriteBatch(Part& part, ColumnBatch batch);

  const StandbyOptions& options_;
  FailureHandler& failures_;
  TableClient& source_;
  TableSession& session_;
  proto::StandbyProgress& progress_;
  Task on_done_;

  Phase phase_ = Phase::kDeletes;
  ColumnsRef columns_;
  std::vector<Part> parts_;
  size_t complete_count_ = 0;  // Of the leading parts.
  size_t started_count_ = 0;
  size_t scan_count_ = 0;
  std::list<Part*> waiting_parts_;  // For the write window.
};

}  // namespace nyala::standby
