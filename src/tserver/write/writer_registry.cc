#include "tserver/write/writer_registry.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/coding.h"

namespace nyala::tserver {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr int64_t kBytesPerWriter = 64;  // With the hash table's unused slots.
constexpr int64_t kBytesPerPackedWriter = 48;
constexpr int64_t kBytesPerPackedRecord = 8;  // An estimate.

}  // namespace

bool WriterRegistry::IsExpired(WriterId writer_id, uint64_t sequence_number,
                               Timestamp issue_timestamp) const {
  if (issue_timestamp < retry_floor_) return true;
  const auto writer = writers_.find(writer_id);
  return writer != writers_.end() && sequence_number < writer->second.watermark;
}

void WriterRegistry::NoteWrite(const WriteIdentity& identity) {
  Writer& writer = writers_[identity.writer_id];
  writer.watermark = std::max(writer.watermark, identity.watermark);
  writer.max_issue_timestamp = std::max(writer.max_issue_timestamp, identity.issue_timestamp);
  writer.idle_since = MonotonicTime::max();
  ++change_count_;
}

void WriterRegistry::ExpireWriters(MonotonicTime now, Duration lifetime) {
  for (auto& [writer_id, writer] : writers_) {
    writer.idle_since = std::min(writer.idle_since, now);
    if (now - writer.idle_since >= lifetime) {
      retry_floor_ = std::max(retry_floor_, writer.max_issue_timestamp + 1);
    }
  }
  const size_t erased_count = absl::erase_if(writers_, [&](const auto& entry) {
    if (entry.second.max_issue_timestamp >= retry_floor_) return false;
    packed_writers_.erase(entry.second.number);
    return true;
  });
  if (erased_count == 0) return;
  writers_.rehash(0);
  packed_writers_.rehash(0);
  ++change_count_;
}

void WriterRegistry::ExpireLargestRecords(const RecordTotalsByWriter& totals, int64_t byte_count,
                                          MonotonicTime now, Timestamp timestamp,
                                          Duration min_age) {
  std::vector<std::pair<double, WriterId>> candidates;
  for (const auto& [writer_id, writer] : writers_) {
    const auto total = totals.find(writer_id);
    if (total == totals.end()) continue;
    // The idle time starts again when a log is replayed, and the timestamps can stand still.
    const Duration age =
        std::max(now - std::min(now, writer.idle_since),
                 Duration(timestamp - std::min(timestamp, writer.max_issue_timestamp)));
    if (age < min_age) continue;
    candidates.emplace_back(
        static_cast<double>(total->second.byte_count) * static_cast<double>(age.count()),
        writer_id);
  }
  std::ranges::sort(candidates, std::greater());
  for (const auto& [cost, writer_id] : candidates) {
    if (byte_count <= 0) return;
    const RecordTotals& total = totals.at(writer_id);
    uint64_t& watermark = writers_.at(writer_id).watermark;
    watermark = std::max(watermark, total.max_sequence_number + 1);
    byte_count -= total.byte_count;
    ++change_count_;
  }
}

uint64_t WriterRegistry::AddPackedRecord(WriterId writer_id, uint64_t sequence_number) {
  ++packed_record_count_;
  const auto writer = writers_.find(writer_id);
  if (writer == writers_.end()) return 0;
  uint64_t& number = writer->second.number;
  if (number == 0) number = ++last_writer_number_;
  PackedWriter& packed = packed_writers_[number];
  packed = {writer_id, packed.record_count + 1,
            std::max(packed.max_sequence_number, sequence_number)};
  return number;
}

void WriterRegistry::RemovePackedRecord(uint64_t writer_number) {
  --packed_record_count_;
  const auto packed = packed_writers_.find(writer_number);
  if (packed == packed_writers_.end() || --packed->second.record_count > 0) return;
  writers_.at(packed->second.writer_id).number = 0;
  packed_writers_.erase(packed);
}

uint64_t WriterRegistry::FindWriterNumber(WriterId writer_id) const {
  const auto entry = writers_.find(writer_id);
  if (entry == writers_.end() || entry->second.number == 0) return 0;
  const Writer& writer = entry->second;
  return packed_writers_.at(writer.number).max_sequence_number < writer.watermark ? 0
                                                                                  : writer.number;
}

WriteIdentity WriterRegistry::FindPackedWriter(uint64_t writer_number) const {
  const auto packed = packed_writers_.find(writer_number);
  if (packed == packed_writers_.end()) return {};
  const Writer& writer = writers_.at(packed->second.writer_id);
  return {.writer_id = packed->second.writer_id,
          .watermark = writer.watermark,
          .issue_timestamp = writer.max_issue_timestamp};
}

int64_t WriterRegistry::AddPackedTotals(RecordTotalsByWriter& totals) const {
  int64_t expired_count = packed_record_count_;
  for (const auto& [number, packed] : packed_writers_) {
    if (FindWriterNumber(packed.writer_id) == 0) continue;
    expired_count -= packed.record_count;
    RecordTotals& total = totals[packed.writer_id];
    total.byte_count += packed.record_count * kBytesPerPackedRecord;
    total.max_sequence_number = std::max(total.max_sequence_number, packed.max_sequence_number);
  }
  return expired_count * kBytesPerPackedRecord;
}

void WriterRegistry::RaiseRetryFloor(Timestamp timestamp) {
  retry_floor_ = std::max(retry_floor_, timestamp);
  ++change_count_;
}

std::string WriterRegistry::Encode() const {
  std::vector<std::pair<WriterId, Writer>> writers(writers_.begin(), writers_.end());
  std::ranges::sort(writers, {}, &std::pair<WriterId, Writer>::first);
  std::string bytes;
  AppendVarint(bytes, kFormatVersion, retry_floor_, writers.size());
  for (const auto& [writer_id, writer] : writers) {
    AppendFixed(bytes, writer_id.value());
    AppendFixed(bytes, writer.max_issue_timestamp);
    AppendVarint(bytes, writer.watermark);
  }
  return bytes;
}

absl::Status WriterRegistry::Merge(std::string_view bytes) {
  if (bytes.empty()) return absl::OkStatus();
  ByteReader reader(bytes);
  if (reader.ReadVarint() != kFormatVersion) reader.MarkFailed();
  const Timestamp retry_floor = reader.ReadVarint();
  std::vector<WriteIdentity> identities(reader.ReadCount());
  for (WriteIdentity& identity : identities) {
    identity.writer_id = WriterId(reader.ReadFixed<uint64_t>());
    identity.issue_timestamp = reader.ReadFixed<uint64_t>();
    identity.watermark = reader.ReadVarint();
  }
  if (!reader.ok() || !reader.empty()) {
    return absl::DataLossError("the writers' watermarks are malformed");
  }
  retry_floor_ = std::max(retry_floor_, retry_floor);
  for (const WriteIdentity& identity : identities) NoteWrite(identity);
  ++change_count_;
  return absl::OkStatus();
}

int64_t WriterRegistry::GetMemoryBytes() const {
  return record_bytes_ + GetWriterBytes() + std::ssize(packed_writers_) * kBytesPerPackedWriter;
}

int64_t WriterRegistry::GetWriterBytes() const {
  return static_cast<int64_t>(writers_.size()) * kBytesPerWriter;
}

}  // namespace nyala::tserver
