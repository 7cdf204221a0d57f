file(GLOB definitions CONFIGURE_DEPENDS *.proto)
foreach(definition IN LISTS definitions)
  cmake_path(GET definition STEM name)
  list(APPEND generated_sources ${name}.pb.cc ${name}.pb.h)
endforeach()

add_custom_command(OUTPUT ${generated_sources}
  COMMAND protobuf::protoc --cpp_out=lite:${PROJECT_BINARY_DIR} -I ${PROJECT_SOURCE_DIR}
          ${definitions}
  DEPENDS ${definitions})
add_library(nyala_proto STATIC ${generated_sources})
target_include_directories(nyala_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
