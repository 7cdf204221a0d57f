// The wire form of a column batch in which some byte ranges are LZ4 blocks. A scan forwards stored
// pages this way, and the client decompresses them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "schema/column_batch.h"

namespace nyala::schema {

// `runs` are ascending ranges of `batch`, whose decompression gives a plain batch.
void WrapCompressedBatch(std::span<const CompressedRun> runs, EncodedColumnBatch& batch);

bool IsCompressedBatch(std::string_view bytes);

// Returns the plain batch, or nullopt if the untrusted `bytes` are malformed.
std::optional<SharedBuffer> DecompressBatch(std::string_view bytes);

}  // namespace nyala::schema
