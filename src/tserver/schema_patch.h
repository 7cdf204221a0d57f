// The difference between two versions of a schema, as a tablet logs it. See docs/formats/tablet.md.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "schema/schema.h"

namespace nyala::tserver {

std::string EncodeSchemaPatch(const schema::Schema& earlier, const schema::Schema& later);
absl::StatusOr<schema::SchemaRef> ApplySchemaPatch(const schema::Schema& earlier,
                                                   std::string_view patch);

}  // namespace nyala::tserver
