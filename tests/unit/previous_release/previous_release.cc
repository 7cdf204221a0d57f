// Replaces base/release.cc. The resulting server cannot apply the commands of later feature levels.
#include "base/release.h"

namespace nyala {

Release GetRelease() { return {"0.3.0-level1", {kInitialFeatureLevel, kInitialFeatureLevel}}; }

}  // namespace nyala
