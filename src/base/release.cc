#include "base/release.h"

namespace nyala {

Release GetRelease() { return {NYALA_VERSION, {kInitialFeatureLevel, kLatestFeatureLevel}}; }

}  // namespace nyala
