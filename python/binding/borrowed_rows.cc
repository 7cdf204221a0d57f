#include "borrowed_rows.h"

#include <atomic>
#include <memory>
#include <utility>

namespace nyala::python {
namespace {

struct BorrowedRows {
  RowBatch rows;
  BorrowedRows* next = nullptr;
};

// A stack without a lock, which fork() could copy in its held state.
std::atomic<BorrowedRows*> unused_rows = nullptr;

}  // namespace

RowBatch BorrowRows(RowBatch rows) {
  auto* borrowed = new BorrowedRows{std::move(rows)};
  return RowBatch({&borrowed->rows.source(), [borrowed](const client::RowSource* /*source*/) {
                     borrowed->next = unused_rows.load();
                     while (!unused_rows.compare_exchange_weak(borrowed->next, borrowed)) {
                     }
                   }});
}

void ReleaseUnusedRows() {
  for (BorrowedRows* borrowed = unused_rows.exchange(nullptr); borrowed != nullptr;) {
    delete std::exchange(borrowed, borrowed->next);
  }
}

}  // namespace nyala::python
