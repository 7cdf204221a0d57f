// Corrects damaged batches. Each method proposes corrections, and the checksums select one.
#pragma once

#include <string>

#include "wal/log_format.h"

namespace nyala::wal {

// Adds `bytes`, which start at `position` of a file, to its parity. Byte i of that is the XOR of
// the batches' bytes whose position is i modulo its size.
void AddToParity(std::string& parity, uint64_t position, std::string_view bytes);

// `bytes` holds whole batches from `position` on, and `syndrome` is the XOR of their file's stored
// and actual parity. Corrects one damaged range of up to 8/9 of that size, or changes nothing. The
// range starts before index `start_limit` of `bytes`, and ends after index `end_limit`.
bool CorrectBurst(std::string& bytes, uint64_t salt, uint64_t position, std::string_view syndrome,
                  size_t start_limit, size_t end_limit);

// `bytes` starts at `position` of a file with `salt`. Corrects up to one bit, and returns whether
// it then starts with a valid batch header.
bool CorrectBatchHeader(std::string& bytes, uint64_t salt, uint64_t position);

// An exhaustive search for a flipped bit is quadratic in the record's size, and takes tens of
// milliseconds at this one.
inline constexpr size_t kMaxCorrectedRecordBytes = 64 * kKiB;

// The state of the searches for flipped bits in the records of one log.
struct BitSearch {
  // That of the current file, or empty. Its set bits are tested first. A flipped bit is among them
  // unless another error has cancelled it.
  std::string syndrome;
  // The other bits are tested only while this is positive. Each failure subtracts the square of the
  // record's size. Each file starts with at least 1.
  int64_t failure_budget = 4 * kMaxCorrectedRecordBytes * kMaxCorrectedRecordBytes;
  uint64_t tested_bit_count = 0;
};

// `bytes` starts with a damaged batch at `position` of a file with `salt`. Corrects up to one bit
// in the header and in each record. Returns whether the batch then passes all of its checksums, two
// of which have 64 bits; otherwise `bytes` is unspecified.
bool CorrectBatch(std::string& bytes, uint64_t salt, uint64_t position, BitSearch& search);

}  // namespace nyala::wal
