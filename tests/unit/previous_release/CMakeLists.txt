# A server of an earlier release, for tests/cluster/test_upgrades.py.
nyala_add_executable(nyalad-previous SOURCES previous_release.cc LIBRARIES nyala_daemon_main)
if(NYALA_BUILD_PYTHON)
  add_dependencies(python_package nyalad-previous)
endif()
