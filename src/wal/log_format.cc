#include "wal/log_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"

namespace nyala::wal {
namespace {

constexpr std::string_view kMagic = "NYALAWAL";
constexpr uint64_t kFormatVersion = 1;
constexpr size_t kChecksumOffsetInFileHeader = kFileHeaderBytes - sizeof(uint64_t);
constexpr uint64_t kMixMultiplier = 0x9e3779b97f4a7c15;

uint64_t ExtendPayloadChecksum(uint64_t checksum, uint64_t contents_hash) {
  return (std::rotl(checksum, 23) ^ contents_hash) * kMixMultiplier;
}

uint64_t ComputeHeaderChecksum(const char* header, uint64_t position) {
  return ComputeChecksum({header, offsetof(BatchHeader, header_checksum)}, position);
}

void StoreBatchHeader(char* target, const BatchHeader& header, uint64_t position) {
  StoreFixed(target, header);
  StoreFixed(target + offsetof(BatchHeader, header_checksum),
             ComputeHeaderChecksum(target, position));
}

// Release 0.3.0 visits padding, and reads it as a server record with one unknown Protobuf field.
std::array<char, kMinPaddingBytes> EncodePaddingPrefix(size_t size) {
  const size_t zero_count = size - kMinPaddingBytes;
  return {'\x01', '\xfa', '\x7f', static_cast<char>(zero_count | 0x80),
          static_cast<char>(zero_count >> 7)};
}

}  // namespace

// The salt is mixed in afterwards, because XXH3 with a seed derives a 192-byte secret per call.
uint32_t ComputeRecordChecksum(uint64_t contents_hash, uint64_t salt, LogOffset offset) {
  return ((contents_hash ^ salt) + offset) * kMixMultiplier >> 32;
}

std::string EncodePadding(size_t size) {
  std::string contents(size, '\0');
  std::ranges::copy(EncodePaddingPrefix(size), contents.begin());
  return contents;
}

bool IsPadding(std::string_view contents) {
  return contents.size() >= kMinPaddingBytes &&
         std::ranges::equal(contents.substr(0, kMinPaddingBytes),
                            EncodePaddingPrefix(contents.size()));
}

std::string EncodeFileHeader(const LogFile& file) {
  std::string bytes(kMagic);
  AppendFixed(bytes, kFormatVersion);
  AppendFixed(bytes, file.sequence);
  AppendFixed(bytes, file.salt);
  bytes.resize(kChecksumOffsetInFileHeader);
  AppendFixed(bytes, ComputeChecksum(bytes));
  return bytes;
}

absl::StatusOr<uint64_t> DecodeFileHeader(std::string_view bytes, uint64_t expected_sequence) {
  if (bytes.size() != kFileHeaderBytes || !bytes.starts_with(kMagic) ||
      LoadFixed<uint64_t>(bytes.data() + kChecksumOffsetInFileHeader) !=
          ComputeChecksum(bytes.substr(0, kChecksumOffsetInFileHeader))) {
    return absl::DataLossError("the file header is damaged");
  }
  ByteReader reader(bytes.substr(kMagic.size()));
  if (const auto version = reader.ReadFixed<uint64_t>(); version != kFormatVersion) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the format version is %d, and this build reads only version %d; use the "
                        "release that wrote it",
                        version, kFormatVersion));
  }
  if (const auto sequence = reader.ReadFixed<uint64_t>(); sequence != expected_sequence) {
    return absl::DataLossError(absl::StrFormat("the header is that of file %d", sequence));
  }
  return reader.ReadFixed<uint64_t>();
}

void SealBatch(const LogFile& file, LogOffset offset, uint64_t retained_sequence,
               std::string& batch) {
  BatchHeader header{file.salt, offset, batch.size() - kBatchHeaderBytes, retained_sequence};
  for (size_t index = kBatchHeaderBytes; index < batch.size();) {
    char* record = batch.data() + index;
    const auto size = LoadFixed<uint32_t>(record);
    const uint64_t hash = ComputeChecksum({record + kRecordHeaderBytes, size});
    StoreFixed(record + sizeof(size), ComputeRecordChecksum(hash, file.salt, offset + index));
    header.payload_checksum = ExtendPayloadChecksum(header.payload_checksum, hash);
    index += kRecordHeaderBytes + size;
  }
  StoreBatchHeader(batch.data(), header, file.GetPosition(offset));
}

std::string EncodeSyncMarker(const LogFile& file, LogOffset offset, uint64_t parity_bytes) {
  std::string bytes(kBatchHeaderBytes, '\0');
  StoreBatchHeader(bytes.data(), {file.salt, offset, BatchHeader::kSyncMarker, parity_bytes},
                   file.GetPosition(offset));
  return bytes;
}

std::string EncodeAnnotation(std::string_view contents, uint64_t salt, uint64_t marker_position) {
  std::string bytes;
  if (contents.empty()) return bytes;
  AppendFixed(bytes, ComputeChecksum(contents, salt + marker_position));
  AppendLengthPrefixed(bytes, contents);
  return bytes;
}

std::string_view DecodeAnnotation(std::string_view bytes, uint64_t salt, uint64_t marker_position) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view contents = reader.ReadLengthPrefixed();
  return reader.ok() && checksum == ComputeChecksum(contents, salt + marker_position) ? contents
                                                                                      : "";
}

std::optional<BatchHeader> DecodeBatchHeader(std::string_view bytes, uint64_t salt,
                                             uint64_t position) {
  if (bytes.size() < kBatchHeaderBytes) return std::nullopt;
  const auto header = LoadFixed<BatchHeader>(bytes.data());
  if (header.salt != salt ||
      header.header_checksum != ComputeHeaderChecksum(bytes.data(), position)) {
    return std::nullopt;
  }
  return header;
}

bool IsPayloadValid(const BatchHeader& header, std::string_view payload) {
  if (payload.size() != header.payload_bytes) return false;
  uint64_t payload_checksum = 0;
  LogOffset offset = header.offset + kBatchHeaderBytes;
  for (ByteReader reader(payload); !reader.empty();) {
    const auto size = reader.ReadFixed<uint32_t>();
    const auto checksum = reader.ReadFixed<uint32_t>();
    const uint64_t hash = ComputeChecksum(reader.ReadBytes(size));
    if (!reader.ok() || checksum != ComputeRecordChecksum(hash, header.salt, offset)) return false;
    payload_checksum = ExtendPayloadChecksum(payload_checksum, hash);
    offset += kRecordHeaderBytes + size;
  }
  return payload_checksum == header.payload_checksum;
}

absl::Status VisitRecords(const BatchHeader& header, std::string_view payload,
                          WriteAheadLog::RecordVisitor visit_record) {
  for (size_t index = 0; index < payload.size();) {
    const auto size = LoadFixed<uint32_t>(payload.data() + index);
    const std::string_view contents = payload.substr(index + kRecordHeaderBytes, size);
    if (!IsPadding(contents)) {
      NYALA_RETURN_IF_ERROR(
          visit_record({header.offset + kBatchHeaderBytes + index, size}, contents));
    }
    index += kRecordHeaderBytes + size;
  }
  return absl::OkStatus();
}

bool IsRecordValid(std::string_view bytes, uint64_t salt, LogOffset offset) {
  ByteReader reader(bytes);
  const auto size = reader.ReadFixed<uint32_t>();
  const auto checksum = reader.ReadFixed<uint32_t>();
  return reader.ok() && size == reader.remaining().size() &&
         checksum == ComputeRecordChecksum(ComputeChecksum(reader.remaining()), salt, offset);
}

}  // namespace nyala::wal
