#include "standby/first_copy.h"

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "client/read/scan_plan.h"

namespace nyala::standby {
namespace {

// The token's tablet then replaces a dropped one, and has no rows at the token's timestamp.
bool HasLaterDrop(const TableDescription& table, const client::ScanToken& token) {
  return std::ranges::any_of(table.dropped_ranges, [&](const TableDescription::DroppedRange& drop) {
    return !drop.is_merged && drop.timestamp > token.timestamp &&
           !schema::IntersectRanges(drop.range, token.bounds.GetRange()).IsEmpty();
  });
}

}  // namespace

void FirstCopy::Start(Task on_done) {
  on_done_ = std::move(on_done);
  const bool needs_deletes =
      source_.table->GetDescription()->schema->version_column_index() &&
      !progress_.copy().next_partition_key().starts_with(static_cast<char>(Phase::kRows));
  StartPhase(needs_deletes ? Phase::kDeletes : Phase::kRows);
}

void FirstCopy::StartPhase(Phase phase) {
  phase_ = phase;
  ScanOptions options{.timestamp = progress_.source_timestamp(),
                      .timeout = options_.work_timeout,
                      .replicas = ScanReplicas::kAny,
                      .skips_all_dropped_ranges = true,
                      .ignores_column_names = true,
                      .ignores_former_names = true};
  if (phase == Phase::kDeletes) {
    options.columns = ListDeleteColumns(*source_.table->GetDescription()->schema);
    options.deletion_start_timestamp = 0;
  }
  source_.core.CreateScanTokens(*source_.table, std::move(options),
                                failures_.Then([this](ScanTokens tokens) {
                                  const absl::Status status = ListParts(std::move(tokens));
                                  status.ok() ? Advance() : failures_.Fail(status);
                                }));
}

absl::Status FirstCopy::ListParts(ScanTokens tokens) {
  columns_ = std::make_shared<const std::vector<Column>>(std::move(tokens.columns));
  // A name may have passed to another column since the description was read.
  const schema::Schema& schema = *source_.table->GetDescription()->schema;
  if (phase_ == Phase::kDeletes && !std::ranges::all_of(*columns_, [&](const Column& column) {
        const std::optional<size_t> index = schema.FindColumnById(column.id);
        return column.is_version || (index && schema.slot(*index).is_key);
      })) {
    return absl::UnavailableError("the source's columns were renamed during the first copy");
  }
  parts_.clear();
  for (std::string& token : tokens.tokens) {
    NYALA_ASSIGN_OR_RETURN(const client::ScanToken decoded, client::ScanToken::Decode(token));
    if (HasLaterDrop(*source_.table->GetDescription(), decoded)) continue;
    parts_.push_back({{static_cast<char>(phase_) + decoded.bounds.partition.lower,
                       decoded.bounds.primary_keys.lower},
                      std::move(token)});
  }
  std::ranges::sort(parts_, {}, &Part::position);
  const std::pair next_position(progress_.copy().next_partition_key(),
                                progress_.copy().next_primary_key());
  started_count_ = complete_count_ =
      std::ranges::lower_bound(parts_, next_position, {}, &Part::position) - parts_.begin();
  progress_.mutable_copy()->set_tablet_count(parts_.size());
  return absl::OkStatus();
}

void FirstCopy::Advance() {
  proto::StandbyProgress::Copy& copy = *progress_.mutable_copy();
  for (; complete_count_ < started_count_ && parts_[complete_count_].pending_count == 0;
       ++complete_count_) {
    copy.set_row_count(copy.row_count() + parts_[complete_count_].row_count);
  }
  copy.set_copied_tablet_count(phase_ == Phase::kRows ? complete_count_ : 0);
  if (complete_count_ == parts_.size()) {
    return phase_ == Phase::kRows ? std::exchange(on_done_, nullptr)() : StartPhase(Phase::kRows);
  }
  copy.set_next_partition_key(parts_[complete_count_].position.first);
  copy.set_next_primary_key(parts_[complete_count_].position.second);

  if (session_.IsWriteWindowFull()) return;
  for (Part* part : std::exchange(waiting_parts_, {})) ReadBatch(*part);
  for (; scan_count_ < options_.copy_scan_count && started_count_ < parts_.size(); ++scan_count_) {
    Part& part = parts_[started_count_++];
    source_.core.OpenScanToken(
        part.token, options_.work_timeout,
        failures_.Then([this, &part](std::shared_ptr<client::ScanStream> scan) {
          part.scan = std::move(scan);
          ReadBatch(part);
        }));
  }
}

void FirstCopy::ReadBatch(Part& part) {
  part.scan->ReadBatch(failures_.Then([this, &part](std::optional<ColumnBatch> batch) {
    if (batch) {
      WriteBatch(part, *std::move(batch));
      waiting_parts_.push_back(&part);
    } else {
      part.scan.reset();
      --part.pending_count;
      --scan_count_;
    }
    Advance();
  }));
}

void FirstCopy::WriteBatch(Part& part, ColumnBatch batch) {
  ++part.pending_count;
  if (phase_ == Phase::kRows) part.row_count += batch.row_count();
  const auto kind = phase_ == Phase::kRows ? RowSlice::Kind::kUpserts : RowSlice::Kind::kDeletes;
  session_.WriteRows({RowSlice::SelectAllRows(kind, columns_, std::move(batch))},
                     session_.GetSourceColumnIds(), /*skips_missing_ranges=*/false, [this, &part] {
                       --part.pending_count;
                       progress_.clear_error();
                       Advance();
                     });
}

}  // namespace nyala::standby
