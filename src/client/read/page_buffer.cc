#include "client/read/page_buffer.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <functional>
#include <list>
#include <queue>

#include "absl/container/btree_map.h"
#include "base/check.h"
#include "query/batch_conversion.h"
#include "schema/key_encoding.h"

namespace nyala::client {
namespace {

// The tablets of an unordered request share their bytes, so each needs few. With more, the first
// pages of a large table would not fit the buffer together, and would be requested a few at a time.
constexpr uint64_t kMinSharedPageBytes = 256;
constexpr uint64_t kMinOrderedPageBytes = 8 * kKiB;
constexpr uint64_t kPageGrowthFactor = 4;
constexpr size_t kMaxMergedRowCount = 65'536;

uint64_t DividePageBytes(uint64_t buffer_bytes, size_t page_count, uint64_t min_bytes,
                         uint64_t page_bytes) {
  return std::min(std::max(buffer_bytes / std::max<size_t>(page_count, 1), min_bytes), page_bytes);
}

// One row of a batch.
struct RowRef {
  const schema::ColumnData* columns;
  size_t row_index;
};

template <size_t kWidth>
void AppendFixedCells(std::span<const RowRef> rows, size_t column, schema::ColumnBuilder& output) {
  const size_t first_row = output.GetRowCount();
  char* cells = output.values().Extend(rows.size() * kWidth);
  for (size_t index = 0; index < rows.size(); ++index) {
    const schema::ColumnData& source = rows[index].columns[column];
    const size_t row_index = rows[index].row_index;
    std::memcpy(cells + index * kWidth, source.values.data() + row_index * kWidth, kWidth);
    if (source.null_count != 0 && !source.GetCell(row_index).has_value()) {
      output.MarkNull(first_row + index);
    }
  }
}

// Copies column by column, so that a fixed-width cell costs one load and one store.
void AppendRows(std::span<const RowRef> rows, schema::ColumnBatchBuilder& builder) {
  for (size_t column = 0; column < builder.column_count(); ++column) {
    schema::ColumnBuilder& output = builder.column(column);
    switch (schema::GetFixedWidth(output.kind())) {
      case 4:
        AppendFixedCells<4>(rows, column, output);
        break;
      case 8:
        AppendFixedCells<8>(rows, column, output);
        break;
      case 16:
        AppendFixedCells<16>(rows, column, output);
        break;
      default:
        for (const RowRef& row : rows) {
          output.AppendCell(row.columns[column].GetCell(row.row_index));
        }
    }
  }
  builder.AddRows(rows.size());
}

// Counts the requested and the unread bytes.
class BufferSpace {
 public:
  explicit BufferSpace(uint64_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  // A full buffer resumes with a quarter of it free, so that many pages share each request.
  bool CheckRoom(uint64_t byte_count) {
    const uint64_t limit = is_full_ ? buffer_bytes_ - buffer_bytes_ / 4 : buffer_bytes_;
    is_full_ = held_bytes_ > 0 && held_bytes_ + byte_count > limit;
    return !is_full_;
  }

  void HoldBytes(uint64_t byte_count) { held_bytes_ += byte_count; }
  void ReleaseBytes(uint64_t byte_count) { held_bytes_ -= byte_count; }

 private:
  const uint64_t buffer_bytes_;
  uint64_t held_bytes_ = 0;
  bool is_full_ = false;
};

// Starts with small pages of many tablets, so that small tablets share requests. A tablet that has
// more gets larger pages, and goes first.
class UnorderedPageBuffer : public PageBuffer {
 public:
  UnorderedPageBuffer(size_t tablet_count, uint64_t buffer_bytes, uint64_t page_bytes,
                      bool is_reduction)
      : tablet_count_(tablet_count),
        is_reduction_(is_reduction),
        space_(buffer_bytes),
        page_bytes_(std::min(page_bytes, buffer_bytes)),
        first_page_bytes_(DividePageBytes(is_reduction ? 0 : buffer_bytes, tablet_count,
                                          kMinSharedPageBytes, page_bytes_)),
        unfinished_tablet_count_(tablet_count) {}

