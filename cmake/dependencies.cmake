# Third-party libraries, in two forms. Executables link nyala_static_dependencies, so that they run
# on a machine without the packages. Debian's archives are not position-independent, so shared
# objects link nyala_shared_dependencies.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(absl REQUIRED)

get_target_property(absl_base_path absl::base LOCATION)
cmake_path(GET absl_base_path PARENT_PATH library_directory)
file(GLOB absl_archives ${library_directory}/libabsl_*.a)

add_library(nyala_static_dependencies INTERFACE)
target_link_libraries(nyala_static_dependencies INTERFACE
  "$<LINK_GROUP:RESCAN,${absl_archives}>"
  -l:libprotobuf-lite.a -l:liblz4.a -l:libzstd.a -l:libssl.a -l:libcrypto.a Threads::Threads)

add_library(nyala_shared_dependencies INTERFACE)
target_link_libraries(nyala_shared_dependencies INTERFACE
  absl::btree absl::cord absl::flat_hash_map absl::statusor absl::str_format absl::strings absl::time
  protobuf::libprotobuf-lite lz4 OpenSSL::SSL Threads::Threads)

# The shared libraries that a wheel or a jar takes from the system instead of bundling them.
set(NYALA_SYSTEM_LIBRARY_REGEX "^(ld-linux|lib(c|m|gcc_s|stdc\\+\\+|ssl|crypto)\\.so)")
