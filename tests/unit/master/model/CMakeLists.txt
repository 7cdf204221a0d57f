nyala_add_library(master_model nyala_master)
target_include_directories(nyala_master_model PUBLIC ${PROJECT_SOURCE_DIR}/tests)
