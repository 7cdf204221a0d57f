// XXH3, the checksum and stable hash of every on-disk and wire format.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

namespace nyala {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

// Computes ComputeChecksum() of the concatenation of several pieces.
class ChecksumBuilder {
 public:
  explicit ChecksumBuilder(uint64_t seed = 0);
  ChecksumBuilder(ChecksumBuilder&&) noexcept;
  ChecksumBuilder& operator=(ChecksumBuilder&&) noexcept;
  ~ChecksumBuilder();

  void Append(std::string_view bytes);
  uint64_t GetChecksum() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace nyala
