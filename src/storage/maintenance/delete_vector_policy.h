// Decides when the stored delete vectors and the garbage counts of one tablet are updated. See
// journal/decisions/delete-vectors.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "storage/maintenance/compaction_policy.h"
#include "storage/segment/segment.h"

namespace nyala::storage {

enum class DeleteVectorAction : uint8_t {
  kUpdate,
  kRelocate,  // Copies the vectors that are in sparse files.
};

// An update may read all keys of `live`. So it is due only once the rows that were flushed since
// the last one are a fixed share of those, or once scans have done as much work.
std::optional<DeleteVectorAction> ChooseDeleteVectorAction(std::span<const SegmentRef> live,
                                                           const CompactionContext& context,
                                                           Timestamp server_timestamp,
                                                           bool is_compaction_running);

// Stored vectors cover no memtable, so a cold scan joins all of `live` with it. Returns whether an
// idle tablet should flush its `version_count` versions for that reason.
bool IsIdleFlushDue(std::span<const SegmentRef> live, uint64_t version_count);

// Whether `vectors`, which may be null, are in a file that should be rewritten.
bool AreInSparseFile(const StoredDeleteVectorsRef& vectors, const ExtentStore& extent_store);

}  // namespace nyala::storage
