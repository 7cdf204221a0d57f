#include "tserver/access/access_policy_store.h"

#include <memory>
#include <utility>

#include "runtime/scheduler.h"

namespace nyala::tserver {
namespace {

constexpr uint64_t kMaxFileBytes = 256 * kMiB;
constexpr Duration kRetryDelay = 10s;

}  // namespace

AccessPolicyStore::AccessPolicyStore(const Runtime& runtime, std::string directory)
    : runtime_(runtime), file_(runtime.file_system, std::move(directory), "access-policy") {
  const absl::StatusOr<std::string> contents = file_.ReadContents(kMaxFileBytes);
  proto::AccessPolicy message;
  if (contents.ok() ? message.ParseFromString(*contents) : absl::IsNotFound(contents.status())) {
    policy_.emplace(std::move(message));
  } else {
    runtime_.logger.LogWarning(
        "Cannot read %s, so only nodes are served until a master sends the policy: %s",
        file_.path(), contents.ok() ? "it is malformed" : contents.status().message());
  }
}

void AccessPolicyStore::AdoptPolicy(const proto::AccessPolicy& message) {
  if (policy_ && message.version() <= policy_->version()) return;
  policy_.emplace(message);
  is_file_outdated_ = true;
  if (!is_writing_) StartFileWrite();
}

void AccessPolicyStore::RunAfterWrite(Task task) {
  waiting_tasks_.push_back(std::move(task));
  if (!is_writing_ || retry_timer_.is_pending()) RunWaitingTasks();
}

void AccessPolicyStore::RunWaitingTasks() {
  for (Task& task : std::exchange(waiting_tasks_, {})) task();
}

void AccessPolicyStore::StartFileWrite() {
  is_writing_ = std::exchange(is_file_outdated_, false);
  if (!is_writing_) return RunWaitingTasks();
  const auto status = std::make_shared<absl::Status>();
  runtime_.scheduler.RunOnWorker(
      SchedulingGroup::kControl,
      [file = file_, contents = policy_->message().SerializeAsString(), status] {
        *status = file.ReplaceContents(contents);
      },
      guard_.Wrap([this, status] {
        if (status->ok()) return StartFileWrite();
        runtime_.logger.LogWarning("Cannot write %s: %s", file_.path(), status->message());
        is_file_outdated_ = true;
        RunWaitingTasks();
        retry_timer_.Start(runtime_.clock.GetMonotonicTime() + kRetryDelay,
                           [this] { StartFileWrite(); });
      }));
}

}  // namespace nyala::tserver
