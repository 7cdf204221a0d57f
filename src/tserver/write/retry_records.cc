#include "tserver/write/retry_records.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "tserver/write/packed_retry_records.h"

namespace nyala::tserver {
namespace {

constexpr size_t kMinPackedCount = 2;  // A single record is smaller than a PackedRetryRecords.

int64_t GetRecordBytes(const RetryRecord& record) {
  constexpr int64_t kBytesPerRecord = 80;  // With the hash table's unused slots.
  return kBytesPerRecord + static_cast<int64_t>(record.GetRowErrors().size());
}

}  // namespace

RetryRecords::RetryRecords(WriterRegistry& writers) : writers_(writers) {}

RetryRecords::~RetryRecords() {
  for (const auto& [writer_id, record] : records_) writers_.AddRecordBytes(-GetRecordBytes(record));
}

const RetryRecord* RetryRecords::FindRecord(WriterId writer_id) const {
  const auto entry = records_.find(writer_id);
  if (entry != records_.end()) return &entry->second;
  return packed_records_ ? packed_records_->FindRecord(writer_id) : nullptr;
}

size_t RetryRecords::size() const {
  return records_.size() + (packed_records_ ? packed_records_->size() : 0);
}

void RetryRecords::AddRecord(const WriteIdentity& identity, Timestamp timestamp,
                             std::string_view row_errors) {
  writers_.NoteWrite(identity);
  if (records_.size() >= prune_size_) DropExpiredRecords();
  const auto [entry, is_new] = records_.try_emplace(identity.writer_id);
  RetryRecord& record = entry->second;
  if (!is_new) writers_.AddRecordBytes(-GetRecordBytes(record));
  record = {identity.sequence_number, identity.issue_timestamp, timestamp,
            row_errors.empty() ? nullptr : std::make_unique<const std::string>(row_errors)};
  writers_.AddRecordBytes(GetRecordBytes(record));
}

void RetryRecords::DropExpiredRecords() {
  absl::erase_if(records_, [&](const auto& entry) {
    const RetryRecord& record = entry.second;
    if (!writers_.IsExpired(entry.first, record.sequence_number, record.issue_timestamp)) {
      return false;
    }
    writers_.AddRecordBytes(-GetRecordBytes(record));
    return true;
  });
  prune_size_ = std::max(kMinPruneSize, 2 * records_.size());
}

void RetryRecords::Compact() {
  DropExpiredRecords();
  if (records_.empty() || records_.capacity() > 4 * prune_size_) records_.rehash(0);
}

void RetryRecords::PackRecords() {
  if (records_.size() < kMinPackedCount) return;
  std::vector<WriterId> writer_ids;
  for (const auto& [writer_id, record] : records_) {
    if (writer_id && !record.row_errors) writer_ids.push_back(writer_id);
  }
  if (writer_ids.size() < kMinPackedCount) return;
  std::ranges::sort(writer_ids);  // The writers' numbers must not depend on the hash order.
  std::vector<PackedRetryRecords::Entry> entries;
  for (const WriterId writer_id : writer_ids) {
    const RetryRecord record = std::move(records_.extract(writer_id).mapped());
    writers_.AddRecordBytes(-GetRecordBytes(record));
    entries.push_back({writers_.AddPackedRecord(writer_id, record.sequence_number),
                       record.sequence_number, record.timestamp});
  }
  if (!packed_records_) packed_records_ = std::make_unique<PackedRetryRecords>(writers_);
  packed_records_->AddEntries(std::move(entries));
  records_.rehash(0);
  prune_size_ = std::max(kMinPruneSize, 2 * records_.size());
}

void RetryRecords::CompactPackedRecords() {
  if (!packed_records_) return;
  packed_records_->Compact();
  if (packed_records_->size() == 0) packed_records_.reset();
}

void RetryRecords::AddToTotals(WriterRegistry::RecordTotalsByWriter& totals) const {
  for (const auto& [writer_id, record] : records_) {
    WriterRegistry::RecordTotals& total = totals[writer_id];
    total.byte_count += GetRecordBytes(record);
    total.max_sequence_number = std::max(total.max_sequence_number, record.sequence_number);
  }
}

void RetryRecords::AppendTo(std::string& output) const {
  std::vector<std::pair<WriterId, const RetryRecord*>> records;
  for (const auto& [writer_id, record] : records_) {
    if (!writers_.IsExpired(writer_id, record.sequence_number, record.issue_timestamp)) {
      records.emplace_back(writer_id, &record);
    }
  }
  std::vector<RetryRecord> unpacked_records;
  if (packed_records_) {
    unpacked_records.reserve(packed_records_->size());  // `records` points into it.
    packed_records_->VisitRecords([&](WriterId writer_id, RetryRecord record) {
      if (records_.contains(writer_id)) return;
      records.emplace_back(writer_id, &unpacked_records.emplace_back(std::move(record)));
    });
  }
  std::ranges::sort(records, {}, &std::pair<WriterId, const RetryRecord*>::first);
  AppendVarint(output, records.size());
  for (const auto& [writer_id, record] : records) {
    AppendFixed(output, writer_id.value());
    AppendFixed(output, record->issue_timestamp);
    AppendFixed(output, record->timestamp);
    AppendVarint(output, record->sequence_number);
    AppendLengthPrefixed(output, record->GetRowErrors());
  }
}

void RetryRecords::ReadFrom(ByteReader& reader) {
  for (size_t remaining_count = reader.ReadCount(); remaining_count > 0; --remaining_count) {
    WriteIdentity identity{WriterId(reader.ReadFixed<uint64_t>())};
    identity.issue_timestamp = reader.ReadFixed<uint64_t>();
    const auto timestamp = reader.ReadFixed<uint64_t>();
    identity.sequence_number = reader.ReadVarint();
    const std::string_view row_errors = reader.ReadLengthPrefixed();
    if (!reader.ok()) return;
    AddRecord(identity, timestamp, row_errors);
  }
  if (writers_.GetExcessBytes() > 0) PackRecords();
}

}  // namespace nyala::tserver
