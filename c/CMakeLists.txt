# cmake -S c -B build && cmake --build build && cmake --install build
cmake_minimum_required(VERSION 3.16)
project(kestrel VERSION 0.4.0 LANGUAGES C)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

string(COMPARE EQUAL "${CMAKE_SOURCE_DIR}" "${PROJECT_SOURCE_DIR}" KESTREL_IS_TOP_LEVEL)
option(KESTREL_EXAMPLES "Build the C++ examples" ${KESTREL_IS_TOP_LEVEL})
if(KESTREL_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo)
endif()

# It is static unless BUILD_SHARED_LIBS is set.
add_library(kestrel src/error.c src/gateway.c src/link.c src/subscriber.c)
add_library(kestrel::kestrel ALIAS kestrel)
target_include_directories(kestrel PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(kestrel PROPERTIES
  C_STANDARD 11 C_VISIBILITY_PRESET hidden POSITION_INDEPENDENT_CODE ON
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/kestrel)
install(TARGETS kestrel EXPORT kestrel)
install(FILES include/kestrel.h TYPE INCLUDE)
install(EXPORT kestrel NAMESPACE kestrel:: FILE kestrel-config.cmake DESTINATION ${package_folder})
write_basic_package_version_file(kestrel-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/kestrel-config-version.cmake DESTINATION ${package_folder})

# The pkg-config file finds the header from its own place, so any --prefix works.
file(RELATIVE_PATH include_from_pc ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(kestrel.pc.in kestrel.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/kestrel.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(KESTREL_EXAMPLES)
  add_subdirectory(examples)
endif()
