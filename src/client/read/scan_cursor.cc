#include "client/read/scan_cursor.h"

#include "absl/container/inlined_vector.h"

namespace nyala::client {

struct ScanCursor::Call : PageCall {
  Call(ScanCursor& cursor, const PageRequest& request)
      : PageCall(cursor.table_, cursor.plan_.tablets.FindCurrentTablet(cursor.plan_index_,
                                                                       cursor.unread_keys_.lower)),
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

ScanCursor::ScanCursor(Owner& owner, CachedTable& table, ScanPlan& plan, size_t plan_index,
                       std::string resume_key)
    : owner_(owner),
      table_(table),
      plan_(plan),
      plan_index_(plan_index),
      unread_keys_(schema::IntersectRanges(plan.tablets.GetBounds(plan_index).primary_keys,
                                           plan.primary_keys)) {
  if (resume_key > unread_keys_.lower) unread_keys_.lower = std::move(resume_key);
}

std::shared_ptr<PageCall> ScanCursor::CreateCall(const PageRequest& request, ScanReplicas replicas,
                                                 Random& random) {
  AbandonCall();
  call_ = std::make_shared<Call>(*this, request);
  call_->start_key = unread_keys_.lower;
  if (call_->tablet->bounds.primary_keys.Contains(unread_keys_.upper)) {
    call_->end_key = unread_keys_.upper;
  }
  call_->byte_count = request.byte_count;
  if (!std::exchange(is_replica_selected_, true)) {
    follower_ = SelectFollower(*call_->tablet, replicas, random);
  }
  // The fence is an entry of the planned tablet's log.
  if (call_->tablet->id != plan_.tablets.GetTabletId(plan_index_)) follower_ = nullptr;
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
  const std::string& tablet_end = call_->tablet->bounds.primary_keys.upper;
  if (!tablet_end.empty() && (!resume_key || *resume_key > tablet_end)) resume_key = tablet_end;
  const bool has_more = resume_key && unread_keys_.Contains(*resume_key);
  if (call_->last_server != nullptr) follower_ = nullptr;
  if (has_more && request.byte_count != 0) unread_keys_.lower = *std::move(resume_key);
  AbandonCall();
  owner_.OnPageRead(request, std::move(rows), has_more);
}

}  // namespace nyala::client
