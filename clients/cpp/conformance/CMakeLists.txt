cmake_minimum_required(VERSION 3.16)
project(conformance_adapter LANGUAGES CXX)

if(NOT TARGET kinetra::beast)
  find_package(kinetra REQUIRED)
endif()
find_package(OpenSSL REQUIRED)
add_executable(conformance_adapter adapter.cc)
target_link_libraries(conformance_adapter PRIVATE kinetra::beast OpenSSL::Crypto)
