// Immutable, reference-counted bytes.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace nyala {

// A view that keeps its underlying allocation alive. Copies share the bytes, across threads too.
// A small slice retains the whole allocation, so long-lived data is copied out of it.
class SharedBuffer {
 public:
  SharedBuffer() = default;

  explicit SharedBuffer(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }

  SharedBuffer(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  static SharedBuffer CopyFrom(std::string_view bytes) {
    std::shared_ptr<char[]> owner = std::make_shared_for_overwrite<char[]>(bytes.size());
    const std::string_view view(owner.get(), bytes.copy(owner.get(), bytes.size()));
    return {std::move(owner), view};
  }

  // `part` must lie within view().
  SharedBuffer Slice(std::string_view part) const { return {owner_, part}; }

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace nyala
