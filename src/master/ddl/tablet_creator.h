// The CREATING stage: places an operation's new tablets and creates their first replicas.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "master/ddl/creation_round.h"
#include "master/ddl/operation_driver.h"
#include "master/placement/placement.h"

namespace nyala::master {

// The stage is complete when every new tablet has a live leader and each of its members has made
// its replica durable: a member without a replica cannot vote, so the tablet would not survive the
// loss of another. A tablet with a member that is not live is abandoned, and its slot gets a new
// tablet ID on other servers; no client knows the old one. Placements are committed before any
// replica is created. An alteration is refused if too few servers remain for a placement, since it
// would block all other DDL of its table.
class TabletCreator final : public StageTask {
 public:
  TabletCreator(MasterContext& context, const Table& table);

  bool RunStep(const Table& table) override;
  void AddOutcome(proto::CatalogCommand::AdvanceOperation& command) const override;

 private:
  struct Proposal {
    LogIndex index = 0;
    std::vector<Slot> slots;
  };

  struct Review {
    size_t slot_count = 0;  // That have been reviewed.
    Duration check_time{};
    size_t leader_count = 0;  // Of the whole cluster at `check_time`.
    bool is_overdue = false;
  };

  // Returns whether more placements will be committed soon.
  bool PlaceNextBatch(const Table& table, size_t max_count);
  void ProposePlacements();
  bool IsRoundOverdue();
  void ReviewRound(const Table& table);

  MasterContext& context_;
  TableId table_id_;
  const TabletLayout layout_;  // Of the operation's target.
  std::deque<Slot> unplaced_slots_;
  // Placing overlaps the commit of the previous commands, whose tablets only `placer_` counts.
  std::optional<Placer> placer_;
  std::optional<int> range_index_;                  // Of its last tablet.
  proto::CatalogCommand::PlaceTablets placements_;  // For the first of `unplaced_slots_`.
  std::deque<Proposal> proposals_;
  std::deque<Slot> placed_slots_;  // Committed, and waiting for a round.
  std::optional<CreationRound> round_;
  Review review_;  // Of `round_`.
  std::optional<proto::RequestRecord> refusal_;
};

}  // namespace nyala::master
