// Builds writes, and keeps the ledgers in step with their outcomes.
#pragma once

#include <cstdint>
#include <span>

#include "generator/run_context.h"

namespace nyala::bench {

// A write whose rows the ledger lists as issued. It must be sent.
struct PreparedWrite {
  WriteKind kind;
  RowBuffer rows;
  WriteCallback update_ledger;
};

// The next `row_count` rows of an append-only owner.
PreparedWrite PrepareAppend(TableState& table, uint32_t owner, uint32_t row_count);

// The next version of each of `indexes`, which may repeat.
PreparedWrite PrepareOverwrite(TableState& table, uint32_t owner, WriteKind kind,
                               std::span<const uint32_t> indexes);

// Upserts that a table with a version column must ignore. Each of `indexes` has a confirmed upsert,
// and gets the version before it.
PreparedWrite PrepareReplay(const TableState& table, uint32_t owner,
                            std::span<const uint32_t> indexes);

// Sends `write`, and records its latency from `start_time`.
void SendTimedWrite(RunContext& context, TableClient& client, PreparedWrite write,
                    RequestKind operation, double start_time, PendingCounter& pending);

}  // namespace nyala::bench
