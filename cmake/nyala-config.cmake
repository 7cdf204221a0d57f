# Defines the target nyala::client.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(OpenSSL 3.0)
find_dependency(Protobuf)
find_dependency(absl)
include(${CMAKE_CURRENT_LIST_DIR}/nyala-targets.cmake)
