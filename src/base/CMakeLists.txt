nyala_add_library(base)
target_include_directories(nyala_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
set_source_files_properties(release.cc PROPERTIES
  COMPILE_DEFINITIONS NYALA_VERSION="${PROJECT_VERSION}")
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(checksum_avx2.cc PROPERTIES COMPILE_OPTIONS "-mavx2;-O3")
endif()
