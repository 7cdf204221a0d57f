// SQL's LIKE on UTF-8 strings.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "query/interrupter.h"

namespace nyala::query {

class LikePattern {
 public:
  // See MakeLike() for the syntax.
  static absl::StatusOr<LikePattern> Parse(std::string_view pattern);

  // Sets each byte of `matches` to whether that element of `texts` matches. Texts that are adjacent
  // in memory are searched in one pass.
  void MatchAll(std::span<const std::string_view> texts, uint8_t* matches,
                Interrupter& interrupter) const;

 private:
  // `wildcard_count` arbitrary characters, and then `literal`.
  struct Piece {
    size_t wildcard_count = 0;
    std::string literal;
  };
  // The part of a pattern between two % signs.
  using Segment = std::vector<Piece>;

  bool Matches(std::string_view text, Interrupter& interrupter) const;

  // Each of these returns the other end of the match in `text`, or npos.
  static size_t MatchForward(const Segment& segment, std::string_view text, size_t offset);
  static size_t MatchSuffix(const Segment& segment, std::string_view text);
  size_t FindFirstMatch(const Segment& segment, std::string_view text, size_t offset,
                        Interrupter& interrupter) const;

  std::vector<Segment> segments_;
  size_t pattern_bytes_ = 0;           // Bounds the cost of a match at one offset.
  std::string longest_inner_literal_;  // Of the segments that have a % sign on both sides.
};

}  // namespace nyala::query
