# The core reaches the world only through a Runtime. api/ adds the thread and the public classes.
nyala_add_library(client_core nyala_diagnosis nyala_rpc nyala_query SUBDIRECTORIES admin changes read routing rows write)
target_include_directories(nyala_client_core PUBLIC ${PROJECT_SOURCE_DIR}/include)
add_subdirectory(api)
