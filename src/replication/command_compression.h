// Commands are compressed once, by the leader, which shrinks every frame and log that carries them.
// See journal/decisions/full-load-failover.md.
#pragma once

#include <optional>
#include <string_view>

#include "base/shared_buffer.h"

namespace nyala::replication {

// Returns the command's size and one LZ4 block, or nullopt if that would save little.
std::optional<SharedBuffer> CompressCommand(std::string_view command);

// A command in the form that the log stores.
struct PreparedCommand {
  SharedBuffer bytes;
  bool is_compressed = false;
};

// Thread-safe.
PreparedCommand PrepareCommand(SharedBuffer command);

// Validates nothing.
uint64_t GetDecompressedSize(std::string_view compressed);

// Returns nullopt if `compressed` is malformed.
std::optional<SharedBuffer> DecompressCommand(std::string_view compressed);

}  // namespace nyala::replication
