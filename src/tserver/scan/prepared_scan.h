// The specification of a scan, compiled once for all of its tablets on a server.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "proto/tserver_scan.pb.h"
#include "query/compiled_query.h"
#include "rpc/rpc_server.h"
#include "runtime/runtime.h"
#include "storage/scan/compiled_scan.h"

namespace nyala::tserver {

class PreparedScan {
 public:
  PreparedScan(std::string encoded_spec, std::string encoded_query)
      : encoded_spec_(std::move(encoded_spec)), encoded_query_(std::move(encoded_query)) {}

  bool has_query() const { return has_query_; }
  Timestamp change_start() const { return change_start_; }

  // Called on the loop with the schema of each tablet. Returns whether it equals the first one.
  bool BindSchema(const schema::SchemaRef& schema);

  // Called on worker threads after BindSchema(), since a long IN list takes many milliseconds. The
  // accessors below require that it has succeeded.
  const absl::Status& Compile();

  const storage::CompiledScan& scan() const { return *scan_; }
  const query::CompiledQuery& query() const { return *query_; }

 private:
  absl::Status CompileOnce();

  std::string encoded_spec_;
  std::string encoded_query_;
  const bool has_query_ = !encoded_query_.empty();
  const Timestamp change_start_ = schema::ScanSpec::DecodeChangeStart(encoded_spec_);
  schema::SchemaRef schema_;
  std::once_flag once_;
  absl::Status status_;
  schema::ScanSpec spec_;
  std::unique_ptr<storage::CompiledScan> scan_;
  std::shared_ptr<const query::CompiledQuery> query_;
};

// Keeps the scans that have a ScanRequest.spec_id while their requests keep coming. Used on the
// loop.
class PreparedScanCache {
 public:
  // Holds one scan of any size, and otherwise `max_encoded_bytes`.
  PreparedScanCache(const Runtime& runtime, uint64_t max_encoded_bytes)
      : runtime_(runtime), max_encoded_bytes_(max_encoded_bytes), timer_(runtime.executor) {}

  // Takes the specification out of `request`. Returns null if it has only an unknown ID. A
  // caller chooses its IDs, so each connection has its own.
  std::shared_ptr<PreparedScan> ResolveScan(proto::ScanRequest& request,
                                            const rpc::ServerCall& call);

 private:
  struct Entry {
    std::pair<uint64_t, std::string> key;  // The ID and the caller.
    uint64_t encoded_bytes = 0;
    std::shared_ptr<PreparedScan> scan;
    MonotonicTime expiry_time;
  };

  void EvictEntries();

  const Runtime& runtime_;
  const uint64_t max_encoded_bytes_;
  std::list<Entry> entries_;  // The least recently used is first.
  uint64_t encoded_bytes_ = 0;
  Timer timer_;
};

}  // namespace nyala::tserver
