#include "query/like_pattern.h"

#include <gtest/gtest.h>

#include "absl/strings/str_join.h"
#include "simulation/runtime/seeded_random.h"

namespace nyala::query {
namespace {

using Characters = std::span<const std::string>;

bool MatchesByBacktracking(Characters pattern, Characters text) {
  if (pattern.empty()) return text.empty();
  if (pattern[0] == "%") {
    return MatchesByBacktracking(pattern.subspan(1), text) ||
           (!text.empty() && MatchesByBacktracking(pattern, text.subspan(1)));
  }
  return !text.empty() &&
         (pattern[0] == "_" || pattern[0] == text[0] || pattern[0] == "\\" + text[0]) &&
         MatchesByBacktracking(pattern.subspan(1), text.subspan(1));
}

TEST(LikePatternTest, AgreesWithBacktrackingOnAdjacentTexts) {
  simulation::SeededRandom random(1);
  const auto generate_characters = [&](const std::vector<std::string>& alphabet, size_t max_count) {
    std::vector<std::string> characters(random.GenerateBelow(max_count + 1));
    for (std::string& character : characters)
      character = alphabet[random.GenerateBelow(alphabet.size())];
    return characters;
  };
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const auto pattern = generate_characters({"a", "b", "é", "%", "%", "%", "_", "\\%"}, 6);
    std::vector<std::vector<std::string>> texts(40);
    std::string contents;
    contents.reserve(texts.size() * 32);
    std::vector<std::string_view> views;
    for (std::vector<std::string>& text : texts) {
      text = generate_characters({"a", "a", "b", "é", "😀", "%"}, 7);
      const size_t offset = contents.size();
      contents += absl::StrJoin(text, "");
      views.push_back(std::string_view(contents).substr(offset));
    }
    std::vector<uint8_t> matches(texts.size());
    Interrupter interrupter;
    LikePattern::Parse(absl::StrJoin(pattern, ""))->MatchAll(views, matches.data(), interrupter);
    for (size_t index = 0; index < texts.size(); ++index) {
      ASSERT_EQ(matches[index] != 0, MatchesByBacktracking(pattern, texts[index]))
          << views[index] << " LIKE " << absl::StrJoin(pattern, "");
    }
  }
}

TEST(LikePatternTest, RefusesTrailingEscapeCharacter) {
  EXPECT_TRUE(absl::IsInvalidArgument(LikePattern::Parse("a\\").status()));
}

TEST(LikePatternTest, StopsWithinOneCell) {
  std::string pattern = "%";
  for (int index = 0; index < 200; ++index) pattern += "0_";
  pattern += "0X%";
  // Only the last offset matches.
  const std::string text = std::string(20'000, '0') + "X";
  const std::vector<std::string_view> texts = {text};
  for (const bool should_stop : {false, true}) {
    Interrupter interrupter([&] { return should_stop; });
    uint8_t matches = 0;
    LikePattern::Parse(pattern)->MatchAll(texts, &matches, interrupter);
    EXPECT_EQ(interrupter.is_interrupted(), should_stop);
    EXPECT_EQ(matches, should_stop ? 0 : 1);
  }
}

}  // namespace
}  // namespace nyala::query
