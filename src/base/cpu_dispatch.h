// Run-time selection of the vector instructions for auto-vectorized loops.
#pragma once

// Compiles a function, with everything that it calls inlined, once per instruction set. The dynamic
// loader selects one, which happens before ThreadSanitizer's run-time library is ready.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define NYALA_VECTORIZED \
  [[gnu::flatten, gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define NYALA_VECTORIZED
#endif
