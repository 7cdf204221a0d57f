// The SEALING and REMOVING stages of an operation that drops ranges of a table.
#pragma once

#include <memory>
#include <span>

#include "absl/container/btree_set.h"
#include "absl/functional/function_ref.h"
#include "master/ddl/tablet_alterer.h"

namespace nyala::master {

// Sends the table's timestamp to every live tablet server, and observes that server's hybrid clock.
// As the REMOVING stage, it orders every write after the operation above the drop's timestamp.
class ClockSynchronizer final : public StageTask {
 public:
  explicit ClockSynchronizer(MasterContext& context) : context_(context) {}

  bool RunStep(const Table& table) override;

  bool HasObserved(ServerId server_id) const { return observed_ids_.contains(server_id); }

  // The server may still run, and has not answered.
  bool IsUnobserved(ServerId server_id) const;
  // Such servers may be cut off only from the masters, and commit writes that no other receives.
  bool HasUnobservedMajority(const Configuration& configuration) const;
  // Whether a tablet of any table with a member on an unobserved server satisfies `predicate`.
  bool HasUnobservedTablet(absl::FunctionRef<bool(TabletId, const Configuration&)> predicate) const;
  // Whether the clocks observed so far have passed every write to `tablet_ids` that preceded the
  // first call, and no other tablet can have timestamps far ahead of them.
  bool HasObservedTablets(std::span<const TabletId> tablet_ids) const;

 private:
  bool MayHaveUnobservedClockJump() const;
  void ExchangeTimestamps(ServerId server_id, Timestamp timestamp);

  MasterContext& context_;
  absl::btree_set<ServerId> observed_ids_;
  absl::btree_set<ServerId> called_ids_;  // Those with an open call.
  Duration next_call_time_{};
  CallbackGuard guard_;
};

// Seals the dropped tablets, and then observes the hybrid clock of every live tablet server. The
// drop's timestamp thus exceeds that of each earlier write to any other tablet, so that a scan at
// such a timestamp fails, instead of omitting the dropped rows. A follower's clock has passed the
// entries that it has received, so no tablet needs a leader for this. If a kept tablet stays
// unobserved, or any tablet whose servers may have a wrong time, the drop is provisional until
// DropConfirmer has observed it.
class RangeSealer final : public StageTask {
 public:
  RangeSealer(MasterContext& context, std::unique_ptr<TabletAlterer> sealer)
      : context_(context), sealer_(std::move(sealer)), synchronizer_(context) {}

  bool RunStep(const Table& table) override;
  void AddOutcome(proto::CatalogCommand::AdvanceOperation& command) const override {
    command.set_is_drop_provisional(is_drop_provisional_);
  }

 private:
  MasterContext& context_;
  std::unique_ptr<TabletAlterer> sealer_;  // Null once it has finished.
  ClockSynchronizer synchronizer_;
  MonotonicTime seal_time_;
  bool is_drop_provisional_ = false;
};

}  // namespace nyala::master
