// Values that a search of a disk's bytes finds, whatever the encoding and compression of a file.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "base/checksum.h"
#include "simulation/runtime/simulated_disk.h"

namespace nyala::simulation {

// Pseudorandom bytes, which no compressor shortens.
inline std::string MakeMarker(uint64_t number) {
  std::string marker = std::to_string(number);
  std::string bytes;
  while (bytes.size() < 32) {
    const uint64_t word = ComputeChecksum(marker += '.');
    // Without zeros, which the key encoding escapes.
    for (int shift = 0; shift < 64; shift += 8) {
      bytes.push_back(static_cast<char>(1 + (word >> shift & 0xff) % 255));
    }
  }
  return bytes;
}

// Returns the paths of the files that have one of `markers`. Only the middle of a marker is
// compared, because a page of keys stores their prefixes and suffixes elsewhere.
inline std::set<std::string> FindMarkers(const SimulatedDisk& disk,
                                         std::span<const std::string> markers) {
  constexpr size_t kOffset = 10;
  constexpr size_t kSize = 8;
  absl::flat_hash_set<std::string_view> parts;
  for (const std::string_view marker : markers) parts.insert(marker.substr(kOffset, kSize));
  std::set<std::string> paths;
  for (const auto& [path, contents] : disk.SaveImage().files) {
    for (size_t offset = 0; offset + kSize <= contents.size(); ++offset) {
      if (contents[offset] != 0 && parts.contains(std::string_view(&contents[offset], kSize))) {
        paths.insert(path);
        break;
      }
    }
  }
  return paths;
}

}  // namespace nyala::simulation
