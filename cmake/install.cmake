# `cmake --install`: nyalad, the C++ and C clients, and the files for find_package(nyala).
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS nyalad COMPONENT server)

add_library(nyala_installed_client STATIC)
foreach(library IN ITEMS base runtime posix_runtime schema query proto rpc diagnosis client_core
        client)
  target_sources(nyala_installed_client PRIVATE $<TARGET_OBJECTS:nyala_${library}>)
endforeach()
set_target_properties(nyala_installed_client PROPERTIES
  EXPORT_NAME client OUTPUT_NAME nyala LINKER_LANGUAGE CXX)
target_compile_features(nyala_installed_client INTERFACE cxx_std_20)
get_target_property(client_dependencies nyala_shared_dependencies INTERFACE_LINK_LIBRARIES)
target_link_libraries(nyala_installed_client INTERFACE ${client_dependencies})

# The public headers expose the value types of src/schema, and queries.
set(internal_include_directory ${CMAKE_INSTALL_INCLUDEDIR}/nyala/internal)
install(DIRECTORY include/nyala TYPE INCLUDE COMPONENT client)
install(DIRECTORY src/base src/schema DESTINATION ${internal_include_directory} COMPONENT client
  FILES_MATCHING PATTERN *.h)
install(FILES src/query/query.h DESTINATION ${internal_include_directory}/query COMPONENT client)
install(TARGETS nyala_installed_client EXPORT nyala_targets COMPONENT client
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${internal_include_directory})

install(TARGETS nyala_c EXPORT nyala_targets COMPONENT client
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/nyala)
install(EXPORT nyala_targets NAMESPACE nyala:: FILE nyala-targets.cmake
  DESTINATION ${package_directory} COMPONENT client)
write_basic_package_version_file(nyala-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/nyala-config.cmake ${PROJECT_BINARY_DIR}/nyala-config-version.cmake
  DESTINATION ${package_directory} COMPONENT client)

# tests/python installs the client from the build tree.
if(NYALA_BUILD_PYTHON)
  add_dependencies(python_package nyala_installed_client nyala_c)
endif()
