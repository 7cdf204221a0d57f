// ReadChanges calls, each for one page of one tablet.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "client/routing/tablet_dispatcher.h"
#include "proto/tserver_changes.pb.h"
#include "schema/change_columns.h"

namespace nyala::client {

struct ChangeCall;

struct ChangePage {
  std::shared_ptr<ChangeCall> call;
  const proto::ReadChangesResponse::TabletPage& result;
};

// What the calls of one group share.
struct ChangeParameters {
  schema::SchemaVersion schema_version = 0;
  std::vector<TypeKind> types;
  schema::ConsumerShare share;
};

struct ChangeCall : TabletCall {
  using TabletCall::TabletCall;

  // Called on the first of the calls whose pages share the batch `rows`.
  virtual void OnPagesRead(std::span<const ChangePage> pages, ColumnBatch rows) = 0;

  std::shared_ptr<const ChangeParameters> parameters;
  proto::ReadChangesRequest::TabletRead read;
  bool is_catching_up = false;  // Its response yields to other traffic.
};

class ChangeDispatcher : public TabletDispatcher {
 public:
  ChangeDispatcher(CoreContext& context, ServerDirectory& servers);

  uint64_t CreateGroupId() { return ++last_group_id_; }

 private:
  void SendRequest(const RequestRef& request) override;
  void HandleResult(Request& request, const proto::ReadChangesResponse::TabletResult& result,
                    const SharedBuffer& encoded_rows);

  uint64_t last_group_id_ = 0;
};

}  // namespace nyala::client
