// What one server knows about the log of another, and how a boot history relates to that.
#pragma once

#include <cstdint>

#include "proto/witness.pb.h"

namespace nyala::replication {

enum class HistoryRelation : uint8_t {
  kContainsRecord,
  kOverridesRecord,  // It lacks the position, and a boot has been confirmed since it lost that.
  kLacksRecord,
};

// `history` must not be empty in any of these functions.
HistoryRelation CompareHistory(const proto::BootHistory& history,
                               const proto::WitnessRecord& record);

// Whether `record` is of a boot that has started from the last one of `history`. That one has then
// lost nothing: its message was delayed, or a copy of its disk was started.
bool IsSuperseded(const proto::BootHistory& history, const proto::WitnessRecord& record);

// Whether the last boot of `history` is.
bool IsConfirmed(const proto::BootHistory& history);

// The verdict for kLacksRecord.
proto::HistoryCheckResult GetContradictionResult(const proto::BootHistory& history);

// A record of the last position of `history`.
proto::WitnessRecord MakeWitnessRecord(uint64_t server_id, const proto::BootHistory& history);

}  // namespace nyala::replication
