#include "master/ddl/drop_confirmer.h"

namespace nyala::master {

void DropConfirmer::RunStep() {
  const Duration now = context_.view.running_time();
  if (now < next_step_time_ || context_.applied_index < proposal_index_) return;
  next_step_time_ = now + context_.options.tick_interval;
  const std::map<TableId, Table>& tables = context_.catalog.tables();
  std::erase_if(synchronizers_, [&](const auto& entry) {
    const auto table = tables.find(entry.first.first);
    return table == tables.end() || table->second.info.version() != entry.first.second;
  });
  for (const auto& [table_id, table] : tables) {
    if (!table.HasProvisionalDrop() || table.operation) continue;
    ClockSynchronizer& synchronizer =
        synchronizers_.try_emplace({table_id, table.info.version()}, context_).first->second;
    if (!synchronizer.RunStep(table) || !synchronizer.HasObservedTablets(table.tablet_ids))
      continue;
    proto::CatalogCommand command;
    command.mutable_confirm_drops()->set_table_id(table_id.value());
    command.mutable_confirm_drops()->set_version(table.info.version());
    proposal_index_ = context_.ProposeCommand(std::move(command));
  }
}

}  // namespace nyala::master
