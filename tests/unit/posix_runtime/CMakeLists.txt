nyala_add_test(posix_runtime nyala_posix_runtime nyala_rpc)
target_link_options(posix_runtime_test PRIVATE LINKER:--wrap=SSL_write_ex)
