// Divides a store by key without copying rows.
#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "schema/key_encoding.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

// Returns the snapshot of a store that has the versions of `keys`, and shares the extents. `keys`
// lies within those of any earlier call, and that store gets no write or lookup outside of it.
absl::StatusOr<StoreSnapshot> ClipSnapshot(const StoreSnapshot& snapshot,
                                           const schema::KeyRange& keys);

// A clipped store assumes that it has half of the previous rows of each segment, until
// MeasureClips() has read their indexes. That blocks.
bool HasUnmeasuredClips(const TabletContents& contents);
absl::Status MeasureClips(const TabletContents& contents);

// Returns a stored key with about half of the stored rows below it. It lies
// strictly within the store's `bounds`. Returns nullopt if the store has fewer than two keys.
// Blocks.
absl::StatusOr<std::optional<std::string>> FindMiddleKey(const TabletContents& contents,
                                                         const schema::KeyRange& bounds);

}  // namespace nyala::storage
