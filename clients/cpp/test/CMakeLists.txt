find_package(doctest 2 REQUIRED)
find_package(nlohmann_json 3 REQUIRED)
find_package(Threads REQUIRED)

add_library(kinetra_fuzz_targets STATIC fuzz_targets.cc)
target_include_directories(kinetra_fuzz_targets PUBLIC ../src)
target_link_libraries(kinetra_fuzz_targets PUBLIC kinetra::client)

add_executable(kinetra_tests frames_test.cc client_test.cc main.cc)
target_compile_definitions(kinetra_tests PRIVATE DOCTEST_CONFIG_NO_EXCEPTIONS_BUT_WITH_ALL_ASSERTS)
target_link_libraries(kinetra_tests
  PRIVATE kinetra_fuzz_targets doctest::doctest nlohmann_json::nlohmann_json Threads::Threads)

if(KINETRA_BUILD_FUZZERS)
  foreach(name Frames Delta Client)
    string(TOLOWER fuzz_${name} program)
    add_executable(${program} fuzzer_main.cc)
    target_compile_definitions(${program} PRIVATE KINETRA_FUZZ_TARGET=Fuzz${name})
    target_link_libraries(${program} PRIVATE kinetra_fuzz_targets -fsanitize=fuzzer)
  endforeach()
endif()
