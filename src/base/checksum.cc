#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nyala {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

struct ChecksumBuilder::State {
  XXH3_state_t hash;
};

ChecksumBuilder::ChecksumBuilder(uint64_t seed) : state_(std::make_unique<State>()) {
  XXH3_64bits_reset_withSeed(&state_->hash, seed);
}

ChecksumBuilder::ChecksumBuilder(ChecksumBuilder&&) noexcept = default;
ChecksumBuilder& ChecksumBuilder::operator=(ChecksumBuilder&&) noexcept = default;
ChecksumBuilder::~ChecksumBuilder() = default;

void ChecksumBuilder::Append(std::string_view bytes) {
  XXH3_64bits_update(&state_->hash, bytes.data(), bytes.size());
}

uint64_t ChecksumBuilder::GetChecksum() const { return XXH3_64bits_digest(&state_->hash); }

}  // namespace nyala
