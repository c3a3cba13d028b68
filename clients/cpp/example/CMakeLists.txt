cmake_minimum_required(VERSION 3.16)
project(coin_race_bot LANGUAGES CXX)

if(NOT TARGET kinetra::beast)
  find_package(kinetra REQUIRED)
endif()
find_package(nlohmann_json 3 REQUIRED)
add_executable(coin_race_bot coin_race_bot.cc)
target_link_libraries(coin_race_bot PRIVATE kinetra::beast nlohmann_json::nlohmann_json)
