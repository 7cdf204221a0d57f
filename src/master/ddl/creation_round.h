// One attempt to create the replicas of many placed tablets. See
// journal/decisions/tablet-creation.md.
#pragma once

#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "master/master_context.h"
#include "proto/tserver_admin.pb.h"

namespace nyala::master {

using Slot = uint32_t;  // An index into TableOperation::tablet_ids.

inline TabletId GetSlotTablet(const Table& table, Slot slot) {
  return TabletId(table.operation->tablet_ids(static_cast<int>(slot)));
}

// Sends each server two requests. The first creates all of its replicas. The second starts their
// elections, and is sent once every server has answered the first. All elections between two
// servers then share their frames, syncs and reports, and each tablet's first member wins.
class CreationRound {
 public:
  CreationRound(MasterContext& context, const Table& table, std::vector<Slot> slots);

  const std::vector<Slot>& slots() const { return slots_; }

  // The running time at which the last request was sent.
  std::optional<Duration> end_time() const { return end_time_; }

  // Whether the server has made all of its replicas durable.
  bool HasServerFinished(ServerId server_id) const;

 private:
  struct Recipient {
    ServerId server_id;
    BootId boot_id;
    bool has_finished = false;

    // The request that is being built, and the values of its last tablet.
    proto::CreateReplicasRequest request;
    absl::flat_hash_map<ServerId, int> server_indexes;  // Into `request.servers()`.
    int range_index = 0;
    uint32_t bucket = 0;
    TabletId tablet_id;
  };

  void ScheduleSlice();
  // Does one unit of work. Returns false if the round must wait, or has ended.
  bool AdvanceRound(const Table& table);
  void EncodeTablet(const Table& table, Slot slot);
  void SendCreation(const proto::TableInfo& target, Recipient& recipient);
  void StartElections(const Recipient& recipient);

  MasterContext& context_;
  const TableId table_id_;
  const uint64_t request_id_;
  const TabletLayout target_layout_;
  std::vector<Slot> slots_;
  std::vector<Recipient> recipients_;  // The servers that were live at the start.
  absl::flat_hash_map<ServerId, size_t> recipient_indexes_;
  size_t encoded_slot_count_ = 0;
  size_t called_recipient_count_ = 0;
  size_t started_recipient_count_ = 0;
  size_t open_call_count_ = 0;
  bool is_slice_scheduled_ = false;
  std::optional<Duration> end_time_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
