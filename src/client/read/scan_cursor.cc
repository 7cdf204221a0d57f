#include "client/read/scan_cursor.h"

#include "absl/container/inlined_vector.h"

namespace nyala::client {

struct ScanCursor::Call : PageCall {
  Call(ScanCursor& cursor, const PageRequest& request)
      : PageCall(cursor.table_, cursor.plan_.tablets.GetTablet(cursor.plan_index_)),
        cursor(&cursor),
        request(request) {}

  bool IsAbandoned() const override { return cursor == nullptr; }
  void OnFailure(const CallFailure& failure) override {
    cursor->owner_.OnPageFailed(request, parameters->schema_version, failure);
  }
  void OnPageRead(ColumnBatch rows, std::optional<std::string> resume_key) override {
    cursor->HandlePage(std::move(rows), std::move(resume_key));
  }

  ScanCursor* cursor;
  const PageRequest request;
};

std::shared_ptr<PageCall> ScanCursor::CreateCall(const PageRequest& request, ScanReplicas replicas,
                                                 Random& random) {
  AbandonCall();
  call_ = std::make_shared<Call>(*this, request);
  call_->start_key = resume_key_;
  call_->byte_count = request.byte_count;
  if (!std::exchange(is_replica_selected_, true)) {
    follower_ = SelectFollower(*call_->tablet, replicas, random);
  }
  call_->follower = follower_;
  if (follower_ != nullptr) call_->fence = plan_.fences[plan_index_];
  return call_;
}

const PageCall* ScanCursor::GetCall() const { return call_.get(); }

void ScanCursor::AbandonCall() {
  if (call_) std::exchange(call_, nullptr)->cursor = nullptr;
}

// Returns null for the leader, which alone can fence a later timestamp than the planned fence.
Server* ScanCursor::SelectFollower(const Tablet& tablet, ScanReplicas replicas,
                                   Random& random) const {
  if (plan_.fences.empty()) return nullptr;
  const TabletFence& fence = plan_.fences[plan_index_];
  if (fence.entry_index == 0 || fence.timestamp < plan_.timestamp) return nullptr;
  absl::InlinedVector<Server*, 3> candidates;
  for (Server* voter : tablet.voters) {
    if (voter != tablet.leader && !voter->is_suspect) candidates.push_back(voter);
  }
  if (candidates.empty() || replicas == ScanReplicas::kAny) candidates.push_back(nullptr);
  return candidates[random.GenerateBelow(candidates.size())];
}

void ScanCursor::HandlePage(ColumnBatch rows, std::optional<std::string> resume_key) {
  const PageRequest request = call_->request;
  const bool has_more = resume_key.has_value();
  if (call_->last_server != nullptr) follower_ = nullptr;
  if (has_more && request.byte_count != 0) resume_key_ = *std::move(resume_key);
  AbandonCall();
  owner_.OnPageRead(request, std::move(rows), has_more);
}

}  // namespace nyala::client
