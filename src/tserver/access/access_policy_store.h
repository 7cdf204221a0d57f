// A tablet server's copy of the access policy. A file keeps it for a restart without the masters.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/callback_guard.h"
#include "rpc/access_policy.h"
#include "runtime/runtime.h"
#include "tserver/state_file.h"

namespace nyala::tserver {

// Used on the loop only.
class AccessPolicyStore {
 public:
  // Reads the file in `directory`, which blocks.
  AccessPolicyStore(const Runtime& runtime, std::string directory);

  // Null while the file is unreadable, and no master has replaced the policy.
  const rpc::AccessPolicy* FindPolicy() const { return policy_ ? &*policy_ : nullptr; }
  Timestamp GetVersion() const { return policy_ ? policy_->version() : 0; }

  // Ignores a policy that is not newer.
  void AdoptPolicy(const proto::AccessPolicy& message);

  // Runs `task` once the file is up to date, or its write has failed.
  void RunAfterWrite(Task task);

 private:
  void StartFileWrite();
  void RunWaitingTasks();

  const Runtime runtime_;
  const StateFile file_;
  std::optional<rpc::AccessPolicy> policy_;
  bool is_file_outdated_ = false;
  bool is_writing_ = false;  // Also during the delay before a retry.
  std::vector<Task> waiting_tasks_;
  Timer retry_timer_{runtime_.executor};
  CallbackGuard guard_;
};

}  // namespace nyala::tserver
