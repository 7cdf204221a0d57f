#include "rpc/row_errors.h"

#include <vector>

#include "base/coding.h"

namespace nyala::rpc {
namespace {

using proto::RowError;

// A lower tag is a RowError::Code.
constexpr uint64_t kMinRunTag = 8;

void ReadError(uint64_t code, ByteReader& reader, RowError& error) {
  if (code == RowError::KEY_EXISTS) {
    error.set_code(RowError::KEY_EXISTS);
    error.set_message("a row with this primary key already exists");
  } else if (code == RowError::KEY_NOT_FOUND) {
    error.set_code(RowError::KEY_NOT_FOUND);
    error.set_message("no row has this primary key");
  } else if (code == RowError::CONDITION_FAILED || code == RowError::IGNORED) {
    error.set_code(static_cast<RowError::Code>(code));
  } else if (code == RowError::GROUP_ERRORS) {
    error.set_code(RowError::GROUP_ERRORS);
    error.set_group_errors(std::string(reader.ReadLengthPrefixed()));
  } else if (const std::string_view message = reader.ReadLengthPrefixed(); message.empty()) {
    error.set_code(RowError::DEFERRED);
    error.set_message("batch too large; send this row again");
  } else {
    error.set_code(RowError::INVALID_VALUE);
    error.set_message(std::string(message));
  }
}

}  // namespace

void RowErrorEncoder::AddError(uint32_t row_index, RowError::Code code, std::string_view message) {
  if (code == RowError::DEFERRED) code = RowError::INVALID_VALUE;
  if (encodes_runs_) {
    lookup_key_.first = code;
    lookup_key_.second = message;
    const auto [entry, is_new] = error_indexes_.try_emplace(lookup_key_, error_indexes_.size());
    if (entry->second != run_error_index_ || row_index != run_start_index_ + run_row_count_) {
      AppendRun();
    }
    if (!is_new) {
      run_error_index_ = entry->second;
      run_start_index_ = row_index - run_row_count_++;
      return;
    }
  }
  AppendVarint(bytes_, row_index, code);
  if (code == RowError::INVALID_VALUE || code == RowError::GROUP_ERRORS) {
    AppendLengthPrefixed(bytes_, message);
  }
  end_index_ = row_index + 1;
}

void RowErrorEncoder::AppendRun() {
  if (run_row_count_ == 0) return;
  const bool has_row_count = run_row_count_ > 1;
  AppendVarint(bytes_, run_start_index_ - end_index_,
               kMinRunTag + 2 * uint64_t{run_error_index_} + (has_row_count ? 1 : 0));
  if (has_row_count) AppendVarint(bytes_, run_row_count_);
  end_index_ = run_start_index_ + std::exchange(run_row_count_, 0);
}

std::string RowErrorEncoder::Finish() {
  AppendRun();
  return std::move(bytes_);
}

bool DecodeRowErrors(std::string_view bytes, uint32_t row_count,
                     proto::WriteResponse::TabletResult& result) {
  std::vector<const RowError*> defined_errors;
  uint64_t end_index = 0;
  ByteReader reader(bytes);
  while (!reader.empty()) {
    const uint64_t offset = reader.ReadVarint();
    const uint64_t tag = reader.ReadVarint();
    if (!reader.ok() || offset >= row_count) return false;
    if (tag < kMinRunTag) {
      if (offset < end_index) return false;
      RowError& error = *result.add_row_errors();
      error.set_row_index(static_cast<uint32_t>(offset));
      ReadError(tag, reader, error);
      defined_errors.push_back(&error);
      end_index = offset + 1;
      continue;
    }
    const uint64_t error_index = (tag - kMinRunTag) / 2;
    const uint64_t run_row_count = tag % 2 != 0 ? reader.ReadVarint() : 1;
    const uint64_t start_index = end_index + offset;
    if (error_index >= defined_errors.size() || start_index >= row_count ||
        run_row_count > row_count - start_index) {
      return false;
    }
    end_index = start_index + run_row_count;
    for (uint64_t row_index = start_index; row_index < end_index; ++row_index) {
      RowError& error = *result.add_row_errors() = *defined_errors[error_index];
      error.set_row_index(static_cast<uint32_t>(row_index));
    }
  }
  return reader.ok();
}

}  // namespace nyala::rpc
