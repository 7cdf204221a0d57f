nyala_add_test(stored_data nyala_client nyala_master nyala_tserver nyala_simulated_runtime)
target_sources(stored_data_test PRIVATE ../client/simulated_cluster_fixture.cc)
target_compile_definitions(stored_data_test PRIVATE
  RELEASES_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/releases")
