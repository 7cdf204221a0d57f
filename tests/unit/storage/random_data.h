// Random schemas, cells and scans, biased towards boundary values and repeats.
#pragma once

#include <optional>
#include <string>

#include "schema/scan_spec.h"
#include "schema/schema.h"
#include "simulation/runtime/seeded_random.h"
#include "storage/encoding/encoding_set.h"

namespace nyala::storage {

inline constexpr EncodingSet kEncodingSets[] = {EncodingSet::kBasic, EncodingSet::kFast,
                                                EncodingSet::kCompact};

using simulation::SeededRandom;
using CellBytes = std::optional<std::string>;  // nullopt is null.

schema::DataType GenerateType(SeededRandom& random, bool is_key);
schema::SchemaRef GenerateSchema(SeededRandom& random);
schema::SchemaRef GenerateNextSchema(SeededRandom& random, const schema::Schema& schema);

std::string GenerateCellBytes(SeededRandom& random, const schema::DataType& type);

// The column's ID selects a distribution, so that every page encoding occurs.
CellBytes GenerateCell(SeededRandom& random, const schema::Column& column,
                       uint64_t sequence_number);

schema::Predicate GeneratePredicate(SeededRandom& random, const schema::Column& column);
schema::ScanSpec GenerateScanSpec(SeededRandom& random, const schema::Schema& schema);

}  // namespace nyala::storage
