// Which keys of a shipments table are written and read.
#pragma once

#include <cstdint>

#include "generator/random.h"
#include "generator/workload.h"

namespace nyala::bench {

// One writer's keys: a slice of the table's Zipf distribution, and of its moving hot range.
class KeyDistribution {
 public:
  // `spec` must outlive this object.
  KeyDistribution(const TableSpec& spec, uint32_t owner);

  // `time` is in seconds since the start of the run, and positions the hot range.
  uint32_t DrawIndex(Random& random, double time) const;
  // Proportional to this writer's share of the table's traffic.
  double weight() const { return slice_.weight(); }

 private:
  const TableSpec& spec_;
  ZipfSlice slice_;
};

}  // namespace nyala::bench
