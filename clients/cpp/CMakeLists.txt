cmake_minimum_required(VERSION 3.16)
project(kinetra VERSION 0.4.0 LANGUAGES CXX)

option(KINETRA_BUILD_BEAST "Build kinetra::beast, which needs Boost's headers and OpenSSL" ON)
option(KINETRA_BUILD_TESTS "Build the tests, the example and the conformance adapter" OFF)
option(KINETRA_BUILD_FUZZERS "With the tests, build libFuzzer's programs, which need Clang" OFF)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# Neither library sets -fno-exceptions or -fno-rtti, so that it shares the flags of its program.
function(kinetra_add_library name)
  add_library(kinetra_${name} STATIC ${ARGN})
  add_library(kinetra::${name} ALIAS kinetra_${name})
  set_target_properties(kinetra_${name} PROPERTIES EXPORT_NAME ${name} POSITION_INDEPENDENT_CODE ON)
  target_compile_features(kinetra_${name} PUBLIC cxx_std_17)
  target_include_directories(kinetra_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
  install(TARGETS kinetra_${name} EXPORT kinetra-targets)
endfunction()

if(KINETRA_BUILD_BEAST)
  find_package(Boost 1.74 REQUIRED)
  find_package(OpenSSL 1.1.1 REQUIRED)
  find_package(Threads REQUIRED)
  kinetra_add_library(beast src/beast_platform.cc)
  target_link_libraries(kinetra_beast
    PUBLIC kinetra::client PRIVATE $<BUILD_INTERFACE:Boost::boost> OpenSSL::SSL Threads::Threads)
endif()

kinetra_add_library(client
  src/channels.cc src/client.cc src/client_core.cc src/delta.cc src/frames.cc src/gateway_list.cc
  src/input_channel.cc src/outcomes.cc src/receiver_channels.cc src/requests.cc)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/kinetra)
configure_file(cmake/kinetra-config.cmake.in kinetra-config.cmake @ONLY)
write_basic_package_version_file(kinetra-config-version.cmake COMPATIBILITY SameMinorVersion)
install(DIRECTORY include/ TYPE INCLUDE)
install(EXPORT kinetra-targets NAMESPACE kinetra:: DESTINATION ${package_directory})
install(FILES ${PROJECT_BINARY_DIR}/kinetra-config.cmake ${PROJECT_BINARY_DIR}/kinetra-config-version.cmake
  DESTINATION ${package_directory})

if(KINETRA_BUILD_TESTS)
  add_subdirectory(test)
  if(KINETRA_BUILD_BEAST)
    add_subdirectory(example)
    add_subdirectory(conformance)
  endif()
endif()
