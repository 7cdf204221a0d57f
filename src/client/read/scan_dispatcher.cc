#include "client/read/scan_dispatcher.h"

#include <algorithm>
#include <limits>
#include <span>

#include "base/checksum.h"

namespace nyala::client {
namespace {

// Responses grow while they take less than the first latency, and shrink above the second.
constexpr Duration kFastResponseLatency = 2s;
constexpr Duration kSlowResponseLatency = 15s;
constexpr uint64_t kResponseGrowthFactor = 4;
constexpr uint64_t kMinResponseLimitBytes = 64 * kKiB;

// A large specification goes to each server once, and again with every retry.
void AddSpecification(const Server& server, bool is_retry, ScanParameters& parameters,
                      proto::ScanRequest& message) {
  constexpr size_t kMinCachedSpecBytes = 16 * kKiB;
  if (parameters.encoded_spec.size() + parameters.encoded_query.size() >= kMinCachedSpecBytes) {
    if (parameters.spec_id == 0) {
      std::string header;
      AppendVarint(header, parameters.table_id.value(), parameters.schema_version);
      for (const std::string* part :
           {&header, &parameters.encoded_spec, &parameters.encoded_query}) {
        parameters.spec_id = ComputeChecksum(*part, parameters.spec_id) | 1;
      }
    }
    message.set_spec_id(parameters.spec_id);
    if (!parameters.servers_with_spec.insert(&server).second && !is_retry) return;
  }
  message.set_scan_spec(parameters.encoded_spec);
  message.set_query_spec(parameters.encoded_query);
}

}  // namespace

proto::ScanRequest MakeScanRequest(ScanParameters& parameters, const Server& server,
                                   uint64_t byte_count, bool is_retry) {
  proto::ScanRequest message;
  message.set_scan_number(parameters.scan_number);
  message.set_timestamp(parameters.timestamp);
  message.set_planning_timestamp(parameters.planning_timestamp);
  message.set_is_timestamp_from_user(parameters.is_timestamp_from_user);
  message.set_schema_version(parameters.schema_version);
  AddSpecification(server, is_retry, parameters, message);
  message.set_ordered(parameters.is_ordered);
  message.set_merges_batches(parameters.merges_batches);
  // The larger a partial result may grow, the fewer times each group is sent.
  message.set_max_bytes(parameters.is_reduction && byte_count != 0
                            ? std::numeric_limits<uint64_t>::max()
                            : byte_count);
  return message;
}

// All scans together ask one server for no more bytes at a time than one scan may.
ScanDispatcher::ScanDispatcher(CoreContext& context, ServerDirectory& servers)
    : TabletDispatcher(context, servers,
                       {.request_bytes = context.options().scan_page_bytes,
                        .request_call_count = context.options().scan_request_tablet_count,
                        .server_bytes = context.options().scan_buffer_bytes}) {}

void ScanDispatcher::SendRequest(const RequestRef& request) {
  ScanParameters& parameters = *static_cast<const PageCall&>(*request->calls[0]).parameters;
  const bool has_retry = std::ranges::any_of(
      request->calls, [](const TabletCallRef& call) { return call->last_server != nullptr; });
  const uint64_t byte_count = std::min(request->byte_count, max_response_bytes_);
  proto::ScanRequest message =
      MakeScanRequest(parameters, *request->destination.server, byte_count, has_retry);
  for (const TabletCallRef& call : request->calls) {
    proto::ScanRequest::TabletScan& scan = *message.add_scans();
    scan.set_tablet_id(call->tablet->id.value());
    scan.set_bounds_checksum(call->ComputeBoundsChecksum());
    const auto& page_call = static_cast<const PageCall&>(*call);
    scan.set_start_key(page_call.start_key);
    if (!page_call.end_key.empty()) scan.set_end_key(page_call.end_key);
    if (call->IsFollowerAttempt(request->destination.server)) {
      scan.mutable_fence_entry()->set_index(page_call.fence.entry_index);
      scan.mutable_fence_entry()->set_timestamp(page_call.fence.entry_timestamp);
    }
  }
  Send<proto::ScanResponse>(
      request, proto::METHOD_SCAN, rpc::Lane::kBackground, message, {},
      [this, &request = *request, byte_count](const auto& result, ByteReader& reader,
                                              const SharedBuffer& attachment) {
        if (result.has_more() && result.batch_size() != 0) {
          AdjustResponseLimit(byte_count, context().scheduler().GetTime() - request.send_time);
        }
        HandleResult(request, result, attachment.Slice(reader.ReadBytes(result.batch_size())));
      });
}

void ScanDispatcher::AdjustResponseLimit(uint64_t byte_count, Duration latency) {
  if (latency < kFastResponseLatency) {
    max_response_bytes_ = std::max(max_response_bytes_, kResponseGrowthFactor * byte_count);
  } else if (latency > kSlowResponseLatency) {
    max_response_bytes_ =
        std::max(std::min(max_response_bytes_, byte_count / 2), kMinResponseLimitBytes);
  }
}

void ScanDispatcher::HandleResult(Request& request, const proto::ScanResponse::TabletResult& result,
                                  const SharedBuffer& encoded_rows) {
  absl::InlinedVector<std::shared_ptr<PageCall>, 1> calls;
  calls.push_back(AcceptResult<PageCall>(request, result.scan_index(), result));
  for (const uint32_t scan_index : result.merged_scan_indexes()) {
    calls.push_back(AcceptResult<PageCall>(request, scan_index, result));
  }
  // The rows cannot be divided among their tablets, so all of the calls take them, or none.
  absl::StatusOr<ColumnBatch> rows = absl::AbortedError("a call has ended");
  if (std::ranges::count(calls, nullptr) == 0) {
    rows = result.batch_size() == 0
               ? ColumnBatch()
               : ColumnBatch::Decode(encoded_rows, calls[0]->parameters->types);
  }
  if (!rows.ok() || (result.has_more() && result.resume_key() < calls[0]->start_key)) {
    for (std::shared_ptr<PageCall>& call : calls) {
      if (call) RetryMalformedResult(request, std::move(call));
    }
    return;
  }
  calls[0]->OnPageRead(*std::move(rows),
                       result.has_more() ? std::optional(result.resume_key()) : std::nullopt);
  for (const std::shared_ptr<PageCall>& call : std::span(calls).subspan(1)) {
    if (!call->IsAbandoned()) call->OnPageRead({}, std::nullopt);
  }
}

}  // namespace nyala::client
