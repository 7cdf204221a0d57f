find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB_RECURSE test_lists CONFIGURE_DEPENDS
  unit/CMakeLists.txt simulation/CMakeLists.txt fuzz/CMakeLists.txt)
foreach(test_list IN LISTS test_lists)
  cmake_path(GET test_list PARENT_PATH test_directory)
  add_subdirectory(${test_directory})
endforeach()
