// A scan's position in one of its planned tablets.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "client/read/page_buffer.h"
#include "client/read/scan_dispatcher.h"
#include "client/read/scan_plan.h"
#include "client/routing/cached_table.h"

namespace nyala::client {

// Holds the key at which the next page starts, the replica that serves it, and at most one call.
// If the tablet splits, the cursor continues through its descendants in key order, so its owner
// sees one sequence of pages.
class ScanCursor {
 public:
  // Either method may destroy the cursor.
  class Owner {
   public:
    virtual void OnPageRead(const PageRequest& request, ColumnBatch rows, bool has_more) = 0;
    // `schema_version` is that of the failed call, which remains the result of GetCall().
    virtual void OnPageFailed(const PageRequest& request, schema::SchemaVersion schema_version,
                              const CallFailure& failure) = 0;

   protected:
    ~Owner() = default;
  };

  // Reads the tablet at `plan_index` of `plan.tablets`, from `resume_key` on.
  ScanCursor(Owner& owner, CachedTable& table, ScanPlan& plan, size_t plan_index,
             std::string resume_key);
  ScanCursor(const ScanCursor&) = delete;
  ScanCursor& operator=(const ScanCursor&) = delete;
  // Uses nothing of the core, which may be gone.
  ~ScanCursor() { AbandonCall(); }

  // Returns the call for the next page, without its parameters and group, and abandons the previous
  // one. The first call selects one of `replicas`. A page of 0 bytes does not advance the cursor.
  std::shared_ptr<PageCall> CreateCall(const PageRequest& request, ScanReplicas replicas,
                                       Random& random);

  // Null unless a call is in progress or has failed.
  const PageCall* GetCall() const;
  void AbandonCall();

 private:
  struct Call;

  Server* SelectFollower(const Tablet& tablet, ScanReplicas replicas, Random& random) const;
  void HandlePage(ColumnBatch rows, std::optional<std::string> resume_key);

  Owner& owner_;
  CachedTable& table_;
  ScanPlan& plan_;
  const size_t plan_index_;
  schema::KeyRange unread_keys_;
  std::shared_ptr<Call> call_;
  bool is_replica_selected_ = false;
  Server* follower_ = nullptr;  // Serves every page until one of its attempts fails.
};

}  // namespace nyala::client
