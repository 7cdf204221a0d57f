#include "storage/zero_filling_extent.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/check.h"

namespace nyala::storage {
namespace {

constexpr int kMaxAttemptCountPerBlock = 32;
// The read of a bad sector can stall its disk for seconds, so time bounds the retries too.
constexpr Duration kRetryTimeout = 1s;

class ZeroFillingExtent final : public Extent {
 public:
  ZeroFillingExtent(ExtentRef extent, const Clock& clock,
                    std::shared_ptr<std::atomic<bool>> has_filled_block)
      : extent_(std::move(extent)), clock_(clock), has_filled_block_(std::move(has_filled_block)) {}

  const ExtentLocation& location() const override { return extent_->location(); }

  absl::Status Read(uint64_t offset, std::span<char> target, CacheMode mode) const override {
    const MonotonicTime deadline = clock_.GetMonotonicTime() + kRetryTimeout;
    absl::Status status = extent_->Read(offset, target, mode);
    if (!absl::IsDataLoss(status)) return status;
    while (!target.empty()) {
      const uint64_t size = std::min<uint64_t>(
          target.size(), kDeviceBlockBytes - (location().offset + offset) % kDeviceBlockBytes);
      NYALA_RETURN_IF_ERROR(ReadBlock(offset, target.first(size), deadline));
      offset += size;
      target = target.subspan(size);
    }
    return absl::OkStatus();
  }

 private:
  absl::Status ReadBlock(uint64_t offset, std::span<char> target, MonotonicTime deadline) const {
    for (int count = 0; count < kMaxAttemptCountPerBlock; ++count) {
      absl::Status status = extent_->Read(offset, target, GetSinglePassCacheMode(*extent_));
      if (!absl::IsDataLoss(status)) return status;
      if (clock_.GetMonotonicTime() >= deadline) break;
    }
    std::ranges::fill(target, 0);
    if (has_filled_block_) *has_filled_block_ = true;
    return absl::OkStatus();
  }

  const ExtentRef extent_;
  const Clock& clock_;
  const std::shared_ptr<std::atomic<bool>> has_filled_block_;
};

}  // namespace

ExtentRef MakeZeroFillingExtent(ExtentRef extent, const Clock& clock,
                                std::shared_ptr<std::atomic<bool>> has_filled_block) {
  return std::make_shared<ZeroFillingExtent>(std::move(extent), clock, std::move(has_filled_block));
}

}  // namespace nyala::storage
