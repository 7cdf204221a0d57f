nyala_add_library(query nyala_schema)
# GCC vectorizes loops of unknown length only at this level.
target_compile_options(nyala_query PRIVATE $<$<CONFIG:Release>:-O3> -fno-trapping-math)
