#include "wal/error_correction.h"

#include <algorithm>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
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

// `bytes` starts with the record, and ends with its batch.
bool CorrectRecord(std::span<char> bytes, uint64_t salt, LogOffset offset, int64_t& budget_bytes) {
  if (bytes.size() < kRecordHeaderBytes) return false;
  const auto get_size = [&] { return size_t{LoadFixed<uint32_t>(bytes.data())}; };
  const auto is_valid = [&] {
    const std::string_view remaining(bytes.data(), bytes.size());
    return IsRecordValid(remaining.substr(0, kRecordHeaderBytes + get_size()), salt, offset);
  };
  if (CorrectBit(bytes.first(kRecordHeaderBytes), is_valid)) return true;
  const size_t size = get_size();
  if (budget_bytes <= 0 ||
      size > std::min(kMaxCorrectedRecordBytes, bytes.size() - kRecordHeaderBytes)) {
    return false;
  }
  if (CorrectBit(bytes.subspan(kRecordHeaderBytes, size), is_valid)) return true;
  budget_bytes -= static_cast<int64_t>(8 * size * size);
  return false;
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

bool CorrectBurst(std::string& bytes, uint64_t salt, uint64_t position, std::string_view syndrome) {
  const size_t period = syndrome.size();
  const auto invert_errors = [&](size_t start) {
    for (size_t index = start; index < std::min(bytes.size(), start + period); ++index) {
      bytes[index] = static_cast<char>(bytes[index] ^ syndrome[(position + index) % period]);
    }
  };
  for (const size_t phase : ListBurstStarts(syndrome)) {
    for (size_t start = (phase + period - position % period) % period; start < bytes.size();
         start += period) {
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

bool CorrectBatch(std::string& bytes, uint64_t salt, uint64_t position, int64_t& budget_bytes) {
  if (!CorrectBatchHeader(bytes, salt, position)) return false;
  const auto header = LoadFixed<BatchHeader>(bytes.data());
  if (header.payload_bytes > bytes.size() - kBatchHeaderBytes) return false;
  bytes.resize(kBatchHeaderBytes + header.payload_bytes);
  for (size_t index = kBatchHeaderBytes; index < bytes.size();
       index += kRecordHeaderBytes + LoadFixed<uint32_t>(&bytes[index])) {
    if (!CorrectRecord(std::span(bytes).subspan(index), salt, header.offset + index, budget_bytes))
      return false;
  }
  return IsPayloadValid(header, std::string_view(bytes).substr(kBatchHeaderBytes));
}

}  // namespace nyala::wal
