// Fills a repeated message field without allocating an object per element.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

#include "base/check.h"
#include "base/coding.h"
#include "proto/master.pb.h"

namespace nyala::master {

// Appends `element` in the wire format of field `field_number`.
inline void AppendEncodedField(std::string& output, int field_number,
                               const google::protobuf::MessageLite& element) {
  constexpr int kLengthDelimitedWireType = 2;
  const size_t size = element.ByteSizeLong();
  AppendVarint(output, field_number << 3 | kLengthDelimitedWireType, size);
  output.resize(output.size() + size);
  element.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(output.data() + output.size() - size));
}

// Returns a message that its recipient parses as `message` with `encoded_fields` added.
inline proto::EncodedMessage AddEncodedFields(const google::protobuf::MessageLite& message,
                                              std::string encoded_fields) {
  message.AppendToString(&encoded_fields);
  proto::EncodedMessage result;
  NYALA_CHECK(result.ParseFromString(encoded_fields));
  return result;
}

}  // namespace nyala::master
