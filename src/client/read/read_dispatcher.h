// Get calls.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "client/read/term_query.h"
#include "client/routing/tablet_dispatcher.h"
#include "proto/tserver_read.pb.h"

namespace nyala::client {

struct ReadCall : TabletCall {
  using TabletCall::TabletCall;

  // `values` has the encoded row value, if the row exists, of each of the first keys.
  virtual void OnRowsRead(std::span<const std::optional<std::string_view>> values) = 0;

  schema::SchemaVersion schema_version = 0;
  std::vector<std::string_view> encoded_keys;  // Valid unless the call is abandoned.
  bool was_sent = false;
};

class ReadDispatcher : public TabletDispatcher {
 public:
  ReadDispatcher(CoreContext& context, ServerDirectory& servers);

 private:
  void SendRequest(const RequestRef& request) override;
  bool CanConfirmByClient(const Request& request);
  void HandleResult(Request& request, TermQuery* term_query,
                    const proto::GetResponse::TabletResult& result, ByteReader& reader,
                    const SharedBuffer& attachment);

  std::weak_ptr<TabletCall> last_call_;
  // The servers whose last result asked for confirmations by the leader.
  absl::flat_hash_set<const Server*> busy_leaders_;
};

}  // namespace nyala::client