  std::optional<PageRequest> TakeRequest() override {
    const bool continues_tablet = !continuations_.empty();
    if (!continues_tablet && started_tablet_count_ == tablet_count_) return std::nullopt;
    const PageRequest request = continues_tablet
                                    ? continuations_.front()
                                    : PageRequest{started_tablet_count_, first_page_bytes_};
    if (!space_.CheckRoom(request.byte_count)) return std::nullopt;
    if (continues_tablet) {
      continuations_.pop_front();
    } else {
      ++started_tablet_count_;
    }
    space_.HoldBytes(request.byte_count);
    return request;
  }

  void AddPage(const PageRequest& request, ColumnBatch rows, bool has_more) override {
    space_.ReleaseBytes(request.byte_count);
    largest_page_bytes_ = std::max(largest_page_bytes_, rows.buffer().size());
    if (has_more) {
      const uint64_t byte_count = is_reduction_ ? std::max(request.byte_count, largest_page_bytes_)
                                                : request.byte_count * kPageGrowthFactor;
      continuations_.push_back({request.tablet_index, std::min(byte_count, page_bytes_)});
    } else {
      --unfinished_tablet_count_;
    }
    if (rows.row_count() == 0) return;
    space_.HoldBytes(rows.buffer().size());
    pages_.push_back(std::move(rows));
  }

  std::optional<ColumnBatch> TakeBatch() override {
    if (pages_.empty()) return std::nullopt;
    ColumnBatch page = std::move(pages_.front());
    pages_.pop_front();
    space_.ReleaseBytes(page.buffer().size());
    return page;
  }

  bool IsExhausted() const override { return unfinished_tablet_count_ == 0 && pages_.empty(); }

 private:
  const size_t tablet_count_;
  const bool is_reduction_;
  BufferSpace space_;
  const uint64_t page_bytes_;
  const uint64_t first_page_bytes_;
  uint64_t largest_page_bytes_ = 0;
  size_t unfinished_tablet_count_;
  size_t started_tablet_count_ = 0;
  std::deque<PageRequest> continuations_;
  std::deque<ColumnBatch> pages_;
};

// Gives the free space to the earliest tablets. The current one may exceed it by two pages, because
// the pages of later ones cannot leave before its own.
class SequentialPageBuffer : public PageBuffer {
 public:
  SequentialPageBuffer(size_t tablet_count, uint64_t buffer_bytes, uint64_t first_page_bytes,
                       uint64_t page_bytes, bool is_on_demand)
      : space_(buffer_bytes),
        page_bytes_(page_bytes),
        is_on_demand_(is_on_demand),
        tablets_(tablet_count) {
    for (size_t index = 0; index < tablet_count; ++index) request_bytes_[index] = first_page_bytes;
  }

  std::optional<PageRequest> TakeRequest() override {
    if (request_bytes_.empty()) return std::nullopt;
    const PageRequest request{request_bytes_.begin()->first, request_bytes_.begin()->second};
    if (is_on_demand_ && (request.tablet_index > 2 * current_index_ ||
                          !tablets_[request.tablet_index].pages.empty())) {
      return std::nullopt;
    }
    const bool is_needed_next =
        request.tablet_index == current_index_ && tablets_[current_index_].pages.size() < 2;
    if (!is_needed_next && !space_.CheckRoom(request.byte_count)) return std::nullopt;
    request_bytes_.erase(request_bytes_.begin());
    space_.HoldBytes(request.byte_count);
    return request;
  }

  void AddPage(const PageRequest& request, ColumnBatch rows, bool has_more) override {
    space_.ReleaseBytes(request.byte_count);
    TabletPages& tablet = tablets_[request.tablet_index];
    tablet.has_more = has_more;
    if (has_more) {
      request_bytes_[request.tablet_index] =
          std::min(request.byte_count * kPageGrowthFactor, page_bytes_);
    }
    if (rows.row_count() != 0) {
      space_.HoldBytes(rows.buffer().size());
      tablet.pages.push_back(std::move(rows));
    }
    SkipFinishedTablets();
  }

