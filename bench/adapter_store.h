// Runs the load generator against another system, through an adapter process that uses that
// system's own client. docs/formats/bench-adapter.md describes the protocol.
#pragma once

#include <memory>

#include "generator/store.h"
#include "generator/workload.h"

namespace nyala::bench {

// The descriptors are pipes to and from the adapter, and stay open until the process exits.
std::unique_ptr<Store> MakeAdapterStore(const Workload& workload, int request_descriptor,
                                        int response_descriptor);

}  // namespace nyala::bench
