#include "client/read/read_dispatcher.h"

#include <algorithm>

namespace nyala::client {

ReadDispatcher::ReadDispatcher(CoreContext& context, ServerDirectory& servers)
    : TabletDispatcher(context, servers,
                       {.request_bytes = context.options().max_request_bytes,
                        .request_call_count = context.options().request_tablet_count,
                        .server_bytes = context.options().max_server_bytes}) {}

// Overlapping reads share the leaders' frames to their followers, which costs fewer packets.
bool ReadDispatcher::CanConfirmByClient(const Request& request) {
  const auto& call = static_cast<const ReadCall&>(*request.calls.front());
  const TabletCallRef last_call = last_call_.lock();
  // A new connection to a follower would cost more than the round trip that it saves.
  const MonotonicTime min_response_time = context().scheduler().GetTime() - 30s;
  const auto is_direct = [=](const Server* server) {
    return IsHealthy(server) && server->relay == nullptr &&
           server->last_response_time >= min_response_time;
  };
  return !busy_leaders_.contains(request.destination.server) && request.calls.size() == 1 &&
         call.encoded_keys.size() == 1 && !call.was_sent &&
         (!last_call || last_call->IsAbandoned()) && call.tablet->voters.size() == 3 &&
         !call.tablet->has_stale_voters && std::ranges::all_of(call.tablet->voters, is_direct);
}

void ReadDispatcher::SendRequest(const RequestRef& request) {
  const auto term_query =
      CanConfirmByClient(*request) ? std::make_shared<TermQuery>(context()) : nullptr;
  last_call_ = request->calls.front();
  proto::GetRequest message;
  message.set_accepts_partial_results(true);
  if (term_query) message.set_confirmation(proto::GetRequest::BY_CLIENT);
  for (const TabletCallRef& tablet_call : request->calls) {
    auto& call = static_cast<ReadCall&>(*tablet_call);
    call.was_sent = true;
    proto::GetRequest::TabletRead& read = *message.add_reads();
    read.set_tablet_id(call.tablet->id.value());
    read.set_bounds_checksum(call.ComputeBoundsChecksum());
    read.set_schema_version(call.schema_version);
    for (const std::string_view key : call.encoded_keys)
      read.add_encoded_keys(key.data(), key.size());
  }
  context().runtime().executor.ExpectReply();
  Send<proto::GetResponse>(
      request, proto::METHOD_GET, rpc::Lane::kInteractive, message, {},
      [this, &request = *request, term_query](const auto& result, ByteReader& reader,
                                              const SharedBuffer& attachment) {
        HandleResult(request, term_query.get(), result, reader, attachment);
      });
  if (term_query)
    term_query->AskFollowers(*request->calls.front()->tablet, *request->destination.server);
}

void ReadDispatcher::HandleResult(Request& request, TermQuery* term_query,
                                  const proto::GetResponse::TabletResult& result,
                                  ByteReader& reader, const SharedBuffer& attachment) {
  absl::InlinedVector<std::optional<std::string_view>, 1> values;
  for (const int32_t row_size : result.row_sizes()) {
    values.push_back(row_size < 0 ? std::nullopt : std::optional(reader.ReadBytes(row_size)));
  }
  std::shared_ptr<ReadCall> call = AcceptResult<ReadCall>(request, result.read_index(), result);
  if (!call) return;
  if (!reader.ok() || values.empty() || values.size() > call->encoded_keys.size() ||
      (result.term() != 0 && term_query == nullptr)) {
    return RetryMalformedResult(request, std::move(call));
  }
  if (result.prefers_leader_confirmation()) {
    busy_leaders_.insert(request.destination.server);
  } else {
    busy_leaders_.erase(request.destination.server);
  }
  if (result.term() == 0) return call->OnRowsRead(values);
  const auto is_cached = [&](uint64_t server_id) {
    return std::ranges::count(call->tablet->voters, ServerId(server_id), &Server::id) > 0;
  };
  if (!std::ranges::all_of(result.follower_ids(), is_cached)) {
    call->tablet->has_stale_voters = true;
    call->table.RefreshLocation(*call->tablet);
  }
  // `values` refer to `attachment`.
  term_query->ConfirmResult(result, [this, call, values, attachment](bool is_confirmed) {
    if (call->IsAbandoned()) return;
    is_confirmed ? call->OnRowsRead(values) : Dispatch(call);
  });
}

}  // namespace nyala::client