  std::optional<ColumnBatch> TakeBatch() override {
    if (IsExhausted() || tablets_[current_index_].pages.empty()) return std::nullopt;
    std::list<ColumnBatch>& pages = tablets_[current_index_].pages;
    ColumnBatch page = std::move(pages.front());
    pages.pop_front();
    space_.ReleaseBytes(page.buffer().size());
    SkipFinishedTablets();
    return page;
  }

  bool IsExhausted() const override { return current_index_ == tablets_.size(); }

 private:
  struct TabletPages {
    std::list<ColumnBatch> pages;
    bool has_more = true;
  };

  void SkipFinishedTablets() {
    while (!IsExhausted() && !tablets_[current_index_].has_more &&
           tablets_[current_index_].pages.empty()) {
      ++current_index_;
    }
  }

  BufferSpace space_;
  const uint64_t page_bytes_;
  const bool is_on_demand_;
  std::vector<TabletPages> tablets_;
  absl::btree_map<size_t, uint64_t> request_bytes_;  // Of each tablet that needs a request.
  size_t current_index_ = 0;
};

class MergingPageBuffer : public PageBuffer {
 public:
  MergingPageBuffer(size_t tablet_count, uint64_t buffer_bytes, uint64_t page_bytes,
                    std::vector<TypeKind> output_types, std::vector<size_t> key_positions)
      : output_bytes_(page_bytes / 4),
        request_bytes_(
            DividePageBytes(buffer_bytes, 2 * tablet_count, kMinOrderedPageBytes, page_bytes)),
        output_types_(std::move(output_types)),
        key_positions_(std::move(key_positions)),
        cursors_(tablet_count),
        output_(output_types_),
        waiting_cursor_count_(tablet_count) {
    for (size_t index = 0; index < tablet_count; ++index) requests_.push_back(index);
  }

  std::optional<PageRequest> TakeRequest() override {
    if (requests_.empty()) return std::nullopt;
    const size_t tablet_index = requests_.front();
    requests_.pop_front();
    return PageRequest{tablet_index, request_bytes_};
  }

  void AddPage(const PageRequest& request, ColumnBatch rows, bool has_more) override {
    Cursor& cursor = cursors_[request.tablet_index];
    cursor.has_more = has_more;
    if (rows.row_count() == 0 && has_more) return requests_.push_back(request.tablet_index);
    cursor.next_page = std::move(rows);
    if (cursor.page.row_count() != 0) return;
    --waiting_cursor_count_;
    TurnPage(cursor);
  }

  // The lowest key is known only while every unfinished tablet has a row here.
  std::optional<ColumnBatch> TakeBatch() override {
    std::vector<RowRef> rows;
    std::vector<ColumnBatch> finished_pages;  // `rows` points into them.
    uint64_t byte_count = 0;                  // Estimated from the mean row of each page.
    while (waiting_cursor_count_ == 0 && !heap_.empty() && byte_count <= output_bytes_ &&
           rows.size() < kMaxMergedRowCount) {
      Cursor& cursor = *heap_.top();
      heap_.pop();
      rows.push_back({cursor.page.columns().data(), cursor.row_index});
      byte_count += cursor.mean_row_bytes;
      if (++cursor.row_index < cursor.page.row_count()) {
        PushCursor(cursor);
      } else {
        finished_pages.push_back(std::move(cursor.page));
        TurnPage(cursor);
      }
    }
    if (rows.empty()) return std::nullopt;
    AppendRows(rows, output_);
    return query::JoinPieces(output_.Finish(), output_types_);
  }

  bool IsExhausted() const override { return waiting_cursor_count_ == 0 && heap_.empty(); }

