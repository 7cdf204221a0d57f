// Reads the pages of one Scan request on worker threads.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "proto/tserver_scan.pb.h"
#include "storage/tablet_view.h"
#include "tserver/scan/prepared_scan.h"

namespace nyala::tserver {

class CostlyScanQueue;
struct QueryMemory;

struct Page {
  int scan_index = 0;
  storage::TabletView view;
  std::string_view start_key;  // Both point into the request, or are empty.
  std::string_view end_key;
};

struct PageResult {
  // The batch has the rows of all of these. Those after the first have no more rows.
  absl::InlinedVector<int, 1> scan_indexes;
  // Of the first. InvalidArgument is the request's fault, and any other error the replica's.
  absl::StatusOr<std::optional<std::string>> resume_key = std::nullopt;
  schema::EncodedColumnBatch batch;
};

using PageResultCallback = absl::FunctionRef<void(PageResult)>;

// What the workers of a request share.
struct PageReaderContext {
  // The result of a tablet that is left to a later request.
  PageResult MakeUnreadResult(int scan_index) const {
    return {{scan_index}, request.scans(scan_index).start_key()};
  }

  // Whether nobody awaits the results.
  bool IsAbandoned() const { return *is_cancelled || runtime.clock.GetMonotonicTime() > deadline; }

  const Runtime& runtime;
  const proto::ScanRequest request;
  const std::shared_ptr<PreparedScan> prepared;
  const MonotonicTime deadline;
  const std::shared_ptr<const std::atomic<bool>> is_cancelled;
  const uint64_t scan_id;
  const bool is_costly;  // Whether the request's tasks run in the CostlyScanQueue.
  std::atomic<bool> has_abandoned_page = false;
  int64_t max_page_bytes = 0;
  std::atomic<int64_t> remaining_bytes = 0;  // For all results together.
};

// Thread-safe. The context's scan has been compiled.
class PageReader {
 public:
  virtual ~PageReader() = default;

  // Each page is in one result: of this call, of another one, or of Flush().
  virtual void ReadPages(std::span<const Page> pages, PageResultCallback on_result) = 0;

  virtual bool HoldsResults() { return false; }
  virtual void Flush(PageResultCallback /*on_result*/) {}
};

std::unique_ptr<PageReader> CreateRowPageReader(PageReaderContext& context);
std::unique_ptr<PageReader> CreateQueryPageReader(PageReaderContext& context,
                                                  std::shared_ptr<QueryMemory> memory,
                                                  CostlyScanQueue& costly_scans);

// Called before the page at `index` is read.
void PrefetchNextPages(std::span<const Page> pages, size_t index);

}  // namespace nyala::tserver
