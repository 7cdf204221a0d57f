nyala_add_library(base)
target_include_directories(nyala_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
