#include "query/like_pattern.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/coding.h"
#include "base/cpu_dispatch.h"

namespace nyala::query {
namespace {

constexpr size_t kNoMatch = std::string_view::npos;

bool IsContinuationByte(char byte) { return (static_cast<uint8_t>(byte) & 0xc0) == 0x80; }

// Tests three bytes of `literal` at 64 offsets at once. A long literal is left to memmem(), whose
// worst case is linear.
NYALA_VECTORIZED size_t FindLiteral(std::string_view text, std::string_view literal,
                                    size_t offset) {
  constexpr size_t kStride = 64;
  const size_t last = literal.size() - 1;
  const size_t middle = last / 2;
  for (; last < kStride && offset + last + kStride <= text.size(); offset += kStride) {
    const char* start = text.data() + offset;
    std::array<char, kStride> candidates;
    char has_candidate = 0;
    for (size_t index = 0; index < kStride; ++index) {
      candidates[index] = static_cast<char>((start[index] == literal[0]) &
                                            (start[index + middle] == literal[middle]) &
                                            (start[index + last] == literal[last]));
      has_candidate |= candidates[index];
    }
    for (size_t word = 0; has_candidate != 0 && word < kStride; word += sizeof(uint64_t)) {
      for (auto flags = LoadFixed<uint64_t>(&candidates[word]); flags != 0; flags &= flags - 1) {
        const size_t index = word + std::countr_zero(flags) / 8;
        if (std::memcmp(start + index, literal.data(), literal.size()) == 0) return offset + index;
      }
    }
  }
  if (offset + literal.size() > text.size()) return kNoMatch;
  const void* match =
      memmem(text.data() + offset, text.size() - offset, literal.data(), literal.size());
  return match == nullptr ? kNoMatch : static_cast<const char*>(match) - text.data();
}

}  // namespace

absl::StatusOr<LikePattern> LikePattern::Parse(std::string_view pattern) {
  LikePattern result;
  result.pattern_bytes_ = pattern.size();
  std::vector<Segment>& segments = result.segments_;
  segments.emplace_back();
  for (size_t index = 0; index < pattern.size(); ++index) {
    Segment& segment = segments.back();
    if (pattern[index] == '%') {
      if (!segment.empty() || segments.size() == 1) segments.emplace_back();
    } else if (pattern[index] == '_') {
      if (segment.empty() || !segment.back().literal.empty()) segment.emplace_back();
      ++segment.back().wildcard_count;
    } else if (pattern[index] == '\\' && ++index == pattern.size()) {
      return absl::InvalidArgumentError("a LIKE pattern must not end with the escape character");
    } else {
      if (segment.empty()) segment.emplace_back();
      segment.back().literal += pattern[index];
    }
  }
  for (size_t index = 1; index + 1 < segments.size(); ++index) {
    for (const Piece& piece : segments[index]) {
      if (piece.literal.size() > result.longest_inner_literal_.size())
        result.longest_inner_literal_ = piece.literal;
    }
  }
  return result;
}

size_t LikePattern::MatchForward(const Segment& segment, std::string_view text, size_t offset) {
  for (const Piece& piece : segment) {
    for (size_t count = 0; count < piece.wildcard_count; ++count) {
      if (offset++ == text.size()) return kNoMatch;
      while (offset < text.size() && IsContinuationByte(text[offset])) ++offset;
    }
    if (!text.substr(offset).starts_with(piece.literal)) return kNoMatch;
    offset += piece.literal.size();
  }
  return offset;
}

size_t LikePattern::MatchSuffix(const Segment& segment, std::string_view text) {
  for (auto piece = segment.rbegin(); piece != segment.rend(); ++piece) {
    if (!text.ends_with(piece->literal)) return kNoMatch;
    text.remove_suffix(piece->literal.size());
    for (size_t count = 0; count < piece->wildcard_count; text.remove_suffix(1)) {
      if (text.empty()) return kNoMatch;
      count += IsContinuationByte(text.back()) ? 0 : 1;
    }
  }
  return text.size();
}

size_t LikePattern::FindFirstMatch(const Segment& segment, std::string_view text, size_t offset,
                                   Interrupter& interrupter) const {
  for (; offset < text.size() && !interrupter.AddWork(pattern_bytes_); ++offset) {
    if (segment[0].wildcard_count == 0) {
      offset = FindLiteral(text, segment[0].literal, offset);
      if (offset == kNoMatch) break;
    } else if (IsContinuationByte(text[offset])) {
      continue;
    }
    if (const size_t end = MatchForward(segment, text, offset); end != kNoMatch) return end;
  }
  return kNoMatch;
}

bool LikePattern::Matches(std::string_view text, Interrupter& interrupter) const {
  if (interrupter.AddWork(text.size())) return false;
  size_t offset = MatchForward(segments_.front(), text, 0);
  if (segments_.size() == 1) return offset == text.size();
  for (size_t index = 1; offset != kNoMatch && index + 1 < segments_.size(); ++index) {
    offset = FindFirstMatch(segments_[index], text, offset, interrupter);
  }
  return offset != kNoMatch && MatchSuffix(segments_.back(), text.substr(offset)) != kNoMatch;
}

void LikePattern::MatchAll(std::span<const std::string_view> texts, uint8_t* matches,
                           Interrupter& interrupter) const {
  if (longest_inner_literal_.empty()) {
    std::ranges::transform(texts, matches,
                           [&](std::string_view text) { return Matches(text, interrupter); });
    return;
  }
  const bool is_substring_test = segments_.size() == 3 && segments_[0].empty() &&
                                 segments_[2].empty() && segments_[1].size() == 1 &&
                                 segments_[1][0].wildcard_count == 0;
  std::fill_n(matches, texts.size(), 0);
  const auto get_end = [&](size_t index) { return texts[index].data() + texts[index].size(); };
  for (size_t index = 0, end_index = 0; index < texts.size(); index = end_index) {
    end_index = index + 1;
    while (end_index < texts.size() && texts[end_index].data() == get_end(end_index - 1))
      ++end_index;
    const std::string_view joined(texts[index].data(), get_end(end_index - 1));
    size_t offset = 0;
    while ((offset = FindLiteral(joined, longest_inner_literal_, offset)) != kNoMatch) {
      const char* match = joined.data() + offset;
      while (get_end(index) <= match) ++index;
      matches[index] = match + longest_inner_literal_.size() <= get_end(index) &&
                       (is_substring_test || Matches(texts[index], interrupter));
      offset = get_end(index) - joined.data();
    }
  }
}

}  // namespace nyala::query
