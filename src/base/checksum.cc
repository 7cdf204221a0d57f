#include "base/checksum.h"

#include "base/checksum_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nyala {
namespace {

// XXH3 uses no vector instructions for short inputs.
bool ShouldUseAvx2([[maybe_unused]] size_t size) {
#ifdef __x86_64__
  return size > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2");
#else
  return false;
#endif
}

}  // namespace

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  if (ShouldUseAvx2(bytes.size())) return ComputeXxh3WithAvx2(bytes.data(), bytes.size(), seed);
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
  if (ShouldUseAvx2(bytes.size()))
    return UpdateXxh3WithAvx2(&state_->hash, bytes.data(), bytes.size());
  XXH3_64bits_update(&state_->hash, bytes.data(), bytes.size());
}

uint64_t ChecksumBuilder::GetChecksum() const { return XXH3_64bits_digest(&state_->hash); }

}  // namespace nyala
