#include "generator/checks.h"

#include <algorithm>
#include <string>

#include "absl/strings/str_cat.h"

namespace nyala::bench {
namespace {

std::string DescribeRow(const TableState& table, RowId id) {
  return absl::StrCat(table.model.spec().name, ": ", FormatRowId(id));
}

void ReportUnknownKey(const TableState& table, ViolationLog& violations) {
  violations.AddViolation("extra_row", absl::StrCat(table.model.spec().name,
                                                    ": a key that no client can have written"));
}

void ReportCorruptRow(const TableState& table, RowId id, ViolationLog& violations) {
  violations.AddViolation(
      "corrupt_row", absl::StrCat(DescribeRow(table, id), " has values that were never written"));
}

// Reports `old_version_kind` if `version` is below `minimum`. Returns whether it is in range.
bool CheckVersion(const TableState& table, RowId id, RowVersion version, RowVersion minimum,
                  std::string_view old_version_kind, ViolationLog& violations) {
  const uint32_t issued = table.ledger.versions[id.owner]->GetIssuedVersion(id.index);
  const bool is_old = version.latest < minimum.latest || version.base < minimum.base;
  if (!is_old && version.latest <= issued) return true;
  violations.AddViolation(
      is_old ? old_version_kind : "extra_row",
      absl::StrCat(DescribeRow(table, id), " has version ", version.latest, " and base_version ",
                   version.base, "; expected version ", minimum.latest, " to ", issued,
                   " and base_version at least ", minimum.base));
  return false;
}

}  // namespace

void CheckPointRead(TableState& table, RowId id, RowVersion minimum, const BatchView& row,
                    ViolationLog& violations) {
  std::optional<RowVersion> version = RowVersion{};
  if (row.row_count > 0) {
    version = table.model.ParseVersion(id, row, 0);
  } else if (table.ledger.versions[id.owner]->MayBeAbsent(id.index, minimum)) {
    return;
  }
  if (!version) {
    ReportCorruptRow(table, id, violations);
  } else if (CheckVersion(table, id, *version, minimum, "stale_read", violations)) {
    table.ledger.versions[id.owner]->ConfirmVersion(id.index, *version);
  }
}

RecentScanCheck::RecentScanCheck(const TableState& table, uint32_t first_range,
                                 ViolationLog& violations)
    : table_(table),
      violations_(violations),
      min_event_time_(TableModel::GetRangeStart(first_range) + 1),
      prefixes_(table.model.spec().writer_count) {
  for (uint32_t owner = 0; owner < prefixes_.size(); ++owner) {
    if (!table.ledger.appends[owner]) continue;
    prefixes_[owner] = table.ledger.appends[owner]->GetResolvedPrefix();
    for (const auto& [range_index, digest] : prefixes_[owner].scan_matches) {
      if (range_index >= first_range) expected_.AddDigest(digest);
    }
    max_write_timestamp_ = std::max(max_write_timestamp_, prefixes_[owner].max_timestamp);
  }
}

void RecentScanCheck::CheckBatch(const BatchView& batch) {
  const TableModel& model = table_.model;
  const ColumnView& times = batch.columns[1];
  const ColumnView& values = batch.columns[2];
  for (size_t row_index = 0; row_index < batch.row_count; ++row_index) {
    const std::optional<RowId> id = model.ParseKey(batch, row_index);
    if (!id) {
      ReportUnknownKey(table_, violations_);
      continue;
    }
    const uint64_t row_hash = model.HashRow(*id);
    digest_.AddRow(row_hash);
    const auto value = values.GetValue<double>(row_index);
    if (times.GetValue<int64_t>(row_index) < min_event_time_ ||
        value >= model.GetScanValueLimit()) {
      violations_.AddViolation(
          "wrong_scan", absl::StrCat(DescribeRow(table_, *id), " does not match the predicate"));
    } else if (!model.IsAppendOnly(id->owner)) {
      continue;  // A probe's row in a later range. Its version is not among the scanned columns.
    } else if (value != TableModel::DeriveValue(row_hash, 1)) {
      ReportCorruptRow(table_, *id, violations_);
    } else if (prefixes_[id->owner].IsAcknowledged(id->index)) {
      acknowledged_.AddRow(row_hash);
    } else if (const auto& ledger = table_.ledger.appends[id->owner];
               ledger && id->index >= ledger->GetIssuedRowCount()) {
      violations_.AddViolation("extra_row",
                               absl::StrCat(DescribeRow(table_, *id), " was never sent"));
    }
  }
}

void RecentScanCheck::Finish() {
  if (acknowledged_ == expected_) return;
  violations_.AddViolation(
      "wrong_scan", absl::StrCat(table_.model.spec().name, ": a scan returned ",
                                 acknowledged_.row_count, " rows, with hash sum ",
                                 acknowledged_.hash_sum, ", of the writes acknowledged before it; ",
                                 "expected ", expected_.row_count, " and ", expected_.hash_sum));
}

FullTableCheck::FullTableCheck(const TableState& table, ViolationLog& violations)
    : table_(table), violations_(violations), is_seen_(table.model.GetOwnerCount()) {
  for (uint32_t owner = 0; owner < is_seen_.size(); ++owner) {
    if (const auto& appends = table.ledger.appends[owner]) {
      is_seen_[owner].resize(appends->GetIssuedRowCount());
    } else if (const auto& versions = table.ledger.versions[owner]) {
      is_seen_[owner].resize(versions->key_count());
    }
  }
}

void FullTableCheck::CheckBatch(const BatchView& batch) {
  row_count_ += batch.row_count;
  for (size_t row_index = 0; row_index < batch.row_count; ++row_index) CheckRow(batch, row_index);
}

void FullTableCheck::CheckRow(const BatchView& batch, size_t row_index) {
  const std::optional<RowId> id = table_.model.ParseKey(batch, row_index);
  if (!id) return ReportUnknownKey(table_, violations_);
  std::vector<bool>& is_seen = is_seen_[id->owner];
  if (id->index >= is_seen.size()) {
    return violations_.AddViolation("extra_row",
                                    absl::StrCat(DescribeRow(table_, *id), " was never sent"));
  }
  if (is_seen[id->index]) {
    return violations_.AddViolation("duplicate_row", DescribeRow(table_, *id));
  }
  is_seen[id->index] = true;
  const std::optional<RowVersion> version = table_.model.ParseVersion(*id, batch, row_index);
  const auto& versions = table_.ledger.versions[id->owner];
  if (table_.model.GetTimeRange(*id) < table_.ledger.confirmed_drop_count) {
    violations_.AddViolation("extra_row",
                             absl::StrCat(DescribeRow(table_, *id), " is in a dropped range"));
  } else if (!version || (!versions && version->latest != 1)) {
    ReportCorruptRow(table_, *id, violations_);
  } else if (versions) {
    CheckVersion(table_, *id, *version, versions->GetConfirmedVersion(id->index), "lost_write",
                 violations_);
  }
}

void FullTableCheck::Finish() {
  for (uint32_t owner = 0; owner < is_seen_.size(); ++owner) {
    const auto& appends = table_.ledger.appends[owner];
    const auto& versions = table_.ledger.versions[owner];
    const ResolvedPrefix prefix = appends ? appends->GetResolvedPrefix() : ResolvedPrefix{};
    for (uint32_t index = 0; index < is_seen_[owner].size(); ++index) {
      if (is_seen_[owner][index]) continue;
      const bool was_written =
          versions ? !versions->MayBeAbsent(index, versions->GetConfirmedVersion(index))
                   : prefix.IsAcknowledged(index);
      if (was_written &&
          table_.model.GetTimeRange({owner, index}) >= table_.ledger.issued_drop_count) {
        violations_.AddViolation("lost_write",
                                 absl::StrCat(DescribeRow(table_, {owner, index}), " is missing"));
      }
    }
  }
}

}  // namespace nyala::bench
