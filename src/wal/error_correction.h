// Corrects damaged batches. Each method proposes corrections, and the checksums select one.
#pragma once

#include <string>

#include "wal/log_format.h"

namespace nyala::wal {

// Adds `bytes`, which start at `position` of a file, to its parity. Byte i of that is the XOR of
// the batches' bytes whose position is i modulo its size.
void AddToParity(std::string& parity, uint64_t position, std::string_view bytes);

// `bytes` holds whole batches from `position` on, and `syndrome` is the XOR of their file's stored
// and actual parity. Corrects one damaged range of up to 8/9 of that size, or changes nothing.
bool CorrectBurst(std::string& bytes, uint64_t salt, uint64_t position, std::string_view syndrome);

// `bytes` starts at `position` of a file with `salt`. Corrects up to one bit, and returns whether
// it then starts with a valid batch header.
bool CorrectBatchHeader(std::string& bytes, uint64_t salt, uint64_t position);

// The search for a flipped bit hashes a record once per bit, which takes up to a few seconds at
// this size.
inline constexpr size_t kMaxCorrectedRecordBytes = 64 * kKiB;

// `bytes` starts with a damaged batch at `position` of a file with `salt`. Corrects up to one bit
// in the header and in each record. Returns whether the batch then passes all of its checksums, two
// of which have 64 bits; otherwise `bytes` is unspecified. Subtracts the bytes that a failed search
// has hashed from `budget_bytes`, and searches no record unless that is positive.
bool CorrectBatch(std::string& bytes, uint64_t salt, uint64_t position, int64_t& budget_bytes);

}  // namespace nyala::wal
