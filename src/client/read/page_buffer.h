// Holds the pages that a scan has received until they are read, and decides which to fetch next.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "nyala/types.h"

namespace nyala::client {

struct PageRequest {
  size_t tablet_index = 0;
  uint64_t byte_count = 0;
};

// Each tablet has at most one request in progress.
class PageBuffer {
 public:
  virtual ~PageBuffer() = default;

  // Unset while the buffer is full.
  virtual std::optional<PageRequest> TakeRequest() = 0;

  // `rows` may be empty.
  virtual void AddPage(const PageRequest& request, ColumnBatch rows, bool has_more) = 0;

  // Unset if no rows are ready.
  virtual std::optional<ColumnBatch> TakeBatch() = 0;

  virtual bool IsExhausted() const = 0;
};

// Passes pages on as they arrive. Requested and unread pages together stay near `buffer_bytes`.
// The pages of a reduction are expected to be as large as the largest so far.
std::unique_ptr<PageBuffer> CreateUnorderedPageBuffer(size_t tablet_count, uint64_t buffer_bytes,
                                                      uint64_t page_bytes, bool is_reduction);

// Passes on all pages of one tablet before those of the next, and reads ahead by `buffer_bytes`.
std::unique_ptr<PageBuffer> CreateSequentialPageBuffer(size_t tablet_count, uint64_t buffer_bytes,
                                                       uint64_t page_bytes);

// Likewise, for a scan that probably needs only `first_page_bytes`. Fetches a tablet's next page
// once the previous one is read, and reads ahead by as many tablets as it has finished.
std::unique_ptr<PageBuffer> CreateOnDemandPageBuffer(size_t tablet_count, uint64_t first_page_bytes,
                                                     uint64_t page_bytes);

// Merges pages that are in primary key order, so it holds up to two of every tablet. The pages have
// the columns of `output_types`, followed by whichever key columns those lack. `key_positions` has
// the position in a page of each key column, in key order.
std::unique_ptr<PageBuffer> CreateMergingPageBuffer(size_t tablet_count, uint64_t buffer_bytes,
                                                    uint64_t page_bytes,
                                                    std::vector<TypeKind> output_types,
                                                    std::vector<size_t> key_positions);

// Copies the first `row_count` rows.
ColumnBatch CopyFirstRows(const ColumnBatch& batch, size_t row_count);

}  // namespace nyala::client
