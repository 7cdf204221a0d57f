// A drain and a creation that are each valid, but not together.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

// The parameter is the delay of the drain after the creation, in microseconds.
class DrainOrderingTest : public SimulatedClusterFixture, public testing::WithParamInterface<int> {
 protected:
  DrainOrderingTest() : SimulatedClusterFixture(3) {}
};

TEST_P(DrainOrderingTest, EitherTheDrainOrTheCreationIsRefused) {
  world().RunFor(5s);
  ASSERT_TRUE(absl::IsNotFound(client().OpenTable()));  // Finds the leader master.
  const Pending<absl::StatusOr<TableHandleRef>> creation;
  const Pending<absl::StatusOr<ServerModeProgress>> drain;
  const auto start_creation = [&] {
    client().core().CreateTable(DefineHashTable(), 20s, creation.MakeCallback());
  };
  const auto start_drain = [&] {
    client().core().SetServerMode("tserver0:7051", ServerMode::kDraining, 20s,
                                  drain.MakeCallback());
  };
  const std::chrono::microseconds delay(GetParam());
  delay < 0us ? start_drain() : start_creation();
  world().RunFor(std::chrono::abs(delay));
  delay < 0us ? start_creation() : start_drain();

  const std::vector<absl::StatusCode> codes = {creation.Await(world()).status().code(),
                                               drain.Await(world()).status().code()};
  EXPECT_THAT(codes, testing::UnorderedElementsAre(absl::StatusCode::kOk,
                                                   absl::StatusCode::kFailedPrecondition));
}

INSTANTIATE_TEST_SUITE_P(Delays, DrainOrderingTest,
                         testing::Values(-4000, -2000, -1000, -500, 0, 500, 1000, 2000, 4000));

}  // namespace
}  // namespace nyala::client
