nyala_add_library(runtime nyala_base)
add_subdirectory(posix)
