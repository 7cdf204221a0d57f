option(NYALA_BUILD_PYTHON "Build the Python package; Python_EXECUTABLE must have nanobind" OFF)
if(NOT NYALA_BUILD_PYTHON)
  return()
endif()

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/nyala)

file(GLOB sources CONFIGURE_DEPENDS binding/*.cc)
nanobind_add_module(_native NOMINSIZE NOSTRIP NB_SUPPRESS_WARNINGS ${sources})
target_link_libraries(_native PRIVATE nyala_client nyala_shared_dependencies)
# DT_RPATH, unlike DT_RUNPATH, also applies to the dependencies of the bundled libraries.
target_link_options(_native PRIVATE LINKER:--disable-new-dtags)
set_target_properties(_native PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${package_directory} INSTALL_RPATH $ORIGIN/lib)

# The target `python_package` builds everything that the `nyala` command runs.
set(executables nyalad nyala-bench)
add_custom_target(python_package)
add_dependencies(python_package _native ${executables})

if(SKBUILD)
  install(TARGETS ${executables} RUNTIME DESTINATION ${SKBUILD_SCRIPTS_DIR} COMPONENT python)
  install(TARGETS _native RUNTIME_DEPENDENCY_SET libraries
    LIBRARY DESTINATION nyala COMPONENT python)
  install(RUNTIME_DEPENDENCY_SET libraries
    PRE_EXCLUDE_REGEXES ${NYALA_SYSTEM_LIBRARY_REGEX}
    LIBRARY DESTINATION nyala/lib COMPONENT python)
  return()
endif()

nyala_add_executable(time_cpp_client SOURCES timing/time_cpp_client.cc LIBRARIES nyala_client)

# The build tree holds an importable package of symbolic links, and the command bin/nyala.
file(MAKE_DIRECTORY ${package_directory})
file(GLOB package_entries CONFIGURE_DEPENDS nyala/[a-z]* nyala/_*.py nyala/_*.pyi)
foreach(entry IN LISTS package_entries CMAKE_RUNTIME_OUTPUT_DIRECTORY)
  cmake_path(GET entry FILENAME name)
  file(CREATE_LINK ${entry} ${package_directory}/${name} SYMBOLIC)
endforeach()
file(GENERATE OUTPUT ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/nyala
  CONTENT "#!/bin/sh
export PYTHONPATH=\"${CMAKE_CURRENT_BINARY_DIR}\"
exec \"${Python_EXECUTABLE}\" -P -m nyala \"$@\"
"
  FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ
                   WORLD_EXECUTE)
