#include "wal/error_correction.h"

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/bit_flip_hasher.h"
#include "base/coding.h"

namespace nyala::wal {
namespace {

// Inverts the one bit of `bytes`, if any is needed, that makes `is_valid` true.
bool CorrectBit(std::span<char> bytes, absl::FunctionRef<bool()> is_valid) {
  if (is_valid()) return true;
  for (char& byte : bytes) {
    const char original = byte;
    for (int bit = 0; bit < 8; ++bit) {
      byte = static_cast<char>(original ^ (1 << bit));
      if (is_valid()) return true;
    }
    byte = original;
  }
  return false;
}

// `contents` starts at `position` of its file.
bool CorrectContents(std::span<char> contents, uint64_t position, BitSearch& search,
                     absl::FunctionRef<bool(uint64_t hash)> is_hash_valid) {
  BitFlipHasher hasher({contents.data(), contents.size()});
  const std::string_view syndrome =
      search.syndrome.empty() ? std::string_view("\0", 1) : search.syndrome;
  const auto test_bits = [&](bool is_set_in_syndrome) {
    for (size_t index = 0, phase = position % syndrome.size(); index < contents.size(); ++index) {
      auto mask = static_cast<uint8_t>(is_set_in_syndrome ? syndrome[phase] : ~syndrome[phase]);
      for (; mask != 0; mask &= mask - 1) {
        const int bit_index = std::countr_zero(mask);
        ++search.tested_bit_count;
        if (!is_hash_valid(hasher.ComputeFlippedChecksum(index, bit_index))) continue;
        contents[index] = static_cast<char>(contents[index] ^ (1 << bit_index));
        return true;
      }
      if (++phase == syndrome.size()) phase = 0;
    }
    return false;
  };
  if (test_bits(/*is_set_in_syndrome=*/true)) return true;
  if (search.failure_budget <= 0) return false;
  if (test_bits(/*is_set_in_syndrome=*/false)) return true;
  search.failure_budget -= std::ssize(contents) * std::ssize(contents);
  return false;
}

// `bytes` starts with the record, at `offset` of the log and `position` of its file, and ends with
// its batch.
bool CorrectRecord(std::span<char> bytes, uint64_t salt, LogOffset offset, uint64_t position,
                   BitSearch& search) {
  if (bytes.size() < kRecordHeaderBytes) return false;
  const auto get_size = [&] { return size_t{LoadFixed<uint32_t>(bytes.data())}; };
  const auto is_valid = [&] {
    const std::string_view remaining(bytes.data(), bytes.size());
    return IsRecordValid(remaining.substr(0, kRecordHeaderBytes + get_size()), salt, offset);
  };
  if (CorrectBit(bytes.first(kRecordHeaderBytes), is_valid)) return true;
  const size_t size = get_size();
  if (size > std::min(kMaxCorrectedRecordBytes, bytes.size() - kRecordHeaderBytes)) return false;
  const auto checksum = LoadFixed<uint32_t>(bytes.data() + sizeof(uint32_t));
  return CorrectContents(
      bytes.subspan(kRecordHeaderBytes, size), position + kRecordHeaderBytes, search,
      [&](uint64_t hash) { return ComputeRecordChecksum(hash, salt, offset) == checksum; });
}

bool AreBatchesValid(std::string_view bytes, uint64_t salt, uint64_t position) {
  for (size_t index = 0; index < bytes.size();) {
    const auto header = DecodeBatchHeader(bytes.substr(index), salt, position + index);
    index += kBatchHeaderBytes;
    if (!header || !IsPayloadValid(*header, bytes.substr(index, header->payload_bytes)))
      return false;
    index += header->payload_bytes;
  }
  return true;
}

// The syndrome is the error pattern, wrapped around. So a burst starts after a long run of zeros.
std::vector<size_t> ListBurstStarts(std::string_view syndrome) {
  std::vector<size_t> indexes;
  size_t zero_count = syndrome.size() - 1 - syndrome.find_last_not_of('\0');
  for (size_t index = 0; index < syndrome.size(); ++index) {
    if (syndrome[index] != 0 && zero_count >= syndrome.size() / 9) indexes.push_back(index);
    zero_count = syndrome[index] == 0 ? zero_count + 1 : 0;
  }
  return indexes;
}

}  // namespace

void AddToParity(std::string& parity, uint64_t position, std::string_view bytes) {
  if (parity.empty()) return;
  for (size_t start = position % parity.size(); !bytes.empty(); start = 0) {
    const size_t count = std::min(bytes.size(), parity.size() - start);
    char* target = parity.data() + start;
    size_t index = 0;
    using Lanes = uint64_t __attribute__((vector_size(16)));
#pragma GCC unroll 4
    for (; index + sizeof(Lanes) <= count; index += sizeof(Lanes)) {
      StoreFixed(target + index,
                 LoadFixed<Lanes>(target + index) ^ LoadFixed<Lanes>(&bytes[index]));
    }
    for (; index < count; ++index) target[index] = static_cast<char>(target[index] ^ bytes[index]);
    bytes.remove_prefix(count);
  }
}

bool CorrectBurst(std::string& bytes, uint64_t salt, uint64_t position, std::string_view syndrome,
                  size_t start_limit, size_t end_limit) {
  const size_t period = syndrome.size();
  const auto invert_errors = [&](size_t start) {
    for (size_t index = start; index < std::min(bytes.size(), start + period); ++index) {
      bytes[index] = static_cast<char>(bytes[index] ^ syndrome[(position + index) % period]);
    }
  };
  for (const size_t phase : ListBurstStarts(syndrome)) {
    for (size_t start = (phase + period - position % period) % period; start < start_limit;
         start += period) {
      if (start + period <= end_limit) continue;
      invert_errors(start);
      if (AreBatchesValid(bytes, salt, position)) return true;
      invert_errors(start);
    }
  }
  return false;
}

bool CorrectBatchHeader(std::string& bytes, uint64_t salt, uint64_t position) {
  return bytes.size() >= kBatchHeaderBytes &&
         CorrectBit(std::span(bytes).first(kBatchHeaderBytes),
                    [&] { return DecodeBatchHeader(bytes, salt, position).has_value(); });
}

bool CorrectBatch(std::string& bytes, uint64_t salt, uint64_t position, BitSearch& search) {
  if (!CorrectBatchHeader(bytes, salt, position)) return false;
  const auto header = LoadFixed<BatchHeader>(bytes.data());
  if (header.payload_bytes > bytes.size() - kBatchHeaderBytes) return false;
  bytes.resize(kBatchHeaderBytes + header.payload_bytes);
  for (size_t index = kBatchHeaderBytes; index < bytes.size();
       index += kRecordHeaderBytes + LoadFixed<uint32_t>(&bytes[index])) {
    if (!CorrectRecord(std::span(bytes).subspan(index), salt, header.offset + index,
                       position + index, search)) {
      return false;
    }
  }
  return IsPayloadValid(header, std::string_view(bytes).substr(kBatchHeaderBytes));
}

}  // namespace nyala::wal
