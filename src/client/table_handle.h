// The part of an open table that threads other than the loop may read.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "absl/status/status.h"
#include "nyala/types.h"

namespace nyala::client {

template <typename Value>
class Synchronized {
 public:
  explicit Synchronized(Value value) : value_(std::move(value)) {}

  Value GetValue() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  void SetValue(Value value) {
    const std::lock_guard lock(mutex_);
    value_ = std::move(value);
  }

 private:
  mutable std::mutex mutex_;
  Value value_;
};

// A core has one per table, and keeps it up to date.
using SharedDescription = std::shared_ptr<Synchronized<TableDescriptionRef>>;

// Thread-safe. The result of one call that opens or creates a table under `name`.
class TableHandle : public std::enable_shared_from_this<TableHandle> {
 public:
  TableHandle(SharedDescription description, std::string name)
      : id_(description->GetValue()->id),
        description_(std::move(description)),
        name_(std::move(name)) {}

  TableId id() const { return id_; }
  const SharedDescription& shared_description() const { return description_; }
  TableDescriptionRef GetDescription() const { return description_->GetValue(); }

  // The name by which the handle's user knows the table. Only a rename through this handle sets it.
  std::string GetName() const { return name_.GetValue(); }
  void SetName(std::string name) const { name_.SetValue(std::move(name)); }

  // Fails if `table` shows that another table has taken the handle's name.
  absl::Status CheckName(const TableDescription& table) const;

 private:
  const TableId id_;
  const SharedDescription description_;
  mutable Synchronized<std::string> name_;
};

using TableHandleRef = std::shared_ptr<TableHandle>;

}  // namespace nyala::client
