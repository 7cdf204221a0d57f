// Rolls the catalog's unfinished DDL operations forward, on the leader.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "master/ddl/addition_recorder.h"
#include "master/ddl/description_publisher.h"
#include "master/master_context.h"

namespace nyala::master {

// The work of one stage of one operation. It is idempotent, and starts from the catalog alone.
class StageTask {
 public:
  virtual ~StageTask() = default;

  // Does a bounded amount of work, and returns whether the stage is complete.
  virtual bool RunStep(const Table& table) = 0;

  // Adds the outcome of the complete stage to the command that ends it.
  virtual void AddOutcome(proto::CatalogCommand::AdvanceOperation& /*command*/) const {}
};

class OperationDriver {
 public:
  explicit OperationDriver(MasterContext& context);

  void RunStep();

  // One line for each operation that has outlasted the liveness timeout, or an earlier leader.
  std::vector<std::string> DescribeDelayedOperations() const;

 private:
  struct RunningStage {
    uint64_t request_id = 0;
    proto::TableOperation::Stage stage = proto::TableOperation::CREATING;
    uint64_t attempt_number = 0;
    std::unique_ptr<StageTask> task;  // Null if only the catalog has work left.
    std::unique_ptr<AdditionRecorder> addition_recorder;
    bool has_proposed = false;
    LogIndex advance_index = 0;
    LogIndex reassignment_index = 0;
  };

  std::unique_ptr<StageTask> CreateTask(const Table& table);
  // Returns whether no other table has the name of the operation's target as an alias any more.
  bool ReassignAlias(const Table& table, RunningStage& running);

  MasterContext& context_;
  // By table, and by whether the operation has suspended another one.
  std::map<std::pair<TableId, bool>, RunningStage> stages_;
  // By table and request ID, the running time from which an operation counts as delayed.
  std::map<std::pair<TableId, uint64_t>, Duration> due_times_;
  DescriptionPublisher description_publisher_;
};

}  // namespace nyala::master