 private:
  // While `has_more` is true, it either holds `next_page` or has a request for it.
  struct Cursor {
    ColumnBatch page;
    size_t row_index = 0;
    uint64_t mean_row_bytes = 0;
    std::string key;
    ColumnBatch next_page;
    bool has_more = true;
  };

  struct HasHigherKey {
    bool operator()(const Cursor* left, const Cursor* right) const {
      return left->key > right->key;
    }
  };

  void TurnPage(Cursor& cursor) {
    cursor.page = std::exchange(cursor.next_page, {});
    cursor.row_index = 0;
    if (cursor.page.row_count() == 0) {
      if (cursor.has_more) ++waiting_cursor_count_;
      return;
    }
    cursor.mean_row_bytes = cursor.page.buffer().size() / cursor.page.row_count();
    if (cursor.has_more) requests_.push_back(&cursor - cursors_.data());
    PushCursor(cursor);
  }

  void PushCursor(Cursor& cursor) {
    cursor.key.clear();
    for (const size_t position : key_positions_) {
      const schema::ColumnData& column = cursor.page.columns()[position];
      schema::AppendKeyPart(column.kind, column.GetCell(cursor.row_index).bytes, cursor.key);
    }
    heap_.push(&cursor);
  }

  const uint64_t output_bytes_;
  const uint64_t request_bytes_;
  const std::vector<TypeKind> output_types_;
  const std::vector<size_t> key_positions_;
  std::vector<Cursor> cursors_;
  std::priority_queue<Cursor*, std::vector<Cursor*>, HasHigherKey> heap_;
  std::deque<size_t> requests_;
  schema::ColumnBatchBuilder output_;
  size_t waiting_cursor_count_;
};

}  // namespace

std::unique_ptr<PageBuffer> CreateUnorderedPageBuffer(size_t tablet_count, uint64_t buffer_bytes,
                                                      uint64_t page_bytes, bool is_reduction) {
  return std::make_unique<UnorderedPageBuffer>(tablet_count, buffer_bytes, page_bytes,
                                               is_reduction);
}

std::unique_ptr<PageBuffer> CreateSequentialPageBuffer(size_t tablet_count, uint64_t buffer_bytes,
                                                       uint64_t page_bytes) {
  page_bytes = std::min(page_bytes, buffer_bytes);
  return std::make_unique<SequentialPageBuffer>(
      tablet_count, buffer_bytes,
      DividePageBytes(buffer_bytes, tablet_count, kMinOrderedPageBytes, page_bytes), page_bytes,
      /*is_on_demand=*/false);
}

std::unique_ptr<PageBuffer> CreateOnDemandPageBuffer(size_t tablet_count, uint64_t first_page_bytes,
                                                     uint64_t page_bytes) {
  return std::make_unique<SequentialPageBuffer>(
      tablet_count, page_bytes,
      DividePageBytes(first_page_bytes, 1, kMinOrderedPageBytes, page_bytes), page_bytes,
      /*is_on_demand=*/true);
}

std::unique_ptr<PageBuffer> CreateMergingPageBuffer(size_t tablet_count, uint64_t buffer_bytes,
                                                    uint64_t page_bytes,
                                                    std::vector<TypeKind> output_types,
                                                    std::vector<size_t> key_positions) {
  return std::make_unique<MergingPageBuffer>(tablet_count, buffer_bytes, page_bytes,
                                             std::move(output_types), std::move(key_positions));
}

ColumnBatch CopyFirstRows(const ColumnBatch& batch, size_t row_count) {
  std::vector<TypeKind> types;
  for (const schema::ColumnData& column : batch.columns()) types.push_back(column.kind);
  schema::ColumnBatchBuilder builder(types);
  std::vector<RowRef> rows(row_count);
  for (size_t index = 0; index < row_count; ++index) rows[index] = {batch.columns().data(), index};
  AppendRows(rows, builder);
  return query::JoinPieces(builder.Finish(), types);
}

}  // namespace nyala::client
