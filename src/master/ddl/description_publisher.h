// Sends the description that ends an alteration to the table's tablet servers.
#pragma once

#include <map>

#include "absl/container/btree_set.h"
#include "base/callback_guard.h"
#include "master/master_context.h"

namespace nyala::master {

// The ALTERING stage reaches only leaders, and its description has pending timestamps. Clients need
// the final one from a tablet server only while no master answers, so no operation waits for it.
class DescriptionPublisher {
 public:
  // The previous leader may have failed before it sent those with such timestamps.
  explicit DescriptionPublisher(MasterContext& context);

  // The description is sent once the table has left the ALTERING stage.
  void AddTable(TableId table_id) { altered_table_ids_.insert(table_id); }

  void RunStep();

 private:
  struct Recipient {
    absl::btree_set<TableId> table_ids;
    bool has_call = false;
    Duration retry_time{};
  };

  void AddRecipients(const Table& table);
  void SendNextDescription(ServerId server_id, Recipient& recipient);

  MasterContext& context_;
  absl::btree_set<TableId> altered_table_ids_;
  std::map<ServerId, Recipient> recipients_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
