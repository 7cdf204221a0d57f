// The bytes of one simulated file, in the page cache and on the device.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/runtime/seeded_random.h"

namespace nyala::simulation {

class SimulatedFileContents {
 public:
  static constexpr uint64_t kSectorBytes = 512;

  SimulatedFileContents() = default;
  explicit SimulatedFileContents(std::string durable_bytes)
      : bytes_(std::move(durable_bytes)), synced_size_(bytes_.size()) {}

  // What a read returns.
  const std::string& bytes() const { return bytes_; }

  // Makes `target`, which holds the bytes at `offset`, what a direct read returns after a Sync().
  void RevertStaleSectors(uint64_t offset, std::span<char> target) const;

  void Write(uint64_t offset, std::string_view data);
  void Sync();

  // As on Linux, the unsynced sectors stay readable and count as clean, so a later Sync() succeeds
  // without writing them. Some of them never reach the device unless they are written again.
  void FailSync(SeededRandom& random);

  // Makes reads return the device's version of each sector that has no unsynced write.
  void EvictCleanSectors();

  // Reverts each unsynced sector, with a probability of `loss_percent`, to an earlier version.
  // Unless `garbled_bytes` is zero, one aligned range of that size with an unsynced write gets
  // random contents.
  void LoseUnsyncedWrites(SeededRandom& random, uint64_t loss_percent, uint64_t garbled_bytes);

  void FlipBit(uint64_t bit_index);

 private:
  struct UndoRecord {
    uint64_t offset;
    uint64_t size;
    std::string old_bytes;  // Shorter than `size` if the write extended the file.
  };

  // Returns an earlier version of randomly chosen unsynced sectors, by sector index.
  std::map<uint64_t, std::string> ChooseLostSectors(SeededRandom& random,
                                                    uint64_t loss_percent) const;

  std::string bytes_;
  uint64_t synced_size_ = 0;
  std::vector<UndoRecord> undo_records_;
  // The device's version of the sectors that a failed sync did not write, by sector index.
  std::map<uint64_t, std::string> stale_sectors_;
};

}  // namespace nyala::simulation
