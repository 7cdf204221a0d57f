cmake_minimum_required(VERSION 3.25)
project(nyala VERSION 0.6.0 LANGUAGES CXX)

option(NYALA_BUILD_TESTS "Build the unit and simulation tests" ON)
set(NYALA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(NYALA_SANITIZERS)
  add_compile_options(-fsanitize=${NYALA_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${NYALA_SANITIZERS})
endif()
if(NYALA_SANITIZERS MATCHES address)
  # -O2 takes almost twice as long to compile. The instrumentation gives GCC false warnings.
  add_compile_options(-O1 $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Each directory may depend only on the directories before it.
foreach(directory IN ITEMS src/base src/runtime src/schema src/query proto src/rpc src/diagnosis
        src/raft src/wal src/space src/storage src/replication src/tserver src/master src/client
        src/standby src/c_api src/daemon bench python)
  add_subdirectory(${directory})
endforeach()

if(NOT SKBUILD)
  include(cmake/install.cmake)
endif()

if(NYALA_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
