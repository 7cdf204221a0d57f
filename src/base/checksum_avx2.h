// XXH3 compiled for AVX2, with the same results. Only checksum.cc calls these functions, and only
// if the processor supports them.
#pragma once

#include <cstddef>
#include <cstdint>

namespace nyala {

uint64_t ComputeXxh3WithAvx2(const char* bytes, size_t size, uint64_t seed);

// `state` is an XXH3_state_t, which is a distinct type in each file that inlines xxHash.
void UpdateXxh3WithAvx2(void* state, const char* bytes, size_t size);

}  // namespace nyala
