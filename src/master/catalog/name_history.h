// Records what the names of a table and of its columns used to mean, so that clients can refuse a
// scan or a write whose names now mean something else. See TableInfo in master.proto.
#pragma once

#include <optional>

#include "absl/status/statusor.h"
#include "master/catalog/catalog.h"
#include "schema/schema.h"

namespace nyala::master {

// Adds the names of `old_schema` that `new_schema` drops or changes to `target`.
void RecordFormerColumnNames(const schema::Schema& old_schema, const schema::Schema& new_schema,
                             proto::TableInfo& target);

void RenameTable(const Catalog& catalog, const std::string& new_name, proto::TableInfo& target);

// Stops the writes of the handles that know `target` by its alias `name`, with a new schema
// version.
absl::Status ReassignAlias(const Catalog& catalog, const std::string& name,
                           proto::TableInfo& target);

// Replaces each kPendingTimestamp, and forgets the column names that no scan needs.
void CompleteNameHistory(Timestamp timestamp, FeatureLevel feature_level, proto::TableInfo& info);

bool IsAliasOfOtherTable(const Catalog& catalog, const std::string& name,
                         const proto::TableInfo& info);

// If the name of `target` is an alias of another table, returns the operation that must finish
// first. It raises that table's schema version, so that its writers learn of the reassignment.
// Unavailable means that the other table is busy.
absl::StatusOr<std::optional<proto::CatalogCommand::BeginOperation>> PlanAliasReassignment(
    const Catalog& catalog, const proto::TableInfo& target);

// The description from which the target of an alteration starts.
proto::TableInfo MakeAlterationTarget(const proto::TableInfo& info);

}  // namespace nyala::master
