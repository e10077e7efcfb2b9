# Also a project of its own, which shows how to use an installed library.
cmake_minimum_required(VERSION 3.16)
project(kestrel_examples LANGUAGES CXX)
set(CMAKE_CXX_STANDARD 17)

if(NOT TARGET kestrel::kestrel)
  find_package(kestrel 0.3 REQUIRED)
endif()

foreach(example publish subscribe)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} PRIVATE kestrel::kestrel)
endforeach()
