#include "simulation/runtime/simulated_file_contents.h"

#include <algorithm>

namespace nyala::simulation {

void SimulatedFileContents::RevertStaleSectors(uint64_t offset, std::span<char> target) const {
  for (const auto& [sector, version] : stale_sectors_) {
    const uint64_t sector_offset = sector * kSectorBytes;
    const uint64_t begin = std::max(offset, sector_offset);
    const uint64_t end = std::min(offset + target.size(), sector_offset + version.size());
    if (begin < end) version.copy(&target[begin - offset], end - begin, begin - sector_offset);
  }
}

void SimulatedFileContents::Write(uint64_t offset, std::string_view data) {
  if (data.empty()) return;
  undo_records_.push_back(
      {offset, data.size(), offset < bytes_.size() ? bytes_.substr(offset, data.size()) : ""});
  if (bytes_.size() < offset) bytes_.resize(offset);
  bytes_.replace(offset, data.size(), data);
}

void SimulatedFileContents::Sync() {
  for (const UndoRecord& record : undo_records_) {
    stale_sectors_.erase(
        stale_sectors_.lower_bound(record.offset / kSectorBytes),
        stale_sectors_.upper_bound((record.offset + record.size - 1) / kSectorBytes));
  }
  undo_records_.clear();
  synced_size_ = bytes_.size();
}

void SimulatedFileContents::FailSync(SeededRandom& random) {
  stale_sectors_.merge(ChooseLostSectors(random, 50));
  undo_records_.clear();
}

void SimulatedFileContents::EvictCleanSectors() {
  std::erase_if(stale_sectors_, [&](const auto& entry) {
    const uint64_t offset = entry.first * kSectorBytes;
    const bool is_dirty = std::ranges::any_of(undo_records_, [&](const UndoRecord& record) {
      return record.offset < offset + kSectorBytes && offset < record.offset + record.size;
    });
    if (!is_dirty) bytes_.replace(offset, entry.second.size(), entry.second);
    return !is_dirty;
  });
}

std::map<uint64_t, std::string> SimulatedFileContents::ChooseLostSectors(
    SeededRandom& random, uint64_t loss_percent) const {
  std::map<uint64_t, std::string> lost_sectors;
  std::map<uint64_t, bool> is_version_chosen;
  for (size_t record_index = undo_records_.size(); record_index-- > 0;) {
    const UndoRecord& record = undo_records_[record_index];
    const uint64_t end_offset = record.offset + record.size;
    for (uint64_t sector = record.offset / kSectorBytes; sector * kSectorBytes < end_offset;
         ++sector) {
      bool& is_chosen = is_version_chosen[sector];
      is_chosen = is_chosen || !random.GenerateBool(loss_percent);
      if (is_chosen) continue;
      const uint64_t sector_offset = sector * kSectorBytes;
      std::string& version =
          lost_sectors.try_emplace(sector, bytes_, sector_offset, kSectorBytes).first->second;
      const uint64_t undo_end_offset = std::min(end_offset, sector_offset + kSectorBytes);
      for (uint64_t offset = std::max(record.offset, sector_offset); offset < undo_end_offset;
           ++offset) {
        const uint64_t index = offset - record.offset;
        version[offset - sector_offset] =
            index < record.old_bytes.size() ? record.old_bytes[index] : '\0';
      }
    }
  }
  return lost_sectors;
}

void SimulatedFileContents::LoseUnsyncedWrites(SeededRandom& random, uint64_t loss_percent,
                                               uint64_t garbled_bytes) {
  stale_sectors_.merge(ChooseLostSectors(random, loss_percent));
  for (const auto& [sector, version] : stale_sectors_) {
    bytes_.replace(sector * kSectorBytes, version.size(), version);
  }
  stale_sectors_.clear();
  if (garbled_bytes != 0 && !undo_records_.empty()) {
    const UndoRecord& record = random.ChooseElement(undo_records_);
    // The first sector of a write is the one that may hold earlier data.
    const uint64_t offset =
        record.offset + (random.GenerateBool() ? 0 : random.GenerateBelow(record.size));
    const uint64_t begin = offset / garbled_bytes * garbled_bytes;
    for (uint64_t index = begin; index < std::min(begin + garbled_bytes, bytes_.size()); ++index) {
      bytes_[index] = static_cast<char>(random.GenerateUint64());
    }
  }
  if (bytes_.size() > synced_size_ && random.GenerateBool(loss_percent)) {
    bytes_.resize(random.GenerateBool() ? synced_size_
                                        : random.GenerateInRange(synced_size_, bytes_.size()));
  }
  Sync();
}

void SimulatedFileContents::FlipBit(uint64_t bit_index) {
  char& byte = bytes_.at(bit_index / 8);
  byte = static_cast<char>(byte ^ (1 << (bit_index % 8)));
}

}  // namespace nyala::simulation
