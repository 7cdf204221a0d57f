// Scan calls, each for one page of one tablet.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "client/read/scan_plan.h"
#include "client/routing/tablet_dispatcher.h"
#include "proto/tserver_scan.pb.h"

namespace nyala::client {

// What the calls of one group share.
struct ScanParameters {
  TableId table_id;
  Timestamp timestamp = 0;
  Timestamp planning_timestamp = 0;
  bool is_timestamp_from_user = false;
  schema::SchemaVersion schema_version = 0;
  std::string encoded_spec;
  std::string encoded_query;
  std::vector<TypeKind> types;
  bool is_reduction = false;
  bool is_ordered = false;
  bool merges_batches = false;  // As in ScanRequest.
  uint32_t scan_number = 0;     // Likewise.

  // The dispatcher maintains the rest, for large specifications only.
  uint64_t spec_id = 0;
  absl::flat_hash_set<const Server*> servers_with_spec;
};

// Returns a request for up to `byte_count` bytes, without its header and tablets.
proto::ScanRequest MakeScanRequest(ScanParameters& parameters, const Server& server,
                                   uint64_t byte_count, bool is_retry);

// `byte_count` is the size of the page that it asks for.
struct PageCall : TabletCall {
  using TabletCall::TabletCall;

  // `resume_key` is unset after the tablet's last page.
  virtual void OnPageRead(ColumnBatch rows, std::optional<std::string> resume_key) = 0;

  std::shared_ptr<ScanParameters> parameters;
  std::string start_key;
  std::string end_key;  // Empty unless the scan ends inside the tablet.
  TabletFence fence;    // Sent to `follower`.
};

class ScanDispatcher : public TabletDispatcher {
 public:
  ScanDispatcher(CoreContext& context, ServerDirectory& servers);

  uint64_t CreateGroupId() { return ++last_group_id_; }

 private:
  void SendRequest(const RequestRef& request) override;
  void HandleResult(Request& request, const proto::ScanResponse::TabletResult& result,
                    const SharedBuffer& encoded_rows);
  void AdjustResponseLimit(uint64_t byte_count, Duration latency);

  uint64_t last_group_id_ = 0;
  // The responses of all servers share the client's link. If each had a full page, a slow link
  // would complete none of them within a scan's timeout.
  uint64_t max_response_bytes_ = 512 * kKiB;
};

}  // namespace nyala::client
