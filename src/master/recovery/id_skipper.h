// Keeps a catalog that was rolled back from assigning the numbers of its lost history again.
#pragma once

#include "master/master_context.h"

namespace nyala::master {

// Clients, backups and tablet servers may still have those numbers: table and tablet IDs, table
// versions, schema versions and column IDs. No disk need show the rollback, but it always causes an
// election. So each leader except a new cluster's first skips numbers before it assigns any. See
// journal/decisions/leaders-skip-ids.md.
class IdSkipper {
 public:
  explicit IdSkipper(MasterContext& context)
      : context_(context), is_first_leader_(context.catalog.feature_level() == 0) {}

  // Returns whether this leader may assign numbers.
  bool SkipIds();

 private:
  uint64_t ChooseFirstId() const;
  uint32_t ChooseFirstSchemaNumber() const;

  MasterContext& context_;
  const bool is_first_leader_;
  LogIndex skip_index_ = 0;
};

}  // namespace nyala::master
