// The file format of docs/formats/wal.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "wal/write_ahead_log.h"

namespace nyala::wal {

inline constexpr uint64_t kFirstFileSequence = 1;
inline constexpr uint64_t kFileHeaderBytes = 512;
inline constexpr LogOffset kFirstLogOffset = kFileHeaderBytes;
inline constexpr size_t kBatchHeaderBytes = 48;
inline constexpr size_t kRecordHeaderBytes = 8;

// One use of a file. A recycled file gets a new sequence number and salt.
struct LogFile {
  uint64_t sequence = 0;
  uint64_t salt = 0;
  LogOffset start_offset = 0;  // Of its first batch. Not in the file header.

  uint64_t GetPosition(LogOffset offset) const { return offset - start_offset + kFileHeaderBytes; }
};

// The low bit keeps the search for a salt from stopping at every prewritten zero.
inline uint64_t GenerateSalt(Random& random) { return random.GenerateUint64() | 1; }

std::string EncodeFileHeader(const LogFile& file);

// Returns the salt. Gives DataLoss, or FailedPrecondition for an unknown version.
absl::StatusOr<uint64_t> DecodeFileHeader(std::string_view bytes, uint64_t expected_sequence);

// A batch is what one sync writes. A valid header proves that all earlier batches were synced.
struct BatchHeader {
  // The `payload_bytes` of a sync marker: a header without a batch, which the next batch replaces.
  static constexpr uint64_t kSyncMarker = UINT64_MAX;

  uint64_t salt = 0;
  LogOffset offset = 0;
  uint64_t payload_bytes = 0;
  // The oldest file that had not been released. In a marker, the size of the parity that follows.
  uint64_t retained_sequence = 0;
  uint64_t payload_checksum = 0;
  uint64_t header_checksum = 0;  // Covers the header's position in its file too.
};
static_assert(sizeof(BatchHeader) == kBatchHeaderBytes);

// Fills in the header and the record checksums of `batch`, which holds kBatchHeaderBytes of space
// and then records whose sizes are set.
void SealBatch(const LogFile& file, LogOffset offset, uint64_t retained_sequence,
               std::string& batch);

std::string EncodeSyncMarker(const LogFile& file, LogOffset offset, uint64_t parity_bytes);

// An annotation follows both copies of the marker at `marker_position`. An empty one has no bytes.
std::string EncodeAnnotation(std::string_view contents, uint64_t salt, uint64_t marker_position);
// Returns an empty string unless `bytes` starts with a valid annotation.
std::string_view DecodeAnnotation(std::string_view bytes, uint64_t salt, uint64_t marker_position);

// `bytes` starts at `position` of a file with `salt`.
std::optional<BatchHeader> DecodeBatchHeader(std::string_view bytes, uint64_t salt,
                                             uint64_t position);

// The contents of a record that only fills a batch, and is not visited. `size` is at least
// kMinPaddingBytes, and below 16 KiB.
inline constexpr size_t kMinPaddingBytes = 5;
std::string EncodePadding(size_t size);
bool IsPadding(std::string_view contents);

bool IsPayloadValid(const BatchHeader& header, std::string_view payload);

// `payload` must be valid. Skips padding.
absl::Status VisitRecords(const BatchHeader& header, std::string_view payload,
                          WriteAheadLog::RecordVisitor visit_record);

uint32_t ComputeRecordChecksum(uint64_t contents_hash, uint64_t salt, LogOffset offset);

// `bytes` is the header and the contents of the record at `offset`.
bool IsRecordValid(std::string_view bytes, uint64_t salt, LogOffset offset);

}  // namespace nyala::wal
