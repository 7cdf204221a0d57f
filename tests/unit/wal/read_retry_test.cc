#include "runtime/read_retry.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nyala {
namespace {

using ::testing::Return;

class MockFile : public File {
 public:
  MOCK_METHOD(absl::Status, Read, (uint64_t, std::span<char>), (override));
  MOCK_METHOD(absl::Status, Write, (uint64_t, std::span<const std::string_view>), (override));
  MOCK_METHOD(absl::Status, Sync, (), (override));
  MOCK_METHOD(absl::StatusOr<uint64_t>, GetSize, (), (override));
  MOCK_METHOD(void, SetCacheMode, (CacheMode), (override));
  MOCK_METHOD(void, EvictCachedPages, (), (override));
};

TEST(ReadRetryTest, OnlyAPersistentDeviceErrorIsDataLoss) {
  const absl::Status device_error = absl::DataLossError("Input/output error");
  MockFile file;
  EXPECT_CALL(file, Read)
      .WillOnce(Return(device_error))
      .WillOnce(Return(absl::OkStatus()))
      .WillRepeatedly(Return(device_error));
  EXPECT_EQ(ReadWithRetries(file, 0, {}), absl::OkStatus());
  EXPECT_EQ(ReadWithRetries(file, 0, {}), device_error);
}

}  // namespace
}  // namespace nyala
