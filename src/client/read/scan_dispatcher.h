// Scan calls, each for one page of one tablet.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/read/scan_plan.h"
#include "client/routing/tablet_dispatcher.h"

namespace nyala::client {

// What the calls of one group share.
struct ScanParameters {
  Timestamp timestamp = 0;
  Timestamp planning_timestamp = 0;
  bool is_timestamp_from_user = false;
  schema::SchemaVersion schema_version = 0;
  std::string encoded_spec;
  std::vector<TypeKind> types;
  bool is_ordered = false;
  bool merges_batches = false;  // As in ScanRequest.
};

// `byte_count` is the size of the page that it asks for.
struct PageCall : TabletCall {
  using TabletCall::TabletCall;

  // `resume_key` is unset after the tablet's last page.
  virtual void OnPageRead(ColumnBatch rows, std::optional<std::string> resume_key) = 0;

  std::shared_ptr<const ScanParameters> parameters;
  std::string start_key;
  TabletFence fence;  // Sent to `follower`.
};

class ScanDispatcher : public TabletDispatcher {
 public:
  ScanDispatcher(CoreContext& context, ServerDirectory& servers);

  uint64_t CreateGroupId() { return ++last_group_id_; }

 private:
  void SendRequest(const RequestRef& request) override;
  void HandleResult(Request& request, const proto::ScanResponse::TabletResult& result,
                    const SharedBuffer& encoded_rows);

  uint64_t last_group_id_ = 0;
};

}  // namespace nyala::client
