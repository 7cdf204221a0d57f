#include "tserver/scan/prepared_scan.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "query/query_binder.h"

namespace nyala::tserver {
namespace {

constexpr Duration kIdleScanLifetime = 2s;
constexpr size_t kMaxCachedScanCount = 256;

}  // namespace

bool PreparedScan::BindSchema(const schema::SchemaRef& schema) {
  if (!schema_) schema_ = schema;
  return schema_ == schema || schema_->encoded() == schema->encoded();
}

const absl::Status& PreparedScan::Compile() {
  std::call_once(once_, [this] { status_ = CompileOnce(); });
  return status_;
}

absl::Status PreparedScan::CompileOnce() {
  NYALA_ASSIGN_OR_RETURN(spec_, schema::ScanSpec::Decode(std::exchange(encoded_spec_, {})));
  NYALA_RETURN_IF_ERROR(spec_.Validate(*schema_));
  scan_ = std::make_unique<storage::CompiledScan>(*schema_, spec_);
  if (encoded_query_.empty()) return absl::OkStatus();
  if (spec_.change_start != 0) return absl::InvalidArgumentError("a scan of changes has a query");
  NYALA_ASSIGN_OR_RETURN(
      query::PreparedQuery prepared,
      query::PreparedQuery::Prepare(std::exchange(encoded_query_, {}), *schema_, spec_));
  query_ = std::move(prepared.compiled);
  return absl::OkStatus();
}

std::shared_ptr<PreparedScan> PreparedScanCache::ResolveScan(proto::ScanRequest& request,
                                                             const rpc::ServerCall& call) {
  const auto take_scan = [&] {
    return std::make_shared<PreparedScan>(std::move(*request.mutable_scan_spec()),
                                          std::move(*request.mutable_query_spec()));
  };
  if (request.spec_id() == 0) return take_scan();
  std::pair<uint64_t, std::string> key(request.spec_id(),
                                       absl::StrCat(call.caller_id(), " ", call.DescribeCaller()));
  if (const auto entry = std::ranges::find(entries_, key, &Entry::key); entry != entries_.end()) {
    entries_.splice(entries_.end(), entries_, entry);
    take_scan();
  } else if (request.scan_spec().empty()) {
    return nullptr;
  } else {
    const uint64_t encoded_bytes = request.scan_spec().size() + request.query_spec().size();
    entries_.push_back({std::move(key), encoded_bytes, take_scan()});
    encoded_bytes_ += encoded_bytes;
  }
  entries_.back().expiry_time = runtime_.clock.GetMonotonicTime() + kIdleScanLifetime;
  std::shared_ptr<PreparedScan> scan = entries_.back().scan;
  EvictEntries();
  return scan;
}

void PreparedScanCache::EvictEntries() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  for (; !entries_.empty(); entries_.pop_front()) {
    const bool is_full =
        entries_.size() > (encoded_bytes_ > max_encoded_bytes_ ? 1 : kMaxCachedScanCount);
    if (!is_full && entries_.front().expiry_time > now) {
      return timer_.Start(entries_.front().expiry_time, [this] { EvictEntries(); });
    }
    encoded_bytes_ -= entries_.front().encoded_bytes;
  }
}

}  // namespace nyala::tserver
