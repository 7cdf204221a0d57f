nyala_add_library(client nyala_posix_runtime nyala_rpc nyala_schema)
target_include_directories(nyala_client PUBLIC ${PROJECT_SOURCE_DIR}/include)
