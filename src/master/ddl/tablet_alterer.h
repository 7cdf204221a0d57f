// The SEALING and ALTERING stages: commits one change in the log of each of a set of tablets.
#pragma once

#include <vector>

#include "master/ddl/operation_driver.h"
#include "proto/tserver_admin.pb.h"

namespace nyala::master {

// Whether a tablet server is neither live nor lost.
bool HasSilentServer(const ClusterView& view);

// Whether a TabletAlterer would wait for the tablet, because it has no live leader or majority.
bool WouldTabletBlockChange(const Catalog& catalog, const ClusterView& view, TabletId tablet_id);

// Fails if a recovered catalog may lack alterations that only a quarantined tablet of `table` has.
absl::Status CheckSchemaIsRecovered(const Catalog& catalog, const ClusterView& view,
                                    const Table& table);

// Retries until each tablet's leader has confirmed the change. The master's hybrid clock passes the
// timestamps of the confirmations, so the end of the stage is stamped above all of them.
class TabletAlterer final : public StageTask {
 public:
  // `change` has no tablet IDs.
  TabletAlterer(MasterContext& context, std::vector<TabletId> tablet_ids,
                proto::AlterTabletsRequest change)
      : context_(context), change_(std::move(change)), ready_ids_(std::move(tablet_ids)) {}

  bool RunStep(const Table& table) override;
  void AddOutcome(proto::CatalogCommand::AdvanceOperation& command) const override;

 private:
  void SendChange(ServerId leader_id, absl::btree_set<TabletId> tablet_ids);

  MasterContext& context_;
  proto::AlterTabletsRequest change_;
  std::vector<TabletId> ready_ids_;
  std::vector<TabletId> deferred_ids_;  // Failed, or without a known leader.
  proto::NewerSchema newer_schema_;     // The highest version that any tablet has reported.
  Duration next_retry_time_{};
  size_t sent_tablet_count_ = 0;  // In calls that have not ended.
  CallbackGuard guard_;
};

}  // namespace nyala::master
