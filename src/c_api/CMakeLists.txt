file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(nyala_c SHARED ${sources})
target_link_libraries(nyala_c PRIVATE nyala_client nyala_shared_dependencies)
target_include_directories(nyala_c INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# A client's thread may outlive the class loader that loaded the library, so it is never unloaded.
# DT_RPATH, unlike DT_RUNPATH, also applies to the dependencies of the bundled libraries.
target_link_options(nyala_c PRIVATE LINKER:-z,nodelete LINKER:--disable-new-dtags
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(nyala_c PROPERTIES CXX_VISIBILITY_PRESET default
  EXPORT_NAME c INSTALL_RPATH $ORIGIN EXCLUDE_FROM_ALL $<BOOL:${SKBUILD}>)

# What the Java client's jar holds: the library, its dependencies, and a list of these files.
install(TARGETS nyala_c RUNTIME_DEPENDENCY_SET c_libraries
  LIBRARY DESTINATION . COMPONENT java EXCLUDE_FROM_ALL)
install(RUNTIME_DEPENDENCY_SET c_libraries PRE_EXCLUDE_REGEXES ${NYALA_SYSTEM_LIBRARY_REGEX}
  LIBRARY DESTINATION . COMPONENT java EXCLUDE_FROM_ALL)
install(CODE [[
  file(GLOB paths ${CMAKE_INSTALL_PREFIX}/lib*)
  foreach(path IN LISTS paths)
    if(IS_SYMLINK ${path})  # A jar holds no links.
      file(REAL_PATH ${path} target)
      file(RENAME ${target} ${path})
    endif()
  endforeach()
  file(GLOB names RELATIVE ${CMAKE_INSTALL_PREFIX} ${CMAKE_INSTALL_PREFIX}/lib*)
  list(JOIN names "\n" lines)
  file(WRITE ${CMAKE_INSTALL_PREFIX}/index.txt "${lines}")]] COMPONENT java EXCLUDE_FROM_ALL)
