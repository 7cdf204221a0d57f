// Keeps a catalog that was rolled back from assigning the numbers of its lost history again.
#pragma once

#include <optional>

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
  bool IsSkipApplied() const { return skip_index_ != 0 && skip_index_ <= context_.applied_index; }
  std::optional<int64_t> FindClusterTime() const;  // In microseconds.
  uint64_t ChooseFirstId(int64_t time) const;
  uint32_t ChooseFirstSchemaNumber() const;

  MasterContext& context_;
  const bool is_first_leader_;
  LogIndex skip_index_ = 0;
  bool has_used_time_ = false;  // A skip without any live tablet server is repeated.
};

}  // namespace nyala::master
