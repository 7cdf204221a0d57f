// Connects the catalog to its replica.
#pragma once

#include "master/master_context.h"
#include "replication/state_machine.h"

namespace nyala::master {

// `catalog` outlives this object: the installation of a copy restores it in place.
class CatalogStateMachine final : public replication::StateMachine {
 public:
  CatalogStateMachine(MasterContext& context, Catalog& catalog, replication::Replica& replica,
                      Task on_leadership_changed)
      : context_(context),
        catalog_(catalog),
        replica_(replica),
        on_leadership_changed_(std::move(on_leadership_changed)) {}

  bool IsKnownCommand(std::string_view payload) const override;
  void Apply(const replication::CommittedCommand& command) override;
  void OnLeadershipChanged() override { on_leadership_changed_(); }
  void CreateSnapshot(SnapshotCallback on_done) override;

 private:
  MasterContext& context_;
  Catalog& catalog_;
  replication::Replica& replica_;
  Task on_leadership_changed_;
  uint64_t bytes_since_checkpoint_ = 0;
};

}  // namespace nyala::master
