# Builds every .cc file of the current directory and of SUBDIRECTORIES into the library
# nyala_<name>. The remaining arguments are the libraries that it links.
function(nyala_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" SUBDIRECTORIES)
  list(TRANSFORM argument_SUBDIRECTORIES APPEND /*.cc OUTPUT_VARIABLE patterns)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${patterns})
  add_library(nyala_${name} STATIC ${sources})
  target_link_libraries(nyala_${name} PUBLIC ${argument_UNPARSED_ARGUMENTS})
endfunction()

# Lets `target` include each of the remaining arguments, with ".inc" appended, as a string literal.
function(nyala_embed_files target)
  foreach(path IN LISTS ARGN)
    file(READ ${path} contents)
    file(CONFIGURE OUTPUT embedded/${path}.inc CONTENT "R\"embedded(@contents@)embedded\"\n" @ONLY)
  endforeach()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded)
endfunction()

# Builds an executable that needs no shared library other than the C library.
function(nyala_add_executable name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_executable(${name} ${argument_SOURCES})
  target_link_libraries(${name} PRIVATE
    ${argument_LIBRARIES} "$<LINK_ONLY:nyala_static_dependencies>")
  target_link_options(${name} PRIVATE -static-libstdc++ -static-libgcc)
endfunction()

# Builds every .cc file of the current directory into the GoogleTest program <name>_test.
# The remaining arguments are the libraries that it links.
function(nyala_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  nyala_add_executable(${name}_test SOURCES ${sources}
    LIBRARIES ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST)
endfunction()
