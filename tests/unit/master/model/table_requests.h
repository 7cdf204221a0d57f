// DDL requests for a table with the key (id, time), hashed by id and ranged by time.
#pragma once

#include <string>
#include <vector>

#include "proto/master.pb.h"

namespace nyala::master {

proto::KeyRange MakeTimeRange(int64_t lower, int64_t upper);

// The ranges are [0, 10), [10, 20) and so on.
proto::CreateTableRequest MakeCreateRequest(const std::string& name, uint32_t bucket_count,
                                            int range_count = 1, uint32_t replication_factor = 3);

// Each added column has a default of the maximum size.
proto::CreateTableRequest MakeWideCreateRequest(uint32_t bucket_count, int added_column_count);

std::string EncodePrimaryKey(int64_t id, int64_t time = 0);

// Splits at (id, `time`) for each of `ids`.
proto::SplitTableRequest MakeSplitRequest(uint64_t table_id, const std::vector<int64_t>& ids,
                                          int64_t time = 0);

std::string EncodeColumnAddition(const std::string& column_name);

}  // namespace nyala::master
