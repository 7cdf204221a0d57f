// The row errors of one write, as its log entry, its retry record and its response hold them. See
// docs/formats/tablet.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "proto/tserver_write.pb.h"

namespace nyala::rpc {

class RowErrorEncoder {
 public:
  // With `encodes_runs`, which needs kFencingFeatureLevel, each distinct error is stored once.
  explicit RowErrorEncoder(bool encodes_runs) : encodes_runs_(encodes_runs) {}

  // `row_index` rises with each call. Only INVALID_VALUE has a `message`, which is not empty; the
  // other codes imply theirs. GROUP_ERRORS takes its `group_errors` there.
  void AddError(uint32_t row_index, proto::RowError::Code code, std::string_view message = {});

  // Excludes the last run.
  size_t GetEncodedBytes() const { return bytes_.size(); }

  std::string Finish();

 private:
  using Error = std::pair<proto::RowError::Code, std::string>;

  void AppendRun();

  bool encodes_runs_;
  std::string bytes_;
  absl::flat_hash_map<Error, uint32_t> error_indexes_;
  Error lookup_key_;        // Keeps its allocation.
  uint32_t end_index_ = 0;  // Follows the last row in `bytes_`.
  uint32_t run_error_index_ = 0;
  uint32_t run_start_index_ = 0;
  uint32_t run_row_count_ = 0;
};

// Adds one RowError per row to `result`. Returns false if `bytes` are malformed, or name a row from
// `row_count` on.
bool DecodeRowErrors(std::string_view bytes, uint32_t row_count,
                     proto::WriteResponse::TabletResult& result);

}  // namespace nyala::rpc
