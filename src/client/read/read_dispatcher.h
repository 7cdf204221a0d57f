// Get calls.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "client/routing/tablet_dispatcher.h"

namespace nyala::client {

struct ReadCall : TabletCall {
  using TabletCall::TabletCall;

  // `values` has the encoded row value, if the row exists, of each of the first keys.
  virtual void OnRowsRead(std::span<const std::optional<std::string_view>> values) = 0;

  schema::SchemaVersion schema_version = 0;
  std::vector<std::string_view> encoded_keys;  // Valid unless the call is abandoned.
};

class ReadDispatcher : public TabletDispatcher {
 public:
  ReadDispatcher(CoreContext& context, ServerDirectory& servers);

 private:
  void SendRequest(const RequestRef& request) override;
  void HandleResult(Request& request, const proto::GetResponse::TabletResult& result,
                    ByteReader& reader);
};

}  // namespace nyala::client
