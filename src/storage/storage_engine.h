// What the tablet stores of one server share: the memtable budget, the cache, and the scheduling of
// flushes and compactions.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/ids.h"
#include "runtime/runtime.h"
#include "schema/schema.h"
#include "storage/extent_store.h"
#include "storage/storage_options.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

// Used on the loop only. It is destroyed after its stores, and after the executor has stopped.
class StorageEngine {
 public:
  // `get_server_timestamp` reads the wall clock, from which history retention is measured. The
  // destructors of the engine and its stores use neither it nor `extent_store`.
  static std::unique_ptr<StorageEngine> Create(
      const Runtime& runtime, const StorageOptions& options, ExtentStore& extent_store,
      absl::AnyInvocable<Timestamp()> get_server_timestamp);

  virtual ~StorageEngine() = default;

  // Restores a store without reading an extent. An empty `snapshot` gives an empty store, and a
  // malformed one DataLoss. `listener` outlives the store.
  virtual absl::StatusOr<std::unique_ptr<TabletStore>> OpenTabletStore(
      schema::SchemaRef schema, const TabletStoreOptions& options, TabletStoreListener& listener,
      StoreSnapshot snapshot) = 0;

  // Includes the memtables that are being flushed.
  virtual uint64_t GetMemtableBytes() const = 0;

  // Whether a flush has written nothing for seconds.
  virtual bool IsFlushHung() const = 0;

  // While true, flushes lag behind writes, and new writes should be delayed or refused.
  virtual bool IsOverMemoryBudget() const = 0;

  // A further quarter of the budget is for small writes and for followers, which should not wait
  // behind the bulk writes that are being delayed.
  virtual bool IsOverMemoryReserve() const = 0;

  // Ignores SetBudgetPercent(), so that only a backlog of compressed commands or a very large
  // write makes it true.
  virtual bool IsOverTwiceMemoryBudget() const = 0;

  // While true, a store has several times `max_live_segment_count` and is being compacted. Only a
  // leader paces its writes, so followers should then wait before they apply more.
  virtual bool IsOverSegmentLimit() const = 0;

  // `callback` runs, on any thread, whenever memtables were freed. Set before the first
  // store is opened.
  virtual void SetMemoryReleaseCallback(std::function<void()> callback) = 0;

  // Scales the memtable budget and the cache, between 1 and 100.
  virtual void SetBudgetPercent(uint32_t percent) = 0;
};

}  // namespace nyala::storage
