// Keeps each common state in the log for as long as a checkpoint there refers to it.
#pragma once

#include "absl/container/btree_map.h"
#include "replication/common_state.h"
#include "replication/log/shared_log.h"

namespace nyala::replication {

class CommonStateStore {
 public:
  CommonStateStore(SharedLog& log, const absl::btree_map<uint64_t, CommonStateRef>& recovered);

  // Logs `state` if it is new.
  void StoreState(const CommonStateRef& state);

  // Makes `checkpoint` refer to `state`, which may be null, and logs both.
  wal::RecordLocation AppendCheckpoint(proto::Checkpoint& checkpoint, const CommonStateRef& state);

  CommonStateRef FindState(uint64_t id) const;  // Null if there is none.

  // Logs every state that is still needed, so that its earlier record can be released.
  void AppendAllStates();
  uint64_t CountBytes() const;
  // Whether the log may have a state to which none of its checkpoints refers.
  bool MayHaveUnusedState() const;

 private:
  struct Entry {
    CommonStateRef state;
    wal::LogOffset last_use_offset = 0;  // No checkpoint that refers to it starts later.
  };

  void AppendState(const CommonState& state);

  SharedLog& log_;
  absl::btree_map<uint64_t, Entry> entries_;
  wal::LogOffset removed_end_offset_ = 0;  // The records of all removed entries precede it.
};

}  // namespace nyala::replication
