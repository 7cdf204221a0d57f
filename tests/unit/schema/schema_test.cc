#include "schema/schema.h"

#include <gmock/gmock.h>

#include "absl/strings/str_cat.h"
#include "schema/schema_alteration.h"
#include "unit/schema/generators.h"

namespace nyala::schema {
namespace {

using testing::HasSubstr;

const Column kIdColumn{"id", {TypeKind::kInt64}};
const Column kNameColumn{"name", {TypeKind::kString}};
const Column kWeightColumn{"weight", {TypeKind::kFloat64}};

template <typename T>
std::string GetError(const absl::StatusOr<T>& result) {
  return std::string(result.status().message());
}

RC_GTEST_PROP(SchemaTest, DecodesWhatItEncodesAndNoPrefixOfIt, ()) {
  const SchemaRef schema = GenerateSchema();
  const SchemaRef decoded = *Schema::Decode(schema->encoded());
  RC_ASSERT(decoded->columns() == schema->columns());
  RC_ASSERT(decoded->key_column_indexes() == schema->key_column_indexes());
  const size_t prefix_size = GenerateIndex(schema->encoded().size());
  RC_ASSERT(!Schema::Decode(schema->encoded().substr(0, prefix_size)).ok());
}

TEST(SchemaTest, RefusesInvalidDefinitionsAndNamesTheColumn) {
  EXPECT_THAT(GetError(Schema::Create({kIdColumn}, {})), HasSubstr("primary key has 1 to"));
  EXPECT_THAT(GetError(Schema::Create({kIdColumn}, {"other"})), HasSubstr("'other'"));
  EXPECT_THAT(GetError(Schema::Create({kIdColumn}, {"id", "id"})), HasSubstr("twice"));
  EXPECT_THAT(GetError(Schema::Create({kIdColumn, kIdColumn}, {"id"})), HasSubstr("twice"));
  EXPECT_THAT(GetError(Schema::Create({kWeightColumn}, {"weight"})), HasSubstr("floating-point"));
  EXPECT_THAT(GetError(Schema::Create({kIdColumn, {"price", {TypeKind::kDecimal128, 39}}}, {"id"})),
              HasSubstr("'price'"));
  EXPECT_THAT(
      GetError(Schema::Create({kIdColumn, {"count", {TypeKind::kInt32}, true, "short"}}, {"id"})),
      HasSubstr("'count'"));
}

TEST(SchemaTest, AcceptsColumnsUpToTheLimit) {
  std::vector<Column> columns = {kIdColumn};
  while (columns.size() < kMaxColumnCount) columns.push_back({absl::StrCat("c", columns.size())});
  EXPECT_TRUE(Schema::Decode((*Schema::Create(columns, {"id"}))->encoded()).ok());
  columns.push_back(kNameColumn);
  EXPECT_THAT(GetError(Schema::Create(columns, {"id"})), HasSubstr("1 to 1000 columns"));
}

TEST(SchemaAlterationTest, NeverReusesAColumnId) {
  const SchemaRef first = *Schema::Create({kIdColumn, kNameColumn}, {"id"});
  const SchemaRef second = *SchemaAlteration{.drop_columns = {"name"}}.ApplyTo(*first);
  const SchemaRef third =
      *SchemaAlteration{.add_columns = {kNameColumn}}.ApplyTo(**Schema::Decode(second->encoded()));
  EXPECT_EQ(third->version(), 3);
  EXPECT_GT(third->column(1).id, first->column(1).id);
}

TEST(SchemaAlterationTest, AppliesAllStepsToTheNamesBeforeIt) {
  const SchemaRef schema = *Schema::Create({kIdColumn, kNameColumn, kWeightColumn}, {"id"});
  const SchemaAlteration alteration{{"weight"}, {{"id", "name"}, {"name", "id"}}, {kWeightColumn}};
  const SchemaRef altered = *SchemaAlteration::Decode(alteration.Encode())->ApplyTo(*schema);
  EXPECT_EQ(altered->FindColumnByName("name"), 0);
  EXPECT_EQ(altered->FindColumnByName("id"), 1);
  EXPECT_EQ(altered->column(2).id, 4);
}

TEST(SchemaAlterationTest, RefusesInvalidSteps) {
  const SchemaRef schema = *Schema::Create({kIdColumn, kNameColumn}, {"id"});
  const auto get_error = [&](const SchemaAlteration& alteration) {
    return GetError(alteration.ApplyTo(*schema));
  };
  EXPECT_THAT(get_error({.drop_columns = {"id"}}), HasSubstr("cannot be dropped"));
  EXPECT_THAT(get_error({.drop_columns = {"other"}}), HasSubstr("does not exist"));
  EXPECT_THAT(get_error({{"name"}, {{"name", "label"}}}), HasSubstr("twice"));
  EXPECT_THAT(get_error({.rename_columns = {{"name", "id"}}}), HasSubstr("twice"));
  EXPECT_THAT(get_error({.add_columns = {{"count", {TypeKind::kInt32}, false}}}),
              HasSubstr("nullable or have a default"));
}

TEST(TypesTest, RefusesValuesThatDoNotFit) {
  EXPECT_TRUE(EncodeCell({TypeKind::kInt8}, int64_t{-128}).ok());
  EXPECT_THAT(GetError(EncodeCell({TypeKind::kInt8}, int64_t{128})), HasSubstr("out of range"));
  EXPECT_THAT(GetError(EncodeCell({TypeKind::kFloat32}, 1e300)), HasSubstr("out of range"));
  EXPECT_THAT(GetError(EncodeCell({TypeKind::kInt64}, 1.0)), HasSubstr("floating-point"));
  EXPECT_TRUE(EncodeCell({TypeKind::kDecimal128, 3, 1}, Int128{-999}).ok());
  EXPECT_FALSE(EncodeCell({TypeKind::kDecimal128, 3, 1}, Int128{-1000}).ok());
}

TEST(TypesTest, PlainIntIsAnInteger) {
  EXPECT_EQ((std::vector<Value>{2, int64_t{7}}), (std::vector<Value>{int64_t{2}, int64_t{7}}));
}

TEST(TypesTest, ValidatesUtf8AtEveryOffset) {
  for (size_t offset = 0; offset < 70; ++offset) {
    for (const size_t suffix_size : {0, 3, 40}) {
      const auto is_valid = [&](const char* sequence) {
        return IsValidUtf8(std::string(offset, 'a') + sequence + std::string(suffix_size, 'z'));
      };
      for (const char* sequence : {"", "\u00e9", "\ud7ff", "\ue000", "\U00010000", "\U0010ffff"}) {
        EXPECT_TRUE(is_valid(sequence)) << offset;
      }
      for (const char* sequence : {"\x80", "\xc1\xbf", "\xe0\x9f\xbf", "\xed\xa0\x80", "\xe2\x82",
                                   "\xf0\x8f\xbf\xbf", "\xf4\x90\x80\x80"}) {
        EXPECT_FALSE(is_valid(sequence)) << offset;
      }
    }
  }
}

}  // namespace
}  // namespace nyala::schema
