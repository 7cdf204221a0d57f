nyala_add_test(recovery nyala_client nyala_master nyala_tserver nyala_simulated_cluster)
target_sources(recovery_test PRIVATE ../client/simulated_cluster_fixture.cc)
