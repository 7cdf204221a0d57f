#include "master/ddl/operation_driver.h"

#include "absl/strings/str_cat.h"
#include "master/catalog/name_history.h"
#include "master/ddl/range_sealer.h"
#include "master/ddl/tablet_alterer.h"
#include "master/ddl/tablet_creator.h"
#include "proto/tserver_admin.pb.h"

namespace nyala::master {

OperationDriver::OperationDriver(MasterContext& context)
    : context_(context), description_publisher_(context) {
  for (const TableId table_id : context.catalog.changing_table_ids()) {
    due_times_[{table_id, context.catalog.GetTable(table_id).GetOldestOperation().request_id()}] =
        {};
  }
}

std::vector<std::string> OperationDriver::DescribeDelayedOperations() const {
  std::vector<std::string> lines;
  for (const TableId table_id : context_.catalog.changing_table_ids()) {
    const Table& table = context_.catalog.GetTable(table_id);
    const proto::TableOperation& operation = table.GetOldestOperation();
    const auto due_time = due_times_.find({table_id, operation.request_id()});
    if (due_time == due_times_.end() || context_.view.running_time() < due_time->second) continue;
    const char* kind = table.info.version() == 0 ? "creation" : "alteration";
    lines.push_back(absl::StrCat("the ", operation.is_drop() ? "drop" : kind, " of table '",
                                 operation.target().name(), "' has not finished; it needs ",
                                 operation.stage() == proto::TableOperation::CREATING
                                     ? "a reachable server for each new replica"
                                     : "a reachable leader for each of its tablets"));
  }
  return lines;
}

void OperationDriver::RunStep() {
  const Catalog& catalog = context_.catalog;
  description_publisher_.RunStep();
  std::erase_if(due_times_, [&](const auto& entry) {
    const auto& [table_id, request_id] = entry.first;
    return !catalog.changing_table_ids().contains(table_id) ||
           catalog.GetTable(table_id).GetOldestOperation().request_id() != request_id;
  });
  std::erase_if(stages_, [&](const auto& entry) {
    const auto& [table_id, is_suspending] = entry.first;
    const RunningStage& running = entry.second;
    if (!catalog.changing_table_ids().contains(table_id)) return true;
    const Table& table = catalog.GetTable(table_id);
    if (is_suspending && !table.suspended_operation) return true;
    const proto::TableOperation& operation =
        is_suspending ? *table.operation : table.GetOldestOperation();
    if (operation.request_id() != running.request_id || operation.stage() != running.stage ||
        operation.attempt_number() != running.attempt_number) {
      return true;
    }
    // A RangeSealer continues its wait, which can exceed the time between two suspensions. The
    // other stages start again, with the added tablets.
    if (running.stage == proto::TableOperation::SEALING) return false;
    return (table.suspended_operation && !is_suspending) ||
           (running.has_proposed && running.advance_index <= context_.applied_index);
  });

  for (const TableId table_id : catalog.changing_table_ids()) {
    const Table& table = catalog.GetTable(table_id);
    const auto [entry, is_new] =
        stages_.try_emplace({table_id, table.suspended_operation.has_value()});
    RunningStage& running = entry->second;
    if (is_new) {
      due_times_.try_emplace({table_id, table.GetOldestOperation().request_id()},
                             context_.view.running_time() + context_.options.liveness_timeout);
      running = {table.operation->request_id(), table.operation->stage(),
                 table.operation->attempt_number(), CreateTask(table),
                 std::make_unique<AdditionRecorder>(context_, table)};
    }
    if (running.advance_index > context_.applied_index ||
        (running.task && !running.task->RunStep(table)))
      continue;
    proto::CatalogCommand command;
    command.mutable_advance_operation()->set_table_id(table_id.value());
    command.mutable_advance_operation()->set_stage(running.stage);
    // The command that publishes a drop of ranges must not also finish the REMOVING stage, whose
    // task sends the drop's timestamp to the tablet servers.
    if (running.stage != proto::TableOperation::SEALING || table.operation->is_drop()) {
      command.mutable_advance_operation()->set_max_removal_count(
          context_.options.GetTabletsPerCatalogCommand());
    }
    command.mutable_advance_operation()->set_attempt_number(running.attempt_number);
    if (running.task) running.task->AddOutcome(*command.mutable_advance_operation());
    if (running.stage != proto::TableOperation::SEALING) running.task.reset();
    if (!command.advance_operation().has_refusal() && !ReassignAlias(table, running)) {
      // The wait for the name must not keep additions of rolling ranges from suspending it.
      if (!table.info.has_rolling_ranges() || table.IsOperationSuspendable() ||
          catalog.feature_level() < kRelease06FeatureLevel) {
        continue;
      }
      command.mutable_advance_operation()->set_ends_only_creation(true);
    } else if (!command.advance_operation().has_refusal() &&
               !running.addition_recorder->RunStep(table)) {
      continue;
    }
    running.has_proposed = true;
    running.advance_index = context_.ProposeCommand(std::move(command));
  }
}

// The handles of the name's previous table stop only once nothing can keep the operation from
// taking the name. There is no deadlock, since an operation begins only while that table has none.
bool OperationDriver::ReassignAlias(const Table& table, RunningStage& running) {
  const proto::TableInfo& target = table.operation->target();
  if (running.stage != proto::TableOperation::CREATING || target.name() == table.info.name()) {
    return true;
  }
  if (context_.applied_index < running.reassignment_index) return false;
  auto reassignment = PlanAliasReassignment(context_.catalog, target);
  if (!reassignment.ok()) return false;
  if (!reassignment->has_value()) return true;
  proto::CatalogCommand command;
  *command.mutable_begin_operation() = **std::move(reassignment);
  running.reassignment_index = context_.ProposeCommand(std::move(command));
  return false;
}

std::unique_ptr<StageTask> OperationDriver::CreateTask(const Table& table) {
  if (table.operation->stage() == proto::TableOperation::CREATING) {
    return std::make_unique<TabletCreator>(context_, table);
  }
  if (table.operation->stage() == proto::TableOperation::REMOVING) {
    if (table.operation->is_drop() || table.operation->sealed_tablet_ids().empty()) return nullptr;
    return std::make_unique<ClockSynchronizer>(context_);
  }
  proto::AlterTabletsRequest change;
  if (table.operation->stage() == proto::TableOperation::SEALING) {
    change.set_seal(true);
    auto sealer =
        std::make_unique<TabletAlterer>(context_, table.ListDroppedTablets(), std::move(change));
    if (table.operation->is_drop()) return sealer;
    return std::make_unique<RangeSealer>(context_, std::move(sealer));
  }
  description_publisher_.AddTable(TableId(table.info.table_id()));
  change.set_schema(table.info.schema());
  change.set_history_retention_ms(table.info.history_retention_ms());
  change.set_table_info(table.info.SerializeAsString());
  return std::make_unique<TabletAlterer>(context_, table.ListKeptTablets(), std::move(change));
}

}  // namespace nyala::master
