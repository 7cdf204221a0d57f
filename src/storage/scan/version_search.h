// Looks for the versions that one log entry has written. A change stream so learns whether a tablet
// still has the history that the stream has read.
#pragma once

#include "absl/status/statusor.h"
#include "schema/key_encoding.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

// For both functions, `timestamp` is above the history floor, and `contents` has every version up
// to it. They block, and report damage like a TabletView.

absl::StatusOr<bool> HasVersionAt(const TabletContents& contents, Timestamp timestamp);

// Whether one of `keys` has a version at `timestamp` that every replica keeps until the history
// expires. Without a version column, a flush discards the delete of a key that had no row.
absl::StatusOr<bool> HasPersistentVersionAt(const TabletContents& contents,
                                            const schema::KeyRange& keys, Timestamp timestamp);

}  // namespace nyala::storage
