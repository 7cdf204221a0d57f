#include "tserver/write/packed_retry_records.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/coding.h"

namespace nyala::tserver {
namespace {

// Zigzag encoding, so that a small negative difference has a short varint too.
uint64_t EncodeDifference(uint64_t difference) {
  return (difference << 1) ^ (0 - (difference >> 63));
}

uint64_t DecodeDifference(uint64_t encoded) { return (encoded >> 1) ^ (0 - (encoded & 1)); }

}  // namespace

PackedRetryRecords::~PackedRetryRecords() {
  VisitEntries([&](const Entry& entry) { writers_.RemovePackedRecord(entry.writer_number); });
  writers_.AddRecordBytes(-counted_bytes_);
}

void PackedRetryRecords::AddEntries(std::vector<Entry> entries) {
  std::ranges::sort(entries, {}, &Entry::timestamp);
  for (const Entry& entry : entries) {
    AppendVarint(bytes_, EncodeDifference(entry.writer_number - last_entry_.writer_number),
                 EncodeDifference(entry.timestamp - last_entry_.timestamp), entry.sequence_number);
    last_entry_ = entry;
  }
  entry_count_ += entries.size();
  bytes_.shrink_to_fit();
  const auto byte_count = static_cast<int64_t>(sizeof(*this) + bytes_.size());
  writers_.AddRecordBytes(byte_count - std::exchange(counted_bytes_, byte_count));
}

void PackedRetryRecords::VisitEntries(absl::FunctionRef<void(const Entry&)> visitor) const {
  Entry entry;
  for (ByteReader reader(bytes_); !reader.empty();) {
    entry.writer_number += DecodeDifference(reader.ReadVarint());
    entry.timestamp += DecodeDifference(reader.ReadVarint());
    entry.sequence_number = reader.ReadVarint();
    visitor(entry);
  }
}

const RetryRecord* PackedRetryRecords::FindRecord(WriterId writer_id) {
  const uint64_t writer_number = writers_.FindWriterNumber(writer_id);
  if (writer_number == 0) return nullptr;
  const Timestamp issue_timestamp = writers_.FindPackedWriter(writer_number).issue_timestamp;
  const RetryRecord* record = nullptr;
  VisitEntries([&](const Entry& entry) {
    if (entry.writer_number != writer_number) return;
    found_record_ = {entry.sequence_number, issue_timestamp, entry.timestamp};
    record = &found_record_;
  });
  return record;
}

std::vector<PackedRetryRecords::Entry> PackedRetryRecords::ListCurrentEntries(
    absl::FunctionRef<void(const Entry&)> on_obsolete) const {
  std::vector<Entry> entries;
  entries.reserve(entry_count_);
  absl::flat_hash_map<uint64_t, size_t> indexes_by_writer_number(entry_count_);
  VisitEntries([&](const Entry& entry) {
    const WriteIdentity writer = writers_.FindPackedWriter(entry.writer_number);
    if (!writer.writer_id || entry.sequence_number < writer.watermark) return on_obsolete(entry);
    const auto [index, is_new] =
        indexes_by_writer_number.emplace(entry.writer_number, entries.size());
    is_new ? entries.push_back(entry) : on_obsolete(std::exchange(entries[index->second], entry));
  });
  return entries;
}

void PackedRetryRecords::VisitRecords(
    absl::FunctionRef<void(WriterId, RetryRecord)> visitor) const {
  for (const Entry& entry : ListCurrentEntries([](const Entry& /*entry*/) {})) {
    const WriteIdentity writer = writers_.FindPackedWriter(entry.writer_number);
    visitor(writer.writer_id, {entry.sequence_number, writer.issue_timestamp, entry.timestamp});
  }
}

void PackedRetryRecords::Compact() {
  std::vector<Entry> entries = ListCurrentEntries(
      [&](const Entry& entry) { writers_.RemovePackedRecord(entry.writer_number); });
  if (entries.size() == entry_count_) return;
  bytes_.clear();
  last_entry_ = {};
  entry_count_ = 0;
  AddEntries(std::move(entries));
}

}  // namespace nyala::tserver
