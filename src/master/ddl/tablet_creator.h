// The CREATING stage: places an operation's new tablets and creates their first replicas.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <vector>

#include "master/ddl/operation_driver.h"
#include "master/placement/placement.h"

namespace nyala::master {

// The stage is complete when every new tablet has a live leader and each of its members has made
// its replica durable: a member without a replica cannot vote, so the tablet would not survive the
// loss of another. A tablet with a member that is not live is abandoned, and its slot gets a new
// tablet ID on other servers; no client knows the old one. Placements are committed before any
// replica is created.
class TabletCreator final : public StageTask {
 public:
  TabletCreator(MasterContext& context, const Table& table);

  bool RunStep(const Table& table) override;

 private:
  using Slot = uint32_t;  // An index into TableOperation::tablet_ids.

  struct Recipient {
    std::string encoded_tablets;
    absl::btree_set<ServerId> member_ids;
  };

  struct Batch {
    std::vector<Slot> slots;                        // Those not yet known to be complete.
    absl::btree_set<ServerId> finished_server_ids;  // Have all their replicas of `slots`.
    size_t open_call_count = 0;                     // Includes the confirmation of leadership.

    Duration next_send_time{};

    // The requests that are being built and sent.
    std::map<ServerId, BootId> boot_ids;
    size_t encoded_slot_count = 0;
    std::map<ServerId, Recipient> recipients;
  };

  void PlaceNextBatch(const Table& table);
  void ProposePlacements();
  void SizeWindow(const Table& table);
  // Returns whether the batch is finished.
  bool AdvanceBatch(const Table& table, Batch& batch);
  bool IsTabletComplete(const Batch& batch, TabletId tablet_id) const;
  bool HasLostMember(TabletId tablet_id) const;
  void ConfirmAndSend(Batch& batch);
  // Works for one time slice, and posts the rest.
  void ContinueSending(Batch& batch);
  void EncodeNextSlot(const Table& table, Batch& batch) const;
  void SendNextRequest(const proto::TableInfo& target, Batch& batch);

  MasterContext& context_;
  TableId table_id_;
  uint64_t request_id_;
  SlotLayout slot_layout_;          // Of the operation's target.
  size_t window_tablet_count_ = 0;  // Bounds the tablets that are placed but not complete.
  size_t batch_tablet_count_ = 0;
  std::deque<Slot> unplaced_slots_;
  // Placing overlaps the commit of the previous command, whose tablets only `placer_` counts.
  std::optional<Placer> placer_;
  proto::CatalogCommand::PlaceTablets placements_;  // For the first of `unplaced_slots_`.
  std::vector<Slot> proposed_slots_;
  std::vector<Slot> placed_slots_;  // Committed, and waiting for a full batch.
  LogIndex proposal_index_ = 0;
  std::deque<Slot> resumed_slots_;  // Placed by an earlier leader.
  std::list<Batch> batches_;        // A batch with an open call stays at its address.
  CallbackGuard guard_;
};

}  // namespace nyala::master
