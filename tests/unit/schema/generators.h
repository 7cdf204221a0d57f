// RapidCheck generators of schemas and rows. Values come mostly from small sets of boundary cases,
// so that equal and adjacent values are common.
#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <string>
#include <vector>

#include "schema/write_batch.h"
#include "unit/schema/row_builder.h"

namespace nyala::schema {

// A value in [0, bound).
size_t GenerateIndex(size_t bound);

DataType GenerateType(bool is_key);
Value GenerateValue(const DataType& type);  // Not null.
Column GenerateColumn(std::string name, bool is_key);

// The key columns are at arbitrary column indexes.
SchemaRef GenerateSchema();

// One Value per column index.
std::vector<Value> GenerateRow(const Schema& schema);

// Sets every cell of `builder`.
void SetValues(const std::vector<Value>& row, RowBuilder& builder);

// A form in which NaN equals itself and -0.0 differs from 0.0.
std::vector<std::string> FormatRow(const Schema& schema, const std::vector<Value>& row);

}  // namespace nyala::schema
