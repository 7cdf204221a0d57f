// The part of an open table that threads other than the loop may read.
#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "nyala/types.h"

namespace nyala::client {

// Thread-safe. A core has one handle per table, and keeps its description up to date.
class TableHandle : public std::enable_shared_from_this<TableHandle> {
 public:
  explicit TableHandle(TableDescriptionRef description)
      : id_(description->id), description_(std::move(description)) {}

  TableId id() const { return id_; }

  TableDescriptionRef GetDescription() const {
    const std::lock_guard lock(mutex_);
    return description_;
  }

  void SetDescription(TableDescriptionRef description) {
    const std::lock_guard lock(mutex_);
    description_ = std::move(description);
  }

 private:
  const TableId id_;
  mutable std::mutex mutex_;
  TableDescriptionRef description_;
};

using TableHandleRef = std::shared_ptr<TableHandle>;

}  // namespace nyala::client
