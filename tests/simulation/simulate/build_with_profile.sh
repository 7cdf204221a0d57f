#!/bin/sh
# Builds BUILD_DIRECTORY/bin/nyala-simulate with GCC's profile-guided and link-time optimization,
# for long runs. Its seeds replay in an ordinary build.
set -eu
build_directory=${1:?usage: build_with_profile.sh BUILD_DIRECTORY [JOB_COUNT]}
job_count=${2:-$(nproc)}

build_simulator() {
  cmake -S "$(dirname "$0")/../../.." -B "$build_directory" -G Ninja \
    -DCMAKE_CXX_FLAGS="-flto=$job_count $1"
  ninja -C "$build_directory" -j "$job_count" nyala-simulate
}

build_simulator -fprofile-generate
find "$build_directory" -name '*.gcda' -delete
# A seed that fails still adds to the profile.
"$build_directory/bin/nyala-simulate" --count 64 --jobs "$job_count" || true
find "$build_directory" -name '*.gcda' | grep -q .
build_simulator "-fprofile-use -fprofile-correction -Wno-missing-profile"
